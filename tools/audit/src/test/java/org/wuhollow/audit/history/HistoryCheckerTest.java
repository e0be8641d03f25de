package org.wuhollow.audit.history;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.OutputStream;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Random;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.Authorization;
import org.wuhollow.audit.format.Composition;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.Proposal;
import org.wuhollow.audit.format.Secrets;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.Transaction;
import org.wuhollow.audit.validate.ValidatedTransaction;
import org.wuhollow.audit.validate.Verdict;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryEvent.Result;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;
import org.wuhollow.protocol.HistoryHeader;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.TransactionStatus.State;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.ByteMutator;

/** Plants one fault at a time in a history or a ledger of three blocks. */
class HistoryCheckerTest {
  private static final ByteString GENESIS = ByteString.copyFromUtf8("genesis");
  static final ContractDefinition CONTRACT =
      ContractDefinition.newBuilder()
          .setId(1)
          .setName("grain")
          .addFunctions(FunctionDefinition.newBuilder().setName("redeem_receipt"))
          .addFunctions(FunctionDefinition.newBuilder().setName("get_balance").setIsQuery(true))
          .addFunctions(FunctionDefinition.newBuilder().setName("adjust_stock"))
          .addFunctions(
              FunctionDefinition.newBuilder().setName("issue_receipt").addParameterNames("memo"))
          .build();
  private static final List<String> ARGUMENTS = List.of("2", "7");
  static final List<String> CHANGED_KEYS = List.of("balance/2/s/corn", "receipt/2/7");
  private static final int LEDGER_HEIGHT = 3;

  @TempDir Path directory;
  private final List<HistoryEvent> events = new ArrayList<>();
  private final List<ValidatedTransaction> ledger = new ArrayList<>();
  private long replayHeight;

  /** A correct record: a conflict, a stripped copy, the commit, a duplicate, and a read. */
  @BeforeEach
  void recordCorrectRun() throws IOException {
    Files.write(directory.resolve("genesis.bin"), GENESIS.toByteArray());
    addOperation(1, "first");
    addStatus(1, State.DECIDED, ValidityFlag.READ_CONFLICT, 1);
    addEvent(1, HistoryEvent.newBuilder().setSubmittedTransactionId(toId("retry")));
    addResult(1, Result.newBuilder().setKind(Kind.COMMITTED).setHeight(2));
    addRead(2, 0, 2, 2);
    addTransaction("first", ValidityFlag.READ_CONFLICT, 1);
    addTransaction("retry", ValidityFlag.BAD_ENDORSEMENT, 1);
    addTransaction("retry", ValidityFlag.VALID, 2);
    addTransaction("retry", ValidityFlag.DUPLICATE, 3);
  }

  @Test
  void acceptsACorrectRunAndEitherFateOfAnUnresolvedOperation() throws IOException {
    for (int callId : new int[] {3, 4}) {
      addOperation(callId, "open" + callId);
      addResult(callId, Result.newBuilder().setKind(Kind.UNRESOLVED));
    }
    addTransaction("open3", ValidityFlag.VALID, 3);
    assertThat(runChecker(writeHistory("h")).getFailures()).isEmpty();
  }

  @Test
  void findsALostCommit() throws IOException {
    ledger.removeIf(transaction -> transaction.height() == 2);
    assertFailure("reported as VALID at block 2, index 0, but has no verdict");
  }

  @Test
  void findsACommitAtAnotherPosition() throws IOException {
    ledger.removeIf(transaction -> transaction.height() >= 2);
    addTransaction("retry", ValidityFlag.VALID, 3);
    assertFailure("but the ledger has it as VALID at block 3");
  }

  @Test
  void findsACommitOfATransactionThatWasNeverSubmitted() throws IOException {
    addOperation(3, "third");
    addResult(
        3, Result.newBuilder().setKind(Kind.COMMITTED).setHeight(3).setTransactionId(toId("x")));
    assertFailure("never submitted");
  }

  @ParameterizedTest
  @EnumSource(names = {"REJECTED", "FAILED"})
  void findsAFailureThatWasLaterApplied(Kind outcome) throws IOException {
    addOperation(3, "third");
    addResult(3, Result.newBuilder().setKind(outcome).setHeight(2));
    addTransaction("third", ValidityFlag.VALID, 3);
    assertFailures("before its last transaction", "reported as " + outcome + ", but applied");
  }

  @Test
  void findsAFailureOfATransactionThatCanStillCommit() throws IOException {
    addOperation(3, "third");
    addResult(3, Result.newBuilder().setKind(Kind.FAILED));
    assertFailure("reported as FAILED before its last transaction had failed finally");
  }

