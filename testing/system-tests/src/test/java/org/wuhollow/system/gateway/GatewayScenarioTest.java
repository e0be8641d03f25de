package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.BufferedReader;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import java.util.Locale;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.system.TestCluster;

/** The members' daily work, through their gateways. In a network this small, each has all roles. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class GatewayScenarioTest {
  private final AtomicLong maxHeight = new AtomicLong();
  private TestCluster cluster;
  private TestGateway warehouse;
  private TestGateway trader;
  private TestGateway bank;
  private TestGateway shipper;

  @BeforeAll
  void startNetwork(@TempDir Path directory) throws IOException, InterruptedException {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster
        .startCluster("--peers-per-org", "2", "--ordering", "raft", "--orderers", "1")
        .assertSuccess();
    cluster.updateConfiguration(
        "limits min_grace_period_seconds=1",
        directory.resolve("limits"),
        List.of("bank1", "trader1", "shipper1"));
    warehouse = new TestGateway(cluster, "warehouse1", maxHeight);
    trader = new TestGateway(cluster, "trader1", maxHeight);
    bank = new TestGateway(cluster, "bank1", maxHeight);
    shipper = new TestGateway(cluster, "shipper1", maxHeight);
    warehouse.commitCall("register_site site=ames location=Iowa license=IA-1");
    openAccount(bank, "bank1", "lending", "1000000");
  }

  @AfterAll
  void auditAndStopNetwork() throws IOException, InterruptedException {
    try (var _ = cluster;
        var _ = warehouse;
        var _ = trader;
        var _ = bank;
        var _ = shipper) {
      cluster.assertConsistent();
    }
  }

  @Test
  void mutatedPathsAndHeadersCauseNoInternalError() throws IOException {
    RequestFuzzer.sendMutatedRequests(bank);
  }

  @Test
  void sellsAReceiptAgainstCash() {
    issueReceipt(1);
    openAccount(bank, "trader1", "sale", "");
    openAccount(bank, "shipper1", "sale", "20000");
    trader.commitCall(
        "offer_trade warehouse=warehouse1 serial=1 buyer=shipper1 bank=bank1 account=sale price_per_bushel=4.4725");
    assertThat(shipper.readGrain("reports/offers").at("/rows/0/offer/price").asText())
        .isEqualTo("22362.50");
    assertThat(shipper.readGrain("reports/offers?at=" + Instant.now()).path("rows")).isNotEmpty();
    JsonNode earlier = shipper.readGrain("reports/offers?at=2020-11-30T17:00:00-06:00");
    // The cluster's first block is a configuration update, which has its own, later time.
    assertThat(earlier.path("height").asText()).isEqualTo("0");
    assertThat(earlier.path("rows")).isEmpty();

    String settlement =
        "settle_trade warehouse=warehouse1 serial=1 price=22362.50 account=sale"
            + " quantity=5000bu site=ames commodity=corn grade=2 unit=lb";
    shipper.submitCall(settlement).join().assertProblem(422, "rejected", "insufficient funds");
    assertReceipt(1, "trader1", "live");
    bank.commitCall("deposit_cash owner=shipper1 account=sale amount=5000");
    shipper.commitCall(settlement);

    assertReceipt(1, "shipper1", "live");
    assertThat(getBalance("bank1", "trader1", "sale")).isEqualTo("22362.50");
    assertThat(getBalance("bank1", "shipper1", "sale")).isEqualTo("2637.50");
  }

  @Test
  void exactlyOneOfTwoBanksWinsAPledge() {
    openAccount(shipper, "shipper1", "lending", "1000000");
    openAccount(shipper, "trader1", "race", "");
    openAccount(bank, "trader1", "race", "");
    List<String> winners = new ArrayList<>();
    for (int serial = 10; serial < 15; serial++) {
      issueReceipt(serial);
      for (String lender : List.of("bank1", "shipper1")) {
        trader.commitCall(
            String.format(
                Locale.ROOT,
                "request_loan bank=%s loan=R%d receipts=warehouse1/%d principal=100 account=race maturity=%s",
                lender,
                serial,
                serial,
                Instant.now().plus(Duration.ofDays(30)).toEpochMilli()));
      }
      String opening = "open_loan borrower=trader1 bank_account=lending loan=R" + serial;
      CompletableFuture<TestGateway.Answer> first = bank.submitCall(opening);
      CompletableFuture<TestGateway.Answer> second = shipper.submitCall(opening);
      boolean hasFirstWon = first.join().status() == 200;
      (hasFirstWon ? first : second).join().assertSuccess();
      (hasFirstWon ? second : first).join().assertProblem(422, "rejected", "pledged");
      winners.add(hasFirstWon ? "bank1" : "shipper1");
      assertThat(assertReceipt(serial, "trader1", "pledged").path("bank").asText())
          .isEqualTo(winners.getLast());
    }
    for (String lender : List.of("bank1", "shipper1")) {
      assertThat(getBalance(lender, "trader1", "race"))
          .isEqualTo(100 * Collections.frequency(winners, lender) + ".00");
    }
  }

  @Test
  void enforcesALoanWithoutTheBorrowerAndOnlyAfterItsGracePeriod()
      throws IOException, InterruptedException {
    openAccount(bank, "trader1", "loan", "");
    issueReceipt(20);
    issueReceipt(21);
    assertThat(openLoan(20, "long", Duration.ofDays(30))).isPresent();
    // A loan that has matured cannot be opened, and a loaded machine needs a longer term.
    Duration term = Duration.ofSeconds(2);
    Optional<Instant> maturity = Optional.empty();
    while (maturity.isEmpty() && term.compareTo(TestCluster.TIMEOUT) < 0) {
      term = term.multipliedBy(2);
      maturity = openLoan(21, "short" + term.toSeconds(), term);
    }
    String shortLoan = "loan=short" + term.toSeconds();
    List<String> borrowerPeers = List.of("trader1-peer1", "trader1-peer2");
    cluster.getProcesses().killNodes(borrowerPeers);
    try {
      bank.submitCall("enforce_loan loan=long")
          .join()
          .assertProblem(422, "rejected", "grace period");
      Thread.sleep(
          Math.max(
              0,
              Duration.between(Instant.now(), maturity.orElseThrow().plusSeconds(1)).toMillis()
                  + 1));
      bank.commitCall("enforce_loan " + shortLoan);
      assertReceipt(20, "trader1", "pledged");
      assertReceipt(21, "bank1", "live");
    } finally {
      cluster.startCluster().assertSuccess();
    }
    assertThat(
            trader
                .readGrain("queries/get_loan?bank=bank1&" + shortLoan)
                .at("/result/status")
                .asText())
        .isEqualTo("enforced");
  }

  @Test
  void exportsUnderALetterOfCreditWithOneRefusal() {
    issueReceipt(30);
    openAccount(bank, "trader1", "export", "");
    openAccount(bank, "shipper1", "export", "30000");
    shipper.commitCall("register_site site=port location=Rotterdam license=NL-1 unit=kg");
    shipper.commitCall(
        "request_credit bank=bank1 credit=C1 beneficiary=trader1 amount=24000 commodity=corn quantity=5000bu"
            + " tolerance=5 account=export expires="
            + Instant.now().plus(Duration.ofDays(30)).toEpochMilli());
    bank.commitCall("open_credit applicant=shipper1 beneficiary=trader1 credit=C1");
    trader.commitCall(
        "ship_lot warehouse=warehouse1 serial=30 shipper=shipper1 shipment=B1 destination=shipper1 destination_site=port");
    shipper.commitCall("accept_shipment shipment=B1");
    String presentation =
        "present_documents bank=bank1 credit=C1 account=export shipper=shipper1 shipment=B1";

    trader.commitCall(presentation);
    bank.commitCall("decide_credit credit=C1 decision=refuse discrepancies=unsigned-invoice");
    assertThat(
            trader
                .readGrain("queries/get_credit?bank=bank1&credit=C1")
                .at("/result/discrepancies/0")
                .asText())
        .isEqualTo("unsigned-invoice");
    assertThat(getBalance("bank1", "trader1", "export")).isEqualTo("0.00");

    trader.commitCall(presentation);
    bank.commitCall("decide_credit credit=C1 decision=honor presentation=2");
    bank.commitCall("close_credit credit=C1");
    shipper.commitCall(
        "deliver_shipment shipper=shipper1 shipment=B1 ticket=P1 serial=1 gross=126900");
    assertThat(getBalance("bank1", "trader1", "export")).isEqualTo("24000.00");
    assertThat(getBalance("bank1", "shipper1", "export")).isEqualTo("6000.00");
    JsonNode provenance = bank.readGrain("reports/provenance?warehouse=shipper1&serial=1");
    assertThat(provenance.at("/rows/0/holder").asText()).isEqualTo("shipper1");
    assertThat(provenance.path("rows").findValuesAsText("id"))
        .containsExactly(
            "receipt/shipper1/1",
            "lot/shipper1/P1",
            "shipment/shipper1/B1",
            "receipt/warehouse1/30",
            "lot/warehouse1/T30");
  }

  @Test
  void killedConsumerResumesOnAnotherPeer() throws IOException, InterruptedException {
    openAccount(bank, "shipper1", "events", "");
    String startCursor = maxHeight + ":0";
    List<JsonNode> commits = new ArrayList<>(commitDeposits(60));
    cluster.getProcesses().killNodes(List.of("shipper1-peer2"));
    List<JsonNode> events = new ArrayList<>();
    try {
      events.addAll(consumeEvents(shipper, startCursor, 25));
      cluster.startCluster().assertSuccess();
      cluster.getProcesses().killNodes(List.of("shipper1-peer1"));
      commits.addAll(commitDeposits(40));
      try (TestGateway other = new TestGateway(cluster, "shipper1", maxHeight)) {
        events.addAll(consumeEvents(other, events.getLast().path("cursor").asText(), 75));
      }
    } finally {
      cluster.startCluster().assertSuccess();
    }
    commits.sort(
        Comparator.comparingLong((JsonNode commit) -> commit.path("height").asLong())
            .thenComparingInt(commit -> commit.path("index").asInt()));
    assertThat(events.getFirst().at("/changes/0/value/delta").asText()).isEqualTo("1.00");
    assertThat(events)
        .extracting(event -> event.path("transaction_id"))
        .containsExactlyElementsOf(
            commits.stream().map(commit -> commit.path("transaction_id")).toList());
  }

  @Test
  void requestThatTimedOutIsAppliedOnceWhenRepeatedAtAnotherGateway()
      throws IOException, InterruptedException {
    openAccount(bank, "warehouse1", "timeout", "");
    String deposit = "deposit_cash owner=warehouse1 account=timeout amount=7";
    cluster.signalNode("orderer1", "STOP");
    try {
      TestGateway.Answer answer =
          bank.submitCall(deposit, "Idempotency-Key", "wire-1", "Timeout-Seconds", "3").join();
      // A loaded machine may not get as far as sending it for ordering.
      assertThat(answer.status()).as("%s", answer).isIn(503, 504);
      assertThat(answer.body().has("expiry_height")).isEqualTo(answer.status() == 504);
      assertThat(answer.body().has("handle")).isEqualTo(answer.status() == 504);
    } finally {
      cluster.signalNode("orderer1", "CONT");
    }
    try (TestGateway other = new TestGateway(cluster, "bank1", maxHeight)) {
      other.submitCall(deposit, "Idempotency-Key", "wire-1").join().assertSuccess();
    }
    assertThat(
            bank.submitCall(deposit, "Idempotency-Key", "wire-1")
                .join()
                .assertSuccess()
                .path("replayed")
                .asBoolean())
        .isTrue();
    assertThat(getBalance("bank1", "warehouse1", "timeout")).isEqualTo("7.00");
  }

  @Test
  void everyReadEndsAtItsTimeoutWhileThePeersArePaused() throws IOException, InterruptedException {
    String transaction = "transactions/" + "0".repeat(64);
    shipper.readPath("/v1/blocks");
    signalShipperPeers("STOP");
    try {
      for (String path :
          List.of(
              "blocks",
              "blocks/1",
              transaction,
              transaction + "/status",
              "references?key=a",
              "events",
              "governance",
              "contracts/grain/reports/loans",
              "contracts/identity/queries/list_identities")) {
        long startNanos = System.nanoTime();
        TestGateway.Answer answer =
            Curl.sendRequest(
                "--oauth2-bearer",
                shipper.getToken(),
                "--header",
                "Timeout-Seconds: 1",
                shipper.getUrl() + "/v1/" + path);
        assertThat(answer.status()).as("%s: %s", path, answer).isIn(503, 504);
        // The shortest default timeout is 10 s.
        assertThat(Duration.ofNanos(System.nanoTime() - startNanos))
            .as(path)
            .isLessThan(Duration.ofSeconds(8));
      }
    } finally {
      signalShipperPeers("CONT");
    }
    shipper.readPath("/v1/blocks");
  }

  private void signalShipperPeers(String signal) throws IOException, InterruptedException {
    cluster.signalNode("shipper1-peer1", signal);
    cluster.signalNode("shipper1-peer2", signal);
  }

  @Test
  void ifNoneMatchGives304OnlyForAResourceThatExists() throws IOException {
    String url = bank.getUrl() + "/v1/";
    Process curl =
        Curl.startCurl(
            "--oauth2-bearer",
            bank.getToken(),
            "--header",
            "If-None-Match: *",
            "--write-out",
            "<%{http_code} %{num_connects}>",
            url + "blocks/1",
            url + "events",
            url + "blocks/999999");
    // The later requests reuse the connection, so no 304 has left a body on it.
    assertThat(new String(curl.getInputStream().readAllBytes(), StandardCharsets.UTF_8))
        .startsWith("<304 1><304 0>{")
        .endsWith("<404 0>");
  }

  @Test
  void acknowledgedBlockCanBeReadAtOnce() {
    openAccount(bank, "warehouse1", "blocks", "");
    for (int index = 0; index < 100; index++) {
      String height =
          bank.commitCall("deposit_cash owner=warehouse1 account=blocks amount=1")
              .path("height")
              .asText();
      (index % 2 == 0 ? bank : trader).readPath("/v1/blocks/" + height);
    }
  }

  /** Reads {@code count} events with curl, and then kills it. */
  private static List<JsonNode> consumeEvents(TestGateway gateway, String lastEventId, int count)
      throws IOException {
    Process consumer =
        Curl.startCurl(
            "--no-buffer",
            "--oauth2-bearer",
            gateway.getToken(),
            "--header",
            "Last-Event-ID: " + lastEventId,
            gateway.getUrl() + "/v1/events?function=deposit_cash&after=start");
    try {
      List<JsonNode> events = new ArrayList<>();
      BufferedReader lines = consumer.inputReader(StandardCharsets.UTF_8);
      while (events.size() < count) {
        String line = lines.readLine();
        assertThat(line).as("line after %d events", events.size()).isNotNull();
        if (line.equals("event: transaction")) {
          String idLine = lines.readLine();
          events.add(TestGateway.parseJson(lines.readLine().substring("data: ".length())));
          assertThat(idLine).isEqualTo("id: " + events.getLast().path("cursor").asText());
        }
      }
      return events;
    } finally {
      consumer.destroyForcibly();
    }
  }

  private List<JsonNode> commitDeposits(int count) {
    List<CompletableFuture<TestGateway.Answer>> answers =
        Stream.generate(
                () -> bank.submitCall("deposit_cash owner=shipper1 account=events amount=1"))
            .limit(count)
            .toList();
    return answers.stream().map(answer -> answer.join().assertSuccess()).toList();
  }

  /** Returns the maturity, or empty if the request lapsed before the loan was opened. */
  private Optional<Instant> openLoan(int serial, String name, Duration term) {
    Instant maturity = Instant.now().plus(term);
    for (TestGateway.Answer answer :
        List.of(
            trader
                .submitCall(
                    String.format(
                        Locale.ROOT,
                        "request_loan bank=bank1 loan=%s receipts=warehouse1/%d principal=15000 account=loan maturity=%d",
                        name,
                        serial,
                        maturity.toEpochMilli()))
                .join(),
            bank.submitCall("open_loan borrower=trader1 bank_account=lending loan=" + name)
                .join())) {
      if (answer.status() == 422 && Instant.now().isAfter(maturity.minus(term.dividedBy(2)))) {
        return Optional.empty();
      }
      answer.assertSuccess();
    }
    return Optional.of(maturity);
  }

  private void issueReceipt(int serial) {
    warehouse.commitCall(
        String.format(
            Locale.ROOT,
            "issue_receipt site=ames owner=trader1 commodity=corn grade=2 gross=5000bu ticket=T%d serial=%d",
            serial,
            serial));
  }

  private static void openAccount(TestGateway lender, String owner, String account, String amount) {
    lender.commitCall("open_account owner=" + owner + " account=" + account);
    if (!amount.isEmpty()) {
      lender.commitCall(
          "deposit_cash owner=" + owner + " account=" + account + " amount=" + amount);
    }
  }

  private String getBalance(String bankName, String owner, String account) {
    return (bankName.equals("shipper1") ? shipper : bank)
        .readGrain(
            "queries/get_account?bank=%s&owner=%s&account=%s".formatted(bankName, owner, account))
        .at("/result/balance")
        .asText();
  }

  private JsonNode assertReceipt(int serial, String holder, String status) {
    JsonNode receipt =
        warehouse
            .readGrain("queries/get_receipt?warehouse=warehouse1&serial=" + serial)
            .path("result");
    assertThat(List.of(receipt.path("holder").asText(), receipt.path("status").asText()))
        .containsExactly(holder, status);
    return receipt;
  }
}
