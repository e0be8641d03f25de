package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.peer.endorse.TestEndorser.createClaims;
import static org.wuhollow.protocol.ValidityFlag.READ_CONFLICT;
import static org.wuhollow.protocol.ValidityFlag.REJECTED;
import static org.wuhollow.protocol.ValidityFlag.VALID;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.DeltaRejection;
import org.wuhollow.contract.SnapshotKeys;
import org.wuhollow.contract.spi.Simulation;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.Delta;
import org.wuhollow.core.transaction.FunctionCall;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.TimeBounds;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.endorse.TestEndorser.OwnRequester;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.ExpectedFailure;

/**
 * The endorser's record of a rejection, as the peer's and the audit's validators judge it later.
 */
class RejectionRecordTest {
  private TestChain chain = new TestChain();
  private TestLedger ledger;
  private int transactionCount;
  private int endorserId = 1;
  private KeyClaims claims = createClaims(1);

  @BeforeEach
  void openLedger() throws Exception {
    chain.appendUpdate(
        next ->
            next.setContracts(
                TestChain.CONTRACT_ID,
                TestChain.createContract().toBuilder()
                    .setVersion(2)
                    .addFunctions(
                        FunctionDefinition.newBuilder()
                            .setName("run")
                            .addAllParameterNames(List.of("first", "second")))));
    ledger = TestLedger.openInMemory(chain);
    commitValid(createTransaction().addWrite("open/balance", 5));
  }

  @AfterEach
  void closeLedger() throws Exception {
    ledger.assertAuditAgrees();
    ledger.close();
  }

  @Test
  void staleRejectionConflictsAndLeavesTheReferenceFree() throws Exception {
    TestTransaction stale = endorseRejection(false, context -> context.get("open/account"));
    commitValid(createTransaction().addWrite("open/account", 0));

    assertThat(ledger.commit(stale, createTransaction().setReference("r1")))
        .containsExactly(READ_CONFLICT, VALID);
  }

  /** A confined identity can copy the signed proposal from the block, but not read the message. */
  @Test
  void proposalFromABlockIsNotExecutedAgain() throws Exception {
    TestTransaction rejection = endorseRejection(false, _ -> {});
    assertThat(ledger.commit(rejection)).containsExactly(REJECTED);

    ProposalOutcome outcome = executeRejection(rejection, false, _ -> {});

    assertThat(outcome.getFailure().getMessage()).contains("is already in block");
  }

  @Test
  @ExpectedFailure("a peer that lacks a block executes the proposals that are copied from it")
  void proposalFromABlockIsNotExecutedAtALaggingPeer() throws Exception {
    TestTransaction rejection = endorseRejection(false, _ -> {});
    chain.appendTransactions(rejection);

    ProposalOutcome outcome = executeRejection(rejection, false, _ -> {});
    ledger.catchUp();

    assertThat(outcome.hasFailure()).isTrue();
  }

  @Test
  void rejectionDependsOnScansAndSnapshotLookups() throws Exception {
    TestTransaction scan = endorseRejection(false, context -> context.scan("open/a", "open/b", 5));
    TestTransaction lookup =
        endorseRejection(false, context -> context.getSnapshotKeys().containsKey("open/account"));
    TestTransaction unaffected = endorseRejection(false, context -> context.get("open/balance"));
    commitValid(createTransaction().addWrite("open/account", 0));

    assertThat(ledger.commit(scan, lookup, unaffected))
        .containsExactly(ValidityFlag.RANGE_CONFLICT, READ_CONFLICT, REJECTED);
  }

  @Test
  void rejectionDependsOnTheConfiguration() throws Exception {
    TestTransaction rejection = endorseRejection(false, _ -> {});
    chain.appendWindowUpdate(30);

    assertThat(ledger.commit(rejection)).containsExactly(ValidityFlag.CONFIGURATION_CHANGED);
  }

  @Test
  void rejectionDependsOnBlockTime() throws Exception {
    assertThat(ledger.commit(endorseTimedRejection(60_000, 60_000, Long.MAX_VALUE)))
        .containsExactly(ValidityFlag.OUTSIDE_TIME_BOUNDS);
  }

