package org.wuhollow.peer.report;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.InstantSource;
import java.util.List;
import java.util.Optional;
import java.util.function.BiFunction;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.contract.Contract;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.ContractDescriptor;
import org.wuhollow.contract.ContractFunction;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.GuardRule;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.report.CommittedEffects;
import org.wuhollow.contract.report.Report;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.peer.contract.OrganizationDirectories;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestLedger;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.history.fixture.TestHistory;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.HistoryUnavailableException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.AttestationRequest;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.ReportRequest;
import org.wuhollow.protocol.ReportResponse;
import org.wuhollow.protocol.Statement;
import org.wuhollow.protocol.ValidityFlag;

/** An answer at a height depends only on the ledger up to that height. */
class ReportHeightTest {
  private static final long PEER_TIME_MS = Duration.ofDays(10).toMillis();

  private record ReportingContract(List<GuardRule> guardRules) implements Contract {
    @Override
    public ContractDescriptor getDescriptor() {
      return new ContractDescriptor(
          "test",
          1,
          "AnyOf(2)",
          guardRules,
          List.of(
              ContractFunction.ofTransaction("write", _ -> {}),
              ContractFunction.ofTransaction("write_bundled", _ -> {})));
    }

    @Override
    public List<Report> getReports() {
      return List.of(
          new Report(
              "has_function",
              List.of(),
              (context, source) ->
                  context.setReturnValue(
                      Boolean.toString(source.hasFunction("write_bundled")).getBytes(UTF_8))),
          defineReport("balance", context -> context.getSecrets().findBalance("owned/5/item")),
          new Report(
              "numbers",
              List.of(),
              (context, source) ->
                  context.setReturnValue(
                      source.selectPage(List.of(1, 2, 3)).toString().getBytes(UTF_8))),
          new Report(
              "terms",
              List.of(),
              (_, source) -> source.findEntries("wet/", _ -> true, _ -> true).clear()),
          defineReport("time", ContractContext::getTimestampMs),
          defineReport("caller", context -> context.getCaller().organization().id()),
          defineReport(
              "members",
              context -> context.listOrganizations().stream().map(Organization::id).toList()));
    }

    @Override
    public void checkEffects(ContractContext context, CommittedEffects effects) {
      if (!effects.endorserIds().contains(context.findOrganization("member5").orElseThrow().id())) {
        throw new ContractRejection("it lacks the endorsement of member5");
      }
    }

    private static Report defineReport(String name, Function<ContractContext, Object> reader) {
      return new Report(
          name,
          List.of(),
          (context, _) -> context.setReturnValue(reader.apply(context).toString().getBytes(UTF_8)));
    }
  }

  private TestChain chain;
  private TestLedger ledger;
  private TestHistory history;
  private ReportRunner runner;
  private Attester attester;
  private long firstHeight = 1;
  private List<GuardRule> bundledGuardRules = List.of();

  /** Member 5 endorses block 1, leaves in block 2, and member 6 takes its name in block 3. */
  @BeforeEach
  void openLedger(@TempDir Path directory) throws Exception {
    openLedger(directory, TestChain.createGenesis());
  }

  private void openLedger(Path directory, Genesis.Builder genesis) throws Exception {
    addMember(genesis.getConfigurationBuilder(), 5)
        .getContractsBuilder(1)
        .addFunctionsBuilder()
        .setName("write");
    chain = new TestChain(genesis.build().toByteString(), TestChain::getKey);
    chain.setClockOffsetMs(7);
    ledger = TestLedger.openInMemory(chain);
    assertThat(
            ledger.commit(
                new TestTransaction(1, 5)
                    .addWrite("owned/5/item", 1)
                    .setRequired(1, 5)
                    .setEndorsers(1, 15)))
        .containsExactly(ValidityFlag.VALID);
    chain.appendUpdate(next -> next.removeOrganizations(4).removePeers(6), 5);
    chain.appendUpdate(next -> addMember(next, 6), 6);
    ledger.catchUp();

    var blocks = new BlockSource(() -> firstHeight, ledger.get()::readBlock);
    InstantSource clock = () -> Instant.ofEpochMilli(PEER_TIME_MS);
    var catalog =
        new ReportCatalog(
            List.of(new ReportingContract(bundledGuardRules)), (_, _) -> Optional.empty());
    history = new TestHistory(ledger, directory, catalog::getIndexer);
    history.awaitHead();
    runner = new ReportRunner(history.get(), blocks, catalog, new Keyring(1, List.of()), clock);
    attester = new Attester(blocks, runner, history.get(), TestChain.getKey(1));
  }