  @Test
  void findsARetryOfATransactionThatCanStillCommit() throws IOException {
    addOperation(3, "third");
    addEvent(3, HistoryEvent.newBuilder().setSubmittedTransactionId(toId("fourth")));
    assertFailure("got another transaction before its last transaction had failed finally");
  }

  @Test
  void findsARejectionFromAStateOlderThanTheClientHadSeen() throws IOException {
    addOperation(3, "third");
    addStatus(3, State.EXPIRED, ValidityFlag.VALIDITY_FLAG_UNSPECIFIED, 0);
    addResult(3, Result.newBuilder().setKind(Kind.REJECTED).setHeight(1));
    assertFailure("its height fell");
  }

  @Test
  void findsAnExpiredTransactionThatWasLaterApplied() throws IOException {
    addOperation(3, "third");
    addStatus(3, State.EXPIRED, ValidityFlag.VALIDITY_FLAG_UNSPECIFIED, 0);
    addTransaction("third", ValidityFlag.VALID, 3);
    assertFailure("reported as EXPIRED, but the ledger has it as VALID");
  }

  @Test
  void findsAFinalStatusThatChanged() throws IOException {
    addStatus(1, State.DECIDED, ValidityFlag.CANCELLED, 2);
    assertFailure("and later as CANCELLED");
  }

  @Test
  void findsAnOperationAppliedByTwoTransactions() throws IOException {
    addEvent(1, HistoryEvent.newBuilder().setSubmittedTransactionId(toId("extra")));
    addTransaction("extra", ValidityFlag.VALID, 3);
    assertFailures("got another transaction", "applied twice");
  }

  @Test
  void findsATransactionAppliedTwice() throws IOException {
    addTransaction("retry", ValidityFlag.VALID, 3);
    assertFailure("applied twice");
  }

  @Test
  void findsAPartlyAppliedOperation() throws IOException {
    addOperation(3, "third");
    ledger.add(
        createTransaction(
            "third", "", ValidityFlag.VALID, 3, ARGUMENTS, CHANGED_KEYS.subList(0, 1)));
    assertFailure("applied partly: it changed [balance] instead of [balance, receipt]");
  }

  @ParameterizedTest
  @CsvSource({
    "2, balance/, adjustment/ balance/",
    "3, balance/ lot/ receipt/, balance/ lot/ memo/ receipt/"
  })
  void expectsTheKeysOfTheResultsContractVersion(
      int functionId, String version1Keys, String version2Keys) throws IOException {
    addExecution(3, functionId, 1, version1Keys);
    addExecution(4, functionId, 2, version2Keys);
    assertFailures();

    addExecution(5, functionId, 2, version1Keys);
    assertFailure("applied partly");
  }

  @Test
  void findsAnOperationAppliedWithOtherArguments() throws IOException {
    addOperation(3, "third");
    ledger.add(
        createTransaction("third", "", ValidityFlag.VALID, 3, List.of("2", "8"), CHANGED_KEYS));
    assertFailure("another caller, function or arguments");
  }

  @Test
  void acceptsRepeatsThatAgreeWithTheHolderOfTheirReference() throws IOException {
    addHolder("paid", ValidityFlag.VALID, 2);
    addRequest("paid", Kind.UNRESOLVED);
    addRequest("paid", Kind.FAILED);
    addRequest("paid", Kind.ALREADY_COMMITTED);
    addRequest(
        createRequest("paid").setIsCancellation(true),
        createResult("paid", Kind.ALREADY_COMMITTED));
    addRequest(
        createRequest("paid").setArguments(1, "8"), createResult("paid", Kind.REFERENCE_REUSED));
    addHolder("overdrawn", ValidityFlag.DELTA_OUT_OF_BOUNDS, 2);
    addRequest("overdrawn", Kind.REJECTED);
    addHolder("withdrawn", ValidityFlag.REFERENCE_CANCELLED, 2);
    addRequest("withdrawn", Kind.CANCELLED);
    assertFailures();
  }

  @ParameterizedTest
  @EnumSource(names = {"REJECTED", "CANCELLED"})
  void findsARepeatOfACommittedRequestThatIsToldNeverApplied(Kind outcome) throws IOException {
    addHolder("paid", ValidityFlag.VALID, 2);
    addRequest("paid", Kind.COMMITTED);
    Path firstHost = writeHistory("first-host");
    events.clear();
    addRequest("paid", outcome);
    assertThat(runChecker(firstHost, writeHistory("second-host")).getFailures())
        .singleElement()
        .asString()
        .contains("second-host", outcome + ", but applied");
  }

