package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.Iterator;
import java.util.List;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.system.TestCluster;

/** The streams of one gateway of trader1, which share their blocks, and the state at a height. */
@Timeout(600)
@SuppressWarnings("NullAway.Init") // JUnit's lifecycle methods set the fields.
class EventFeedTest {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final String ACCOUNT = " owner=trader1 account=main customer=";
  private static final AtomicLong HEIGHT = new AtomicLong();

  private static TestCluster cluster;
  private static TestGateway bank;
  private static TestGateway trader;

  private record Consumer(Iterator<String> lines) {
    JsonNode readMessage() {
      String line;
      do {
        line = lines.next();
      } while (!line.startsWith("data: "));
      return TestGateway.parseJson(line.substring("data: ".length()));
    }

    /** Also checks that a checkpoint ends each block with an event, before any other message. */
    List<JsonNode> readEvents(long endHeight) {
      List<JsonNode> events = new ArrayList<>();
      String openHeight = null;
      JsonNode message;
      do {
        message = readMessage();
        if (message.has("transaction_id")) {
          assertThat(openHeight).isIn(null, message.get("height").asText());
          openHeight = message.get("height").asText();
          events.add(message);
        } else if (message.has("end_of_block")) {
          assertThat(openHeight).isIn(null, message.get("end_of_block").asText());
          openHeight = null;
        } else {
          assertThat(message.has("cursor")).as("%s", message).isTrue();
        }
      } while (message.path("end_of_block").asLong() < endHeight);
      return events;
    }

    List<String> readAmounts(long endHeight) {
      return readEvents(endHeight).stream()
          .map(event -> event.at("/arguments/amount").asText())
          .toList();
    }
  }

  @BeforeAll
  static void startCluster(@TempDir Path directory) throws IOException {
    cluster = new TestCluster(directory);
    cluster.startCluster("--orgs", "4", "--orderers", "1").assertSuccess();
    bank = new TestGateway(cluster, "bank1", HEIGHT);
    trader = new TestGateway(cluster, "trader1", HEIGHT);
    bank.commitCall("open_account" + ACCOUNT + "ann");
    bank.commitCall("open_account" + ACCOUNT + "bob");
    bank.commitCall("open_account owner=shipper1 account=main customer=ann");
  }

  @AfterAll
  static void stopCluster() {
    HTTP.shutdownNow();
    try (TestCluster _ = cluster;
        TestGateway _ = bank;
        TestGateway _ = trader) {
      HEIGHT.set(0);
    }
  }

  @Test
  void filtersSelectPartiesAndCustomers() throws Exception {
    String token = trader.getToken();
    Consumer all = openStream(token, "");
    Consumer own = openStream(token, "&party=trader1");
    Consumer ann = openStream(token, "&customer=ann");
    Consumer foreign = openStream(token, "&customer=shipper1/ann&party=bank1");
    Consumer none = openStream(token, "&party=warehouse1");
    long startHeight = HEIGHT.get();

    long height = depositToAll();

    assertThat(all.readAmounts(height)).containsExactly("11", "22", "null");
    assertThat(own.readAmounts(height)).containsExactly("11", "22");
    assertThat(ann.readAmounts(height)).containsExactly("11");
    assertThat(foreign.readAmounts(height)).containsExactly("null");
    assertThat(none.readAmounts(height)).isEmpty();
    trader.requestPath("/v1/events?party=nobody").assertProblem(400, "invalid_request", "nobody");
    List<String> lines =
        cluster
            .runCommand(
                "events --as trader1 --json --checkpoints --customer bob --after "
                    + startHeight
                    + " --to-height "
                    + height)
            .assertSuccess()
            .output()
            .lines()
            .toList();
    assertThat(lines)
        .hasSize((int) (height - startHeight) + 1)
        .filteredOn(line -> line.contains("\"22\""))
        .hasSize(1);
    assertThat(TestGateway.parseJson(lines.getLast()).get("end_of_block").asLong())
        .isEqualTo(height);
  }

