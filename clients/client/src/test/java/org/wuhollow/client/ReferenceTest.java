package org.wuhollow.client;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.FakeNetwork.createIncrement;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Collections;
import java.util.IdentityHashMap;
import java.util.List;
import java.util.Optional;
import java.util.SplittableRandom;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ValidityFlag;

/** An outcome speaks for the reference, not for one call. */
class ReferenceTest extends SimulatedClientTest {
  private static final String REFERENCE = "ticket-7";
  private static final Operation INCREMENT = createIncrement("a").withReference(REFERENCE);
  private static final Operation FORBIDDEN = createIncrement("a", "refusal", "receipt is pledged");

  private Outcome cancelReference() {
    return loop.await(client.cancel(FakeNetwork.IDENTITY, REFERENCE));
  }

  private Optional<Outcome.Settled> findOutcome() {
    return loop.await(client.findOutcome(FakeNetwork.IDENTITY, REFERENCE));
  }

  @Test
  void everyLaterCallReportsTheCommitWithItsReturnValue() {
    assertThat(findOutcome()).isEmpty();
    CompletableFuture<Outcome> first = client.submit(INCREMENT);
    Outcome racing = network.run(client, INCREMENT).outcome();
    Hash holderId = ((Outcome.Committed) loop.await(first)).transactionId();
    ByteString returnValue = ByteString.copyFromUtf8("1");
    assertThat(racing).isEqualTo(new Outcome.AlreadyCommitted(holderId, 1, 0, returnValue, 1));

    var expected = new Outcome.AlreadyCommitted(holderId, 1, 0, returnValue, 0);
    assertThat(network.run(client, INCREMENT).outcome()).isEqualTo(expected);
    assertThat(cancelReference()).isEqualTo(expected);
    assertThat(findOutcome()).contains(expected);
  }

  @Test
  void reuseWithOtherArgumentsIsARequestError() {
    CompletableFuture<Outcome> first = client.submit(INCREMENT);
    Operation other = createIncrement("b").withReference(REFERENCE);
    for (int orderedCount : List.of(1, 0)) {
      Outcome.Failed failed = runExpecting(Outcome.Failed.class, other);
      assertThat(failed.code()).isEqualTo(ErrorCode.REFERENCE_REUSED);
      assertThat(failed.orderedAttemptCount()).isEqualTo(orderedCount);
    }
    assertThat(loop.await(first)).isInstanceOf(Outcome.Committed.class);
  }

  @Test
  void recordsRejectionWithOnlyTheOwnEndorsementAndRepeatsIt() {
    Operation operation = FORBIDDEN.withReference(REFERENCE);
    assertThat(network.run(client, operation).outcome())
        .isEqualTo(new Outcome.Rejected("receipt is pledged", 1, false, 1));
    assertThat(ledger.getEndorsers(ledger.orderedBundles.getFirst(), 0))
        .isEqualTo(OrganizationSet.of(1));

    var expected = new Outcome.Rejected("receipt is pledged", 1, false, 0);
    assertThat(network.run(client, operation).outcome()).isEqualTo(expected);
    assertThat(cancelReference()).isEqualTo(expected);
    assertThat(findOutcome()).contains(expected);
  }

  @Test
  void repeatsTheMessageOfACrossedBound() {
    ledger.scriptedFlags.add(ValidityFlag.DELTA_OUT_OF_BOUNDS);
    String message = runExpecting(Outcome.Rejected.class, INCREMENT).message();
    assertThat(runExpecting(Outcome.Rejected.class, INCREMENT).message()).isEqualTo(message);
  }

  @Test
  void reportsNeitherRejectionNorCancellationBeforeItsRecordCommits() {
    ledger.setStalled(true);
    runExpecting(Outcome.Unresolved.class, FORBIDDEN.withReference(REFERENCE));
    assertThat(cancelReference()).isInstanceOf(Outcome.Unresolved.class);
  }

  @Test
  void cancellationStopsTheWithheldTransactionOfACrashedClient() {
    network.getOrderer(101).orderingDelayMs = 5_000;
    LedgerClient crashingClient = network.openClient(1);
    CompletableFuture<Outcome> first = crashingClient.submit(INCREMENT);
    loop.advanceTime(100);
    crashingClient.close();
    assertThat(loop.await(first)).isInstanceOf(Outcome.Unresolved.class);

    assertThat(((Outcome.Rejected) cancelReference()).isCancellation()).isTrue();
    loop.advanceTime(10_000);
    assertThat(ledger.getCounter("a").value()).isZero();
    assertThat(runExpecting(Outcome.Rejected.class, INCREMENT).isCancellation()).isTrue();
  }