  @Test
  void findsARefusedRepeatWhoseMessageDeniesTheCommit() throws IOException {
    addHolder("paid", ValidityFlag.VALID, 2);
    addRequest("paid", Kind.UNRESOLVED);
    addRequest(
        createRequest("paid"),
        createResult("paid", Kind.FAILED).setMessage("not applied: REFERENCE_USED"));
    assertFailure("\"not applied\", but it is applied");
  }

  @Test
  void findsARejectedRepeatWhoseFirstAttemptCommitsAfterwards() throws IOException {
    addEvent(3, HistoryEvent.newBuilder().setCall(createRequest("paid").setIsViaGateway(false)));
    addEvent(3, HistoryEvent.newBuilder().setSubmittedTransactionId(toId("paid3")));
    addResult(3, Result.newBuilder().setKind(Kind.UNRESOLVED));
    addRequest("paid", Kind.REJECTED);

    assertFailure("reported as REJECTED, but no transaction took its reference");
    addHolder("paid", ValidityFlag.VALID, 3);
    assertFailure("reported as REJECTED, but applied");
  }

  @ParameterizedTest
  @CsvSource({
    "COMMITTED, VALID, 3",
    "ALREADY_COMMITTED, REJECTED, 2",
    "REJECTED, REJECTED, 3",
    "REJECTED, REFERENCE_CANCELLED, 2",
    "CANCELLED, REJECTED, 2",
    "REFERENCE_REUSED, VALID, 2"
  })
  void findsAnOutcomeThatDiffersFromTheHolder(Kind outcome, ValidityFlag flag, long height)
      throws IOException {
    addHolder("paid", flag, height);
    addRequest("paid", outcome);
    assertFailure("but its reference is " + flag + " at block " + height);
  }

  @Test
  void findsAnOperationThatAReusedReferenceDropped() throws IOException {
    addHolder("paid", ValidityFlag.VALID, 2);
    addRequest("paid", Kind.COMMITTED);
    addRequest(
        createRequest("paid").setArguments(1, "8"), createResult("paid", Kind.ALREADY_COMMITTED));
    assertFailure("got the outcome of another request");
  }

  @ParameterizedTest
  @CsvSource({"VALID, applied twice", "REJECTED, taken again"})
  void findsAReferenceThatIsTakenTwice(ValidityFlag firstFlag, String expectedMessage)
      throws IOException {
    addHolder("paid", firstFlag, 2);
    addHolder("paid", ValidityFlag.VALID, 3);
    addRequest("paid", Kind.UNRESOLVED);
    assertFailure(expectedMessage);
  }

  @Test
  void findsOneWrongRepeatAmongMoreCallsThanItBuffers() throws IOException {
    for (int i = 0; i < 100_000; i++) {
      addHolder(i + "/", ValidityFlag.VALID, 2);
      addRequest(i + "/", Kind.ALREADY_COMMITTED);
    }
    addRequest("0/", Kind.REJECTED);
    assertFailure("reported as REJECTED, but applied");
  }

  @Test
  void findsAStaleRead() throws IOException {
    addRead(3, 0, 3, 2);
    assertFailure("differs from the state");
  }

  @Test
  void findsARejectedReadOfARecordThatExists() throws IOException {
    addQuery(3, 0);
    addResult(3, Result.newBuilder().setKind(Kind.REJECTED).setHeight(3));
    assertFailure("differs from the state");
  }

  @Test
  void findsAReadAboveTheLedger() throws IOException {
    addRead(3, 0, 4, 4);
    assertFailure("the ledger ends at block 3");
  }

  @Test
  void findsAFallingHeightOnlyWithinOneInstanceAndInRealTimeOrder() throws IOException {
    addRead(3, 1, 1, 1);
    addQuery(4, 0);
    addRead(5, 0, 3, 3);
    addResult(4, createAnswer(2, 2));
    assertThat(runChecker(writeHistory("h")).getFailures()).isEmpty();

    addRead(6, 0, 2, 2);
    assertFailure("its height fell: SDK instance 0 had reported 3");
  }

  @Test
  void checksEveryHostsHistory() throws IOException {
    Path first = writeHistory("first-host");
    events.clear();
    addRead(1, 0, 1, 3);
    assertThat(runChecker(first, writeHistory("second-host")).getFailures())
        .singleElement()
        .asString()
        .contains("second-host", "differs from the state");
  }

