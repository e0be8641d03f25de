package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.SQLException;
import java.time.Instant;
import java.time.OffsetDateTime;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Random;
import java.util.TreeMap;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.Main;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.TransactionView;
import org.wuhollow.contract.RecordType;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.testsupport.PostgresServer;

/**
 * Kills replicators under load. The replica, which adds up events, must then equal the state that a
 * peer has computed from the same blocks, and that the audit's own replay confirms.
 */
class ReplicaTest {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final int KILL_COUNT = 6;
  private static final String WORKLOAD =
      """
      key_count: 30000
      account_count: 100
      client_count: 20
      phases: [{duration_s: 4, rate: 150}]
      hot: {fraction: 0.1, read_fraction: 0.1}
      race_fraction: 0.05
      duplicate_fraction: 0.05
      memo_bytes: {p50: 20, p99: 200}
      """;

  @TempDir Path directory;

  private final List<Process> processes = new ArrayList<>();
  private volatile boolean isLoadNeeded = true;

  @Test
  void killedReplicaEqualsTheLedger() throws Exception {
    String workload = Files.writeString(directory.resolve("w.yaml"), WORKLOAD).toString();
    try (var server = new PostgresServer();
        var cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster
          .startCluster("--orgs", "4", "--orderers", "1", "--workload", workload)
          .assertSuccess();
      String url = server.createDatabase("");
      CompletableFuture<Void> load = CompletableFuture.runAsync(() -> runLoad(cluster, workload));
      try {
        killReplicators(cluster, url);
      } finally {
        isLoadNeeded = false;
        processes.forEach(Process::destroyForcibly);
        load.join();
      }
      cluster
          .invokeGrain("warehouse1", "register_site site=late location=Iowa license=L9")
          .assertSuccess();
      cluster
          .invokeGrain(
              "warehouse1",
              "issue_receipt site=late ticket=LATE1 serial=99999999999 owner=trader1 commodity=corn grade=2 gross=1000")
          .assertSuccess();
      cluster
          .invokeGrain(
              "warehouse1", "adjust_stock site=late commodity=corn measured=990 reason=count")
          .assertSuccess();
      cluster.assertConsistent();

      try (LedgerReader reader =
          LedgerReader.open(cluster.getDirectory().getOrganizationPath("bank1"))) {
        long height = reader.fetchHighestHeight();
        String command = "replicate --as bank1 --json --to-height " + height + " --jdbc-url";
        assertThat(
                cluster.runCommand(command, url).assertSuccess().parseJson().get("height").asLong())
            .isEqualTo(height);
        JsonNode state = readState(cluster, height);
        assertRecords(url, reader.listRecordTypes("grain"), state);
        JsonNode openingState = readState(cluster, 0);
        assertPostings(url, openingState, state);
        assertStockPostings(url, openingState, state);
        assertTransactions(url, reader, height);

        String lateUrl = server.createDatabase("");
        cluster
            .runCommand(command, lateUrl, "--from-height", Long.toString(height / 2))
            .assertSuccess();
        assertRecords(lateUrl, reader.listRecordTypes("grain"), state);
      }
      cluster
          .runCommand("replicate --as trader1 --jdbc-url", url)
          .assertFailure("a replica for bank1");
      cluster.runCommand("audit").assertSuccess();
      assertThat(directory.resolve("replicators.log"))
          .content()
          .contains("Replicating")
          .doesNotContain(PostgresServer.PASSWORD);
    }
  }

  private void runLoad(TestCluster cluster, String workload) {
    while (isLoadNeeded) {
      cluster.runCommand("bench --timeout-s 120 --workload", workload).assertSuccess();
    }
  }

  /** Two run at a time. The first kill is during the load of the opening state, or soon after. */
  private void killReplicators(TestCluster cluster, String url) throws Exception {
    var random = new Random(1);
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    for (int killCount = 0; killCount < KILL_COUNT; killCount += 2) {
      List<Process> pair = List.of(startReplicator(cluster, url), startReplicator(cluster, url));
      for (Process process : pair) {
        for (long count = countRows(url); countRows(url) == count; Thread.sleep(20)) {
          assertThat(process.isAlive())
              .as(Files.readString(directory.resolve("replicators.log")))
              .isTrue();
          assertThat(deadlineNanos - System.nanoTime())
              .as("time left for the replica to advance")
              .isPositive();
        }
        Thread.sleep(random.nextInt(300));
        process.destroyForcibly().waitFor();
      }
    }
  }

  private Process startReplicator(TestCluster cluster, String url) throws IOException {
    Process process =
        new ProcessBuilder(
                JavaProcesses.createCommand(
                    "-Xmx256m",
                    "-XX:TieredStopAtLevel=1",
                    Main.class.getName(),
                    "replicate",
                    "--dir",
                    cluster.getDirectory().path().toString(),
                    "--as",
                    "bank1",
                    "--jdbc-url",
                    url))
            .redirectErrorStream(true)
            .redirectOutput(
                ProcessBuilder.Redirect.appendTo(directory.resolve("replicators.log").toFile()))
            .start();
    processes.add(process);
    return process;
  }

  private static long countRows(String url) throws SQLException {
    return PostgresServer.executeSql(url, "SELECT to_regclass('grain.receipts')").contains("null")
        ? 0
        : Long.parseLong(
            PostgresServer.executeSql(
                    url,
                    "SELECT (SELECT count(*) FROM grain.receipts) + count(*) FROM wuhollow.transactions")
                .getFirst());
  }

