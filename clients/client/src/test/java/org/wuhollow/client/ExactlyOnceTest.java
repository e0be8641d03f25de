package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.SplittableRandom;
import java.util.function.BiConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;

/** Checks every outcome against the ledger, under seeded faults of all kinds at once. */
class ExactlyOnceTest extends SimulatedClientTest {
  private static final int OPERATION_COUNT = 600;
  private static final long LOAD_DURATION_MS = 20_000;

  private static final class Recorder implements AttemptListener {
    final List<Hash> transactionIds = new ArrayList<>();
    boolean isPending;
    boolean hasOverlap;

    @Override
    public void onSubmit(Hash transactionId, long expiryHeight) {
      hasOverlap |= isPending;
      isPending = true;
      transactionIds.add(transactionId);
    }

    @Override
    public void onStatus(TransactionStatus status) {
      isPending = status.getState() == TransactionStatus.State.PENDING;
    }
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6, 7, 8, 9, 10, 11, 12})
  void outcomesAgreeWithLedger(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    for (int count = 0; count < 40; count++) {
      scheduleFault(random);
    }
    List<Recorder> recorders = Stream.generate(Recorder::new).limit(OPERATION_COUNT).toList();
    List<Completion> completions =
        network.runLoad(
            client,
            OPERATION_COUNT,
            (int) (OPERATION_COUNT * 1_000 / LOAD_DURATION_MS),
            index ->
                createIncrement("k" + random.nextInt(100), "guard", "" + random.nextInt(1, 7))
                    .withTimeout(Duration.ofMillis(random.nextLong(20, 6_000)))
                    .withListener(recorders.get(index)));
    loop.advanceTime(60_000);
    assertThat(loop.getTaskCount()).isZero();
    // Lying orderers finally order everything that they ever received.
    network.getOrderers().forEach(orderer -> orderer.receivedBundles.forEach(ledger::order));
    loop.advanceTime(10_000);

    for (int index = 0; index < OPERATION_COUNT; index++) {
      checkOperation(completions.get(index).outcome(), recorders.get(index));
    }
    assertThat(ledger.verdicts.keySet())
        .isEqualTo(
            recorders.stream()
                .flatMap(recorder -> recorder.transactionIds.stream())
                .collect(Collectors.toSet()));
    assertThat(completions)
        .anyMatch(completion -> completion.outcome() instanceof Outcome.Committed);
  }

  private void checkOperation(Outcome outcome, Recorder recorder) {
    assertThat(recorder.hasOverlap).isFalse();
    assertThat(recorder.isPending).isFalse();
    assertThat(recorder.transactionIds).hasSize(outcome.orderedAttemptCount());
    List<Hash> validIds =
        recorder.transactionIds.stream()
            .filter(id -> ledger.verdicts.get(id).getFlag() == ValidityFlag.VALID)
            .toList();
    switch (outcome) {
      case Outcome.Committed committed ->
          assertThat(validIds).containsExactly(committed.transactionId());
      case Outcome.Unresolved unresolved ->
          assertThat(validIds).isSubsetOf(unresolved.transactionId());
      default -> assertThat(validIds).isEmpty();
    }
  }

  private void scheduleFault(RandomGenerator random) {
    FakePeer peer =
        network.getPeers(random.nextBoolean() ? 1 : random.nextInt(2, 7)).get(random.nextInt(2));
    FakeOrderer orderer = network.getOrderers().get(random.nextInt(4));
    long startMs = random.nextLong(LOAD_DURATION_MS);
    long endMs = startMs + random.nextLong(100, 5_000);
    BiConsumer<Runnable, Runnable> fault =
        (inject, repair) -> {
          loop.schedule(startMs, inject);
          loop.schedule(endMs, repair);
        };
    switch (random.nextInt(12)) {
      case 0 -> fault.accept(peer::kill, peer::restart);
      case 1 -> fault.accept(() -> peer.isPaused = true, () -> peer.isPaused = false);
      case 2 -> fault.accept(() -> peer.latencyMs = 700, () -> peer.latencyMs = 1);
      case 3 -> fault.accept(() -> peer.signsWrongly = true, () -> peer.signsWrongly = false);
      case 4 ->
          fault.accept(() -> peer.maxHeight = ledger.height, () -> peer.maxHeight = Long.MAX_VALUE);
      case 5 ->
          fault.accept(
              () -> peer.requestFailure = Failure.Code.OVERLOADED,
              () -> peer.requestFailure = null);
      case 6 -> fault.accept(orderer::kill, orderer::restart);
      case 7 -> fault.accept(orderer::censor, () -> orderer.ordersBundle = _ -> true);
      case 8 ->
          fault.accept(() -> orderer.orderingDelayMs = 4_000, () -> orderer.orderingDelayMs = 0);
      case 9 ->
          fault.accept(
              () -> orderer.status = SubmitResponse.Status.OVERLOADED,
              () -> orderer.status = SubmitResponse.Status.ACCEPTED);
      case 10 -> fault.accept(() -> ledger.setStalled(true), () -> ledger.setStalled(false));
      default ->
          loop.schedule(
              startMs,
              () ->
                  network.changeConfiguration(
                      next ->
                          next.getContractsBuilder(1)
                              .setVersion(next.getContracts(1).getVersion() + 1)));
    }
  }
}
