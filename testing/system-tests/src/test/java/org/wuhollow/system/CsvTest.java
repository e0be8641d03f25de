package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.math.BigDecimal;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

/** Imports and exports through the commands, against a cluster of real processes. */
@SuppressWarnings("NullAway.Init") // JUnit initializes the fields.
final class CsvTest {
  private static final int TICKET_COUNT = 10_000;
  private static final String TICKET_HEADER =
      "ticket,serial,site,owner,commodity,grade,gross,tare,moisture,memo";

  @TempDir private static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.startCluster("--orgs", "3", "--ordering", "raft").assertSuccess();
    for (String site : List.of("ames", "boone", "colo", "dows", "elgin")) {
      cluster
          .invokeGrain("warehouse1", "register_site location=IA license=1", "site=" + site)
          .assertSuccess();
    }
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void importsEachTicketOnceAcrossAKill() throws Exception {
    List<String> lines = new ArrayList<>(List.of(TICKET_HEADER));
    for (int serial = 1; serial <= TICKET_COUNT; serial++) {
      lines.add(
          String.format(Locale.ROOT, "T%d,%1$d,ames,trader1,corn,2,80000,26480,18.5,", serial));
    }
    Path file = Files.write(directory.resolve("harvest.csv"), lines);
    JsonNode dryRun = runImport("tickets", file, "--dry-run").assertSuccess().parseJson();
    assertThat(dryRun.path("remaining_count").asInt()).isEqualTo(TICKET_COUNT);
    assertThat(queryStock("ames")).isZero();

    killImportAfterFirstCommit(file);
    JsonNode resumed =
        runImport("tickets", file, "--expect-net=508975200").assertSuccess().parseJson();
    assertThat(resumed.path("present_count").asInt()).isPositive();
    assertThat(resumed.path("remaining_count").asInt()).isZero();
    JsonNode repeated = runImport("tickets", file).assertSuccess().parseJson();
    assertThat(repeated.path("present_count").asInt()).isEqualTo(TICKET_COUNT);
    assertThat(repeated.path("imported_count").asInt()).isZero();

    assertThat(queryStock("ames")).isEqualByComparingTo("508975200");
    assertThat(exportReport("holdings", "site=ames"))
        .hasSize(1 + TICKET_COUNT)
        .doesNotHaveDuplicates();
    cluster.assertConsistent();
  }

  @Test
  void importsNothingFromAFileThatContradictsTheLedgerOrItsControlTotals() throws Exception {
    String row = "B1,20001,boone,trader1,corn,2,80000,26480,18.5,first";
    String newRow = "B2,20002,boone,trader1,corn,2,80000,26480,18.5,";
    runImport("tickets", writeTickets(row)).assertSuccess();
    waitUntilCaughtUp();
    cluster
        .invokeGrain(
            "trader1",
            "redeem_receipt warehouse=warehouse1 serial=20001 quantity=897.52 memo=later")
        .assertSuccess();
    waitUntilCaughtUp();

    runImport("tickets", writeTickets(row)).assertSuccess();
    runImport("tickets", writeTickets(newRow, row.replace("26480", "26481")))
        .assertFailure("row 3, column tare", "'26480.000'", "'26481.000'");
    runImport("tickets", writeTickets(row.replace("first", "second")))
        .assertFailure("column memo", "'first'");
    runImport("tickets", writeTickets(row), "--set", "shrink=1.3")
        .assertFailure("with net '50897.520'");
    runImport("tickets", writeTickets(row.replace("B1", "B9")))
        .assertFailure("column serial", "ticket 'B1'");
    runImport("tickets", writeTickets(newRow), "--expect-rows=2").assertFailure("--expect-rows");
    runImport("tickets", writeTickets(newRow), "--expect-gross=8000").assertFailure("80000.000");
    assertThat(queryStock("boone")).isEqualByComparingTo("50000");
  }

  @Test
  void repeatedFileOmitsItsIssuedRowsAfterAChangeOfTheCommodities() throws Exception {
    String dried = "E1,50001,elgin,trader1,sorghum,2,80000,26480,18.5,";
    String retired = "E2,50002,elgin,trader1,oats,2,80000,26480,0,";
    runImport("tickets", writeTickets(dried, retired)).assertSuccess();
    List<String> members = cluster.getDirectory().listOrganizationNames();
    cluster.updateConfiguration(
        "commodity sorghum --base-moisture 12", directory.resolve("moisture"), members);
    cluster.updateConfiguration(
        "commodity oats --retired", directory.resolve("retirement"), members);
    waitUntilCaughtUp();

    String newRow = "E3,50003,elgin,trader1,sorghum,2,80000,26480,18.5,";
    JsonNode repeated =
        runImport("tickets", writeTickets(dried, retired, newRow)).assertSuccess().parseJson();

    assertThat(repeated.path("present_count").asInt()).isEqualTo(2);
    assertThat(repeated.path("imported_count").asInt()).isEqualTo(1);
    JsonNode stock =
        cluster
            .queryGrain(
                "warehouse1", "get_balance warehouse=warehouse1 commodity=sorghum site=elgin")
            .assertSuccess()
            .parseJson();
    assertThat(repeated.path("totals").findValuesAsText("net"))
        .contains(stock.at("/value/quantity").asText());
    runImport("tickets", writeTickets(retired.replace("E2,50002", "E4,50004")))
        .assertFailure("retired");
    runImport("tickets", writeTickets(dried.replace("18.5", "18.4")))
        .assertFailure("column moisture");
  }