  @Test
  void rejectionOutsideItsBoundsHoldsOnTheSideOfItsTimestamp() throws Exception {
    assertThat(
            ledger.commit(
                endorseTimedRejection(0, 60_000, Long.MAX_VALUE),
                endorseTimedRejection(60_001, 0, 60_000)))
        .containsExactly(REJECTED, ValidityFlag.OUTSIDE_TIME_BOUNDS);
  }

  @Test
  void rejectionHoldsOnTheSideOfItsTimestampForEachRequiredBound() {
    TestTransaction transaction = createTransaction().setTimestampMs(60_000);
    ProposalOutcome outcome =
        executeRejection(
            transaction,
            false,
            context -> {
              context.requireBlockTime(0, 90_000);
              context.requireBlockTime(0, 29_999);
            });

    assertThat(
            TransactionResult.decode(
                    Proposal.decode(TestEndorser.signProposal(chain, transaction).getProposal()),
                    outcome.getResult())
                .timeBounds())
        .isEqualTo(new TimeBounds(30_000, 90_000));
  }

  @Test
  void contendedRejectionDependsOnTheAbsenceThatALookupFound() throws Exception {
    assertThat(
            ledger.commit(
                createDelta(1).addWrite("open/account", 0),
                endorseLookup(keys -> keys.containsKey("open/account")),
                endorseLookup(keys -> keys.areWrittenTogether("open/balance", "open/account")),
                endorseLookup(keys -> keys.findFirstKey("open/a", "open/b")),
                endorseLookup(keys -> keys.findFirstKey("open/a", "")),
                endorseLookup(keys -> keys.containsKey("open/balance")),
                endorseLookup(keys -> keys.findFirstKey("open/b", "")),
                endorseLookup(keys -> keys.findFirstKey("open/balance", ""))))
        .containsExactly(
            VALID,
            READ_CONFLICT,
            READ_CONFLICT,
            ValidityFlag.RANGE_CONFLICT,
            ValidityFlag.RANGE_CONFLICT,
            REJECTED,
            REJECTED,
            REJECTED);
  }

  @Test
  void contendedRejectionDependsOnThePresenceThatALookupFound() throws Exception {
    assertThat(
            ledger.commit(
                createTransaction().addDelete("open/balance"),
                endorseLookup(keys -> keys.containsKey("open/balance")),
                endorseLookup(keys -> keys.findFirstKey("open/b", ""))))
        .startsWith(VALID)
        .doesNotContain(REJECTED);
  }

  @Test
  void contendedRejectionDependsOnThePresenceOfANonIntegerKey() throws Exception {
    var write = new Change.Write(ByteString.copyFromUtf8("locked"), null);
    commitValid(createTransaction().addChange("open/lock", write));
    Consumer<SnapshotKeys> keyLookup = keys -> keys.containsKey("open/lock");
    Consumer<SnapshotKeys> rangeLookup = keys -> keys.findFirstKey("open/l", "");

    assertThat(ledger.commit(endorseLookup(keyLookup), endorseLookup(rangeLookup)))
        .containsExactly(REJECTED, REJECTED);
    assertThat(
            ledger.commit(
                endorseLookup(keyLookup),
                endorseLookup(rangeLookup),
                createTransaction().addDelete("open/lock")))
        .containsExactly(READ_CONFLICT, READ_CONFLICT, VALID);
  }

  @Test
  void contendedRejectionDependsOnThePresenceOfAKeyThatItDeletes() throws Exception {
    assertThat(
            ledger.commit(
                createTransaction().addDelete("open/balance"),
                endorseWithBalanceLookup(context -> context.delete("open/balance"))))
        .containsExactly(VALID, READ_CONFLICT);
  }

