package org.wuhollow.system.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URLEncoder;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Instant;
import java.time.LocalDate;
import java.time.ZoneOffset;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.system.TestCluster;

/**
 * Commodities, documents, and the reports of a member's daily work, through gateways and commands.
 */
class MemberReportsTest {
  private static final String TRADER = "trader1";
  private static final String WAREHOUSE = "warehouse1";
  private static final String BANK = "bank1";
  private static final List<String> MEMBERS = List.of(TRADER, WAREHOUSE, BANK);
  private static final String HASH = "ab".repeat(32);

  private static final AtomicLong maxHeight = new AtomicLong();
  private static final Map<String, TestGateway> gateways = new HashMap<>();
  @TempDir private static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() throws IOException {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.startCluster("--orgs", "3", "--peers-per-org", "1", "--orderers", "1").assertSuccess();
    for (String member : MEMBERS) {
      gateways.put(member, new TestGateway(cluster, member, maxHeight));
    }
    commitCall(WAREHOUSE, "register_site site=ames location=Iowa license=IA-1");
    MEMBERS.forEach(owner -> commitCall(BANK, "open_account account=main owner=" + owner));
    commitCall(BANK, "deposit_cash owner=bank1 account=main amount=1000");
  }

  @AfterAll
  static void auditAndStopCluster() throws IOException, InterruptedException {
    try (var _ = cluster) {
      gateways.values().forEach(TestGateway::close);
      cluster.assertConsistent();
    }
  }

  @Test
  void membersAddSunflowersAndCannotChangeTheirBushel() throws IOException, InterruptedException {
    Path tickets =
        Files.writeString(
            directory.resolve("tickets.csv"),
            "ticket,serial,site,owner,commodity,grade,gross,tare,moisture\nS1,100,ames,trader1,Sunflowers,1,28000,0,11\n");
    cluster.runCommand("import tickets --as warehouse1", tickets.toString()).assertFailure("corn");

    cluster.updateConfiguration(
        "commodity sunflowers --pounds-per-bushel 28 --base-moisture 10",
        directory.resolve("sunflowers.proposal"),
        MEMBERS);
    cluster.runCommand("import tickets --as warehouse1", tickets.toString()).assertSuccess();
    commitCall(TRADER, "redeem_receipt warehouse=warehouse1 serial=100 quantity=86bu");

    assertThat(
            gateways
                .get(TRADER)
                .readGrain("queries/list_commodities")
                .findValuesAsText("commodity"))
        .contains("corn", "sunflowers");
    assertThat(exportReport(TRADER, "holding_totals commodity=sunflowers"))
        .containsExactly("sunflowers,1,900.00,0,");
    assertThat(
            readReport(BANK, "provenance warehouse=warehouse1 serial=100")
                .at("/rows/0/load_outs/0/quantity")
                .asText())
        .isEqualTo("2408.000");
    assertThat(listValues(BANK, "receipt_history warehouse=warehouse1 serial=100", "redeemed"))
        .containsExactly("2408.000");
    for (String name : List.of("sunflowers", "corn")) {
      cluster
          .runCommand(
              "config propose commodity " + name + " --pounds-per-bushel 30 --as bank1 --out",
              directory.resolve(name + "-30.proposal").toString())
          .assertInvalidRequest("must keep its");
    }
  }

  @Test
  void presentationWithADocumentWaitsForTheBank() throws IOException {
    issueReceipt(200, "rye", " documents=grade:" + HASH);
    commitCall(
        WAREHOUSE,
        "request_credit bank=bank1 credit=LC-77 beneficiary=trader1 amount=5 commodity=rye quantity=5600 account=main expires=2099-01-01T00:00:00Z");
    assertThat(listValues(BANK, "pending_actions kind=credit_request", "name"))
        .containsExactly("bank1/LC-77");
    commitCall(BANK, "open_credit applicant=warehouse1 beneficiary=trader1 credit=LC-77");
    JsonNode commit =
        commitCall(
            TRADER,
            "present_documents bank=bank1 credit=LC-77 account=main warehouse=warehouse1 serial=200 documents=invoice:"
                + HASH);

    JsonNode pending = readReport(BANK, "pending_actions kind=presentation");
    assertThat(pending.at("/counts/credit_request").asText()).isEqualTo("0");
    assertThat(pending.at("/rows/0/amount").asText()).isEqualTo("5.00");
    assertThat(pending.at("/rows/0/credit/presentation/documents/0/sha256").asText())
        .isEqualTo(HASH);
    assertThat(
            gateways
                .get(WAREHOUSE)
                .readPath("/v1/transactions/" + commit.path("transaction_id").asText())
                .findValuesAsText("author"))
        .containsExactlyInAnyOrder(TRADER, WAREHOUSE);
    assertThat(exportReport(BANK, "collateral")).anyMatch(row -> row.endsWith(",grade:" + HASH));
    assertThat(listValues(BANK, "search text=lc-7", "kind")).containsExactly("credit");
    assertThat(listValues(BANK, "search text=20 kind=receipt", "serial")).containsExactly("200");
  }

