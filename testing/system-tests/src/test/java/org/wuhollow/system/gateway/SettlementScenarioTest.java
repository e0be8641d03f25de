package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import java.util.stream.Collectors;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.contract.report.Report;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;

/**
 * Settlement between banks, corrections, changes of a loan and a shortfall, through the commands
 * and through gateways. The second bank is shipper1.
 */
class SettlementScenarioTest {
  private static final Map<String, String> REPORT_ARGUMENTS =
      Map.of(
          "warehouse",
          " warehouse=warehouse1",
          "serial",
          " serial=2",
          "account",
          " bank=bank1 owner=trader1 account=main",
          "text",
          " text=12",
          "status",
          " party=trader1");

  private final AtomicLong maxHeight = new AtomicLong();
  private final Map<String, TestGateway> gateways = new HashMap<>();
  @TempDir Path directory;
  private TestCluster cluster;

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void operationsApplyAsAgreedAndPassTheAudit(boolean isViaGateway) throws Exception {
    cluster = new TestCluster(directory.resolve("cluster"));
    try (var _ = cluster;
        AutoCloseable _ = () -> gateways.values().forEach(TestGateway::close)) {
      cluster.startCluster("--orderers", "1").assertSuccess();
      if (isViaGateway) {
        for (String member : List.of("warehouse1", "trader1", "bank1", "shipper1")) {
          gateways.put(member, new TestGateway(cluster, member, maxHeight));
        }
      }
      createRecords();
      settleBetweenBanks();
      correctReceipt();
      reverseDeposit();
      changeLoan();
      reportShortfall();
      exportEveryReportAtAnEarlierHeight();
      cluster.assertConsistent();
    }
  }

  private void createRecords() throws IOException {
    commitCall("warehouse1", "register_site site=ames location=Iowa license=IA-1");
    commitCall("warehouse1", "register_site site=port location=Gulf license=LA-1");
    for (int serial = 1; serial <= 4; serial++) {
      commitCall(
          "warehouse1",
          "issue_receipt site=ames ticket=T%s serial=%s owner=trader1 commodity=corn grade=2 gross=56000"
              .formatted(serial, serial));
    }
    for (String owner : List.of("trader1", "bank1", "shipper1")) {
      commitCall("bank1", "open_account account=main owner=" + owner);
    }
    for (String owner : List.of("warehouse1", "shipper1")) {
      commitCall("shipper1", "open_account account=main owner=" + owner);
    }
    commitCall("shipper1", "deposit_cash owner=warehouse1 account=main amount=5000");
    commitCall("bank1", "deposit_cash owner=bank1 account=main amount=1000");
  }

  private void settleBetweenBanks() throws IOException {
    String settlement =
        "settle_trade warehouse=warehouse1 serial=1 price=4000 bank=shipper1 account=main"
            + " quantity=56000 site=ames commodity=corn grade=2 unit=lb";
    commitCall(
        "trader1",
        "offer_trade warehouse=warehouse1 serial=1 buyer=warehouse1 bank=bank1 account=main price=4000");
    assertRejected("warehouse1", settlement, "correspondent agreement");
    commitCall(
        "shipper1", "set_correspondent bank=bank1 account=main bank_account=main limit=4000");
    assertFundsUnavailable("warehouse1", settlement, "account bank1/shipper1/USD/main");
    assertBalance("shipper1", "warehouse1", "5000.00");

    commitCall("bank1", "deposit_cash owner=shipper1 account=main amount=4500");
    long unsoldHeight = maxHeight.get();
    commitCall("warehouse1", settlement);
    assertReceipt(1, "warehouse1", "live");
    assertBalance("shipper1", "warehouse1", "1000.00");
    assertBalance("shipper1", "shipper1", "4000.00");
    assertBalance("bank1", "shipper1", "500.00");
    assertBalance("bank1", "trader1", "4000.00");

    // The first report builds the peer's index, which therefore starts above this height.
    assertThat(exportReport("holdings holder=trader1", unsoldHeight)).hasSize(4);
    assertThat(listSerialsInPagesOfOne(unsoldHeight)).containsExactly("1", "2", "3", "4");
    assertThat(exportReport("holdings holder=trader1", maxHeight.get())).hasSize(3);
    assertThat(exportReport("accounts party=warehouse1", unsoldHeight))
        .containsExactly("shipper1,warehouse1,main,USD,5000.00,,");
    assertThat(
            readEarlierReport("accounts party=shipper1 owner=shipper1", unsoldHeight)
                .findValuesAsText("balance"))
        .containsExactlyInAnyOrder("4500.00", "0.00");
    JsonNode changes =
        cluster
            .runCommand("events --as bank1 --json --after start --function settle_trade --count 1")
            .assertSuccess()
            .parseJson()
            .path("changes");
    assertThat(changes.findValuesAsText("holder")).containsExactly("warehouse1");
    assertThat(changes.findValuesAsText("delta"))
        .containsExactlyInAnyOrder("4000.00", "4000.00", "-4000.00", "-4000.00");
    assertThat(changes.findValues("value_base64")).isEmpty();
  }

