package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Queue;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ProposalView;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.GuardRule;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.ExpectedFailure;

class KeyClaimsTest {
  private static final GuardRules RULES =
      new GuardRules(
          List.of(GuardRule.newBuilder().setKeyType("balance").addOrganizationSegments(1).build()));
  private static final ByteString KEY = StateKeys.create(1, "balance/1");
  private static final KeyEntry DELTA =
      new KeyEntry(KEY, KeyEntry.NOT_READ, new Change.Add(List.of(new Delta(1, 0, 9))));
  private static final KeyEntry UPDATE =
      new KeyEntry(KEY, 1, new Change.Write(ByteString.EMPTY, null));

  private final Queue<Runnable> timers = new ArrayDeque<>();
  private final List<Hash> turns = new ArrayList<>();
  private long nowNanos;
  private int operationNumber;
  private long snapshotHeight = 1;
  private final ConflictSketch conflicts = new ConflictSketch(() -> nowNanos);
  private final KeyClaims claims =
      new KeyClaims(1, conflicts, () -> nowNanos, (task, _) -> timers.add(task));

  @Test
  void refusesSecondUpdateUntilFirstHasVerdict() {
    assertThat(tryClaim(1, "first", UPDATE)).isTrue();
    assertThat(tryClaim(2, "second", UPDATE)).isFalse();
    commitTransaction(1);
    assertTurns(2);
    assertThat(tryClaim(3, "second", UPDATE)).isTrue();
    commitTransaction(3);
    assertThat(claims.getKeyCount()).isZero();
  }

  @Test
  void admitsRetryOfSameOperationWithoutExtendingItsClaim() {
    assertThat(tryClaim(1, "first", UPDATE)).isTrue();
    advanceTime(800);
    assertThat(tryClaim(2, "first", UPDATE)).isTrue();
    assertThat(tryClaim(3, "second", UPDATE)).isFalse();
    advanceTime(200);
    assertThat(tryClaim(4, "second", UPDATE)).isTrue();
  }

  @Test
  void queuesAnotherOperationWithEqualArguments() {
    assertThat(tryClaim(1, "same", UPDATE)).isTrue();
    operationNumber++;
    assertThat(tryClaim(2, "same", UPDATE)).isFalse();
  }

  @Test
  void alternatesBetweenDeltasAndExactReads() {
    assertThat(tryClaim(1, "deltaA", DELTA)).isTrue();
    assertThat(tryClaim(2, "deltaB", DELTA)).isTrue();
    assertThat(tryClaim(3, "count", UPDATE)).isFalse();
    commitTransaction(1);
    commitTransaction(2);
    assertThat(tryClaim(4, "deltaC", DELTA)).isFalse();
    assertThat(tryClaim(5, "count", UPDATE)).isTrue();
    assertThat(tryClaim(6, "deltaC", DELTA)).isFalse();
    commitTransaction(5);
    assertThat(tryClaim(7, "nextCount", UPDATE)).isFalse();
    assertThat(tryClaim(8, "deltaC", DELTA)).isTrue();
  }

  @Test
  void reportsExactReadersOnlyAfterReadMeetsDelta() {
    assertThat(tryClaim(1, "update", UPDATE)).isTrue();
    commitTransaction(1);
    assertThat(tryClaim(2, "delta", DELTA)).isTrue();
    assertThat(claims.hasExactReaders()).isFalse();
    assertThat(tryClaim(3, "count", UPDATE)).isFalse();
    assertThat(claims.hasExactReaders()).isTrue();
    advanceTime(60_000);
    assertThat(claims.hasExactReaders()).isFalse();
  }

  @Test
  void announcesTurnsToReadersInOrderAndToAllDeltasBetweenThem() {
    tryClaim(1, "deltaA", DELTA);
    assertThat(tryClaim(2, "firstCount", UPDATE)).isFalse();
    assertThat(tryClaim(3, "secondCount", UPDATE)).isFalse();
    assertThat(tryClaim(4, "deltaB", DELTA)).isFalse();
    assertThat(tryClaim(5, "deltaC", DELTA)).isFalse();
    advanceTime(10);
    assertTurns();
    commitTransaction(1);
    assertTurns(2);
    assertThat(tryClaim(6, "secondCount", UPDATE)).isFalse();
    assertThat(tryClaim(7, "firstCount", UPDATE)).isTrue();
    commitTransaction(7);
    assertTurns(4, 5);
    assertThat(tryClaim(8, "deltaB", DELTA)).isTrue();
    commitTransaction(8);
    assertTurns();
    claims.withdrawOperation(createProposal("deltaC"), 0);
    advanceTime(10);
    assertTurns(6);
    assertThat(tryClaim(9, "secondCount", UPDATE)).isTrue();
  }