  @Test
  void presenceDoesNotReplaceAStricterCondition() throws Exception {
    assertThat(
            ledger.commit(
                createDelta(5),
                endorseWithBalanceLookup(context -> context.get("open/balance")),
                endorseWithBalanceLookup(
                    context -> context.getSnapshotKeys().findEntry("open/balance")),
                endorseWithBalanceLookup(context -> context.isAtLeast("open/balance", 10)),
                endorseWithBalanceLookup(context -> context.add("open/balance", -10, 0, 100)),
                endorseWithBalanceLookup(context -> context.add("open/balance", -11, 0, 100))))
        .containsExactly(
            VALID, READ_CONFLICT, READ_CONFLICT, READ_CONFLICT, READ_CONFLICT, REJECTED);
  }

  @Test
  void contendedRejectionDependsOnTheEntryThatALookupReturned() throws Exception {
    assertThat(
            ledger.commit(
                createDelta(1),
                endorseLookup(keys -> keys.findEntry("open/balance")),
                endorseLookup(keys -> keys.areWrittenTogether("open/balance", "open/balance"))))
        .containsExactly(VALID, READ_CONFLICT, READ_CONFLICT);
    assertThat(ledger.commit(endorseLookup(keys -> keys.findEntry("open/balance"))))
        .containsExactly(REJECTED);
  }

  @Test
  void contendedRejectionHoldsExactlyWhileItsDeltaFails() throws Exception {
    Consumer<ContractContext> debit = context -> context.add("open/balance", -10, 0, 100);
    Consumer<ContractContext> credit = context -> context.add("open/balance", 97, 0, 100);

    assertThat(
            ledger.commit(
                createDelta(4), endorseRejection(false, debit), endorseRejection(true, debit)))
        .containsExactly(VALID, READ_CONFLICT, REJECTED);
    assertThat(ledger.commit(createDelta(1), endorseRejection(true, debit)))
        .containsExactly(VALID, READ_CONFLICT);
    assertThat(ledger.commit(createDelta(-6), endorseRejection(true, credit)))
        .containsExactly(VALID, REJECTED);
    assertThat(ledger.commit(createDelta(-1), endorseRejection(true, credit)))
        .containsExactly(VALID, READ_CONFLICT);
  }

  @Test
  void contendedRejectionDependsOnTheValueThatAFailedDeltaReturned() throws Exception {
    assertThat(
            ledger.commit(
                createDelta(1),
                endorseFailedDebit(DeltaRejection::getCurrentValue),
                endorseFailedDebit(DeltaRejection::getValueForMessage)))
        .containsExactly(VALID, READ_CONFLICT, REJECTED);
    assertThat(ledger.commit(endorseFailedDebit(DeltaRejection::getCurrentValue)))
        .containsExactly(REJECTED);
  }

  @ParameterizedTest
  @CsvSource({"4, DELTA_OUT_OF_BOUNDS", "5, READ_CONFLICT"})
  void rejectionStandsOnlyIfItHoldsAtTheEndOfItsBlock(int rulesVersion, ValidityFlag boundsFlag)
      throws Exception {
    ledger.close();
    chain = TestChain.createWithRulesVersion(rulesVersion);
    transactionCount = 0;
    openLedger();
    TestTransaction read = endorseRejection(false, context -> context.get("open/balance"));

    assertThat(
            ledger.commit(
                read,
                read,
                createTransaction().setReference("r1"),
                endorseRejection(false, context -> context.scan("", "", 5)),
                endorseRejection(true, context -> context.add("open/balance", -10, 0, 100)),
                createDelta(-10),
                endorseRejection(true, context -> context.add("open/balance", -11, 0, 100)),
                createDelta(-11),
                createDelta(5)))
        .containsExactly(
            READ_CONFLICT,
            ValidityFlag.DUPLICATE,
            ValidityFlag.REFERENCE_CONTENDED,
            ValidityFlag.RANGE_CONFLICT,
            READ_CONFLICT,
            READ_CONFLICT,
            REJECTED,
            boundsFlag,
            VALID);
    assertThat(ledger.getStatus(read).getFlag()).isEqualTo(READ_CONFLICT);
    assertThat(ledger.commit(createTransaction().setReference("r1"))).containsExactly(VALID);
  }