  @Test
  void customerFilterSelectsAPresentationForTheApplicant() throws Exception {
    trader.commitCall(
        "request_credit bank=bank1 credit=C1 customer=ann beneficiary=shipper1 beneficiary_customer=ann"
            + " amount=5 commodity=corn quantity=56000 account=main expires=2099-01-01T00:00:00Z");
    bank.commitCall("open_credit applicant=trader1 beneficiary=shipper1 credit=C1");
    for (String call :
        List.of(
            "warehouse1 grain register_site site=ames location=Iowa license=L1",
            "warehouse1 grain issue_receipt site=ames ticket=T1 serial=1 owner=shipper1 customer=ann"
                + " commodity=corn grade=2 gross=56000",
            "shipper1 grain present_documents bank=bank1 credit=C1 customer=ann account=main"
                + " warehouse=warehouse1 serial=1")) {
      cluster.runCommand("invoke --as " + call).assertSuccess();
    }
    String query = "after=" + HEIGHT.get() + "&function=present_documents&customer=";
    Consumer applicant = openStream(trader, trader.getToken(), query + "ann");
    Consumer beneficiary = openStream(trader, trader.getToken(), query + "shipper1/ann");
    Consumer other = openStream(trader, trader.getToken(), query + "bob");

    long height = depositToAll();

    assertThat(applicant.readEvents(height)).hasSize(1);
    assertThat(beneficiary.readEvents(height)).hasSize(1);
    assertThat(other.readEvents(height)).isEmpty();
  }

  @Test
  void filtersSelectTheEndOfAnOffer() throws Exception {
    for (String call :
        List.of(
            "warehouse1 grain register_site site=boone location=Iowa license=L2",
            "warehouse1 grain issue_receipt site=boone ticket=T9 serial=9 owner=trader1 customer=bob"
                + " commodity=corn grade=2 gross=56000")) {
      cluster.runCommand("invoke --as " + call).assertSuccess();
    }
    long offerHeight =
        trader
            .commitCall(
                "offer_trade warehouse=warehouse1 serial=9 customer=bob buyer=shipper1 buyer_customer=ann"
                    + " bank=bank1 account=main price=4500")
            .get("height")
            .asLong();
    long height =
        trader
            .commitCall("cancel_offer warehouse=warehouse1 serial=9 customer=bob")
            .get("height")
            .asLong();
    String query = "function=cancel_offer&after=" + offerHeight;

    assertThat(openStream(trader, trader.getToken(), query + "&party=shipper1").readEvents(height))
        .hasSize(1);
    assertThat(
            openStream(trader, trader.getToken(), query + "&customer=shipper1/ann")
                .readEvents(height))
        .hasSize(1);
    assertThat(
            openStream(trader, trader.getToken(), query + "&customer=shipper1/bob")
                .readEvents(height))
        .isEmpty();
  }

  @Test
  void streamsThatCatchUpOverSmallBlocksGetTheirOwnSecrets() throws Exception {
    String token = createToken("bob-phone", "--customer bob");
    long startHeight = HEIGHT.get();
    // Over the 64 blocks of which a peer reveals a confined identity's secrets in one call.
    int roundCount = 30;
    for (int round = 0; round < roundCount; round++) {
      depositToAll();
    }
    long height = HEIGHT.get();
    String query = "function=deposit_cash&after=" + startHeight;

    assertThat(openStream(trader, token, query).readAmounts(height))
        .isEqualTo(repeatAmounts(roundCount, "null", "22", "null"));
    assertThat(openStream(trader, trader.getToken(), query).readAmounts(height))
        .isEqualTo(repeatAmounts(roundCount, "11", "22", "null"));
    assertThat(openStream(trader, trader.getToken(), query + "&customer=ann").readAmounts(height))
        .isEqualTo(repeatAmounts(roundCount, "11"));
  }

  @Test
  void confinedStreamGetsNoSecretThatAnotherStreamRevealed() throws Exception {
    String token = createToken("ann-phone", "--customer ann");
    Consumer earlier = openStream(trader.getToken(), "");
    Consumer confined = openStream(token, "");
    Consumer later = openStream(trader.getToken(), "");

    long height = depositToAll();

    assertThat(earlier.readAmounts(height)).containsExactly("11", "22", "null");
    List<JsonNode> events = confined.readEvents(height);
    assertThat(events.get(0).toString()).contains("\"11\"", "\"11.00\"");
    assertThat(events.get(1).toString()).doesNotContain("\"22\"", "\"22.00\"", "\"2200\"");
    assertThat(later.readAmounts(height)).containsExactly("11", "22", "null");
    cluster.runCommand("state grain --as trader1 --identity ann-phone").assertFailure("confined");
  }