  @Test
  void contractCrashConflictAndTimeoutLeaveTheReferenceFree() {
    network.getPeer(11).scriptedFailures.add(Failure.Code.CONTRACT_FAILED);
    assertThat(runExpecting(Outcome.Refused.class, INCREMENT).code())
        .isEqualTo(ErrorCode.CONTRACT_FAILED);
    ledger.scriptedFlags.addAll(Collections.nCopies(10, ValidityFlag.OUTSIDE_TIME_BOUNDS));
    assertThat(runExpecting(Outcome.Refused.class, INCREMENT).message()).startsWith("not settled");
    network.getPeers(1).forEach(FakePeer::kill);
    assertThat(runExpecting(Outcome.Refused.class, INCREMENT).message()).startsWith("not settled");
    network.getPeers(1).forEach(FakePeer::restart);
    runExpecting(Outcome.Committed.class, INCREMENT);
  }

  @Test
  void firstRejectionSettlesAGeneratedReference() {
    Operation operation = FORBIDDEN.withGeneratedReference();

    Outcome.Rejected first = runExpecting(Outcome.Rejected.class, operation);

    assertThat(loop.await(client.findOutcome(FakeNetwork.IDENTITY, operation.reference())))
        .contains(new Outcome.Rejected(first.message(), first.height(), false, 0));
  }

  @Test
  void rejectionWithoutAReferenceIsAboveAnotherMembersCommit() {
    network.getPeer(11).maxHeight = 0;
    var commit =
        (Outcome.Committed) network.run(network.openClient(2), createIncrement("b")).outcome();

    assertThat(runExpecting(Outcome.Rejected.class, FORBIDDEN).height())
        .isGreaterThan(commit.height());
  }

  @Test
  void firstAttemptNeedsARecordIfARepeatOvertakesIt() {
    ledger.setStalled(true);
    network.getPeer(11).latencyMs = 50;
    Operation operation = FORBIDDEN.withGeneratedReference();
    CompletableFuture<Outcome> first = client.submit(operation);
    loop.advanceTime(20);
    runExpecting(Outcome.Unresolved.class, operation);
    assertThat(loop.await(first)).isInstanceOf(Outcome.Unresolved.class);
  }

  @Test
  void refusesToCancelAnEmptyReference() {
    assertThat(loop.await(client.cancel(FakeNetwork.IDENTITY, "")))
        .isInstanceOf(Outcome.Failed.class);
  }

  @Test
  void newClientChecksNoHeightBelowTheUpgrade() {
    network.changeConfiguration(next -> next.getLimitsBuilder().setBlockTimeoutMs(70));
    ledger.referenceHorizon = ledger.height;
    assertAllCommitted(
        List.of(network.run(network.openClient(ledger.configuration, 1, 1), INCREMENT)), 100);
  }

  @Test
  void replacesTransactionThatAnOutageHasMadeTooOld() {
    network.getOrderers().forEach(FakeOrderer::kill);
    loop.schedule(400_000, () -> network.getOrderers().forEach(FakeOrderer::restart));
    assertAllCommitted(
        List.of(network.run(client, INCREMENT.withTimeout(Duration.ofHours(1)))), 402_000);
  }

  @ParameterizedTest
  @ValueSource(longs = {1, 2, 3, 4, 5, 6})
  void settledOutcomesOfRepeatsAndCancellationsAgreeWithTheLedger(long seed) {
    SplittableRandom random = new SplittableRandom(seed);
    List<LedgerClient> clients =
        List.of(client, network.openClient(TestConfigurations.GENESIS, 1, seed));
    IdentityHashMap<CompletableFuture<Outcome>, String> references = new IdentityHashMap<>();
    for (int count = 0; count < 600; count++) {
      network.getOrderers().get(random.nextInt(4)).orderingDelayMs = random.nextLong(6_000);
      loop.advanceTime(random.nextLong(60));
      String reference = "r" + (count / 3 + random.nextInt(30));
      LedgerClient caller = clients.get(random.nextInt(2));
      Duration timeout = Duration.ofMillis(random.nextLong(1, 2_000));
      references.put(
          random.nextInt(5) == 0
              ? caller.cancel(FakeNetwork.IDENTITY, reference, timeout)
              : caller.submit(
                  createIncrement(reference).withReference(reference).withTimeout(timeout)),
          reference);
    }
    loop.advanceTime(60_000);
    references.forEach(
        (future, reference) -> {
          long appliedCount = ledger.getCounter(reference).value();
          switch (loop.await(future)) {
            case Outcome.Rejected _ -> assertThat(appliedCount).isZero();
            case Outcome.Settled _ -> assertThat(appliedCount).isOne();
            default -> assertThat(appliedCount).isLessThanOrEqualTo(1);
          }
        });
    assertThat(references.keySet().stream().map(loop::await))
        .hasAtLeastOneElementOfType(Outcome.Rejected.class)
        .hasAtLeastOneElementOfType(Outcome.AlreadyCommitted.class)
        .hasAtLeastOneElementOfType(Outcome.Unsettled.class);
  }
}