  @Test
  void secondCheckOfRangesHasABudget() throws Exception {
    List<TestTransaction> transactions = new ArrayList<>();
    TestTransaction insertion = createTransaction();
    for (int index = 0; index < 220; index++) {
      transactions.add(endorseRejection(false, context -> context.scan("open/x", "", 100)));
      insertion.addWrite("open/x" + index, 0);
    }
    transactions.add(insertion);

    assertThat(ledger.commit(transactions.toArray(TestTransaction[]::new)))
        .containsOnly(ValidityFlag.RANGE_CONFLICT, ValidityFlag.READ_LIMIT_EXCEEDED, VALID);
  }

  @Test
  void deltaOfARejectionIsNotApplied() throws Exception {
    assertThat(
            ledger.commit(
                endorseRejection(true, context -> context.add("open/balance", 1, 0, 100)),
                createTransaction().addDelta("open/balance", 2)))
        .containsExactly(REJECTED, VALID);
    assertThat(ledger.readInteger("open/balance")).isEqualTo(7);
  }

  @Test
  void rejectionThatValidatorsCannotCheckIsNotRecorded() {
    ProposalOutcome outcome =
        executeRejection(
            createTransaction(),
            false,
            context -> {
              for (int index = 0; index < 101; index++) {
                var _ = context.getSnapshotKeys().findFirstKey("open/" + index, "");
              }
            });

    assertThat(outcome.getFailure().getCode()).isEqualTo(Failure.Code.INVALID_REQUEST);
  }

  @Test
  void conditionsAndMissingReferenceNeedRulesVersion3() throws Exception {
    TestTransaction unreferenced = createTransaction();
    unreferenced.setResult(executeRejection(unreferenced, false, _ -> {}).getResult());
    TestTransaction[] records = {
      unreferenced,
      endorseRejection(false, context -> context.get("open/a")),
      endorseRejection(false, context -> context.scan("", "", 1)),
      endorseRejection(false, context -> context.requireBlockTime(0, 60_000))
    };

    assertThat(ledger.commit(records)).containsOnly(REJECTED);
    try (TestLedger version2 = TestLedger.openInMemory(TestChain.createWithRulesVersion(2))) {
      assertThat(version2.commit(records)).containsOnly(ValidityFlag.MALFORMED);
      version2.assertAuditAgrees();
    }
  }

  @Test
  void arbiterEndorsesAContendedRecordAndClaimsOnlyKeysWithDeltas() {
    TestTransaction transaction = createTransaction();
    Consumer<ContractContext> reads =
        context -> List.of("owned/2/balance", "owned/2/title").forEach(context::get);
    ProposalOutcome ownOutcome = executeRejection(transaction, true, reads);
    endorserId = 2;
    claims = createClaims(2);
    assertThat(executeRejection(transaction, false, reads).getFailure().getCode())
        .isEqualTo(Failure.Code.REJECTED);
    assertThat(executeRejection(transaction, true, reads)).isEqualTo(ownOutcome);
    assertThat(claims.getKeyCount()).isZero();

    var proposal =
        Proposal.decode(transaction.toEntry(chain.getGenesis().getNetworkId()).proposal());
    claims.claimKeys(
        new KeyClaims.Attempt(new Hash(1, 2, 3, 4), proposal, 1, new OwnRequester(), 0),
        List.of(
            new KeyEntry(
                StateKeys.create(TestChain.CONTRACT_ID, "owned/2/balance"),
                KeyEntry.NOT_READ,
                new Change.Add(List.of(new Delta(1, 0, 100))))),
        chain.getConfiguration()::getGuardRules);

    assertThat(executeRejection(transaction, true, reads).getFailure().getCode())
        .isEqualTo(Failure.Code.KEY_BUSY);
    // A record that differs gets its position in the queue too.
    ByteString otherLeafHash = new Hash(5, 6, 7, 8).toByteString();
    assertThat(executeRejection(transaction, true, reads, otherLeafHash).getFailure().getCode())
        .isEqualTo(Failure.Code.KEY_BUSY);
  }

