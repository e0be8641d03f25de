package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;
import static org.wuhollow.client.FakeNetwork.createQuery;

import java.lang.ref.WeakReference;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.client.FakeNetwork.Completion;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.Policies;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.Policy;
import org.wuhollow.protocol.ValidityFlag;

class SubmissionTest extends SimulatedClientTest {
  @Test
  void commitsLoneOperationWithoutWaitingForWindow() {
    Completion completion = network.run(client, createIncrement("a"));
    Outcome.Committed committed = (Outcome.Committed) completion.outcome();
    assertThat(ledger.verdicts.get(committed.transactionId()).getHeight())
        .isEqualTo(committed.height());
    assertThat(committed.returnValue().toStringUtf8()).isEqualTo("1");
    assertThat(committed.orderedAttemptCount()).isEqualTo(1);
    // Six one-way trips of 1 ms: execution, endorsement, submission and notification.
    assertThat(completion.latencyMs()).isEqualTo(FakeLedger.BLOCK_INTERVAL_MS + 6);
  }

  @Test
  void keepsNoTimerWhenIdle() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    loop.advanceTime(10);
    assertThat(loop.getTaskCount()).isZero();
  }

  @Test
  void retainsNoOperationThatHasEnded() {
    network.getPeers(2).forEach(peer -> peer.isPaused = true);
    network.getPeer(11).scriptedFailures.addAll(Collections.nCopies(20, Failure.Code.KEY_BUSY));
    List<WeakReference<AttemptListener>> listeners = new ArrayList<>();
    network.runLoad(
        client,
        1_000,
        1_000,
        index -> {
          AttemptListener listener = new AttemptListener() {};
          listeners.add(new WeakReference<>(listener));
          ledger.setStalled(index > 500);
          return createIncrement("k" + index, "guard", "" + (1 + index % 6))
              .withGeneratedReference()
              .withListener(listener);
        });
    loop.advanceTime(300_000);
    assertThat(loop.getTaskCount()).isZero();
    System.gc();
    assertThat(listeners).allMatch(reference -> reference.refersTo(null));
  }

  @Test
  void bundlesUnderLoadAndConcentratesOnFirstPeer() {
    assertAllCommitted(
        network.runLoad(client, 4_000, 4_000, index -> createIncrement("k" + index)), 100);
    assertThat(ledger.orderedBundles).hasSizeLessThan(60);
    assertThat(network.getPeer(12).requestCount).isZero();
  }

  @Test
  void prefersWitnessesInBundleThenNearOnes() {
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    assertThat(ledger.getEndorsers(ledger.orderedBundles.getLast(), 0))
        .isEqualTo(OrganizationSet.of(1, 3, 5));
    List<Integer> guardIds = List.of(1, 4, 6);
    List<CompletableFuture<Outcome>> futures =
        guardIds.stream()
            .map(id -> client.submit(createIncrement("k" + id, "guard", "" + id)))
            .toList();
    futures.forEach(loop::await);
    assertThat(ledger.orderedBundles.getLast().endorsements())
        .extracting(Endorsement::peerId)
        .containsExactly(11, 41, 61);
  }

  @ParameterizedTest
  @CsvSource({"5, true", "40, false"})
  void leavesAWitnessOnceAllItsPeersAreBusy(int secondPeerPercent, boolean isStillWitness) {
    network.getPeer(31).reportedUtilizationPercent = 40;
    network.getPeer(32).reportedUtilizationPercent = secondPeerPercent;
    assertAllCommitted(
        network.runLoad(client, 200, 200, index -> createIncrement("k" + index)), 100);
    assertThat(ledger.getEndorsers(ledger.orderedBundles.getLast(), 0))
        .isEqualTo(OrganizationSet.of(1, isStillWitness ? 3 : 2, 5));
  }

  @Test
  void satisfiesPolicyThatNamesOrganizationsWithoutSurplus() {
    Policy policy =
        Policies.requireOutOf(
            2, List.of(Policies.requireOrganization(2), Policies.requireOrganization(6)));
    network.changeConfiguration(
        next -> next.getContractsBuilder(1).setPolicy(policy).setVersion(2));
    runExpecting(Outcome.Committed.class, createIncrement("a"));
    assertThat(ledger.getEndorsers(ledger.orderedBundles.getLast(), 0))
        .isEqualTo(OrganizationSet.of(1, 2, 6));
  }

  @Test
  void spreadsOrganizationsOverNearOrderers() {
    for (int id = 1; id <= 3; id += 2) {
      network.run(network.openClient(id), createIncrement("a"));
    }
    assertThat(network.getOrderers())
        .extracting(orderer -> orderer.receivedBundles.size())
        .containsExactly(1, 0, 1, 0);
  }

  @Test
  void rejectsOneOperationAndCommitsTheRestOfItsBundle() {
    CompletableFuture<Outcome> other = client.submit(createIncrement("a"));
    Outcome.Rejected rejected =
        runExpecting(Outcome.Rejected.class, createIncrement("b", "refusal", "receipt is pledged"));
    assertThat(rejected.message()).isEqualTo("receipt is pledged");
    assertThat(loop.await(other)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void splitsBundleWhoseResultsExceedByteLimit() {
    List<CompletableFuture<Completion>> futures =
        IntStream.range(0, 60)
            .mapToObj(
                index ->
                    network.submit(client, createIncrement("k" + index, "value_bytes", "200000")))
            .toList();
    assertAllCommitted(futures.stream().map(loop::await).toList(), 200);
    assertThat(ledger.verdicts).hasSize(60);
  }

  @Test
  void retriesConflictsUntilEachOperationAppliesOnce() {
    assertAllCommitted(network.runLoad(client, 6, 1_000, _ -> createIncrement("hot")), 5_000);
    assertThat(ledger.getCounter("hot").value()).isEqualTo(6);
  }

  @Test
  void namesConflictingKeyWhenBudgetRunsOut() {
    ledger.scriptedFlags.addAll(Collections.nCopies(20, ValidityFlag.READ_CONFLICT));
    Outcome.Refused refused = runExpecting(Outcome.Refused.class, createIncrement("hot"));
    assertThat(refused.code()).isEqualTo(ErrorCode.CONFLICT);
    assertThat(refused.message()).contains("counter hot");
    assertThat(refused.orderedAttemptCount()).isEqualTo(10);
  }

  @ParameterizedTest
  @CsvSource({"0, 50", "300, 350", "60000, 1050"})
  void waitsForTurnOnBusyKeyWithoutPolling(long turnDelayMs, long maxLatencyMs) {
    FakePeer arbiter = network.getPeer(21);
    arbiter.keyTurnDelayMs = turnDelayMs;
    arbiter.scriptedFailures.add(Failure.Code.KEY_BUSY);
    assertAllCommitted(
        List.of(network.run(client, createIncrement("a", "guard", "2"))), maxLatencyMs);
    assertThat(arbiter.proposalCount).isEqualTo(2);
  }

  @Test
  void retriesBusyKeyWithoutOrderingAnything() {
    network.getPeer(11).scriptedFailures.addAll(Collections.nCopies(200, Failure.Code.KEY_BUSY));
    assertThat(runExpecting(Outcome.Committed.class, createIncrement("a")).orderedAttemptCount())
        .isEqualTo(1);
  }

  @Test
  void reportsCrossedBoundAsRejection() {
    ledger.scriptedFlags.add(ValidityFlag.DELTA_OUT_OF_BOUNDS);
    assertThat(runExpecting(Outcome.Rejected.class, createIncrement("cash")).message())
        .contains("counter cash", "bounds");
  }

  @Test
  void doesNotRetryUnauthorizedIdentity() {
    network.getPeer(11).scriptedFailures.add(Failure.Code.UNAUTHORIZED);
    assertThat(runExpecting(Outcome.Failed.class, createIncrement("a")).code())
        .isEqualTo(ErrorCode.UNAUTHORIZED);
  }

  @Test
  void learnsHeightBeforeOrderingWhenFarBehind() {
    ledger.height = 1_000_000;
    assertThat(runExpecting(Outcome.Committed.class, createIncrement("a")).orderedAttemptCount())
        .isEqualTo(1);
  }

  @Test
  void explainsInvalidRequestsWithoutSigning() {
    Map<String, Operation> operationsByMessage =
        Map.of(
            "unknown contract \"grain\"",
                Operation.of(FakeNetwork.IDENTITY, "grain", "x", Map.of()),
            "it has [increment, get]", Operation.of(FakeNetwork.IDENTITY, "counter", "x", Map.of()),
            "is a query", Operation.of(FakeNetwork.IDENTITY, "counter", "get", Map.of()),
            "no parameter \"colour\"", createIncrement("a", "colour", "red"),
            "the limit is 128", createIncrement("a").withReference("r".repeat(129)),
            "max_transaction_bytes", createIncrement("a".repeat(300_000)),
            "unpaired surrogate", createIncrement("\ud800"));
    operationsByMessage.forEach(
        (message, operation) ->
            assertThat(runExpecting(Outcome.Failed.class, operation).message()).contains(message));
    assertThat(network.getPeer(11).proposalCount).isZero();
  }

  @Test
  void endsOpenCallsTruthfullyOnClose() {
    ledger.setStalled(true);
    CompletableFuture<Outcome> ordered = client.submit(createIncrement("a"));
    loop.advanceTime(100);
    CompletableFuture<Outcome> unordered = client.submit(createIncrement("b"));
    CompletableFuture<QueryResult> query = client.evaluate(createQuery("a"));
    client.close();
    assertThat(loop.await(ordered)).isInstanceOf(Outcome.Unresolved.class);
    assertThat(loop.await(unordered)).isInstanceOf(Outcome.Refused.class);
    assertThat(awaitFailure(query).getCode()).isEqualTo(ErrorCode.CLOSED);
    assertThat(runExpecting(Outcome.Refused.class, createIncrement("c")).code())
        .isEqualTo(ErrorCode.CLOSED);
    loop.advanceTime(60_000);
    assertThat(network.countSubmissions()).isEqualTo(1);
    assertThat(loop.getTaskCount()).isZero();
  }
}
