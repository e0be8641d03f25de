package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.system.TestCluster;
import org.wuhollow.system.contracts.ContractDeployment;

/** trader1 sells to trader2, and both bank at bank1. */
class AtomicTransactionTest {
  private static final int RECEIPT_COUNT = 100;
  private static final String GOODS = "quantity=56000 unit=lb commodity=corn grade=2 site=ames";

  @TempDir Path directory;
  private final AtomicLong maxHeight = new AtomicLong();
  private final Map<String, TestGateway> gateways = new HashMap<>();
  private TestCluster cluster;

  @Test
  void appliesAllOperationsOrNoneAndLetsAContractCallAnother() throws Exception {
    try (var started = new TestCluster(directory.resolve("cluster"))) {
      cluster = started;
      cluster
          .startCluster(
              "--orgs", "5", "--peers-per-org", "1", "--orderers", "1", "--ordering", "raft")
          .assertSuccess();
      for (String name : List.of("warehouse1", "bank1", "trader1", "trader2")) {
        gateways.put(name, new TestGateway(cluster, name, maxHeight));
      }
      createReceiptsAndAccounts();
      sellAllReceiptsAsOneDeal();
      chainOperationsThroughCommandAndSdk();
      importDeals();
      refuseMalformedRequests();
      installForwardContract();
      settleForward();
      cluster.assertConsistent();
    } finally {
      gateways.values().forEach(TestGateway::close);
    }
  }

  private void createReceiptsAndAccounts() {
    List<String> calls =
        new ArrayList<>(List.of("grain register_site site=ames location=Ames license=IA-1"));
    calls.addAll(
        repeatCall(
            RECEIPT_COUNT + 2,
            "grain issue_receipt site=ames ticket=T%1$d serial=%1$d owner=trader1 commodity=corn grade=2 gross=56000"));
    calls.add("grain adjust_stock site=ames commodity=corn measured=5712000 reason=count");
    JsonNode results = submitCalls("warehouse1", calls).assertSuccess().path("results");
    assertThat(results).hasSize(calls.size());
    assertThat(results.path(calls.size() - 1).path("result").has("difference")).isTrue();
    submitCalls(
            "bank1",
            List.of(
                "grain open_account owner=trader1 account=main",
                "grain open_account owner=trader2 account=main",
                "grain deposit_cash owner=trader2 account=main amount=99999.99"))
        .assertSuccess();
  }

  private void sellAllReceiptsAsOneDeal() {
    submitCalls(
            "trader1",
            repeatCall(
                RECEIPT_COUNT,
                "grain offer_trade warehouse=warehouse1 serial=%d buyer=trader2 bank=bank1 account=main price=1000"))
        .assertSuccess();
    List<String> settlements =
        repeatCall(
            RECEIPT_COUNT,
            "grain settle_trade warehouse=warehouse1 serial=%d account=main price=1000 " + GOODS);

    TestGateway.Answer rejection = submitCalls("trader2", settlements);
    rejection.assertProblem(422, "rejected", "operations[99] (settle_trade): insufficient funds");
    assertThat(rejection.body().path("operation_index").asInt()).isEqualTo(99);
    assertThat(getHolder(1)).isEqualTo("trader1");
    assertThat(getBalance("trader2")).isEqualTo("99999.99");

    gateways.get("bank1").commitCall("deposit_cash owner=trader2 account=main amount=5000.01");
    String digest =
        postCalls("trader2", "/v1/previews", settlements).assertSuccess().path("digest").asText();
    JsonNode commit =
        submitCalls("trader2", settlements, "Idempotency-Key", "deal", "Preview-Digest", digest)
            .assertSuccess();
    JsonNode replay =
        submitCalls("trader2", settlements, "Idempotency-Key", "deal").assertSuccess();
    assertThat(replay.path("replayed").asBoolean()).isTrue();
    TestGateway buyer = gateways.get("trader2");
    assertThat(commit.path("results")).hasSize(RECEIPT_COUNT);
    assertThat(buyer.readPath("/v1/references?key=deal").path("results"))
        .isEqualTo(commit.path("results"));
    assertThat(
            buyer
                .postJson("/v1/references/cancel?key=deal", Json.createObject(), buyer.getToken())
                .assertSuccess()
                .path("results"))
        .isEqualTo(commit.path("results"));
    assertThat(replay.path("transaction_id")).isEqualTo(commit.path("transaction_id"));
    assertThat(
            submitCalls("trader2", settlements.subList(0, 2), "Idempotency-Key", "deal")
                .body()
                .path("code")
                .asText())
        .isEqualTo("idempotency_key_reused");
    assertThat(
            List.of(
                getHolder(1),
                getHolder(RECEIPT_COUNT),
                getBalance("trader1"),
                getBalance("trader2")))
        .containsExactly("trader2", "trader2", "100000.00", "5000.00");
    assertThat(readOperations("trader1", commit).findValuesAsText("price"))
        .hasSize(RECEIPT_COUNT)
        .containsOnly("1000");
    assertThat(readOperations("warehouse1", commit).findValues("price"))
        .hasSize(RECEIPT_COUNT)
        .allMatch(JsonNode::isNull);
  }