  @Test
  void arbiterGivesATurnToTheRejectionOfAKeysGuard() throws Exception {
    commitValid(
        createTransaction()
            .setRequired(1, 2)
            .addChange("owned/2/held", new Change.Write(ByteString.EMPTY, OrganizationSet.of(1)))
            .addWrite("owned/2/rival", 0));
    endorserId = 2;
    claims = createClaims(2);

    executeRejection(createTransaction(), true, context -> context.get("owned/2/rival"));
    assertThat(claims.getKeyCount()).isZero();
    executeRejection(createTransaction(), true, context -> context.get("owned/2/held"));
    assertThat(claims.getKeyCount()).isOne();
  }

  @Test
  void rejectionOfAnOverridableGuardClaimsNoIdleKey() throws Exception {
    var guards = OrganizationSet.of(1, NetworkConfiguration.MAJORITY_ID);
    commitValid(
        createTransaction()
            .setRequired(1, 2)
            .addChange("owned/2/pledged", new Change.Write(ByteString.EMPTY, guards)));
    endorserId = 2;
    claims = createClaims(2);

    executeRejection(createTransaction(), true, context -> context.get("owned/2/pledged"));

    assertThat(claims.getKeyCount()).isZero();
  }

  @Test
  void arbiterQueuesARejectionBehindTheUpdateOfAnotherMembersRecord() {
    endorserId = 2;
    claims = createClaims(2);
    var update = new Proposal(2, "admin", 1, 0, List.of(), ByteString.EMPTY, 0, 1);
    claims.claimKeys(
        new KeyClaims.Attempt(new Hash(1, 2, 3, 4), update, 1, new OwnRequester(), 0),
        List.of(
            new KeyEntry(
                TestTransaction.createKey("owned/2/rival"),
                0,
                new Change.Write(ByteString.EMPTY, null))),
        chain.getConfiguration()::getGuardRules);

    ProposalOutcome outcome =
        executeRejection(createTransaction(), true, context -> context.get("owned/2/rival"));

    assertThat(outcome.getFailure().getCode()).isEqualTo(Failure.Code.KEY_BUSY);
  }

  @Test
  void arbiterQueuesARejectionBehindTheDeltaOfAScannedRow() throws Exception {
    commitValid(createTransaction().setRequired(1, 2).addWrite("owned/2/stock", 0));
    Consumer<ContractContext> scan = context -> context.scan("owned/2/", "owned/3", 5);
    ProposalOutcome ownOutcome = executeRejection(createTransaction(), true, scan);
    endorserId = 2;
    claims = createClaims(2);
    var deposit = new Proposal(2, "admin", 1, 0, List.of(), ByteString.EMPTY, 0, 1);
    ByteString stateKey = TestTransaction.createKey("owned/2/stock");
    claims.claimKeys(
        new KeyClaims.Attempt(new Hash(1, 2, 3, 4), deposit, 1, new OwnRequester(), 0),
        List.of(
            new KeyEntry(
                stateKey, KeyEntry.NOT_READ, new Change.Add(List.of(new Delta(1, 0, 100))))),
        chain.getConfiguration()::getGuardRules);

    assertThat(executeRejection(createTransaction(), true, scan).getFailure().getCode())
        .isEqualTo(Failure.Code.KEY_BUSY);
    // The SDK selects the arbiters by the record's reads.
    assertThat(TransactionResult.decode(deposit, ownOutcome.getResult()).keys())
        .filteredOn(KeyEntry::isRead)
        .extracting(KeyEntry::stateKey)
        .containsExactly(stateKey);
  }

  @Test
  void contendedRejectionListsSeventeenScannedRows() throws Exception {
    TestTransaction insertion = createTransaction();
    for (int index = 0; index < 17; index++) {
      insertion.addWrite("open/x" + index, 0);
    }
    commitValid(insertion);

    ProposalOutcome outcome =
        executeRejection(createTransaction(), true, context -> context.scan("open/x", "", 17));

    var proposal = new Proposal(1, "admin", 1, 0, List.of(), ByteString.EMPTY, 0, 1);
    assertThat(TransactionResult.decode(proposal, outcome.getResult()).keys()).hasSize(17);
  }