  private void correctReceipt() throws IOException {
    String approval = "approve_correction warehouse=warehouse1 correction=C1";
    commitCall(
        "warehouse1",
        "request_correction correction=C1 serial=2 reason=tare new_serial=12 quantity=28000");
    assertRejected("warehouse1", approval, "does not exist");
    assertReceipt(2, "trader1", "live");

    commitCall("trader1", approval);
    assertReceipt(2, "trader1", "voided");
    assertReceipt(12, "trader1", "live");
    assertThat(readReport("receipt_history warehouse=warehouse1 serial=2", "function"))
        .containsExactly("approve_correction", "request_correction", "issue_receipt");
    assertThat(readReport("successors warehouse=warehouse1 serial=2", "quantity"))
        .containsExactly("28000.000");
  }

  private void reverseDeposit() throws IOException {
    String approval = "approve_reversal bank=bank1 reversal=R1";
    commitCall("bank1", "deposit_cash owner=trader1 account=main amount=70");
    commitCall(
        "bank1",
        "request_reversal reversal=R1 owner=trader1 account=main amount=70 reason=misposted");
    assertRejected("bank1", approval, "does not exist");
    commitCall("trader1", approval);
    assertRejected("trader1", approval, "is approved");
    assertBalance("bank1", "trader1", "4000.00");
    assertThat(readReport("reversals party=trader1", "status")).containsExactly("approved");
  }

  private void changeLoan() throws Exception {
    commitCall(
        "trader1",
        "request_loan bank=bank1 loan=L1 receipts=warehouse1/3 principal=1000 interest=50 maturity=2099-01-01T00:00:00Z account=main");
    commitCall("bank1", "open_loan borrower=trader1 loan=L1 bank_account=main");
    commitCall("trader1", "repay_loan bank=bank1 loan=L1 amount=400");
    assertBalance("bank1", "trader1", "4600.00");
    assertReceipt(3, "trader1", "pledged");

    String approval = "approve_collateral_change borrower=trader1 loan=L1 amendment=";
    commitCall("trader1", "request_collateral_change bank=bank1 loan=L1 receipts=warehouse1/4");
    commitCall("trader1", "request_collateral_change bank=bank1 loan=L1 receipts=warehouse1/12");
    assertRejected("bank1", approval + 1, "is not pending");
    commitCall("bank1", approval + 2);
    assertReceipt(3, "trader1", "live");
    assertReceipt(12, "trader1", "pledged");

    cluster.signalNode("bank1-peer1", "STOP");
    commitCall("trader1", "dispute_loan bank=bank1 loan=L1");
    cluster.signalNode("bank1-peer1", "CONT");
    assertRejected("trader1", "repay_loan bank=bank1 loan=L1 amount=650.01", "exceeds");
    commitCall("trader1", "repay_loan bank=bank1 loan=L1");
    assertBalance("bank1", "bank1", "1050.00");
    assertReceipt(12, "trader1", "live");
  }

  private void reportShortfall() throws IOException {
    commitCall("trader1", "pledge_receipt warehouse=warehouse1 serial=4 bank=bank1");
    assertThat(readReport("holdings holder=trader1", "site_shortfall")).isEmpty();

    commitCall("warehouse1", "adjust_stock site=ames commodity=corn measured=190000 reason=count");
    assertThat(readReport("holdings holder=trader1", "site_shortfall"))
        .hasSize(3)
        .containsOnly("6000.000");
    assertThat(readReport("collateral bank=bank1", "site_shortfall")).containsExactly("6000.000");
    assertThat(readReport("daily_position warehouse=warehouse1", "shortfall"))
        .containsExactly("6000.000");
  }

  private void exportEveryReportAtAnEarlierHeight() throws IOException {
    commitCall(
        "trader1",
        "ship_lot warehouse=warehouse1 serial=3 shipper=shipper1 shipment=B1 destination=warehouse1 destination_site=port");
    commitCall("shipper1", "accept_shipment shipment=B1");
    commitCall(
        "trader1",
        "offer_trade warehouse=warehouse1 serial=12 buyer=bank1 bank=bank1 account=main price=1");
    commitCall(
        "trader1",
        "request_credit bank=bank1 credit=K1 beneficiary=warehouse1 amount=200 commodity=corn quantity=1000 account=main expires=2099-01-01T00:00:00Z");
    commitCall("trader1", "request_withdrawal bank=bank1 withdrawal=W1 account=main amount=1");
    commitCall(
        "trader1",
        "request_loan bank=bank1 loan=L2 receipts=warehouse1/4 principal=1 maturity=2099-01-01T00:00:00Z account=main");
    commitCall("bank1", "open_loan borrower=trader1 loan=L2 bank_account=main");
    commitCall("bank1", "open_account owner=bank1 customer=F1 account=main");
    assertThat(readReport("holdings holder=trader1", "shipment")).containsExactly("B1");
    assertThat(readReport("search text=T4", "serial")).containsExactly("4");
    long height = maxHeight.get();
    Map<String, List<String>> expectedRowsByCall = new HashMap<>();
    for (Report report : new GrainContract().getReports()) {
      String call =
          report.name()
              + report.parameterNames().stream()
                  .map(name -> REPORT_ARGUMENTS.getOrDefault(name, ""))
                  .collect(Collectors.joining());
      expectedRowsByCall.put(call, exportReport(call, height));
    }
    commitCall("trader1", "cancel_offer warehouse=warehouse1 serial=12");
    commitCall("warehouse1", "adjust_stock site=ames commodity=corn measured=100000 reason=count");
    commitCall("trader1", "redeem_receipt warehouse=warehouse1 serial=12");
    commitCall("bank1", "deposit_cash owner=trader1 account=main amount=1");

    for (var expected : expectedRowsByCall.entrySet()) {
      assertThat(exportReport(expected.getKey(), height))
          .as(expected.getKey())
          .isNotEmpty()
          .containsExactlyInAnyOrderElementsOf(expected.getValue());
      assertThat(readEarlierReport(expected.getKey(), height).findValue("rows"))
          .hasSameSizeAs(expected.getValue());
    }
  }