  @Test
  void bankSeesExposureAndBorrowerItsStatement() throws IOException {
    commitCall(BANK, "open_account owner=trader1 account=loans");
    for (int serial = 300; serial <= 301; serial++) {
      issueReceipt(serial, serial == 300 ? "oats" : "barley", "");
      commitCall(
          TRADER,
          "request_loan bank=bank1 loan=L%s account=loans receipts=warehouse1/%s principal=100 interest=5 maturity=%s-01-01T00:00:00Z"
              .formatted(serial, serial, 2399 - serial));
      commitCall(BANK, "open_loan borrower=trader1 bank_account=main loan=L" + serial);
    }
    long heightBeforeRepayment = maxHeight.get();
    commitCall(TRADER, "repay_loan bank=bank1 loan=L300 amount=30");
    commitCall(
        TRADER,
        "transfer_cash bank=bank1 account=loans to=warehouse1 to_account=main amount=12.50 memo=storage");
    commitCall(WAREHOUSE, "adjust_stock site=ames commodity=oats measured=1 reason=count");

    assertThat(exportReport(BANK, "loan_exposure"))
        .containsExactly("bank1,trader1,,USD,2,200.00,180.00,0.00,0,0,1,2098-01-01T00:00:00Z");
    assertThat(listValues(TRADER, "loan_exposure height=" + heightBeforeRepayment, "outstanding"))
        .containsExactly("210.00");
    assertThat(listValues(WAREHOUSE, "loan_exposure borrower=trader1", "count")).isEmpty();
    assertThat(listValues(BANK, "loans order=maturity", "loan")).containsExactly("L301", "L300");
    assertThat(listValues(BANK, "collateral shortfall=true", "serial")).containsExactly("300");
    String statement = "account_statement bank=bank1 owner=trader1 account=loans";
    assertThat(listValues(TRADER, statement, "balance"))
        .containsExactly("100.00", "200.00", "170.00", "157.50");
    assertThat(listValues(BANK, statement + " order=newest", "counterparty"))
        .containsExactly(WAREHOUSE, BANK, BANK, BANK);
    assertThat(exportReport(TRADER, statement).getLast())
        .contains(",transfer_cash,-12.50,157.50,USD,warehouse1,,bank1,main,storage,");
    JsonNode future =
        readReport(TRADER, statement + " from=" + LocalDate.now(ZoneOffset.UTC).plusDays(2));
    assertThat(future.path("rows")).isEmpty();
    assertThat(future.path("opening_balance").asText()).isEqualTo("157.50");
    cluster
        .runCommand("report --as warehouse1 grain " + statement)
        .assertFailure("only its owner and its bank");
  }

  @Test
  void memberReportsPerCustomer() {
    for (int index = 0; index < 3; index++) {
      String customer = " customer=F" + index / 2;
      issueReceipt(400 + index, "wheat", customer);
      commitCall(BANK, "open_account owner=trader1 account=a" + index + customer);
      commitCall(BANK, "deposit_cash owner=trader1 amount=7 account=a" + index + customer);
    }
    commitCall(
        TRADER,
        "offer_trade warehouse=warehouse1 serial=400 customer=F0 buyer=trader1 buyer_customer=F1 bank=bank1 account=a0 price=560");

    assertThat(listValues(TRADER, "holdings customer=F0", "serial")).containsExactly("400", "401");
    assertThat(listValues(TRADER, "holding_totals by=customer", "count")).containsExactly("2", "1");
    assertThat(listValues(TRADER, "accounts customer=F1", "account")).containsExactly("a2");
    assertThat(listValues(TRADER, "account_totals", "balance")).containsExactly("14.00", "7.00");
    assertThat(
            listValues(
                TRADER,
                "account_statement bank=bank1 owner=trader1 customer=F1 account=a2",
                "function"))
        .containsExactly("deposit_cash");
    assertThat(listValues(TRADER, "pending_actions customer=F1", "price_per_bushel"))
        .containsExactly("6.0000");
    assertThat(listValues(TRADER, "pending_actions customer=F0", "action")).isEmpty();
  }