  @Test
  void releasesAllReadsWithoutAChangeTogether() {
    var read = new KeyEntry(KEY, 1, null);
    tryClaim(1, "update", UPDATE);
    assertThat(tryClaim(2, "readA", read)).isFalse();
    assertThat(tryClaim(3, "readB", read)).isFalse();
    advanceTime(200);
    assertTurns();
    commitTransaction(1);
    assertTurns(2, 3);
    assertThat(tryClaim(4, "readC", read)).isTrue();
  }

  @Test
  void creationsThatHaveBecomeDeltasNeedNoTurnEach() {
    for (int id = 1; id <= 100; id++) {
      tryClaim(id, "issue" + id, UPDATE);
    }
    commitTransaction(1);
    for (int id = 100; id > 1; id--) {
      tryClaim(100 + id, "issue" + id, DELTA);
    }
    for (int id = 100; id > 2; id--) {
      assertThat(tryClaim(200 + id, "issue" + id, DELTA)).isTrue();
    }
  }

  @Test
  void upToSixOverdueReadersShareOneDrain() {
    tryClaim(100, "deltaA", DELTA);
    for (int id = 1; id <= 7; id++) {
      tryClaim(id, "count" + id, UPDATE);
    }
    tryClaim(101, "deltaB", DELTA);
    advanceTime(700);
    commitTransaction(100);
    for (int id = 1; id <= 6; id++) {
      assertTurns(id);
      assertThat(tryClaim(10 + id, "count" + id, UPDATE)).isTrue();
      commitTransaction(10 + id);
    }
    assertTurns(101);
  }

  @Test
  void releasesDeltasOnceTheExactReadIsHalfwayToItsCommit() {
    tryClaim(1, "count", UPDATE);
    assertThat(tryClaim(2, "delta", DELTA)).isFalse();
    advanceTime(140);
    assertTurns();
    advanceTime(20);
    assertTurns(2);
  }

  @Test
  void holdsDeltasWhileTheExactReadCanWaitForARoot() {
    claims.setRootWindow(Duration.ofMillis(200));
    tryClaim(1, "count", UPDATE);
    assertThat(tryClaim(2, "delta", DELTA)).isFalse();
    advanceTime(290);
    assertTurns();
    advanceTime(20);
    assertTurns(2);
  }

  @Test
  void rivalThatSubmitsNothingDelaysAnotherMemberByAtMostTwoClaims() {
    int id = 0;
    do {
      for (int index = 0; index < 200; index++) {
        tryClaim(++id, "rival" + index, UPDATE);
      }
      advanceTime(50);
    } while (!tryClaim(++id, "seller", UPDATE) && id < 100_000);
    assertThat(Duration.ofNanos(nowNanos)).isLessThan(Duration.ofSeconds(3));
  }

  @Test
  void rivalWhoseClaimsLapseStopsDelayingOthers() {
    int id = 0;
    int refusalCount = 0;
    for (int step = 0; step < 600; step++) {
      tryClaim(++id, "rival", UPDATE);
      if (tryClaim(++id, "delta", DELTA)) {
        commitTransaction(id);
      } else {
        refusalCount++;
      }
      advanceTime(50);
      commitTransaction(0);
    }
    assertThat(refusalCount).isLessThan(30);
  }

  @Test
  void readWithoutAChangeHoldsItsTurnAmongDeltas() {
    var read = new KeyEntry(KEY, 1, null);
    tryClaim(1, "deltaA", DELTA);
    assertThat(tryClaim(2, "enforce", read)).isFalse();
    commitTransaction(1);
    assertThat(tryClaim(3, "enforce", read)).isTrue();

    assertThat(tryClaim(4, "deltaB", DELTA)).isFalse();
    commitTransaction(3);
    assertThat(tryClaim(5, "deltaB", DELTA)).isTrue();
  }