  private JsonNode readEarlierReport(String call, long height) throws IOException {
    return readValue("report", call + (gateways.isEmpty() ? " --height=" : " height=") + height);
  }

  private List<String> exportReport(String call, long height) throws IOException {
    Path file = directory.resolve("report.csv");
    cluster
        .runCommand(
            "export " + call + " --as " + selectReader(call) + " --height " + height,
            "--output",
            file.toString())
        .assertSuccess();
    return Files.readAllLines(file).stream().skip(1).toList();
  }

  private List<String> listSerialsInPagesOfOne(long height) throws IOException {
    List<String> serials = new ArrayList<>();
    for (String start = "--height " + height; ; ) {
      JsonNode page =
          cluster
              .runCommand(
                  "report grain holdings holder=trader1 --json --as bank1 --limit 1 " + start)
              .assertSuccess()
              .parseJson();
      serials.addAll(page.findValuesAsText("serial"));
      if (!page.hasNonNull("next_cursor")) {
        return serials;
      }
      start = "--cursor " + page.path("next_cursor").asText();
    }
  }

  private void commitCall(String member, String call) throws IOException {
    JsonNode outcome =
        gateways.isEmpty()
            ? invokeGrain(member, call).assertSuccess().parseJson()
            : gateways.get(member).commitCall(call);
    maxHeight.set(outcome.path("height").asLong());
  }

  private void assertRejected(String member, String call, String expectedMessage) {
    if (gateways.isEmpty()) {
      invokeGrain(member, call).assertFailure(expectedMessage);
    } else {
      gateways.get(member).submitCall(call).join().assertProblem(422, "rejected", expectedMessage);
    }
  }

  private void assertFundsUnavailable(String member, String call, String account) {
    if (gateways.isEmpty()) {
      invokeGrain(member, call).assertUnsettled("does not cover", account);
    } else {
      gateways.get(member).submitCall(call).join().assertProblem(503, "funds_unavailable", account);
    }
  }

  private CommandResult invokeGrain(String member, String call) {
    return cluster.invokeGrain(member, call, "--min-height", maxHeight.toString());
  }

  private void assertBalance(String bank, String owner, String expectedBalance) throws IOException {
    JsonNode account =
        readValue("query", "get_account account=main bank=" + bank + " owner=" + owner);
    assertThat(account.findValuesAsText("balance")).containsExactly(expectedBalance);
  }

  private void assertReceipt(int serial, String expectedHolder, String expectedStatus)
      throws IOException {
    JsonNode receipt = readValue("query", "get_receipt warehouse=warehouse1 serial=" + serial);
    assertThat(receipt.findValuesAsText("holder")).containsExactly(expectedHolder);
    assertThat(receipt.findValuesAsText("status")).containsExactly(expectedStatus);
  }

  private List<String> readReport(String call, String field) throws IOException {
    return readValue("report", call).findValuesAsText(field);
  }

  /** {@code command} is {@code query} or {@code report}. */
  private JsonNode readValue(String command, String call) throws IOException {
    if (gateways.isEmpty()) {
      return cluster
          .runCommand(
              command
                  + " --json --as "
                  + selectReader(call)
                  + " --min-height "
                  + maxHeight
                  + " grain "
                  + call)
          .assertSuccess()
          .parseJson();
    }
    String collection = command.equals("query") ? "queries/" : "reports/";
    return gateways
        .get(selectReader(call))
        .readGrain(collection + call.replaceFirst(" ", "?").replace(' ', '&'));
  }

  /** Returns a member that may read the amounts that {@code call} selects. */
  private static String selectReader(String call) {
    Matcher member = Pattern.compile(" (?:party|bank)=(\\w+)").matcher(call);
    return member.find() ? member.group(1) : "bank1";
  }
}