  @Test
  void contendedRejectionDependsOnTheLookupsOfAnEarlierOperation() throws Exception {
    List<Consumer<SnapshotKeys>> lookups =
        List.of(
            keys -> keys.containsKey("open/account"),
            keys -> keys.findFirstKey("open/a", "open/b"),
            keys -> keys.findEntry("open/balance"),
            keys -> keys.containsKey("open/stock"),
            keys -> keys.containsKey("open/balance"));
    commitValid(createTransaction().addWrite("open/stock", 0));
    List<TestTransaction> transactions = new ArrayList<>();
    transactions.add(createDelta(1).addWrite("open/account", 0).addDelete("open/stock"));
    for (Consumer<SnapshotKeys> lookup : lookups) {
      transactions.add(endorseAtomicRejection(context -> lookup.accept(context.getSnapshotKeys())));
    }

    assertThat(ledger.commit(transactions.toArray(TestTransaction[]::new)))
        .containsExactly(
            VALID,
            READ_CONFLICT,
            ValidityFlag.RANGE_CONFLICT,
            READ_CONFLICT,
            READ_CONFLICT,
            REJECTED);
  }

  @Test
  void contendedRejectionWithScannedRowsHoldsUntilOneChanges() throws Exception {
    commitValid(createTransaction().addWrite("open/account", 0).addWrite("open/stock", 0));
    Consumer<ContractContext> accesses =
        context -> {
          context.get("open/absent");
          context.get("open/stock");
          context.scan("open/", "", 5);
          context.scan("open/b", "", 1);
          context.add("open/balance", 1, 0, 100);
        };

    assertThat(ledger.commit(endorseRejection(true, accesses))).containsExactly(REJECTED);
    assertThat(ledger.commit(createDelta(1), endorseRejection(true, accesses)))
        .containsExactly(VALID, READ_CONFLICT);
  }

  @Test
  void contendedRejectionOmitsScannedRowsThatExceedTheSizeLimit() throws Exception {
    TestTransaction insertion = createTransaction();
    for (int index = 0; index < 8; index++) {
      insertion.addWrite("open/x" + index + "k".repeat(100), 0);
    }
    commitValid(insertion);
    TestTransaction large = createLargeTransaction(400);
    ProposalOutcome outcome =
        executeRejection(large, true, context -> context.scan("open/x", "", 8));

    assertThat(outcome.getFailure().getMessage()).isEmpty();
    assertThat(ledger.commit(large.setResult(outcome.getResult()))).containsExactly(REJECTED);
  }

  @Test
  void truncatedMessageHasAMarkerAndNoPartOfANumber() {
    String prefix = "x".repeat(1_013) + " ";
    assertThat(recordMessage(createTransaction(), prefix + "125,000.50"))
        .isEqualTo(prefix + "125,000.50");
    assertThat(recordMessage(createTransaction(), prefix + "1,125,000.50"))
        .isEqualTo(prefix + "...");
    assertThat(recordMessage(createTransaction(), "\uD83C\uDF3D".repeat(600)))
        .isEqualTo("\uD83C\uDF3D".repeat(510) + "...");
    for (int freeBytes = 200; freeBytes < 300; freeBytes += 4) {
      assertThat(recordMessage(createLargeTransaction(freeBytes), "125,000.50 ".repeat(50)))
          .matches("(125,000\\.50 )+\\.\\.\\.");
    }
  }

  private String recordMessage(TestTransaction transaction, String message) {
    ProposalOutcome outcome =
        executeRejection(
            transaction,
            false,
            _ -> {
              throw new ContractRejection(message);
            });
    assertThat(outcome.getFailure().getMessage()).isEmpty();
    var proposal =
        Proposal.decode(transaction.toEntry(chain.getGenesis().getNetworkId()).proposal());
    return TransactionResult.decode(proposal, outcome.getResult()).returnValue().toStringUtf8();
  }

  /** Its argument is {@code freeBytes} shorter than {@code max_transaction_bytes}. */
  private TestTransaction createLargeTransaction(int freeBytes) {
    int maxBytes = chain.getConfiguration().getLimits().getMaxTransactionBytes();
    return createTransaction()
        .setArgument(ByteString.copyFromUtf8("a".repeat(maxBytes - freeBytes)));
  }