  @Test
  void ownReadGetsATurnAmongARivalsUpdates() {
    var read = new KeyEntry(KEY, 1, null);
    tryClaim(1, "rivalA", UPDATE);
    assertThat(tryClaim(2, "enforce", read)).isFalse();
    commitTransaction(1);

    assertThat(tryClaim(3, "rivalB", UPDATE)).isFalse();
    assertThat(tryClaim(4, "enforce", read)).isTrue();
    advanceTime(10);
    assertThat(tryClaim(5, "rivalB", UPDATE)).isFalse();
  }

  /** The record of a rejection claims a key as an update does, and is ordered, so never lapses. */
  @Test
  void floodOfOrderedRivalReadsDelaysADeltaByFewBlocks() {
    int id = 0;
    int waitedBlockCount = 0;
    for (int block = 0; block < 200; block++) {
      List<Integer> endorsedIds = new ArrayList<>();
      waitedBlockCount++;
      if (tryClaim(++id, "delta", DELTA)) {
        endorsedIds.add(id);
        waitedBlockCount = 0;
      }
      for (int index = 0; index < 200; index++) {
        if (tryClaim(++id, "rival" + index, UPDATE)) {
          endorsedIds.add(id);
        }
      }
      advanceTime(100);
      commitTransaction(0);
      endorsedIds.forEach(this::commitTransaction);
      assertThat(waitedBlockCount).isLessThanOrEqualTo(7);
    }
  }

  @Test
  void rejectionsDoNotExtendTheTurnsThatAChangeGivesThem() {
    tryClaim(1, "update", UPDATE);
    commitTransaction(1);
    advanceTime(4_900);
    assertThat(claims.hasRecentChange(KEY)).isTrue();

    var requester = new RecordingRequester(2, turns);
    claims.claimRejectionKeys(
        new KeyClaims.Attempt(createId(2), createProposal("rival"), 0, requester, snapshotHeight),
        List.of(new KeyEntry(KEY, 1, null)),
        _ -> true,
        _ -> RULES);
    assertThat(tryClaim(3, "next", UPDATE)).isFalse();
    advanceTime(100);

    assertThat(claims.hasRecentChange(KEY)).isFalse();
  }

  @Test
  void rejectionHoldsBackDeltasWhileItWaitsForAnotherArbiter() {
    var requester = new RecordingRequester(2, turns);
    claims.claimRejectionKeys(
        new KeyClaims.Attempt(createId(1), createProposal("rival"), 0, requester, snapshotHeight),
        List.of(
            new KeyEntry(KEY, 1, null), new KeyEntry(StateKeys.create(1, "balance/3"), 1, null)),
        _ -> true,
        _ -> RULES);

    advanceTime(600);
    assertThat(tryClaim(2, "delta", DELTA)).isFalse();
    commitTransaction(1);
    assertTurns(2);
  }

  /** The client drops each record, because the arbiter of its other key is paused. */
  @Test
  @ExpectedFailure("a record that waits for a paused arbiter counts as its member's lapse")
  void rejectionGetsATurnAfterAnotherArbitersPause() {
    for (int id = 100; id < 110; id += 2) {
      claimRecordOfTwoArbiters(id);
      tryClaim(id + 1, "delta", DELTA);
      for (int step = 0; step < 20; step++) {
        advanceTime(100);
        commitTransaction(id + 1);
      }
    }

    claimRecordOfTwoArbiters(1);

    assertThat(tryClaim(2, "delta", DELTA)).isFalse();
  }

  @Test
  @ExpectedFailure("claims that lapse while no blocks arrive are never charged")
  void rivalWhoseClaimsLapseOnAQuietNetworkStopsDelayingOthers() {
    for (int id = 100; id < 140; id += 2) {
      advanceTime(5_000);
      tryClaim(id, "rival", UPDATE);
      tryClaim(id + 1, "update", UPDATE);
      advanceTime(1_500);
    }
    advanceTime(5_000);

    tryClaim(1, "rival", UPDATE);

    assertThat(tryClaim(2, "update", UPDATE)).isTrue();
  }