  private static JsonNode readState(TestCluster cluster, long height) throws IOException {
    return cluster
        .runCommand("state grain --as bank1 --json --height " + height)
        .assertSuccess()
        .parseJson()
        .get("rows");
  }

  private static void assertRecords(String url, List<RecordType> types, JsonNode state)
      throws Exception {
    assertThat(PostgresServer.executeSql(url, "SELECT key FROM grain._undecoded")).isEmpty();
    int rowCount = 0;
    for (RecordType type : types) {
      Map<String, JsonNode> rows = new TreeMap<>();
      for (String row :
          PostgresServer.executeSql(
              url,
              "SELECT (SELECT jsonb_object_agg(key, value) FROM jsonb_each_text(to_jsonb(stored))) FROM grain."
                  + type.name()
                  + " AS stored")) {
        JsonNode columns = JSON.readTree(row);
        rows.put(columns.get("key").asText(), columns);
      }
      rowCount += rows.size();
      for (JsonNode expected : state) {
        String key = expected.get("key").asText();
        if (key.startsWith(type.keyPrefix())) {
          assertThat(rows.containsKey(key)).as(key).isTrue();
          for (RecordType.Field field : type.fields()) {
            assertField(
                key,
                field,
                rows.get(key).get(field.getColumnName()),
                expected.at("/value/" + field.path().replace('.', '/')));
          }
        }
      }
    }
    assertThat(rowCount).isEqualTo(state.size());
  }

  private static void assertField(
      String key, RecordType.Field field, JsonNode column, JsonNode value) throws IOException {
    // Until its first confidential payment, the replica also knows another member's balance.
    if (field.path().equals("balance") && value.isNull()) {
      return;
    }
    Object expected = value.isMissingNode() || value.isNull() ? null : value.asText();
    Object actual = column.isNull() ? null : column.asText();
    if (field.type() == RecordType.FieldType.BOOLEAN) {
      expected = Boolean.toString(value.asBoolean());
    } else if (field.type() == RecordType.FieldType.TIME && expected != null) {
      expected =
          Instant.parse(value.asText()).toEpochMilli() > 253_402_300_799_999L
              ? "infinity"
              : Instant.parse(value.asText());
      actual =
          column.asText().equals("infinity")
              ? "infinity"
              : OffsetDateTime.parse(column.asText()).toInstant();
    } else if (field.type() == RecordType.FieldType.JSON && expected != null) {
      expected = value;
      actual = JSON.readTree(column.asText());
    }
    assertThat(actual).as("%s of %s", field.path(), key).isEqualTo(expected);
  }

  private static void assertPostings(String url, JsonNode openingState, JsonNode state)
      throws SQLException {
    Map<String, BigDecimal> balances = new TreeMap<>();
    for (JsonNode row : openingState) {
      if (row.at("/value/balance").isTextual()) {
        balances.put(row.get("key").asText(), new BigDecimal(row.at("/value/balance").asText()));
      }
    }
    List<String> postings = PostgresServer.executeSql(url, "SELECT key, delta FROM grain.postings");
    assertThat(postings).isNotEmpty();
    for (String posting : postings) {
      String[] columns = posting.split("\\|", -1);
      balances.merge(columns[0], new BigDecimal(columns[1]), BigDecimal::add);
    }
    for (JsonNode row : state) {
      if (row.at("/value/balance").isTextual()) {
        assertThat(balances.get(row.get("key").asText()))
            .isEqualByComparingTo(row.at("/value/balance").asText());
      }
    }
    assertThat(
            PostgresServer.executeSql(
                url,
                "SELECT DISTINCT bank = 'bank1' OR owner = 'bank1' FROM grain.accounts WHERE balance IS NULL"))
        .as("whether an unknown balance is the member's own")
        .doesNotContain("t");
  }

  private static void assertStockPostings(String url, JsonNode openingState, JsonNode state)
      throws SQLException {
    Map<String, BigDecimal> stocks = readStocks(openingState);
    for (String posting :
        PostgresServer.executeSql(url, "SELECT key, delta FROM grain.stock_postings")) {
      String[] columns = posting.split("\\|", -1);
      stocks.merge(columns[0], new BigDecimal(columns[1]), BigDecimal::add);
    }
    assertThat(stocks).isNotEmpty().isEqualTo(readStocks(state));
  }

  private static Map<String, BigDecimal> readStocks(JsonNode state) {
    Map<String, BigDecimal> stocks = new TreeMap<>();
    for (JsonNode row : state) {
      if (row.get("key").asText().startsWith("balance/")) {
        stocks.put(row.get("key").asText(), new BigDecimal(row.at("/value/quantity").asText()));
      }
    }
    return stocks;
  }

  private static void assertTransactions(String url, LedgerReader reader, long endHeight)
      throws SQLException {
    List<String> expected = new ArrayList<>();
    for (long height = 1; height <= endHeight; height++) {
      for (TransactionView transaction : reader.findBlock(height).orElseThrow().transactions()) {
        if (transaction.flag() == ValidityFlag.VALID) {
          expected.add(
              height
                  + "|"
                  + transaction.index()
                  + "|"
                  + transaction.content().orElseThrow().id().toHex());
        }
      }
    }
    assertThat(
            PostgresServer.executeSql(
                url,
                "SELECT height, transaction_index, transaction_id FROM wuhollow.transactions ORDER BY 1, 2"))
        .isEqualTo(expected);
  }
}
