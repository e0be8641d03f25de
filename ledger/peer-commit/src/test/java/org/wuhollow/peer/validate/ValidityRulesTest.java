package org.wuhollow.peer.validate;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.protocol.ValidityFlag.BAD_ENDORSEMENT;
import static org.wuhollow.protocol.ValidityFlag.CANCELLED;
import static org.wuhollow.protocol.ValidityFlag.CONTRACT_MISMATCH;
import static org.wuhollow.protocol.ValidityFlag.DELTA_NOT_INTEGER;
import static org.wuhollow.protocol.ValidityFlag.DELTA_OUT_OF_BOUNDS;
import static org.wuhollow.protocol.ValidityFlag.DUPLICATE;
import static org.wuhollow.protocol.ValidityFlag.ENDORSEMENT_MISSING;
import static org.wuhollow.protocol.ValidityFlag.GUARD_MISSING;
import static org.wuhollow.protocol.ValidityFlag.IDENTITY_CHANGED;
import static org.wuhollow.protocol.ValidityFlag.KEY_UNWRITABLE;
import static org.wuhollow.protocol.ValidityFlag.MALFORMED;
import static org.wuhollow.protocol.ValidityFlag.OUTSIDE_WINDOW;
import static org.wuhollow.protocol.ValidityFlag.POLICY_UNSATISFIED;
import static org.wuhollow.protocol.ValidityFlag.RANGE_CONFLICT;
import static org.wuhollow.protocol.ValidityFlag.READ_CONFLICT;
import static org.wuhollow.protocol.ValidityFlag.REFERENCE_USED;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CopyOnWriteArrayList;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.Bundle;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.core.transaction.Event;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TimeBounds;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.TransactionStatus.State;
import org.wuhollow.protocol.ValidityFlag;

class ValidityRulesTest {
  private TestChain chain = new TestChain();
  private TestLedger ledger;
  private int transactionCount;

  @BeforeEach
  void openLedger() throws Exception {
    ledger = TestLedger.openInMemory(chain);
  }

  @AfterEach
  void closeLedger() throws Exception {
    ledger.assertAuditAgrees();
    ledger.close();
    assertThat(ledger.getFatalErrors()).isEmpty();
  }

  private void reopenWithRulesVersion(int rulesVersion) throws Exception {
    closeLedger();
    chain = TestChain.createWithRulesVersion(rulesVersion);
    openLedger();
  }

  private TestTransaction createTransaction() {
    return new TestTransaction(transactionCount++, chain.getHeight() + 10);
  }