  private void claimRecordOfTwoArbiters(int id) {
    var requester = new RecordingRequester(2, turns);
    claims.claimRejectionKeys(
        new KeyClaims.Attempt(createId(id), createProposal("rival"), id, requester, snapshotHeight),
        List.of(
            new KeyEntry(KEY, 1, null), new KeyEntry(StateKeys.create(1, "balance/3"), 1, null)),
        _ -> true,
        _ -> RULES);
  }

  @Test
  void admitsDeltasAmongEndlessReaders() {
    tryClaim(1, "deltaA", DELTA);
    tryClaim(2, "count0", UPDATE);
    commitTransaction(1);
    int readerCount = 0;
    while (!tryClaim(3, "deltaB", DELTA) && readerCount < 100) {
      assertThat(tryClaim(100 + readerCount, "count" + readerCount, UPDATE)).isTrue();
      assertThat(tryClaim(4, "count" + (readerCount + 1), UPDATE)).isFalse();
      advanceTime(300);
      commitTransaction(100 + readerCount++);
    }
    assertThat(readerCount).isEqualTo(1);
  }

  @Test
  void refusesReadFromSnapshotThatPrecedesLastDelta() {
    tryClaim(1, "delta", DELTA);
    commitTransaction(1);
    snapshotHeight = 0;
    assertThat(tryClaim(2, "count", UPDATE)).isFalse();
    snapshotHeight = 1;
    advanceTime(10);
    assertTurns(2);
    assertThat(tryClaim(3, "count", UPDATE)).isTrue();
  }

  @Test
  void reportsMostRefusedKeyAmongManyAndForgetsIt() {
    tryClaim(1, "first", UPDATE);
    for (int index = 0; index < 10_000; index++) {
      conflicts.recordBusy(StateKeys.create(1, "receipt/" + index));
      if (index % 10 == 0) {
        tryClaim(2, "second", UPDATE);
      }
    }
    assertThat(conflicts.listTopKeys(1_000))
        .hasSize(ConflictSketch.CAPACITY)
        .first()
        .isEqualTo(new ConflictSketch.KeyConflicts(KEY, 1_000, 0));
    advanceTime(Duration.ofMinutes(10).toMillis());
    assertThat(conflicts.listTopKeys(1_000)).isEmpty();
  }

  @Test
  void forgetsAbandonedClaimsAndTurns() {
    tryClaim(1, "delta", DELTA);
    tryClaim(2, "count", UPDATE);
    advanceTime(6_000);
    assertThat(tryClaim(3, "read", new KeyEntry(KEY, 1, null))).isTrue();
    assertThat(claims.getKeyCount()).isZero();
  }

  /** Each block has a delta of every key that admits one. */
  @ParameterizedTest
  @CsvSource({"2, 1", "17, 1", "17, 4"})
  void servesReadersOfSeveralKeysThatAreAllBusy(int keyCount, int readerCount) {
    List<ByteString> stateKeys =
        IntStream.range(0, keyCount).mapToObj(i -> StateKeys.create(1, "balance/1/" + i)).toList();
    List<KeyEntry> updates =
        stateKeys.stream().map(key -> new KeyEntry(key, 1, UPDATE.change())).toList();
    Map<String, List<KeyEntry>> entriesByOperation = new LinkedHashMap<>();
    for (ByteString key : stateKeys) {
      entriesByOperation.put(
          "delta" + entriesByOperation.size(),
          List.of(new KeyEntry(key, KeyEntry.NOT_READ, DELTA.change())));
    }
    IntStream.range(0, readerCount).forEach(i -> entriesByOperation.put("reader" + i, updates));
    Map<String, Hash> queuedIds = new HashMap<>();
    Map<String, Integer> commitCounts = new HashMap<>();
    List<Integer> previousIds = List.of();
    int id = 0;
    for (int block = 0; block < 200; block++) {
      List<Integer> endorsedIds = new ArrayList<>();
      for (var entry : entriesByOperation.entrySet()) {
        String operation = entry.getKey();
        Hash queuedId = queuedIds.get(operation);
        if (queuedId != null && !turns.remove(queuedId)) {
          continue;
        }
        queuedIds.put(operation, createId(++id));
        if (tryClaimAll(id, operation, entry.getValue())) {
          queuedIds.remove(operation);
          endorsedIds.add(id);
          commitCounts.merge(operation, 1, Integer::sum);
        }
      }
      advanceTime(20);
      previousIds.forEach(this::commitTransaction);
      previousIds = endorsedIds;
    }

    assertThat(commitCounts).containsOnlyKeys(entriesByOperation.keySet());
    assertThat(commitCounts.values()).allMatch(count -> count >= 3);
  }