  private void chainOperationsThroughCommandAndSdk() throws IOException {
    Path file = directory.resolve("operations.json");
    Files.writeString(
        file,
        createBody(
                List.of(
                    "grain split_receipt warehouse=warehouse1 serial=1 quantities=6000,50000 new_serials=100000000001,100000000002",
                    "grain redeem_receipt warehouse=warehouse1 serial=100000000001 quantity=1000",
                    "grain transfer_receipt warehouse=warehouse1 serial=100000000001 to=trader1",
                    "grain split_receipt warehouse=warehouse1 serial=3 quantities=100"))
            .toString());
    JsonNode commit =
        cluster
            .runCommand("invoke-all --json --timeout-s 120 --as trader2", file.toString())
            .assertSuccess()
            .parseJson();
    maxHeight.accumulateAndGet(commit.path("height").asLong(), Math::max);
    assertThat(commit.path("results").path(3).path("return_value").asText()).contains("serials");
    assertThat(getHolder(100_000_000_001L)).isEqualTo("trader1");

    Path path = cluster.getDirectory().getOrganizationPath("trader2");
    ClientIdentity admin = ClientIdentity.load(path, ClientIdentity.ADMIN_NAME);
    Operation transfer =
        Operation.of(
            admin,
            "grain",
            "transfer_receipt",
            Map.of("warehouse", "warehouse1", "serial", "2", "to", "trader1"));
    try (LedgerClient client = LedgerClient.open(path)) {
      assertThat(
              client
                  .submit(
                      Operation.ofAll(List.of(transfer, transfer)).withTimeout(TestCluster.TIMEOUT))
                  .join())
          .isInstanceOfSatisfying(
              Outcome.Rejected.class,
              rejected -> assertThat(rejected.findOperationIndex()).hasValue(1));
    }
    assertThat(getHolder(2)).isEqualTo("trader2");
  }

  private void importDeals() throws IOException {
    Path file = directory.resolve("deals.csv");
    String text =
        """
        Reference;Function;Warehouse;Serial;To;Bank;Account;To account;Amount
        D1;transfer_receipt;warehouse1;10;trader1;;;;
        D2;transfer_receipt;warehouse1;11;trader1;;;;
        D1;transfer_cash;;;trader1;bank1;main;main;3.000,50
        D1;transfer_cash;;;trader1;bank1;main;main;%s
        """;
    String command = "import deals --json --timeout-s 120 --as trader2";
    Files.writeString(file, text.formatted("2.000,00"));
    JsonNode errors = cluster.runCommand(command, file.toString()).parseJson().path("errors");
    assertThat(errors).hasSize(1);
    assertThat(errors.path(0).path("row").asInt()).isEqualTo(5);
    assertThat(errors.path(0).path("message").asText()).contains("insufficient funds");
    assertThat(List.of(getHolder(10), getHolder(11))).containsOnly("trader2");

    Files.writeString(file, text.formatted("999,50"));
    for (String field : List.of("imported_count", "present_count")) {
      JsonNode summary =
          cluster
              .runCommand(command + " --expect-amount 4000", file.toString())
              .assertSuccess()
              .parseJson();
      assertThat(summary.path(field).asInt()).as(field).isEqualTo(4);
      maxHeight.accumulateAndGet(summary.path("height").asLong(), Math::max);
      assertThat(List.of(getHolder(10), getHolder(11), getBalance("trader2")))
          .containsExactly("trader1", "trader1", "1000.00");
    }
    gateways
        .get("trader1")
        .commitCall("transfer_cash bank=bank1 account=main to=trader2 to_account=main amount=4000");
  }

  private void refuseMalformedRequests() {
    String call = "grain cancel_offer warehouse=warehouse1 serial=%d";
    submitCalls("trader1", List.of()).assertProblem(400, "invalid_request", "at least one item");
    submitCalls("trader1", repeatCall(257, call))
        .assertProblem(400, "invalid_request", "at most 256");
    submitCalls("trader1", List.of(call.formatted(1), "grain get_receipt"))
        .assertProblem(
            400, "invalid_request", "operations[1] (get_receipt): get_receipt is a query");
    submitCalls("trader1", List.of("identity revoke name=a"))
        .assertProblem(400, "invalid_request", "transaction of its own");
  }

  private void installForwardContract() throws IOException {
    Path jarFile = ContractDeployment.buildExample("forward", directory);
    ContractDeployment.installJar(cluster, jarFile);
    ContractDeployment.approveJar(cluster, jarFile, gateways.keySet());
  }

