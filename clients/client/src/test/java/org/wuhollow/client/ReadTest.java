package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;
import static org.wuhollow.client.FakeNetwork.createQuery;

import com.google.protobuf.ByteString;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;

class ReadTest extends SimulatedClientTest {
  @Test
  void spreadsQueriesOverOwnPeers() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    for (int count = 0; count < 10; count++) {
      assertThat(loop.await(client.evaluate(createQuery("a"))).getText()).isEqualTo("1");
    }
    assertThat(network.getPeers(1)).extracting(peer -> peer.queryCount).containsExactly(5, 5);
  }

  @Test
  void largeQueryResponseDelaysNoTransaction() {
    network.getPeers(1).forEach(peer -> peer.queryTransferTimeMs = 3_000);
    assertQueriesDelayNoTransaction();
  }

  @Test
  void closedQuerySessionDelaysNoTransaction() {
    network.getPeers(1).forEach(peer -> peer.closesSessionOnQuery = true);
    assertQueriesDelayNoTransaction();
  }

  private void assertQueriesDelayNoTransaction() {
    long baselineMs = network.run(client, createIncrement("a")).latencyMs();
    for (int count = 0; count < 4; count++) {
      CompletableFuture<QueryResult> result = client.evaluate(createQuery("a"));
      loop.advanceTime(10);
      assertThat(result).isNotDone();
    }
    assertAllCommitted(
        network.runLoad(client, 10, 10, index -> createIncrement("key" + index)),
        baselineMs + FakeLedger.BLOCK_INTERVAL_MS);
  }

  @Test
  void readsOwnWritesPastLaggingPeer() {
    network.getPeer(12).maxHeight = 0;
    long height = runExpecting(Outcome.Committed.class, createIncrement("a")).height();
    for (int count = 0; count < 10; count++) {
      assertThat(loop.await(client.evaluate(createQuery("a"))).height()).isEqualTo(height);
    }
  }

  @Test
  void waitsForFutureHeightWithoutDelayingOtherQueries() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    CompletableFuture<QueryResult> waiting = client.evaluate(createQuery("a").withMinHeight(2));
    assertThat(loop.await(client.evaluate(createQuery("a"))).height()).isEqualTo(1);
    loop.advanceTime(2_000);
    assertThat(waiting).isNotDone();
    network.run(network.openClient(2), createIncrement("a"));
    assertThat(loop.await(waiting)).isEqualTo(new QueryResult(ByteString.copyFromUtf8("2"), 2));
  }

  @Test
  void namesHeightThatNeverArrives() {
    assertThat(awaitFailure(client.evaluate(createQuery("a").withMinHeight(99))))
        .hasMessageContaining("height 99");
    assertThat(
            runExpecting(Outcome.Refused.class, createIncrement("a").withMinHeight(99)).message())
        .contains("height 99");
  }

  @Test
  void reportsRejectionWithItsHeight() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    LedgerException error = awaitFailure(client.evaluate(createQuery("absent")));
    assertThat(error.getCode()).isEqualTo(ErrorCode.REJECTED);
    assertThat(error.getHeight()).isEqualTo(1);
  }

  @Test
  void namesUnreachablePeer() {
    network.getPeers(1).forEach(FakePeer::kill);
    assertThat(awaitFailure(client.evaluate(createQuery("a"))))
        .hasMessageContaining("peer node1")
        .hasMessageContaining("connection refused");
  }
}