  @Test
  void checksEveryPrefixOfAKilledRun() throws IOException {
    Path file = writeHistory("h");
    byte[] bytes = Files.readAllBytes(file);
    int eventBytes = events.stream().mapToInt(HistoryEvent::getSerializedSize).sum();
    for (int length = bytes.length - eventBytes; length < bytes.length; length++) {
      Findings findings = runChecker(Files.write(file, Arrays.copyOf(bytes, length)));
      assertThat(findings.getFailures()).isEmpty();
      assertThat(findings.getWarnings()).singleElement().asString().contains("cut short");
    }
  }

  @Test
  void refusesOtherFilesAndOtherNetworks() throws IOException {
    Path text = Files.writeString(directory.resolve("report.json"), "{\"offered\": 0}");
    assertThatThrownBy(() -> runChecker(text)).hasMessageContaining("is not a history");
    Path history = writeHistory("h");
    Files.writeString(directory.resolve("genesis.bin"), "other");
    assertThatThrownBy(() -> runChecker(history)).hasMessageContaining("another network");
  }

  @Test
  void mutatedHistoryIsRefusedOrChecked() throws IOException {
    Path file = writeHistory("h");

    int refusalCount =
        new ByteMutator(new Random(1))
            .countRefusals(
                ByteString.copyFrom(Files.readAllBytes(file)),
                1_000,
                mutated -> runChecker(Files.write(file, mutated.toByteArray())),
                IOException.class);

    assertThat(refusalCount).isPositive();
  }

  private void assertFailure(String expectedMessage) throws IOException {
    assertFailures(expectedMessage);
  }

  private void assertFailures(String... expectedMessages) throws IOException {
    assertThat(runChecker(writeHistory("h")).getFailures())
        .zipSatisfy(
            List.of(expectedMessages),
            (failure, expected) -> assertThat(failure.toString()).contains(expected));
  }

  private Findings runChecker(Path... files) throws IOException {
    HistoryChecker checker = HistoryChecker.load(directory, List.of(files), _ -> {});
    var findings = new Findings();
    checker.onStart(new StockEqualToHeight(() -> replayHeight), findings);
    checker.onConfiguration(Configuration.newBuilder().addContracts(CONTRACT).build());
    for (replayHeight = 0; replayHeight <= LEDGER_HEIGHT; replayHeight++) {
      ledger.stream().filter(t -> t.height() == replayHeight).forEach(checker::onTransaction);
      checker.onBlockEnd(replayHeight);
    }
    checker.onFinish(LEDGER_HEIGHT);
    return findings;
  }

  private Path writeHistory(String name) throws IOException {
    Path file = directory.resolve(name);
    try (OutputStream output = Files.newOutputStream(file)) {
      writeHeader(GENESIS, output);
      for (HistoryEvent event : events) {
        event.writeDelimitedTo(output);
      }
      HistoryEvent.newBuilder().setEnd(true).build().writeDelimitedTo(output);
    }
    return file;
  }

  static void writeHeader(ByteString genesis, OutputStream output) throws IOException {
    output.write(new byte[] {'W', 'H', 'H', 'I', 0, 0, 0, 1});
    HistoryHeader.newBuilder()
        .setNetworkId(Digest.compute(Digest.NETWORK_ID, genesis))
        .setContract(CONTRACT)
        .build()
        .writeDelimitedTo(output);
  }

  private void addOperation(long callId, String transaction) {
    var call = HistoryEvent.Call.newBuilder().setOrganizationId(1).setIdentity("b0");
    addEvent(
        callId,
        HistoryEvent.newBuilder().setCall(call.addAllArguments(ARGUMENTS).addArguments("")));
    addEvent(callId, HistoryEvent.newBuilder().setSubmittedTransactionId(toId(transaction)));
  }

  private void addExecution(int callId, int functionId, int contractVersion, String keys) {
    ByteString id = toId("execution" + callId);
    addEvent(
        callId,
        HistoryEvent.newBuilder()
            .setCall(createRequest("").setIsViaGateway(false).setFunctionId(functionId)));
    addEvent(callId, HistoryEvent.newBuilder().setSubmittedTransactionId(id));
    var proposal =
        new Proposal(1, "b0", 1, functionId, ARGUMENTS, List.of(), ByteString.EMPTY, 0, 10, -1);
    var result =
        new org.wuhollow.audit.format.Result(
            contractVersion,
            0,
            List.of(),
            List.of(),
            List.of(),
            List.of(),
            org.wuhollow.audit.format.Result.Events.NONE,
            new byte[0],
            org.wuhollow.audit.format.Result.Kind.EXECUTION,
            0,
            Long.MAX_VALUE,
            0,
            Secrets.NONE,
            Composition.NONE);
    ledger.add(
        new ValidatedTransaction(
            LEDGER_HEIGHT,
            callId,
            new Verdict(ValidityFlag.VALID, Verdict.NO_SUBJECT),
            new Transaction(id, proposal, new Authorization.Direct(ByteString.EMPTY), null, result),
            null,
            createChanges(List.of(keys.split(" ", -1)))));
  }