  @Test
  void paysNoRowOfAFileThatItsAccountCoversInPart() throws Exception {
    for (String call :
        List.of(
            "open_account owner=trader1",
            "open_account owner=warehouse1",
            "deposit_cash amount=20 owner=trader1")) {
      cluster.invokeGrain("bank1", call + " account=partial").assertSuccess();
    }
    waitUntilCaughtUp();
    List<String> lines = new ArrayList<>(List.of("reference,bank,account,to,to_account,amount"));
    for (int index = 0; index < 150; index++) {
      lines.add("PART-" + index + ",bank1,partial,warehouse1,partial,1");
    }
    String file = Files.write(directory.resolve("partial.csv"), lines).toString();

    for (String option : List.of("--dry-run", "--json")) {
      cluster
          .runCommand("import payments --timeout-s 120 --as trader1 " + option, file)
          .assertFailure("row 22, column amount", "take 150.00 USD", "holds 20.00");
    }
    assertThat(
            cluster
                .queryGrain("trader1", "get_account bank=bank1 owner=trader1 account=partial")
                .assertSuccess()
                .output())
        .contains("\"20.00\"");
    cluster
        .runCommand("import tickets --as warehouse1 --expect-amount 1", file)
        .assertInvalidRequest("only to payments and deals");
    cluster
        .runCommand("import payments --as trader1 --expect-net 1", file)
        .assertInvalidRequest("only to tickets and receipts");

    cluster
        .invokeGrain(
            "trader1",
            "transfer_cash bank=bank1 account=partial to=warehouse1 to_account=partial amount=1.00",
            "--reference",
            "PART-0")
        .assertSuccess();
    // The rows that are on the ledger need no funds, also if invoke has spelled an amount
    // otherwise.
    for (int rowCount : List.of(12, 20)) {
      Files.write(Path.of(file), lines.subList(0, rowCount + 1));
      assertThat(
              cluster
                  .runCommand("import payments --timeout-s 120 --as trader1", file)
                  .assertSuccess()
                  .output())
          .contains("Total: USD " + rowCount + ".00");
    }
    Files.write(Path.of(file), List.of(lines.getFirst(), lines.get(1) + ".01"));
    cluster
        .runCommand("import payments --timeout-s 120 --as trader1", file)
        .assertFailure("other arguments", "a new reference would apply it again");
  }

  /** Each deal passes its simulation, but a receipt can be transferred only once. */
  @Test
  void namesTheOutcomeOfEveryRowOfAPartialImport() throws Exception {
    cluster
        .invokeGrain("warehouse1", "register_site site=partial location=Iowa license=L9")
        .assertSuccess();
    List<String> receipts = new ArrayList<>(List.of("serial,site,holder,commodity,grade,quantity"));
    List<String> lines = new ArrayList<>(List.of("reference,function,warehouse,serial,to"));
    for (int index = 0; index < 150; index++) {
      int serial = 70_000 + index % 20;
      if (index < 20) {
        receipts.add(serial + ",partial,trader1,corn,2,100");
      }
      lines.add("MOVE-" + index + ",transfer_receipt,warehouse1," + serial + ",warehouse1");
    }
    runImport("receipts", Files.write(directory.resolve("moved.csv"), receipts)).assertSuccess();
    waitUntilCaughtUp();
    String file = Files.write(directory.resolve("moves.csv"), lines).toString();

    JsonNode summary =
        cluster
            .runCommand("import deals --json --timeout-s 120 --as trader1", file)
            .assertFailure("further errors")
            .parseJson();

    List<String> rows = new ArrayList<>(summary.path("errors").findValuesAsText("row"));
    summary.path("applied_rows").forEach(row -> rows.add(row.asText()));
    assertThat(summary.path("applied_rows")).hasSize(20);
    assertThat(rows).hasSize(150).doesNotHaveDuplicates();
  }

