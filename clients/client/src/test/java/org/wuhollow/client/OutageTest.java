package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;

class OutageTest extends SimulatedClientTest {
  @Test
  void unresolvedOperationsAreBoundedInBytesAndServiceResumes() {
    network.getOrderers().forEach(FakeOrderer::kill);
    int valueBytes = 60_000;
    long heapBytes = Math.min(Runtime.getRuntime().maxMemory(), 1L << 30);
    int operationCount = (int) (heapBytes / 16 / valueBytes);
    List<FakeNetwork.Completion> completions =
        network.runLoad(
            client,
            operationCount,
            10,
            index ->
                createIncrement("k" + index, "value_bytes", Integer.toString(valueBytes))
                    .withTimeout(Duration.ofSeconds(1)));

    assertThat(completions.getFirst().outcome()).isInstanceOf(Outcome.Unresolved.class);
    assertThat(completions.getLast().outcome()).isInstanceOf(Outcome.Refused.class);

    network.getOrderers().forEach(FakeOrderer::restart);
    loop.advanceTime(15_000);
    runExpecting(Outcome.Committed.class, createIncrement("after"));
  }

  @Test
  void resultsInFlightAreBoundedInBytesDuringAStall() {
    network.getOrderers().forEach(FakeOrderer::censor);
    int valueBytes = 60_000;
    long maxResultBytes = Math.min(Runtime.getRuntime().maxMemory() / 4, 512 << 20);
    // The client counts three copies of a result.
    int operationCount = (int) (maxResultBytes / (3L * valueBytes)) + 100;
    List<CompletableFuture<FakeNetwork.Completion>> futures = new ArrayList<>();
    for (int index = 0; index < operationCount; index++) {
      futures.add(
          network.submit(
              client, createIncrement("k" + index, "value_bytes", Integer.toString(valueBytes))));
      loop.advanceTime(1);
    }
    loop.advanceTime(100);

    assertThat(futures.getFirst()).isNotDone();
    assertThat(futures.stream().filter(CompletableFuture::isDone).map(CompletableFuture::join))
        .hasSizeBetween(100, operationCount / 2)
        .allMatch(
            item ->
                item.outcome() instanceof Outcome.Refused refused
                    && refused.message().contains("bytes"));

    network.getOrderers().forEach(orderer -> orderer.ordersBundle = _ -> true);
    assertThat(loop.await(futures.getFirst()).outcome()).isInstanceOf(Outcome.Committed.class);
    loop.advanceTime(10_000);
    runExpecting(Outcome.Committed.class, createIncrement("after"));
  }

  @Test
  void resultsThatWaitForSilentMembersLeaveMemoryForOtherOperations() {
    network.getPeers(2).forEach(peer -> peer.isPaused = true);
    network.getPeers(3).forEach(peer -> peer.isPaused = true);
    int valueBytes = 60_000;
    long maxResultBytes = Math.min(Runtime.getRuntime().maxMemory() / 4, 512 << 20);
    List<CompletableFuture<FakeNetwork.Completion>> otherFutures = new ArrayList<>();
    for (int index = 0; index < maxResultBytes / (3L * valueBytes) + 500; index++) {
      Operation large =
          createIncrement(
              "k" + index, "guard", "" + (2 + index % 2), "value_bytes", "" + valueBytes);
      var _ = network.submit(client, large);
      if (index % 50 == 0) {
        otherFutures.add(network.submit(client, createIncrement("o" + index, "guard", "4")));
      }
      loop.advanceTime(1);
    }

    assertAllCommitted(otherFutures.stream().map(loop::await).toList(), 2_000);
  }

  @Test
  void watchIsRenewedWhileAllOrderersRefuse() {
    network.getOrderers().forEach(FakeOrderer::kill);
    var _ = network.submit(client, createIncrement("a").withTimeout(Duration.ofMinutes(3)));
    loop.advanceTime(30_000);
    network.getPeers(1).forEach(peer -> peer.requestCount = 0);
    loop.advanceTime(50_000);
    assertThat(network.getPeers(1)).anyMatch(peer -> peer.requestCount > 0);
  }

  @Test
  void operationWhoseAuthorizationEndsDuringAnOutageIsNotSubmitted() {
    var isAuthorized = new AtomicBoolean(true);
    AttemptListener listener =
        new AttemptListener() {
          @Override
          public boolean isAuthorized() {
            return isAuthorized.get();
          }
        };
    network.getPeers(1).forEach(FakePeer::kill);
    var completion = network.submit(client, createIncrement("a").withListener(listener));
    loop.advanceTime(5_000);
    isAuthorized.set(false);
    network.getPeers(1).forEach(FakePeer::restart);

    assertThat(loop.await(completion).outcome())
        .isInstanceOfSatisfying(
            Outcome.Failed.class,
            failed -> assertThat(failed.code()).isEqualTo(ErrorCode.UNAUTHORIZED));
    assertThat(network.countSubmissions()).isZero();
  }
}