  private TestTransaction createScan(String start, String end, int rowLimit) {
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return createTransaction().addRange(snapshot, start, end, rowLimit);
    }
  }

  @Test
  void secondReadModifyWriteOfAKeyConflicts() throws Exception {
    var second = createTransaction().addWrite("open/a", 2).addRead("open/b", 0);

    assertThat(
            ledger.commit(createTransaction().addRead("open/b", 0).addWrite("open/b", 1), second))
        .containsExactly(VALID, READ_CONFLICT);
    assertThat(ledger.getStatus(second).getFlagSubject()).isEqualTo(1);
    assertThat(ledger.commit(createTransaction().addRead("open/b", Versions.of(1, 0))))
        .containsExactly(VALID);
  }

  @ParameterizedTest
  @CsvSource({"4, DELTA_OUT_OF_BOUNDS, DELTA_NOT_INTEGER", "5, READ_CONFLICT, READ_CONFLICT"})
  void deltasDoNotConflictAndAFailedOneChangesNothing(
      int rulesVersion, ValidityFlag boundsFlag, ValidityFlag typeFlag) throws Exception {
    reopenWithRulesVersion(rulesVersion);
    ledger.commit(createTransaction().addWrite("open/a", 10).addWrite("open/b", 0));

    assertThat(
            ledger.commit(
                createTransaction().addDelta("open/a", -6),
                createTransaction().addDelta("open/a", 1).addDelta("open/b", -1),
                createTransaction().addDelta("open/a", -4),
                createTransaction().addDelta("open/a", -1),
                createTransaction().addDelta("open/absent", 1)))
        .containsExactly(VALID, boundsFlag, VALID, boundsFlag, typeFlag);
    assertThat(ledger.readInteger("open/a")).isZero();
  }

  @Test
  void derivedStoredAndNewGuardsMustAllBeRequired() throws Exception {
    var guardedByThree = new Change.Write(ByteString.EMPTY, OrganizationSet.of(3));

    assertThat(
            ledger.commit(
                createTransaction().addWrite("owned/3/a", 1),
                createTransaction().addChange("open/a", guardedByThree),
                createTransaction()
                    .addChange("open/a", guardedByThree)
                    .setRequired(1, 3)
                    .setEndorsers(1, 3),
                createTransaction().addDelete("open/a").setEndorsers(1, 2, 3),
                createTransaction().addWrite("unknown/a", 1)))
        .containsExactly(GUARD_MISSING, GUARD_MISSING, VALID, GUARD_MISSING, KEY_UNWRITABLE);
  }

  @Test
  void identityRecordsCannotBeDeletedFromRulesVersion3() throws Exception {
    TestTransaction deletion =
        createTransaction().addIdentityDeletion("a").setRequired(1).setEndorsers(1);

    assertThat(ledger.commit(deletion)).containsExactly(KEY_UNWRITABLE);
    try (TestLedger version2 = TestLedger.openInMemory(TestChain.createWithRulesVersion(2))) {
      assertThat(version2.commit(deletion)).containsExactly(VALID);
      version2.assertAuditAgrees();
    }
  }

  @Test
  void threePeersOfOneOrganizationCountOnce() throws Exception {
    assertThat(
            ledger.commit(
                createTransaction().setRequired(1).setEndorsers(1, 5, 6),
                createTransaction().setEndorsers(1, 5, 6)))
        .containsExactly(POLICY_UNSATISFIED, ENDORSEMENT_MISSING);
  }

  @Test
  void threeEndorsementsOfOnePeerAreMalformed() throws Exception {
    Bundle bundle = chain.endorse(List.of(createTransaction().setRequired(1).setEndorsers(1)));
    Endorsement only = bundle.endorsements().getFirst();

    chain.appendBundles(List.of(new Bundle(bundle.entries(), List.of(only, only, only)).encode()));
    ledger.catchUp();

    assertThat(ledger.getFlags(1)).containsExactly(MALFORMED);
  }

  @Test
  void phantomRowsInvalidateAScan() throws Exception {
    ledger.commit(
        createTransaction().addWrite("open/b", 1).addWrite("open/d", 1).addWrite("open/f", 1));
    var emptyRange = createScan("open/x", "open/z", 5);
    var insertedInEarlierBlock = createScan("open/a", "open/e", 5);
    var stoppedBeforeInsert = createScan("open/a", "", 1);
    var stoppedAfterInsert = createScan("open/a", "", 2);
    var deletedInSameBlock = createScan("open/e", "open/g", 5);
    var endIsExclusive = createScan("open/g", "open/y", 5);

    chain.appendTransactions(createTransaction().addWrite("open/c", 1));

    assertThat(
            ledger.commit(
                createTransaction().addWrite("open/y", 1).addDelete("open/f"),
                emptyRange,
                insertedInEarlierBlock,
                stoppedBeforeInsert,
                stoppedAfterInsert,
                deletedInSameBlock,
                endIsExclusive))
        .containsExactly(
            VALID, RANGE_CONFLICT, RANGE_CONFLICT, VALID, RANGE_CONFLICT, RANGE_CONFLICT, VALID);
  }

  @ParameterizedTest
  @CsvSource({"4, DELTA_OUT_OF_BOUNDS", "5, READ_CONFLICT"})
  void extremeAmountsNeverWrapAround(int rulesVersion, ValidityFlag boundsFlag) throws Exception {
    reopenWithRulesVersion(rulesVersion);
    assertThat(
            ledger.commit(
                createTransaction().addWrite("open/a", 0),
                createTransaction().addDelta("open/a", 0),
                createTransaction().addDelta("open/a", -1)))
        .containsExactly(VALID, VALID, boundsFlag);
    assertThat(
            ledger.commit(
                createTransaction().addDelta("open/a", 1L << 31),
                createTransaction().addDelta("open/a", Long.MAX_VALUE),
                createTransaction().addDelta("open/a", Long.MIN_VALUE)))
        .containsExactly(VALID, boundsFlag, boundsFlag);
    assertThat(ledger.readInteger("open/a")).isEqualTo(1L << 31);
  }

  @Test
  void extremeHeightsAndVersionsAreInvalid() throws Exception {
    // contract_version 1, then an identity_version of 2^63.
    ByteString hugeVersion =
        ByteString.fromHex("01" + "80808080808080808001" + "020102" + "00000000");

    assertThat(
            ledger.commit(
                new TestTransaction(1, 0),
                new TestTransaction(2, 1),
                new TestTransaction(3, 1 + TestChain.WINDOW_BLOCKS),
                new TestTransaction(4, 2 + TestChain.WINDOW_BLOCKS),
                new TestTransaction(5, 1L << 31),
                new TestTransaction(6, Long.MAX_VALUE),
                createTransaction().addRead("open/a", Long.MAX_VALUE),
                createTransaction().setResult(hugeVersion)))
        .containsExactly(
            OUTSIDE_WINDOW,
            VALID,
            VALID,
            OUTSIDE_WINDOW,
            OUTSIDE_WINDOW,
            OUTSIDE_WINDOW,
            READ_CONFLICT,
            MALFORMED);
  }

  @Test
  void orderedGarbageIsFlaggedAndCommitsContinue() throws Exception {
    List<ByteString> bundles = new ArrayList<>();
    // Two transactions declared; then nothing, 2^31-1 entries, and an entry of an unknown kind.
    List.of("02", "02ffffffff07", "020209").forEach(hex -> bundles.add(ByteString.fromHex(hex)));
    bundles.add(ByteString.fromHex("01").concat(ByteString.copyFrom(new byte[2 << 20])));
    bundles.add(chain.endorse(List.of(createTransaction().addWrite("open/a", 5))).encode());

    chain.appendBundles(bundles);
    ledger.catchUp();
    ledger.reopen();

    assertThat(ledger.getFlags(1).subList(0, 7)).containsOnly(MALFORMED);
    assertThat(ledger.readInteger("open/a")).isEqualTo(5);
  }

  @Test
  void copyThatFailsStageOneLeavesTheIdUnused() throws Exception {
    var transaction = createTransaction().addWrite("open/a", 1);
    byte[] forged = chain.endorse(List.of(transaction)).encode().toByteArray();
    forged[forged.length - 40] ^= 1;
    chain.appendBundles(List.of(ByteString.copyFrom(forged)));

    assertThat(ledger.commit(transaction.setEndorsers(1))).containsExactly(ENDORSEMENT_MISSING);
    assertThat(ledger.getFlags(1)).containsExactly(BAD_ENDORSEMENT);
    assertThat(ledger.getStatus(transaction).getState()).isEqualTo(State.PENDING);
    assertThat(ledger.commit(transaction.setEndorsers(1, 2))).containsExactly(VALID);
  }

  @Test
  void cancellationConsumesTheId() throws Exception {
    var original = new TestTransaction(1, 5).addWrite("open/a", 1);
    var cancellation = new TestTransaction(1, 5).setResult(ByteString.EMPTY).setEndorsers(5);

    assertThat(ledger.commit(cancellation, original)).containsExactly(CANCELLED, DUPLICATE);
  }

  @Test
  void changedIdentityLeavesTheReferenceFree() throws Exception {
    assertThat(
            ledger.commit(
                createTransaction().setReference("r").setIdentityVersion(7),
                createTransaction().setReference("r"),
                createTransaction().setReference("r")))
        .containsExactly(IDENTITY_CHANGED, VALID, REFERENCE_USED);
  }

  /** Its function may catch the failure, or reject with a message of its own. */
  @Test
  void failedDeltaLeavesTheReferenceFreeForANewExecution() throws Exception {
    ledger.commit(createTransaction().addWrite("open/a", 0).addWrite("open/b", 0));
    var overdraft = createTransaction().addDelta("open/a", 1).addDelta("open/b", -1);

    assertThat(
            ledger.commit(
                overdraft.setReference("r"),
                createTransaction().addDelta("open/absent", 1).setReference("r"),
                createTransaction().setReference("r")))
        .containsExactly(READ_CONFLICT, READ_CONFLICT, VALID);
    assertThat(ledger.getStatus(overdraft).getFlagSubject()).isEqualTo(1);
  }

  @ParameterizedTest
  @ValueSource(ints = {4, 5})
  void outcomesTakeTheReferenceAndOtherFailuresLeaveItFree(int rulesVersion) throws Exception {
    reopenWithRulesVersion(rulesVersion);
    ledger.commit(createTransaction().addWrite("open/a", 0));
    Map<ValidityFlag, TestTransaction> taking =
        new EnumMap<>(
            Map.of(
                ValidityFlag.REJECTED,
                createTransaction().setKind(ResultKind.REJECTION).setEndorsers(1),
                ValidityFlag.REFERENCE_CANCELLED,
                createTransaction().setKind(ResultKind.REFERENCE_CANCELLATION).setEndorsers(1)));
    if (rulesVersion < 5) {
      taking.put(DELTA_OUT_OF_BOUNDS, createTransaction().addDelta("open/a", -1));
      taking.put(DELTA_NOT_INTEGER, createTransaction().addDelta("open/absent", 1));
    }
    Map<ValidityFlag, TestTransaction> all = new EnumMap<>(taking);
    all.put(READ_CONFLICT, createTransaction().addRead("open/a", 0).addDelta("open/a", -1));
    all.put(CANCELLED, createTransaction().setResult(ByteString.EMPTY));
    all.put(ValidityFlag.OUTSIDE_TIME_BOUNDS, createTransaction().setTimeBounds(0, 0));
    all.put(
        ENDORSEMENT_MISSING,
        createTransaction().setKind(ResultKind.REJECTION).setEndorsers(2, 3, 4));
    all.put(
        IDENTITY_CHANGED,
        createTransaction().setKind(ResultKind.REFERENCE_CANCELLATION).setIdentityVersion(1));

    for (Map.Entry<ValidityFlag, TestTransaction> first : all.entrySet()) {
      String reference = first.getKey().name();
      assertThat(
              ledger.commit(
                  first.getValue().setReference(reference),
                  createTransaction().setReference(reference)))
          .containsExactly(
              first.getKey(), taking.containsKey(first.getKey()) ? REFERENCE_USED : VALID);
    }
  }

  @Test
  void validatorsAndTheCheckedHeightLeaveNoGapWhenTheWindowGrows() throws Exception {
    ledger.commit(createTransaction().setReference("r"));
    chain.appendEmptyBlocks(TestChain.WINDOW_BLOCKS - 1);
    assertThat(
            ledger.commit(
                createTransaction().setReference("r"),
                createTransaction().setReference("r").setCreator(2)))
        .containsExactly(REFERENCE_USED, VALID);
    chain.appendWindowUpdate(100);
    ledger.catchUp();
    ledger.reopen();

    assertThat(
            ledger.commit(
                createTransaction().setReference("r"),
                createTransaction().setReference("s").setCheckedHeight(1),
                createTransaction().setReference("r").setResult(ByteString.EMPTY)))
        .containsExactly(OUTSIDE_WINDOW, VALID, CANCELLED);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void transactionThatLoweredLimitsExcludeCanBeCancelled(boolean isReopened) throws Exception {
    chain.appendWindowUpdate(100);
    chain.appendUpdate(
        next ->
            next.setLimits(
                next.getLimits().toBuilder()
                    .setExpiryWindowBlocks(4)
                    .setMaxTransactionBytes(4_096)));
    long maxExpiryHeight = chain.getHeight() + 100;
    chain.appendWindowUpdate(5);
    ledger.catchUp();
    if (isReopened) {
      ledger.reopen();
    }
    var longLived = new TestTransaction(1, maxExpiryHeight);
    var neverAdmissible = new TestTransaction(2, maxExpiryHeight + 1).setResult(ByteString.EMPTY);
    var large =
        new TestTransaction(3, chain.getHeight() + 4)
            .setArgument(ByteString.copyFrom(new byte[5_000]));
    assertThat(ledger.commit(longLived, large)).containsExactly(OUTSIDE_WINDOW, MALFORMED);

    assertThat(
            ledger.commit(
                longLived.setResult(ByteString.EMPTY),
                large.setResult(ByteString.EMPTY),
                neverAdmissible))
        .containsExactly(CANCELLED, CANCELLED, OUTSIDE_WINDOW);

    chain.appendEmptyBlocks(94);
    ledger.catchUp();
    ledger.reopen();
    assertThat(ledger.commit(new TestTransaction(1, maxExpiryHeight)))
        .containsExactly(ValidityFlag.DUPLICATE);
  }

  @Test
  void transactionThatALoweredBundleLimitExcludesCanBeCancelled() throws Exception {
    var large =
        new TestTransaction(1, chain.getHeight() + 4)
            .setArgument(ByteString.copyFrom(new byte[20_000]));
    chain.appendUpdate(
        next ->
            next.setLimits(
                next.getLimits().toBuilder()
                    .setMaxBundleBytes(16_384)
                    .setMaxTransactionBytes(4_096)));
    ledger.catchUp();

    assertThat(ledger.commit(large.setResult(ByteString.EMPTY))).containsExactly(CANCELLED);
  }

  @Test
  void onlyASingleCancellationOfAnEarlierSizeExceedsTheBundleLimit() throws Exception {
    int earlierMaxBytes = chain.getConfiguration().getLimits().getMaxTransactionBytes();
    appendSizeUpdate(chain, 8_192);
    appendSizeUpdate(chain, 4_096);
    ledger.catchUp();
    ledger.reopen();

    assertThat(ledger.commit(createCancellation(earlierMaxBytes))).containsExactly(CANCELLED);
    assertThat(ledger.commit(createCancellation(2 * earlierMaxBytes))).containsExactly(MALFORMED);
    assertThat(
            ledger.commit(createTransaction().setArgument(ByteString.copyFrom(new byte[20_000]))))
        .containsExactly(MALFORMED);
    chain.appendBundles(
        List.of(chain.endorse(List.of(createCancellation(20_000), createTransaction())).encode()));
    ledger.catchUp();
    assertThat(ledger.getFlags(chain.getHeight())).containsExactly(MALFORMED, MALFORMED);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 2})
  void earlierRulesApplyTheBundleLimitToACancellation(int rulesVersion) throws Exception {
    TestChain earlierChain = TestChain.createWithRulesVersion(rulesVersion);
    appendSizeUpdate(earlierChain, 4_096);
    try (TestLedger earlierLedger = TestLedger.openInMemory(earlierChain)) {
      assertThat(earlierChain.getConfiguration().getMaxBundleBytes(1)).isEqualTo(16_384);
      assertThat(earlierLedger.commit(createCancellation(20_000))).containsExactly(MALFORMED);
      earlierLedger.assertAuditAgrees();
    }
  }

  private static void appendSizeUpdate(TestChain chain, int maxTransactionBytes) {
    chain.appendUpdate(
        next ->
            next.setLimits(
                next.getLimits().toBuilder()
                    .setMaxBundleBytes(16_384)
                    .setMaxTransactionBytes(maxTransactionBytes)));
  }

  private TestTransaction createCancellation(int argumentBytes) {
    return createTransaction()
        .setArgument(ByteString.copyFrom(new byte[argumentBytes]))
        .setResult(ByteString.EMPTY);
  }

  @Test
  void timestampMustBeWithinSixMinutesOfTheBlockTime() throws Exception {
    chain.setClockOffsetMs(1_000_000);
    var stale = createTransaction().setTimestampMs(639_999);

    assertThat(
            ledger.commit(
                stale,
                createTransaction().setTimestampMs(640_000),
                createTransaction().setTimestampMs(1_360_000),
                createTransaction().setTimestampMs(1_360_001),
                createTransaction().setResult(ByteString.EMPTY)))
        .containsExactly(
            ValidityFlag.TIMESTAMP_OUT_OF_RANGE,
            VALID,
            VALID,
            ValidityFlag.TIMESTAMP_OUT_OF_RANGE,
            CANCELLED);
    assertThat(ledger.getStatus(stale).getState()).isEqualTo(State.PENDING);
  }

  @Test
  void eachIdentityHasItsOwnVersion() throws Exception {
    String longestName = "n".repeat(64);
    long version = Versions.of(1, 0);

    assertThat(
            ledger.commit(
                createTransaction().setCreator(2).setEnrollment(longestName, TestChain.getKey(300)),
                createTransaction()
                    .setCreator(2)
                    .setIdentity(longestName)
                    .setIdentityVersion(version),
                createTransaction().setCreator(2).setIdentity(longestName),
                createTransaction().setCreator(2).setIdentity("n").setIdentityVersion(version),
                createTransaction().setIdentity(longestName).setIdentityVersion(version)))
        .containsExactly(VALID, VALID, IDENTITY_CHANGED, IDENTITY_CHANGED, IDENTITY_CHANGED);
  }

  @Test
  void identityNameHasOneTo64Characters() throws Exception {
    BundleEntry.Transaction valid =
        createTransaction().setIdentity("n").toEntry(chain.getGenesis().getNetworkId());
    List<BundleEntry.Transaction> entries = new ArrayList<>();
    for (String name : List.of("", "n".repeat(65), "n/", "n")) {
      ByteString proposal =
          new ByteWriter()
              .writeUvarint(1)
              .writeBytes(ByteString.copyFromUtf8(name))
              .writeRaw(valid.proposal().substring(3))
              .toByteString();
      entries.add(
          new BundleEntry.Transaction(
              valid.salt(), proposal, valid.authorization(), valid.result()));
    }
    chain.appendBundles(List.of(chain.endorseEntries(entries, _ -> new int[] {1, 2}).encode()));
    ledger.catchUp();

    assertThat(ledger.getFlags(1)).containsExactly(MALFORMED, MALFORMED, MALFORMED, VALID);
  }

  @Test
  void resultIsValidOnlyForTheMembersThatItsEndorsersKnew() throws Exception {
    chain.appendUpdate(
        next -> next.setOrganizations(0, next.getOrganizations(0).toBuilder().addRoles("auditor")));
    chain.appendWindowUpdate(30);

    assertThat(
            ledger.commit(
                createTransaction().setReference("r"),
                createTransaction().setReference("r").setKind(ResultKind.REFERENCE_CANCELLATION),
                createTransaction().setReference("r").setMembersVersion(2),
                createTransaction().setReference("r").setMembersVersion(1)))
        .containsExactly(
            ValidityFlag.CONFIGURATION_CHANGED,
            ValidityFlag.CONFIGURATION_CHANGED,
            ValidityFlag.CONFIGURATION_CHANGED,
            VALID);
  }

  @Test
  void recordWithAnEffectIsMalformed() throws Exception {
    ByteString withEvent =
        new TransactionResult(
                0,
                0,
                OrganizationSet.of(1),
                List.of(),
                List.of(),
                List.of(new Event(ByteString.EMPTY, ByteString.EMPTY)),
                ByteString.EMPTY,
                ResultKind.REJECTION,
                TimeBounds.UNBOUNDED)
            .encode();

    assertThat(
            ledger.commit(
                createTransaction()
                    .addWrite("open/a", 1)
                    .setReference("r")
                    .setKind(ResultKind.REJECTION),
                createScan("", "", 1).setReference("r").setKind(ResultKind.REFERENCE_CANCELLATION),
                createTransaction().setReference("r").setResult(withEvent)))
        .containsOnly(MALFORMED);
  }

  @Test
  void sizeLimitsAreInclusive() throws Exception {
    var large =
        createTransaction()
            .addChange("open/a", new Change.Write(ByteString.copyFrom(new byte[20_000]), null));
    BundleEntry.Transaction entry = large.toEntry(chain.getGenesis().getNetworkId());
    ByteString bundle = chain.endorse(List.of(large, large, large)).encode();
    Limits exact =
        chain.getConfiguration().getLimits().toBuilder()
            .setMaxTransactionBytes(entry.proposal().size() + entry.result().size())
            .setMaxBundleBytes(bundle.size())
            .setMaxBundleTransactions(3)
            .build();
    List<ValidityFlag> firstFlags = new ArrayList<>();

    for (Limits.Builder limits :
        List.of(
            exact.toBuilder().setMaxTransactionBytes(exact.getMaxTransactionBytes() - 1),
            exact.toBuilder().setMaxBundleBytes(bundle.size() - 1),
            exact.toBuilder().setMaxBundleTransactions(2),
            exact.toBuilder())) {
      chain.appendUpdate(next -> next.setLimits(limits));
      chain.appendBundles(List.of(bundle));
      ledger.catchUp();
      firstFlags.add(ledger.getFlags(chain.getHeight()).getFirst());
    }

    assertThat(firstFlags).containsExactly(MALFORMED, MALFORMED, MALFORMED, VALID);
  }

  @Test
  void listenersGetTheTransactionsOfStage2AndTheSignersOfNewRoots() throws Exception {
    List<CommittedBlock> blocks = new CopyOnWriteArrayList<>();
    ledger.get().addCommitListener(blocks::add);
    var taker = createTransaction().setReference("r").addWrite("open/a", 1);
    chain.setLeafIndex(0);
    ledger.commit(createTransaction().setEndorsers(3), taker);
    chain.setLeafIndex(1);
    ledger.commit(taker);

    assertThat(blocks.getFirst().rootSignerIds()).containsExactly(3, 1, 2);
    assertThat(blocks.getLast().rootSignerIds()).isEmpty();
    CommittedTransaction committed = blocks.getFirst().transactions().getFirst();
    assertThat(committed.index()).isEqualTo(1);
    assertThat(committed.takesReference()).isTrue();
    assertThat(committed.result().encode()).isEqualTo(taker.encodeResult());
    assertThat(blocks.getLast().transactions().getFirst().takesReference()).isFalse();
  }

  @Test
  void listenersGetOnlyInlineDelegations() throws Exception {
    List<CommittedBlock> blocks = new CopyOnWriteArrayList<>();
    ledger.get().addCommitListener(blocks::add);
    var inline = new Authorization.InlineDelegation(300, ByteString.copyFromUtf8("s".repeat(64)));

    ledger.commit(createTransaction().setDelegation(inline), createTransaction());
    ledger.commit(createTransaction().setDelegation(new Authorization.RecordedDelegation(1)));

    assertThat(blocks)
        .flatMap(CommittedBlock::transactions)
        .map(CommittedTransaction::inlineDelegation)
        .containsExactly(inline, null, null);
  }

  @Test
  void sessionsAreValidOnlyFromRulesVersion2() throws Exception {
    var delegated = createTransaction().setDelegation(new Authorization.RecordedDelegation(1));

    assertThat(ledger.commit(delegated)).containsExactly(VALID);
    try (TestLedger version1 = TestLedger.openInMemory(TestChain.createWithRulesVersion(1))) {
      assertThat(version1.commit(delegated)).containsExactly(MALFORMED);
    }
  }

  @Test
  void configurationAppliesFromTheNextBlock() throws Exception {
    chain.appendTransactions(createTransaction());
    chain.appendUpdate(
        next -> next.setContracts(1, TestChain.createContract().toBuilder().setVersion(2)));

    assertThat(ledger.commit(createTransaction(), createTransaction().setContractVersion(2)))
        .containsExactly(CONTRACT_MISMATCH, VALID);
    assertThat(ledger.getFlags(1)).containsExactly(VALID);
    assertThat(ledger.get().getConfigurationUpdates(0, 10))
        .containsExactly(chain.getBlock(2).getPayloads(0));
    assertThat(ledger.get().getConfigurationUpdates(Long.MIN_VALUE, 10)).isEmpty();
  }
}