  @Test
  void revocationEndsOnlyTheStreamsOfThatIdentity() throws Exception {
    try (var gateway = new TestGateway(cluster, "trader1", HEIGHT)) {
      // The first stream's identity is the one with which the gateway subscribes to the peer.
      Consumer revoked =
          openStream(gateway, createToken("clerk", "--roles trader"), "after=" + HEIGHT.get());
      revoked.readEvents(bank.commitCall("open_account" + ACCOUNT + "cy").get("height").asLong());
      Consumer other =
          openStream(gateway, gateway.getToken(), "function=deposit_cash&after=" + HEIGHT.get());

      cluster.runCommand("identity revoke clerk --as trader1").assertSuccess();
      JsonNode message;
      do {
        message = revoked.readMessage();
      } while (!message.has("code"));

      assertThat(other.readAmounts(depositToAll())).containsExactly("11", "22", "null");
    }
  }

  @Test
  void eventsContinueTheStateAtAHeight() throws Exception {
    long height = depositToAll();
    String query = "queries/get_account?bank=bank1&owner=trader1&account=main&customer=ann";
    String balance = trader.readGrain(query).at("/result/balance").asText();
    long laterHeight = depositToAll();

    String path = "state?key_prefix=account/&limit=1";
    JsonNode page = trader.readGrain(path + "&height=" + height);
    List<JsonNode> accounts = new ArrayList<>(page.get("rows").findValues("value"));
    while (page.has("next_cursor")) {
      page = trader.readGrain(path + "&cursor=" + page.get("next_cursor").asText());
      accounts.addAll(page.get("rows").findValues("value"));
    }

    assertThat(accounts)
        .extracting(
            account ->
                "%s/%s=%s"
                    .formatted(
                        account.get("owner").asText(),
                        account.get("customer").asText(),
                        account.get("balance").asText()))
        .contains("trader1/ann=" + balance, "shipper1/ann=null")
        .doesNotHaveDuplicates();
    assertThat(
            openStream(trader, trader.getToken(), "after=" + page.get("event_cursor").asText())
                .readAmounts(laterHeight))
        .containsExactly("11", "22", "null");
    assertThat(trader.readGrain("state?height=0&key_prefix=account/").get("rows")).isEmpty();
    trader
        .requestPath("/v1/contracts/grain/state?cursor=x")
        .assertProblem(400, "invalid_request", "cursor");
    trader
        .requestPath("/v1/contracts/nothing/state")
        .assertProblem(400, "invalid_request", "unknown contract");
  }

  private static long depositToAll() {
    bank.commitCall("deposit_cash amount=11" + ACCOUNT + "ann");
    bank.commitCall("deposit_cash amount=22" + ACCOUNT + "bob");
    return bank.commitCall("deposit_cash amount=33 owner=shipper1 account=main customer=ann")
        .get("height")
        .asLong();
  }

  private static List<String> repeatAmounts(int count, String... amounts) {
    return Collections.nCopies(count, List.of(amounts)).stream().flatMap(List::stream).toList();
  }

  private static String createToken(String identity, String options) {
    cluster.runCommand("identity enroll " + identity + " --as trader1 " + options).assertSuccess();
    return cluster
        .runCommand("token create " + identity + " --as trader1")
        .assertSuccess()
        .output()
        .strip();
  }

  private static Consumer openStream(String token, String filters) throws Exception {
    return openStream(trader, token, "function=deposit_cash&after=" + HEIGHT.get() + filters);
  }

  private static Consumer openStream(TestGateway gateway, String token, String query)
      throws Exception {
    var response =
        HTTP.send(
            HttpRequest.newBuilder(URI.create(gateway.getUrl()).resolve("/v1/events?" + query))
                .header("Authorization", "Bearer " + token)
                .header("Timeout-Seconds", Long.toString(TestCluster.TIMEOUT.toSeconds()))
                .build(),
            HttpResponse.BodyHandlers.ofLines());
    assertThat(response.statusCode()).isEqualTo(200);
    return new Consumer(response.body().iterator());
  }
}