  @AfterEach
  void closeLedger() throws IOException {
    history.close();
    ledger.close();
  }

  @Test
  void reportsAndStatementsShowTheMembersOfTheirHeight() throws IOException {
    List<String> expectedByHeight =
        List.of("[1, 2, 3, 4, 5]", "[1, 2, 3, 4, 5]", "[1, 2, 3, 4]", "[1, 2, 3, 4, 6]");
    for (int height = 0; height < expectedByHeight.size(); height++) {
      assertThat(runReport(createRequest("members").setHeight(height)))
          .isEqualTo(expectedByHeight.get(height))
          .isEqualTo(attestReport("members", height));
    }
  }

  @Test
  void anotherMembersBalanceIsPublicAtTheHeightsBeforeSecrets(@TempDir Path directory)
      throws Exception {
    assertThat(runReport(createRequest("balance"))).isEqualTo("Optional.empty");
    closeLedger();
    Genesis.Builder genesis = TestChain.createGenesis();
    genesis.getConfigurationBuilder().setRulesVersion(3);
    openLedger(directory, genesis);
    assertThat(runReport(createRequest("balance"))).isEqualTo("Optional[1]");

    chain.appendUpdate(next -> next.setRulesVersion(4), 6);
    ledger.catchUp();
    history.awaitHead();

    assertThat(runReport(createRequest("balance"))).isEqualTo("Optional.empty");
    assertThat(runReport(createRequest("balance").setHeight(3))).isEqualTo("Optional[1]");
  }

  @Test
  void balanceStaysPublicUntilTheContractsVersionWithPayments(@TempDir Path directory)
      throws Exception {
    closeLedger();
    GuardRule debitRule = GuardRule.of("owned", 1).forDebits();
    bundledGuardRules = List.of(debitRule);
    openLedger(directory, TestChain.createGenesis());
    assertThat(runReport(createRequest("balance"))).isEqualTo("Optional[1]");

    chain.appendUpdate(
        next -> {
          next.getContractsBuilder(1)
              .setVersion(2)
              .addGuardRulesBuilder()
              .setKeyType(debitRule.keyType())
              .addOrganizationSegments(1);
          return next;
        },
        6);
    ledger.catchUp();
    history.awaitHead();

    assertThat(runReport(createRequest("balance"))).isEqualTo("Optional.empty");
    assertThat(runReport(createRequest("balance").setHeight(3))).isEqualTo("Optional[1]");
  }

  @Test
  void reportSeesTheFunctionsOfItsHeight() throws Exception {
    chain.appendUpdate(
        next -> {
          next.getContractsBuilder(1).setVersion(2).addFunctionsBuilder().setName("write_bundled");
          return next;
        },
        6);
    ledger.catchUp();
    history.awaitHead();

    assertThat(runReport(createRequest("has_function"))).isEqualTo("true");
    assertThat(runReport(createRequest("has_function").setHeight(3))).isEqualTo("false");
  }

