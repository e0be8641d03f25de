package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Set;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.bench.load.TransactionDuplicator;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.reader.BlockSummary;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.EventFilter;
import org.wuhollow.client.reader.EventStream;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ProofVerifier;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.client.reader.TransactionView;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;

/** Reports, events and proofs against real nodes, through the commands and the SDK. */
class ReportEventProofTest {
  private static final String TRADER = "trader1";
  private static final String WAREHOUSE = "warehouse1";
  private static final String BANK = "bank1";
  private static final List<String> ORGANIZATIONS = List.of(TRADER, WAREHOUSE, BANK);

  @TempDir private static Path directory;
  private static TestCluster cluster;
  private static final TransactionDuplicator duplicator = new TransactionDuplicator();
  private static final Map<String, LedgerClient> clients = new HashMap<>();
  private static LedgerReader reader;
  private static long height;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory.resolve("network"));
    cluster
        .startCluster("--orgs", "3", "--peers-per-org", "2", "--orderers", "1", "--keys", "3000")
        .assertSuccess();
    for (String name : ORGANIZATIONS) {
      clients.put(name, duplicator.openClient(getOrganizationDirectory(name)));
    }
    reader = LedgerReader.open(getOrganizationDirectory(TRADER));
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
    clients.values().forEach(LedgerClient::close);
    if (reader != null) {
      reader.close();
    }
  }

  @Test
  void listsHoldingsOffersAndCollateral() throws IOException {
    issueReceipts("lists", 100, 103);
    commit(
        WAREHOUSE,
        "issue_receipt site=lists ticket=W serial=104 owner=trader1 commodity=wheat grade=2 gross=1000");
    commit(BANK, "open_account owner=trader1 account=lists");
    commit(
        TRADER,
        "offer_trade warehouse=warehouse1 serial=100 buyer=warehouse1 price=5 bank=bank1 account=lists");
    commit(TRADER, "pledge_receipt warehouse=warehouse1 serial=101 bank=bank1");
    commit(TRADER, "transfer_receipt warehouse=warehouse1 serial=102 to=bank1");
    commit(TRADER, "redeem_receipt warehouse=warehouse1 serial=103");

    assertThat(listSerials(TRADER, "holdings site=lists"))
        .containsExactlyInAnyOrder(100L, 101L, 102L, 104L);
    assertThat(listSerials(TRADER, "holdings site=lists holder=bank1")).containsExactly(102L);
    assertThat(listSerials(TRADER, "holdings warehouse=warehouse1 site=lists commodity=wheat"))
        .containsExactly(104L);
    assertThat(listSerials(TRADER, "holdings site=lists pledged=true")).containsExactly(101L);
    assertThat(listSerials(TRADER, "holdings site=lists holder=trader1 pledged=false"))
        .containsExactly(100L, 104L);
    assertThat(listSerials(WAREHOUSE, "offers")).contains(100L);
    assertThat(listSerials(BANK, "offers")).doesNotContain(100L);
    assertThat(listSerials(BANK, "collateral holder=trader1")).contains(101L);

    commit(TRADER, "cancel_offer warehouse=warehouse1 serial=100");
    commit(BANK, "release_pledge warehouse=warehouse1 serial=101");
    assertThat(listSerials(WAREHOUSE, "offers")).doesNotContain(100L);
    assertThat(listSerials(BANK, "collateral")).doesNotContain(101L);
    cluster
        .runCommand("report --as trader1 grain holding")
        .assertInvalidRequest("no report \"holding\"", "holdings");
    cluster
        .runCommand("report --as trader1 grain holdings comodity=corn")
        .assertInvalidRequest("no parameter \"comodity\"");
    cluster
        .runCommand("report --as trader1 grain holdings commodity=coal")
        .assertFailure("commodity", "corn");
  }

  @Test
  void pagesAtOneHeightWhilePreloadedReceiptsChange() throws IOException {
    String call = "holdings holder=trader1 pledged=false";
    JsonNode firstPage = runReport(TRADER, call + " --limit 2");
    List<JsonNode> expectedRows = listRows(TRADER, call, "");
    JsonNode moved =
        expectedRows.stream()
            .skip(2)
            .filter(
                row ->
                    row.get("serial").asLong() >= 10_000_000
                        && row.get("serial").asLong() < 100_000_000_000L)
            .findFirst()
            .orElseThrow();
    String receipt =
        "warehouse=%s serial=%s"
            .formatted(moved.get("warehouse").asText(), moved.get("serial").asText());
    commit(TRADER, "transfer_receipt to=bank1 " + receipt);
    commit(BANK, "transfer_receipt to=warehouse1 " + receipt);

    String cursor = firstPage.get("next_cursor").asText();
    assertThat(listRows(TRADER, call, cursor))
        .isEqualTo(expectedRows.subList(2, expectedRows.size()));
    assertThat(listRows(TRADER, call, "")).hasSize(expectedRows.size() - 1).doesNotContain(moved);
    assertThat(listRows(TRADER, "receipt_history " + receipt, ""))
        .extracting(row -> row.at("/receipt/holder").asText())
        .containsExactly(WAREHOUSE, BANK, TRADER);
    cluster
        .runCommand("report --as trader1 grain holdings --cursor " + cursor)
        .assertInvalidRequest("cursor", "other arguments");
  }

  @Test
  void tracesProvenanceAndStockMovements() throws IOException {
    issueReceipts("origin", 200, 202);
    commit(WAREHOUSE, "register_site site=port location=x license=y");
    commit(TRADER, "merge_receipts warehouse=warehouse1 serials=200,201 new_serial=100000000001");
    commit(
        TRADER,
        "split_receipt warehouse=warehouse1 serial=100000000001 quantities=500 new_serials=100000000002,100000000003");
    commit(
        TRADER,
        "ship_lot warehouse=warehouse1 serial=100000000002 shipper=bank1 shipment=S destination=warehouse1 destination_site=port");
    commit(BANK, "accept_shipment shipment=S");
    commit(TRADER, "accept_outturn shipper=bank1 shipment=S quantity=490");
    commit(WAREHOUSE, "deliver_shipment shipper=bank1 shipment=S ticket=D serial=203 gross=490");
    commit(TRADER, "redeem_receipt warehouse=warehouse1 serial=202 quantity=100");
    commit(WAREHOUSE, "adjust_stock site=origin commodity=corn measured=2393 reason=shrink");

    assertThat(listRows(BANK, "provenance warehouse=warehouse1 serial=203 --limit 4", ""))
        .extracting(row -> row.get("id").asText())
        .containsExactly(
            "receipt/warehouse1/203",
            "lot/warehouse1/D",
            "shipment/bank1/S",
            "receipt/warehouse1/100000000002",
            "receipt/warehouse1/100000000001",
            "receipt/warehouse1/200",
            "receipt/warehouse1/201",
            "lot/warehouse1/T200",
            "lot/warehouse1/T201");
    assertThat(listRows(BANK, "receipt_history warehouse=warehouse1 serial=200 --limit 1", ""))
        .extracting(row -> row.get("function").asText())
        .containsExactly("merge_receipts", "issue_receipt");

    // A zone in which it is about noon keeps the whole test within one day.
    ZoneOffset zone = ZoneOffset.ofHours(12 - Instant.now().atOffset(ZoneOffset.UTC).getHour());
    LocalDate today = LocalDate.now(zone);
    assertThat(readPosition("origin", today, zone))
        .isEqualTo("0.000 3000.000 0.000 -100.000 -500.000 -7.000 2393.000");
    assertThat(readPosition("port", today, zone))
        .isEqualTo("0.000 0.000 490.000 0.000 0.000 0.000 490.000");
    assertThat(readPosition("origin", today.minusDays(1), zone))
        .isEqualTo("0.000 0.000 0.000 0.000 0.000 0.000 0.000");
    assertThat(readPosition("origin", today.plusDays(1), zone))
        .isEqualTo("2393.000 0.000 0.000 0.000 0.000 0.000 2393.000");
  }

  @Test
  void repeatsBalancesAndSearchesAtEarlierHeights() throws IOException {
    ZoneOffset zone = ZoneOffset.ofHours(12 - Instant.now().atOffset(ZoneOffset.UTC).getHour());
    List<String> calls =
        List.of(
            "accounts party=bank1",
            "accounts party=trader1",
            "daily_position site=past time_zone=" + zone,
            "search text=T902",
            "search text=900",
            "holding_totals site=past");
    issueReceipts("past", 900, 901);
    Map<String, JsonNode> expectedByCall = new LinkedHashMap<>();
    Map<String, JsonNode> bankPagesByCall = new HashMap<>();
    for (String step :
        List.of(
            "bank1 open_account owner=trader1 account=past",
            "bank1 deposit_cash owner=trader1 account=past amount=70",
            "bank1 open_account owner=warehouse1 account=past",
            "bank1 deposit_cash owner=warehouse1 account=past amount=41",
            "trader1 redeem_receipt warehouse=warehouse1 serial=900 quantity=100",
            "warehouse1 adjust_stock site=past commodity=corn measured=1500 reason=shrink",
            "warehouse1 issue_receipt site=past ticket=T902 serial=902 owner=trader1 commodity=wheat grade=2 gross=300",
            "bank1 open_account owner=trader1 account=later",
            "bank1 deposit_cash owner=trader1 account=later amount=5",
            "bank1 deposit_cash owner=trader1 account=past amount=30",
            "bank1 deposit_cash owner=warehouse1 account=past amount=9",
            "trader1 redeem_receipt warehouse=warehouse1 serial=901")) {
      String[] parts = step.split(" ", 2);
      commit(parts[0], parts[1]);
      for (String call : calls) {
        JsonNode page = readAllPages(WAREHOUSE, call);
        String repeatedCall = call + " --height " + page.get("height").asText();
        expectedByCall.put(repeatedCall, page);
        if (call.startsWith("accounts")) {
          JsonNode bankPage = readAllPages(BANK, call);
          assertThat(listSharedFields(bankPage)).isEqualTo(listSharedFields(page));
          bankPagesByCall.put(
              repeatedCall, ((ObjectNode) bankPage).set("height", page.get("height")));
        }
      }
    }

    for (Map.Entry<String, JsonNode> expected : expectedByCall.entrySet()) {
      assertThat(readAllPages(WAREHOUSE, expected.getKey())).isEqualTo(expected.getValue());
      assertThat(
              readAllPages(BANK, expected.getKey().replace("site=", "warehouse=warehouse1 site=")))
          .isEqualTo(bankPagesByCall.getOrDefault(expected.getKey(), expected.getValue()));
    }
    assertThat(
            bankPagesByCall.values().stream()
                .flatMap(page -> page.findValuesAsText("balance").stream())
                .distinct())
        .contains("70.00", "100.00", "41.00", "50.00");
  }

  /** Returns the first page with the rows of all. */
  private static JsonNode readAllPages(String organization, String call) throws IOException {
    JsonNode first = runReport(organization, call + " --limit 1000");
    for (JsonNode page = first; page.has("next_cursor"); ) {
      page =
          runReport(
              organization, call + " --limit 1000 --cursor " + page.get("next_cursor").asText());
      first.<ArrayNode>withArray("/value/rows").addAll(page.<ArrayNode>withArray("/value/rows"));
    }
    return ((ObjectNode) first).without("next_cursor");
  }

  /** Returns the rows with only those balances that both the warehouse and the bank can read. */
  private static JsonNode listSharedFields(JsonNode page) {
    JsonNode rows = page.at("/value/rows").deepCopy();
    for (JsonNode row : rows) {
      List<String> readers = List.of(row.required("owner").asText(), row.required("bank").asText());
      if (!readers.containsAll(List.of(WAREHOUSE, BANK))) {
        ((ObjectNode) row).remove("balance");
      }
    }
    return rows;
  }

  @Test
  void findsReferenceBlockAndTransaction() throws Exception {
    Outcome.Committed committed =
        commit(
            TRADER,
            duplicator.markOperation(
                createOperation(TRADER, "register_site site=referenced location=x license=y")
                    .withReference("order 17")));
    JsonNode status =
        cluster
            .runCommand(
                "status --json --as trader1 --min-height " + height, "--reference", "order 17")
            .assertSuccess()
            .parseJson();
    assertThat(status.get("transaction_id").asText()).isEqualTo(committed.transactionId().toHex());
    assertThat(status.get("height").asLong()).isEqualTo(committed.height());
    assertThat(cluster.runCommand("status --as bank1", "--reference", "order 17").exitCode())
        .isEqualTo(3);

    assertThat(reader.getReferenceStatus("order 17", height).commit()).isPresent();
    TransactionView transaction =
        reader.findBlock(committed.height()).orElseThrow().transactions().get(committed.index());
    assertThat(transaction.explanation()).isEqualTo("the transaction is valid");
    assertThat(transaction.content().orElseThrow().arguments()).containsEntry("site", "referenced");
    cluster
        .getProcesses()
        .waitUntilCaughtUp(cluster.getProcesses().listNodeNames(), TestCluster.TIMEOUT);
    assertThat(reader.findTransaction(committed.transactionId())).contains(transaction);
    assertThat(reader.findBlock(height + 1_000)).isEmpty();
    BlockSummary summary = reader.findBlock(committed.height()).orElseThrow().summary();
    assertThat(summary.invalidCount()).isLessThan(summary.transactionCount());
    assertThat(reader.listBlocks(committed.height(), 2))
        .containsExactly(summary, reader.findBlock(committed.height() - 1).orElseThrow().summary());
    assertThat(reader.listBlocks(2, 50)).extracting(BlockSummary::height).containsExactly(2L, 1L);
    assertThat(reader.listBlocks(0, 50)).isEmpty();
    assertThatThrownBy(() -> reader.listBlocks(2, 51)).hasMessageContaining("limit is 51");
    assertThat(reader.fetchHeads())
        .hasSize(7)
        .anyMatch(head -> head.role().equals("peer") && head.height() >= committed.height());
  }

  @Test
  void resumesKilledConsumerOnAnotherPeer() throws Exception {
    long startHeight = height;
    issueReceipts("events", 300, 302);
    Path cursorFile = directory.resolve("cursor");
    Path outputFile = directory.resolve("events.out");
    List<String> options =
        List.of(
            "--as",
            BANK,
            "--json",
            "--function",
            "issue_receipt",
            "--after",
            EventCursor.atEndOfBlock(startHeight).toString(),
            "--cursor-file",
            cursorFile.toString());
    List<String> command =
        JavaProcesses.createCommand(
            "-Xmx256m",
            "org.wuhollow.cli.Main",
            "events",
            "--dir",
            cluster.getDirectory().path().toString());
    command.addAll(options);
    Process consumer =
        new ProcessBuilder(command)
            .redirectOutput(outputFile.toFile())
            .redirectError(ProcessBuilder.Redirect.DISCARD)
            .start();
    try {
      long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
      while (!Files.exists(cursorFile)
          || EventCursor.parse(Files.readString(cursorFile).strip()).height() < height) {
        assertThat(consumer.isAlive() && System.nanoTime() - deadlineNanos < 0).isTrue();
        Thread.sleep(100);
      }
    } finally {
      consumer.destroyForcibly().waitFor();
    }
    cluster.signalNode("bank1-peer1", "KILL");
    try {
      issueReceipts("resumed", 303, 305);
      String resumed =
          cluster
              .runCommand("events --to-height " + height, options.toArray(String[]::new))
              .assertSuccess()
              .output();
      List<Long> serials = new ArrayList<>();
      for (String line : (Files.readString(outputFile) + resumed).lines().toList()) {
        serials.add(new ObjectMapper().readTree(line).at("/arguments/serial").asLong());
      }
      assertThat(serials).containsExactly(300L, 301L, 302L, 303L, 304L, 305L);
    } finally {
      cluster.startCluster().assertSuccess();
    }
    cluster
        .runCommand("events --as bank1 --function issue")
        .assertFailure("unknown function \"issue\"");
  }

  @ParameterizedTest
  @ValueSource(strings = {"KILL", "STOP"})
  void streamsEachValidTransactionOnceAcrossFailover(String signal) throws Exception {
    commit(BANK, "open_account owner=trader1 account=" + signal);
    List<Hash> expectedIds = new ArrayList<>();
    List<Hash> ids = new ArrayList<>();
    var filter =
        new EventFilter(Set.of("grain"), Set.of(), Set.of(BANK), Set.of("account/"), Set.of());
    try (EventStream stream = reader.openEvents(EventCursor.atEndOfBlock(height), filter)) {
      for (int i = 0; i < 6; i++) {
        if (i == 3) {
          cluster.signalNode("trader1-peer1", signal);
        }
        expectedIds.add(
            commit(
                    BANK,
                    duplicator.markOperation(
                        createOperation(
                            BANK, "deposit_cash owner=trader1 amount=1 account=" + signal)))
                .transactionId());
        long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
        while (stream.getCursor().height() < height) {
          assertThat(System.nanoTime() - deadlineNanos).isNegative();
          stream.pollEvent(Duration.ofSeconds(1)).ifPresent(event -> ids.add(event.content().id()));
        }
      }
    } finally {
      if (signal.equals("STOP")) {
        cluster.signalNode("trader1-peer1", "CONT");
      }
      cluster.startCluster().assertSuccess();
    }
    assertThat(ids).isEqualTo(expectedIds);
  }

  @Test
  void verifiesProofsAndRefusesOneChangedByte() throws Exception {
    issueReceipts("proofs", 400, 400);
    long issueHeight = height;
    long issueTimeMs = reader.findBlock(issueHeight).orElseThrow().summary().timeMs();
    Outcome.Committed transfer =
        commit(TRADER, "transfer_receipt warehouse=warehouse1 serial=400 to=bank1");
    updateConfiguration();
    cluster
        .getProcesses()
        .waitUntilCaughtUp(cluster.getProcesses().listNodeNames(), TestCluster.TIMEOUT);

    JsonNode earlier =
        exportAndVerify("earlier", "--receipt warehouse1/400 --height " + issueHeight);
    assertThat(earlier.at("/report/value/rows/0/holder").asText()).isEqualTo(TRADER);
    ReportQuery atIssue =
        ReportQuery.of("grain", "receipt", Map.of("warehouse", WAREHOUSE, "serial", "400"))
            .withTime(Instant.ofEpochMilli(issueTimeMs));
    assertThat(
            ProofVerifier.verifyProof(reader.exportReportProof(atIssue), reader.getGenesisHash())
                .height())
        .isEqualTo(reader.runReport(atIssue).height());
    assertThat(earlier.get("configuration_number").asLong()).isEqualTo(1);
    assertThat(
            exportAndVerify("current", "--receipt warehouse1/400")
                .at("/report/value/rows/0/holder")
                .asText())
        .isEqualTo(BANK);
    JsonNode valid = exportAndVerify("valid", "--transaction " + transfer.transactionId().toHex());
    assertThat(valid.at("/transaction/transaction_id").asText())
        .isEqualTo(transfer.transactionId().toHex());
    assertThat(valid.get("signers").size()).isGreaterThanOrEqualTo(2);
    assertThat(valid.path("is_result_checked").asBoolean()).isTrue();
    assertThat(valid.path("is_signature_checked").asBoolean()).isTrue();
    assertThat(valid.path("endorsers").size()).isPositive();

    Path file = directory.resolve("valid");
    verifyProof(file, "0".repeat(64)).assertFailure("genesis");
    byte[] bytes = Files.readAllBytes(file);
    bytes[bytes.length / 2] ^= 1;
    verifyProof(Files.write(file, bytes), reader.getGenesisHash().toHex())
        .assertFailure("the proof is invalid");
    cluster
        .runCommand(
            "proof export --as bank1 --receipt warehouse1/400 --height " + (issueHeight - 1),
            "--output",
            directory.resolve("absent").toString())
        .assertFailure("does not exist");
  }

  private static JsonNode exportAndVerify(String fileName, String options) throws IOException {
    Path file = directory.resolve(fileName);
    cluster
        .runCommand("proof export --as bank1 " + options, "--output", file.toString())
        .assertSuccess();
    return verifyProof(file, reader.getGenesisHash().toHex()).assertSuccess().parseJson();
  }

  private static CommandResult verifyProof(Path file, String genesisHash) {
    return CommandResult.runCommand(
        List.of("proof", "verify", file.toString(), "--json", "--genesis-hash", genesisHash));
  }

  private static void updateConfiguration() throws IOException {
    LedgerClient client = clients.get(BANK);
    NetworkConfiguration current = client.refreshConfiguration().join();
    Configuration.Builder next = current.getMessage().toBuilder();
    next.getLimitsBuilder().setMaxBundleTransactions(100);
    ByteString update = UpdateRules.createUpdate(current, next.build()).toByteString();
    var signedUpdate = SignedConfigurationUpdate.newBuilder().setUpdate(update);
    for (Organization organization : current.getOrganizations()) {
      signedUpdate.addApprovals(
          UpdateRules.createApproval(
              current.getNetworkId(),
              update,
              organization.getId(),
              loadAdmin(organization.getName()).signingKey()));
    }
    height = client.submitConfigurationUpdate(signedUpdate.build()).join();
  }

  private static String readPosition(String site, LocalDate date, ZoneOffset zone)
      throws IOException {
    JsonNode row =
        runReport(
                WAREHOUSE,
                "daily_position site=%s date=%s time_zone=%s".formatted(site, date, zone))
            .at("/value/rows/0");
    return Stream.of("opening", "issued", "delivered", "redeemed", "shipped", "adjusted", "closing")
        .map(name -> row.get(name).asText())
        .collect(Collectors.joining(" "));
  }

  private static List<Long> listSerials(String organization, String call) throws IOException {
    return listRows(organization, call, "").stream()
        .map(row -> row.path("serial").asLong())
        .toList();
  }

  private static List<JsonNode> listRows(String organization, String call, String firstCursor)
      throws IOException {
    List<JsonNode> rows = new ArrayList<>();
    String cursor = firstCursor;
    do {
      JsonNode page = runReport(organization, call + " --cursor=" + cursor);
      page.at("/value/rows").forEach(rows::add);
      cursor = page.path("next_cursor").asText();
    } while (!cursor.isEmpty());
    return rows;
  }

  private static JsonNode runReport(String organization, String call) throws IOException {
    return cluster
        .runCommand(
            String.format(
                Locale.ROOT,
                "report --json --as %s --min-height %d grain %s",
                organization,
                height,
                call))
        .assertSuccess()
        .parseJson();
  }

  private static void issueReceipts(String site, int firstSerial, int lastSerial)
      throws IOException {
    commit(WAREHOUSE, "register_site location=x license=y site=" + site);
    for (int serial = firstSerial; serial <= lastSerial; serial++) {
      commit(
          WAREHOUSE,
          String.format(
              Locale.ROOT,
              "issue_receipt site=%s ticket=T%d serial=%d owner=trader1 commodity=corn grade=2 gross=1000",
              site,
              serial,
              serial));
    }
  }

  private static Outcome.Committed commit(String organization, String call) throws IOException {
    return commit(organization, createOperation(organization, call));
  }

  private static Outcome.Committed commit(String organization, Operation operation) {
    Outcome outcome = clients.get(organization).submit(operation).join();
    assertThat(outcome).isInstanceOf(Outcome.Committed.class);
    height = ((Outcome.Committed) outcome).height();
    return (Outcome.Committed) outcome;
  }

  private static Operation createOperation(String organization, String call) throws IOException {
    List<String> words = List.of(call.split(" ", -1));
    Map<String, String> arguments =
        words.stream()
            .skip(1)
            .map(word -> word.split("=", 2))
            .collect(Collectors.toMap(parts -> parts[0], parts -> parts[1]));
    return Operation.of(loadAdmin(organization), "grain", words.getFirst(), arguments)
        .withMinHeight(height)
        .withTimeout(TestCluster.TIMEOUT);
  }

  private static ClientIdentity loadAdmin(String organization) throws IOException {
    return ClientIdentity.load(getOrganizationDirectory(organization), ClientIdentity.ADMIN_NAME);
  }

  private static Path getOrganizationDirectory(String name) {
    return cluster.getDirectory().path().resolve("organizations").resolve(name);
  }
}