  @Test
  void importsOpeningReceiptsAndExportsEveryReport() throws Exception {
    Path file =
        Files.writeString(
            directory.resolve("opening.csv"),
            "Serial;Holder;Commodity;Grade;Quantity;Memo\n30001;Trader1;Wheat;1;1.200,5;=1+1\n30002;trader1;corn;2;5000 bu;\n");
    runImport("receipts", file, "--set", "site=colo").assertSuccess();
    waitUntilCaughtUp();
    cluster
        .invokeGrain("trader1", "pledge_receipt warehouse=warehouse1 serial=30001 bank=bank1")
        .assertSuccess();
    cluster.invokeGrain("bank1", "open_account owner=trader1 account=main").assertSuccess();
    waitUntilCaughtUp();
    cluster
        .invokeGrain(
            "trader1",
            "offer_trade warehouse=warehouse1 serial=30002 buyer=warehouse1 bank=bank1 account=main price_per_bushel=4.4725")
        .assertSuccess();

    assertThat(exportReport("collateral", "bank=bank1").getLast())
        .startsWith(
            "warehouse1,30001,colo,wheat,1,1200.500,lb,20.01,trader1,pledged,opening-30001,'=1+1,bank1,");
    assertThat(exportReport("offers").getLast())
        .contains(",280000.000,", ",warehouse1,22362.50,USD,bank1,main,");
    assertThat(exportReport("receipt_history", "warehouse=warehouse1", "serial=30001"))
        .satisfiesExactly(
            header -> assertThat(header).contains("height,index,transaction_id"),
            pledge ->
                assertThat(pledge).contains(",pledge_receipt,trader1,admin,", ",pledged,bank1,"),
            issue -> assertThat(issue).contains(",issue_receipt,warehouse1,admin,", ",live,"));
    assertThat(exportReport("daily_position", "site=colo").getLast())
        .contains(",warehouse1,colo,wheat,lb,")
        .endsWith(",1200.500,0.000,1200.500,0.000");
  }

  @Test
  void repeatedImportWithoutAPeerIsNotSettled() throws Exception {
    Path file = writeTickets("P1,40001,dows,trader1,corn,2,80000,26480,18.5,");
    runImport("tickets", file).assertSuccess();
    cluster.signalNode("warehouse1-peer1", "STOP");
    try {
      CommandResult result =
          cluster.runCommand("import --as warehouse1 --timeout-s 1 tickets", file.toString());
      assertThat(result.exitCode()).as("%s", result).isEqualTo(3);
    } finally {
      cluster.signalNode("warehouse1-peer1", "CONT");
    }
    waitUntilCaughtUp();
  }

  @Test
  void terminatedExportLeavesNoFile(@TempDir Path outputDirectory) throws Exception {
    Path log = directory.resolve("export.log");
    cluster.signalNode("warehouse1-peer1", "STOP");
    Process process =
        startCommand(
            log, "export", "holdings", "--output=" + outputDirectory.resolve("holdings.csv"));
    try {
      Path partialFile = outputDirectory.resolve("holdings.csv." + process.pid() + ".partial");
      while (Files.notExists(partialFile)) {
        assertThat(process.isAlive()).as(Files.readString(log)).isTrue();
        Thread.sleep(20);
      }
    } finally {
      process.destroy();
      process.waitFor();
      cluster.signalNode("warehouse1-peer1", "CONT");
    }
    assertThat(outputDirectory).isEmptyDirectory();
    waitUntilCaughtUp();
  }

  private static Process startCommand(Path log, String... arguments) throws IOException {
    List<String> command =
        new ArrayList<>(JavaProcesses.createCommand("-Xmx512m", "org.wuhollow.cli.Main"));
    command.addAll(List.of(arguments));
    command.addAll(List.of("--as=warehouse1", "--dir=" + cluster.getDirectory().path()));
    return new ProcessBuilder(command)
        .redirectErrorStream(true)
        .redirectOutput(log.toFile())
        .start();
  }

  private static void killImportAfterFirstCommit(Path file) throws Exception {
    Path log = directory.resolve("import.log");
    Process process = startCommand(log, "import", "tickets", file.toString(), "--timeout-s=120");
    try {
      long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
      while (queryStock("ames").signum() == 0) {
        assertThat(System.nanoTime() - deadlineNanos).as(Files.readString(log)).isNegative();
        Thread.sleep(50);
      }
    } finally {
      process.destroyForcibly().waitFor();
    }
  }

  private static void waitUntilCaughtUp() throws Exception {
    cluster
        .getProcesses()
        .waitUntilCaughtUp(cluster.getProcesses().listNodeNames(), TestCluster.TIMEOUT);
  }

  private static Path writeTickets(String... rows) throws IOException {
    return Files.writeString(
        directory.resolve("tickets.csv"), TICKET_HEADER + "\n" + String.join("\n", rows));
  }

  private static CommandResult runImport(String kind, Path file, String... options) {
    List<String> arguments = new ArrayList<>(List.of(kind, file.toString()));
    arguments.addAll(List.of(options));
    return cluster.runCommand(
        "import --json --as warehouse1 --timeout-s 120", arguments.toArray(String[]::new));
  }

  private static List<String> exportReport(String report, String... assignments) throws Exception {
    waitUntilCaughtUp();
    Path file = directory.resolve(report + ".csv");
    List<String> arguments = new ArrayList<>(List.of(assignments));
    arguments.add("--output=" + file);
    cluster
        .runCommand("export --as warehouse1 " + report, arguments.toArray(String[]::new))
        .assertSuccess();
    return Files.readAllLines(file);
  }

  private static BigDecimal queryStock(String site) throws IOException {
    CommandResult result =
        cluster.queryGrain(
            "warehouse1", "get_balance warehouse=warehouse1 commodity=corn", "site=" + site);
    return new BigDecimal(result.assertSuccess().parseJson().at("/value/quantity").asText());
  }
}