  @Test
  void cursorContinuesOnlyWithTheCodeThatMadeIt() throws Exception {
    for (int version = 2; version <= 3; version++) {
      ReportRequest.Builder request = createRequest("numbers");
      try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
        request.setCursor(
            runner
                .runReport(snapshot, 1, Optional.empty(), request.clone().setHeight(1).build())
                .getNextCursor());
      }
      upgradeContract(
          contract ->
              contract
                  .addGuardRulesBuilder()
                  .setKeyType("t" + contract.getVersion())
                  .addOrganizationSegments(1));
      assertThat(runReport(request)).isEqualTo("[2]");

      ByteString codeHash = new Hash(version, 0, 0, 0).toByteString();
      upgradeContract(contract -> contract.setCodeHash(codeHash));

      assertThatThrownBy(() -> runReport(request))
          .hasMessageContainingAll("INVALID_ARGUMENT", "an upgrade of the contract");
    }
  }

  private void upgradeContract(Consumer<ContractDefinition.Builder> change) throws Exception {
    chain.appendUpdate(
        next -> {
          ContractDefinition.Builder contract = next.getContractsBuilder(1);
          change.accept(contract.setVersion(contract.getVersion() + 1));
          return next;
        },
        6);
    ledger.catchUp();
    history.awaitHead();
  }

  @Test
  void cursorOutsideItsRangeIsRefused() {
    ReportRequest.Builder request = createRequest("terms");
    BiFunction<Integer, String, ReportRequest.Builder> continuation =
        (rangeIndex, term) ->
            request.setCursor(
                PageCursor.ofFirstPage(1, 0)
                    .withPosition(rangeIndex, term, ByteString.EMPTY)
                    .encode(request.getCall(), ByteString.EMPTY));

    assertThat(runReport(continuation.apply(0, "wet/"))).isEmpty();
    for (String term : List.of("dry/", "wheat/")) {
      assertThatThrownBy(() -> runReport(continuation.apply(0, term)))
          .hasMessageContaining("outside the report's rows");
    }
    assertThatThrownBy(() -> runReport(continuation.apply(1, "wet/")))
        .hasMessageContaining("outside the report's rows");
  }

  @Test
  void transactionHasAStatementAfterItsPartysNameIsReused() throws IOException {
    Statement statement =
        signStatement(AttestationRequest.newBuilder().setHeight(1).setTransactionIndex(0));
    assertThat(statement.hasTransaction()).isTrue();
  }

  @Test
  void installedVersionKeepsReportsAfterAReleaseAppendsAnotherFunction() throws Exception {
    chain.appendUpdate(
        next -> {
          next.getContractsBuilder(1)
              .setVersion(2)
              .setCodeHash(ByteString.copyFrom(new byte[32]))
              .addFunctionsBuilder()
              .setName("write_installed");
          return next;
        },
        6);
    ledger.catchUp();

    assertThat(runReport(createRequest("time").setHeight(1)))
        .isEqualTo("7")
        .isEqualTo(attestReport("time", 1));
    verifyFirstResultAs(1);
    assertThatThrownBy(() -> verifyFirstResultAs(0)).hasMessageContaining("not that of write,");
  }

  /** With the current members, the bundled contract's check rejects the result in block 1. */
  private void verifyFirstResultAs(int functionId) throws IOException {
    BundleEntry.Transaction entry = OriginReader.findValidEntry(ledger.get().readBlock(1), 0);
    Proposal original = Proposal.decode(entry.proposal());
    NetworkConfiguration configuration = chain.getConfiguration();
    Proposal proposal =
        new Proposal(
            1,
            "admin",
            original.contractId(),
            functionId,
            List.of(),
            original.reference(),
            0,
            1,
            Proposal.UNCHECKED);
    TransactionResult result = TransactionResult.decode(original, entry.result());
    EffectsVerifier.verifyEffects(
        configuration,
        OrganizationDirectories.createDirectory(configuration, configuration.getNumber()),
        new ReportCatalog.BundledReports(new ReportingContract(bundledGuardRules)),
        proposal,
        result,
        result.listCalls(proposal).getFirst());
  }

  @Test
  void answerThatDependsOnTheCallerHasNoStatement() {
    assertThat(runReport(createRequest("caller"))).isEqualTo("1");
    assertThatThrownBy(() -> attestReport("caller", 1))
        .isInstanceOf(ContractRejection.class)
        .hasMessageContaining("depends on the caller");
  }

  @Test
  void reportAtAHeightHasTheBlockTimeOrIsRefused() {
    assertThat(runReport(createRequest("time").setHeight(1))).isEqualTo("7");
    firstHeight = 2;
    assertThatThrownBy(() -> runReport(createRequest("time").setHeight(1)))
        .isInstanceOf(HistoryUnavailableException.class);
    assertThat(runReport(createRequest("time").setHeight(0))).isEqualTo("0");
  }

  @Test
  void reportAsOfATimeHasThatTimeAndTheLastBlockUpToIt() {
    assertThat(runReport(createRequest("time").setAsOfMs(1_000))).isEqualTo("1000");
    assertThat(runReport(createRequest("members").setAsOfMs(6))).isEqualTo("[1, 2, 3, 4, 5]");
    assertThat(runReport(createRequest("members").setAsOfMs(8))).isEqualTo("[1, 2, 3, 4]");
    assertThat(runReport(createRequest("members").setAsOfMs(9))).isEqualTo("[1, 2, 3, 4, 6]");
    assertThatThrownBy(() -> runReport(createRequest("time").setAsOfMs(2 * PEER_TIME_MS)))
        .hasMessageContainingAll("INVALID_ARGUMENT", "from 1970 to now");
    assertThatThrownBy(() -> runReport(createRequest("time").setAsOfMs(8).setHeight(1)))
        .hasMessageContaining("not both");
  }

  @Test
  void reportSaysIfNoBlockFollowsItsTime() {
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      assertThat(
              Stream.of(
                      createRequest("time").setAsOfMs(8),
                      createRequest("time").setAsOfMs(9),
                      createRequest("time").setTimestampMs(PEER_TIME_MS))
                  .map(request -> runner.runReport(snapshot, 1, Optional.empty(), request.build()))
                  .map(ReportResponse::getHasOpenTime))
          .containsExactly(false, true, false);
    }
  }

  @Test
  void currentReportNeverHasThePeersTime() {
    assertThat(runReport(createRequest("time"))).isEqualTo("9");
    long callerTimeMs = PEER_TIME_MS + 60_000;
    assertThat(runReport(createRequest("time").setTimestampMs(callerTimeMs)))
        .isEqualTo(Long.toString(callerTimeMs));
    for (long skewedMs : new long[] {PEER_TIME_MS - 301_000, PEER_TIME_MS + 301_000}) {
      assertThatThrownBy(() -> runReport(createRequest("time").setTimestampMs(skewedMs)))
          .hasMessageContainingAll("UNAVAILABLE", "clock");
    }
  }

  private static Configuration.Builder addMember(Configuration.Builder configuration, int id) {
    configuration
        .addOrganizationsBuilder()
        .setId(id)
        .setName("member5")
        .addAdminKeys(TestChain.getAdminKey(id).getVerifyingKey().getBytes());
    return configuration
        .addPeers(TestChain.createNode(10 + id, id))
        .setNextOrganizationId(id + 1)
        .setNextNodeId(11 + id);
  }

  private static ReportRequest.Builder createRequest(String report) {
    return ReportRequest.newBuilder()
        .setRowLimit(1)
        .setCall(ReportCall.newBuilder().setContract("test").setReport(report));
  }

  private String runReport(ReportRequest.Builder request) {
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return runner
          .runReport(snapshot, 1, Optional.empty(), request.build())
          .getValue()
          .toStringUtf8();
    }
  }

  private String attestReport(String report, long height) throws IOException {
    return signStatement(
            AttestationRequest.newBuilder()
                .setHeight(height)
                .setReport(createRequest(report).getCall()))
        .getReport()
        .getValue()
        .toStringUtf8();
  }

  private Statement signStatement(AttestationRequest.Builder request) throws IOException {
    try (LedgerSnapshot snapshot = ledger.get().acquireSnapshot()) {
      return Statement.parseFrom(
          attester
              .signStatement(
                  snapshot,
                  request.setConfigurationNumber(chain.getConfiguration().getNumber()).build())
              .getStatement());
    }
  }
}