  @Test
  void eachOperationOfAnAtomicTransactionIsInTheHistory() {
    String receipt = " warehouse=warehouse1 serial=500";
    commitCall(BANK, "deposit_cash owner=warehouse1 account=main amount=9");
    issueReceipt(500, "rice", "");
    commitCall(TRADER, "offer_trade buyer=warehouse1 bank=bank1 account=main price=9" + receipt);
    commitAtomically(
        WAREHOUSE,
        "settle_trade price=9 account=main quantity=5600 unit=lb commodity=rice grade=2 site=ames"
            + receipt,
        "redeem_receipt quantity=100" + receipt,
        "redeem_receipt quantity=20" + receipt,
        "transfer_receipt to=bank1" + receipt);

    String history = "receipt_history" + receipt;
    assertThat(listValues(BANK, history, "function"))
        .containsExactly(
            "transfer_receipt",
            "redeem_receipt",
            "redeem_receipt",
            "settle_trade",
            "offer_trade",
            "issue_receipt");
    assertThat(listValues(BANK, history, "holder"))
        .containsExactly(BANK, WAREHOUSE, WAREHOUSE, WAREHOUSE, TRADER, TRADER);
    assertThat(listValues(BANK, history, "redeemed")).containsExactly("20.000", "100.000");
    assertThat(listValues(BANK, history, "cancelled_offer")).isEmpty();
    assertThat(
            readReport(BANK, "provenance" + receipt)
                .at("/rows/0/load_outs")
                .findValuesAsText("quantity"))
        .containsExactly("100.000", "20.000");
  }

  @Test
  void eachOperationOfAnAtomicTransactionMovesTheStockUnderItsOwnReason() {
    ZoneOffset zone = ZoneOffset.ofHours(12 - Instant.now().atOffset(ZoneOffset.UTC).getHour());
    String issue = "issue_receipt site=boone owner=warehouse1 commodity=canola grade=2";
    commitCall(WAREHOUSE, "register_site site=boone location=Iowa license=IA-2");
    commitAtomically(
        WAREHOUSE,
        issue + " ticket=T600 serial=600 gross=1000",
        "redeem_receipt warehouse=warehouse1 serial=600 quantity=100");
    commitAtomically(
        WAREHOUSE,
        "redeem_receipt warehouse=warehouse1 serial=600 quantity=30",
        "adjust_stock site=boone commodity=canola measured=900 reason=count",
        issue + " ticket=T601 serial=601 gross=500");

    JsonNode row =
        readReport(
                WAREHOUSE,
                "daily_position site=boone time_zone=" + URLEncoder.encode(zone.getId(), UTF_8))
            .at("/rows/0");
    assertThat(
            Stream.of("issued", "redeemed", "adjusted", "closing")
                .map(field -> row.path(field).asText()))
        .containsExactly("1500.000", "-130.000", "30.000", "1400.000");
  }

  private static void commitAtomically(String member, String... calls) {
    ObjectNode body = Json.createObject();
    for (String call : calls) {
      List<String> words = List.of(call.split(" ", -1));
      ObjectNode arguments =
          body.withArrayProperty("operations")
              .addObject()
              .put("contract", "grain")
              .put("function", words.getFirst())
              .putObject("arguments");
      words.stream()
          .skip(1)
          .map(word -> word.split("=", 2))
          .forEach(pair -> arguments.put(pair[0], pair[1]));
    }
    TestGateway gateway = gateways.get(member);
    gateway.postJson("/v1/transactions", body, gateway.getToken()).assertSuccess();
  }

  private static void issueReceipt(int serial, String commodity, String furtherArguments) {
    commitCall(
        WAREHOUSE,
        "issue_receipt site=ames ticket=T%s serial=%s owner=trader1 commodity=%s grade=2 gross=5600%s"
            .formatted(serial, serial, commodity, furtherArguments));
  }

  private static JsonNode commitCall(String member, String call) {
    return gateways.get(member).commitCall(call);
  }

  private static JsonNode readReport(String member, String call) {
    return gateways
        .get(member)
        .readGrain("reports/" + call.replaceFirst(" ", "?").replace(' ', '&'));
  }

  /** Reads one row a page, so that every report continues from its cursor. */
  private static List<String> listValues(String member, String call, String field) {
    List<String> values = new ArrayList<>();
    for (String cursor = ""; ; ) {
      JsonNode page = readReport(member, call + " limit=1" + cursor);
      values.addAll(page.path("rows").findValuesAsText(field));
      if (!page.hasNonNull("next_cursor")) {
        return values;
      }
      cursor = " cursor=" + page.path("next_cursor").asText();
    }
  }

  private static List<String> exportReport(String member, String call) throws IOException {
    Path file = directory.resolve("report.csv");
    cluster
        .runCommand(
            "export " + call + " --as " + member + " --height " + maxHeight,
            "--output",
            file.toString())
        .assertSuccess();
    return Files.readAllLines(file).stream().skip(1).toList();
  }
}