  @Test
  void releasesTheKeysOfAReaderThatAbandonsItsBarrier() {
    var otherDelta =
        new KeyEntry(StateKeys.create(1, "balance/1/b"), KeyEntry.NOT_READ, DELTA.change());
    List<KeyEntry> updates =
        List.of(UPDATE, new KeyEntry(otherDelta.stateKey(), 1, UPDATE.change()));
    tryClaim(1, "deltaA", DELTA);
    tryClaim(2, "deltaB", otherDelta);
    assertThat(tryClaimAll(3, "reader", updates)).isFalse();
    commitTransaction(1);
    assertTurns(3);
    assertThat(tryClaimAll(4, "reader", updates)).isFalse();
    assertThat(tryClaim(5, "deltaA", DELTA)).isFalse();
    commitTransaction(2);
    assertTurns(4);
    advanceTime(310);
    assertTurns(5);
    assertThat(tryClaim(6, "deltaA", DELTA)).isTrue();
    commitTransaction(6);
    commitTransaction(7);
    assertThat(claims.getKeyCount()).isZero();
  }

  @Test
  void ignoresKeysThatAnotherOrganizationArbitrates() {
    KeyEntry foreign = new KeyEntry(StateKeys.create(1, "balance/2"), 1, new Change.Delete());
    assertThat(tryClaim(1, "first", foreign)).isTrue();
    assertThat(tryClaim(2, "second", foreign)).isTrue();
  }

  private void assertTurns(int... expectedIds) {
    assertThat(turns)
        .containsExactlyInAnyOrderElementsOf(
            Arrays.stream(expectedIds).mapToObj(KeyClaimsTest::createId).toList());
    turns.clear();
  }

  private void advanceTime(long milliseconds) {
    nowNanos += Duration.ofMillis(milliseconds).toNanos();
    if (!timers.isEmpty()) {
      timers.remove().run();
    }
  }

  private boolean tryClaim(int id, String operation, KeyEntry entry) {
    return tryClaimAll(id, operation, List.of(entry));
  }

  private boolean tryClaimAll(int id, String operation, List<KeyEntry> entries) {
    try {
      Proposal proposal = createProposal(operation);
      var requester = new RecordingRequester(proposal.organizationId(), turns);
      claims.claimKeys(
          new KeyClaims.Attempt(createId(id), proposal, operationNumber, requester, snapshotHeight),
          entries,
          _ -> RULES);
      return true;
    } catch (RequestFailure e) {
      assertThat(e.getFailure().getCode()).isEqualTo(Failure.Code.KEY_BUSY);
      return false;
    }
  }

  private void commitTransaction(int id) {
    claims.releaseClaims(
        new CommittedBlock(
            1,
            null,
            List.of(
                new CommittedTransaction(
                    createId(id),
                    0,
                    ValidityFlag.VALID,
                    0,
                    ProposalView.parse(createProposal("any").encode()),
                    null,
                    /* hasPayments= */ false,
                    /* inlineDelegation= */ null)),
            StoredBlock.getDefaultInstance(),
            new int[0]));
  }

  private static Hash createId(int id) {
    return new Hash(id, 0, 0, 0);
  }

  private static Proposal createProposal(String identity) {
    return new Proposal(
        identity.startsWith("rival") ? 2 : 1, identity, 1, 0, List.of(), ByteString.EMPTY, 0, 1);
  }

  private static final class RecordingRequester implements Requester {
    private final int organizationId;
    private final List<Hash> turns;

    RecordingRequester(int organizationId, List<Hash> turns) {
      this.organizationId = organizationId;
      this.turns = turns;
    }

    @Override
    public int getOrganizationId() {
      return organizationId;
    }

    @Override
    public void sendKeyTurns(List<Hash> transactionIds) {
      turns.addAll(transactionIds);
    }
  }
}