  private TestTransaction createTransaction() {
    return new TestTransaction(transactionCount++, chain.getHeight() + 10).setContractVersion(2);
  }

  private TestTransaction createDelta(long amount) {
    return createTransaction().addDelta("open/balance", amount);
  }

  private void commitValid(TestTransaction transaction) throws Exception {
    assertThat(ledger.commit(transaction)).containsExactly(VALID);
  }

  private TestTransaction endorseRejection(
      boolean isContended, Consumer<ContractContext> accesses) {
    String reference = "r" + transactionCount;
    TestTransaction transaction = createTransaction().setReference(reference);
    ProposalOutcome outcome = executeRejection(transaction, isContended, accesses);
    assertThat(outcome.getFailure().getMessage()).isEmpty();
    return transaction.setResult(outcome.getResult());
  }

  /** The first of two operations runs {@code accesses} and passes, and the second rejects. */
  private TestTransaction endorseAtomicRejection(Consumer<ContractContext> accesses) {
    var call = new FunctionCall(TestChain.CONTRACT_ID, 0, 0, List.of(), false);
    TestTransaction transaction = createTransaction().setCalls(List.of(call, call));
    var functions =
        List.of(
                ContractFunction.ofTransaction("run", accesses::accept),
                ContractFunction.ofTransaction(
                    "run",
                    _ -> {
                      throw new ContractRejection("rejected");
                    }))
            .iterator();
    var signed = TestEndorser.signProposal(chain, transaction).setIsRejectionContended(true);
    ProposalOutcome outcome =
        new TestEndorser(endorserId, ledger, claims)
            .executeProposals(
                EndorseRequest.newBuilder().addProposals(signed).build(),
                (_, _, invocation, state) ->
                    Simulation.runWithConditions(functions.next(), invocation, state))
            .getFirst();
    assertThat(outcome.getFailure().getMessage()).isEmpty();
    return transaction.setResult(outcome.getResult());
  }

  private TestTransaction endorseFailedDebit(Consumer<DeltaRejection> handler) {
    return endorseRejection(
        true,
        context -> {
          try {
            context.add("open/balance", -10, 0, 100);
          } catch (DeltaRejection rejection) {
            handler.accept(rejection);
          }
        });
  }

  private TestTransaction endorseLookup(Consumer<SnapshotKeys> lookup) {
    return endorseRejection(true, context -> lookup.accept(context.getSnapshotKeys()));
  }

  private TestTransaction endorseWithBalanceLookup(Consumer<ContractContext> accesses) {
    return endorseRejection(
        true, accesses.andThen(context -> context.getSnapshotKeys().containsKey("open/balance")));
  }

  private TestTransaction endorseTimedRejection(
      long timestampMs, long notBeforeMs, long notAfterMs) {
    TestTransaction transaction = createTransaction().setTimestampMs(timestampMs);
    return transaction.setResult(
        executeRejection(
                transaction, false, context -> context.requireBlockTime(notBeforeMs, notAfterMs))
            .getResult());
  }

  private ProposalOutcome executeRejection(
      TestTransaction transaction, boolean isContended, Consumer<ContractContext> accesses) {
    return executeRejection(transaction, isContended, accesses, ByteString.EMPTY);
  }

  private ProposalOutcome executeRejection(
      TestTransaction transaction,
      boolean isContended,
      Consumer<ContractContext> accesses,
      ByteString expectedLeafHash) {
    ContractFunction function =
        ContractFunction.ofTransaction(
            "run",
            context -> {
              accesses.accept(context);
              throw new ContractRejection("rejected");
            },
            "first",
            "second");
    var signed =
        TestEndorser.signProposal(chain, transaction)
            .setIsRejectionContended(isContended)
            .setExpectedLeafHash(expectedLeafHash);
    return new TestEndorser(endorserId, ledger, claims)
        .executeProposals(
            EndorseRequest.newBuilder().addProposals(signed).build(),
            (_, _, invocation, state) -> Simulation.runWithConditions(function, invocation, state))
        .getFirst();
  }
}