  private static List<AppliedChange> createChanges(List<String> keys) {
    return keys.stream().map(key -> new AppliedChange(1, key.getBytes(UTF_8), null, null)).toList();
  }

  private static HistoryEvent.Call.Builder createRequest(String reference) {
    return HistoryEvent.Call.newBuilder()
        .setIsViaGateway(true)
        .setSdkInstance(9)
        .setOrganizationId(1)
        .setIdentity("b0")
        .addAllArguments(ARGUMENTS)
        .setReference(reference);
  }

  /** A commit names the transaction that {@link #addHolder} adds at height 2. */
  private static Result.Builder createResult(String reference, Kind kind) {
    return Result.newBuilder().setKind(kind).setHeight(2).setTransactionId(toId(reference + 2));
  }

  private void addRequest(String reference, Kind outcome) {
    addRequest(createRequest(reference), createResult(reference, outcome));
  }

  private void addRequest(HistoryEvent.Call.Builder call, Result.Builder result) {
    long callId = 100L + events.size();
    addEvent(callId, HistoryEvent.newBuilder().setCall(call));
    addResult(callId, result);
  }

  private void addHolder(String reference, ValidityFlag flag, long height) {
    ledger.add(
        createTransaction(reference + height, reference, flag, height, ARGUMENTS, CHANGED_KEYS));
  }

  private void addStatus(long callId, State state, ValidityFlag flag, long height) {
    var status = TransactionStatus.newBuilder().setState(state).setFlag(flag).setHeight(height);
    addEvent(callId, HistoryEvent.newBuilder().setStatus(status));
  }

  private void addQuery(long callId, int instance) {
    var call = HistoryEvent.Call.newBuilder().setSdkInstance(instance).setFunctionId(1);
    addEvent(
        callId, HistoryEvent.newBuilder().setCall(call.addAllArguments(List.of("2", "s", "corn"))));
  }

  private void addRead(long callId, int instance, long height, int stock) {
    addQuery(callId, instance);
    addResult(callId, createAnswer(height, stock));
  }

  static Result.Builder createAnswer(long height, long stock) {
    String json =
        String.format(
            Locale.ROOT,
            """
        {"warehouse": "2", "site": "s", "commodity": "corn", "quantity": "%s", "unit": "lb",
         "bushels": "0.00"}""",
            BigDecimal.valueOf(stock, 3));
    return Result.newBuilder()
        .setKind(Kind.ANSWERED)
        .setHeight(height)
        .setValue(ByteString.copyFromUtf8(json));
  }

  private void addResult(long callId, Result.Builder result) {
    addEvent(callId, HistoryEvent.newBuilder().setResult(result));
  }

  private void addEvent(long callId, HistoryEvent.Builder event) {
    events.add(event.setCallId(callId).build());
  }

  private void addTransaction(String name, ValidityFlag flag, long height) {
    List<String> keys = flag == ValidityFlag.VALID ? CHANGED_KEYS : List.of();
    ledger.add(createTransaction(name, "", flag, height, ARGUMENTS, keys));
  }

  private static ValidatedTransaction createTransaction(
      String name,
      String reference,
      ValidityFlag flag,
      long height,
      List<String> arguments,
      List<String> keys) {
    var proposal =
        new Proposal(
            1,
            "b0",
            1,
            0,
            arguments,
            List.of(),
            toId(reference),
            0,
            10,
            reference.isEmpty() ? -1 : 0);
    return createTransaction(toId(name), proposal, flag, height, 0, keys);
  }

  static ValidatedTransaction createTransaction(
      ByteString id,
      Proposal proposal,
      ValidityFlag flag,
      long height,
      int index,
      List<String> keys) {
    return new ValidatedTransaction(
        height,
        index,
        new Verdict(flag, Verdict.NO_SUBJECT),
        new Transaction(id, proposal, new Authorization.Direct(ByteString.EMPTY), null, null),
        null,
        createChanges(keys));
  }

  private static ByteString toId(String name) {
    return ByteString.copyFromUtf8(name);
  }
}