  private void settleForward() throws IOException {
    JsonNode offer =
        cluster
            .runCommand(
                "invoke --json --timeout-s 120 --as trader1 forward offer_forward buyer=trader2 id=f1 warehouse=warehouse1 price=4500.25 deliver_by=2100-01-01T00:00:00Z "
                    + GOODS)
            .assertSuccess()
            .parseJson();
    maxHeight.accumulateAndGet(offer.path("height").asLong(), Math::max);
    submitCalls("trader2", List.of("forward accept_forward seller=trader1 id=f1 price=4500.25"))
        .assertSuccess();
    String delivery =
        "forward deliver_forward buyer=trader2 id=f1 serial=101; grain offer_trade warehouse=* serial=101 buyer=trader2 bank=bank1 account=main currency=USD price=";
    submitCalls("trader1", List.of(delivery + "4600"))
        .assertProblem(422, "rejected", "price is not that of the forward");
    assertLimitsBindThePermit(delivery + "4500.25");
    submitCalls("trader1", List.of(delivery + "4500.25")).assertSuccess();
    String payment = "forward pay_forward seller=trader1 id=f1";
    submitCalls("trader2", List.of(payment))
        .assertProblem(422, "rejected", "forward needs a permit");

    JsonNode commit =
        submitCalls(
                "trader2",
                List.of(
                    payment
                        + "; grain settle_trade warehouse=* serial=* account=main currency=USD price=4500.25 "
                        + GOODS))
            .assertSuccess();

    assertThat(List.of(getHolder(101), getBalance("trader1"), getBalance("trader2")))
        .containsExactly("trader2", "104500.25", "499.75");
    JsonNode operations = readOperations("bank1", commit);
    assertThat(operations.findValuesAsText("function"))
        .containsExactly("settle_trade", "pay_forward");
    assertThat(operations.path(0).path("called_by").asInt(-1)).isZero();
    assertThat(operations.path(0).path("arguments").path("serial").asText()).isEqualTo("101");
    assertThat(operations.path(0).path("arguments").path("price").asText()).isEqualTo("4500.25");
    JsonNode rivalView =
        gateways
            .get("warehouse1")
            .readPath(
                "/v1/contracts/forward/queries/get_forward?seller=trader1&buyer=trader2&id=f1")
            .path("result");
    assertThat(rivalView.path("status").asText()).isEqualTo("settled");
    assertThat(rivalView.path("price").isNull()).isTrue();
  }

  private JsonNode readOperations(String organization, JsonNode commit) {
    return gateways
        .get(organization)
        .readPath("/v1/transactions/" + commit.path("transaction_id").asText())
        .path("content")
        .path("operations");
  }

  private String getHolder(long serial) {
    return gateways
        .get("bank1")
        .readGrain("queries/get_receipt?warehouse=warehouse1&serial=" + serial)
        .path("result")
        .path("holder")
        .asText();
  }

  private String getBalance(String owner) {
    return gateways
        .get("bank1")
        .readGrain("queries/get_account?bank=bank1&account=main&owner=" + owner)
        .path("result")
        .path("balance")
        .asText();
  }

  private void assertLimitsBindThePermit(String delivery) throws IOException {
    enrollClerk("--functions forward.deliver_forward");
    String token =
        cluster.runCommand("token create clerk --as trader1").assertSuccess().output().strip();
    TestGateway gateway = gateways.get("trader1");
    JsonNode body = createBody(List.of(delivery));
    gateway
        .postJson("/v1/transactions", body, token)
        .assertProblem(403, "not_permitted", "may not call grain.offer_trade");
    enrollClerk("--functions unlimited --amount-limit 4500");
    gateway
        .postJson("/v1/transactions", body, token)
        .assertProblem(403, "not_permitted", "the amount 4500.25 exceeds");
  }

  private void enrollClerk(String limits) throws IOException {
    JsonNode commit =
        cluster
            .runCommand("identity enroll clerk --json --roles trader --as trader1 " + limits)
            .assertSuccess()
            .parseJson();
    maxHeight.accumulateAndGet(commit.path("height").asLong(), Math::max);
  }

  private TestGateway.Answer submitCalls(
      String organization, List<String> calls, String... headers) {
    return postCalls(organization, "/v1/transactions", calls, headers);
  }

  private TestGateway.Answer postCalls(
      String organization, String path, List<String> calls, String... headers) {
    TestGateway gateway = gateways.get(organization);
    return gateway.postJson(path, createBody(calls), gateway.getToken(), headers);
  }

  private static List<String> repeatCall(int count, String template) {
    return IntStream.rangeClosed(1, count).mapToObj(template::formatted).toList();
  }

  /** Each call is a contract, a function and its arguments, and then its permits after "; ". */
  static ObjectNode createBody(List<String> calls) {
    ObjectNode body = Json.createObject();
    ArrayNode operations = body.putArray("operations");
    for (String call : calls) {
      ObjectNode operation = operations.addObject();
      for (String part : call.split("; ", -1)) {
        String[] words = part.split(" ", -1);
        ObjectNode item =
            operation.isEmpty() ? operation : operation.withArrayProperty("permits").addObject();
        ObjectNode arguments =
            item.put("contract", words[0]).put("function", words[1]).putObject("arguments");
        Stream.of(words)
            .skip(2)
            .map(word -> word.split("=", 2))
            .forEach(pair -> arguments.put(pair[0], pair[1]));
      }
    }
    return body;
  }
}
