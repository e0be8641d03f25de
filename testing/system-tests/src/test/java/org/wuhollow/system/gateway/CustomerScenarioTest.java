package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.protocol.RevealRequest;
import org.wuhollow.protocol.SecretServiceGrpc;
import org.wuhollow.protocol.StateScanRequest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.ReaderCredential;
import org.wuhollow.transport.Transport;

/**
 * trader1 holds receipts and accounts for its customers A and B. The identity farmer is confined to
 * A.
 */
class CustomerScenarioTest {
  private static final String OWN_DEPOSIT = "3318420965173846.91";
  private static final String OWN_PRICE = "1937465018273645.49";
  private static final String OWN_PAYMENT = "1164930275816423.57";
  private static final String OTHER_DEPOSIT = "4471958203647195.83";
  private static final String OTHER_PRICE = "2846193750462819.37";
  private static final String OTHER_WITHDRAWAL = "1028574639201847.13";
  private static final String MEMBER_DEPOSIT = "5739201846573928.19";
  private static final String MEMBER_OVERDRAFT = "8827364519082736.47";

  /** What the account of B holds after its purchase. */
  private static final String OTHER_BALANCE = "2534493185373550.34";

  private static final List<String> OTHER_AMOUNTS =
      List.of(
          OTHER_DEPOSIT,
          OTHER_PRICE,
          OTHER_WITHDRAWAL,
          OTHER_BALANCE,
          MEMBER_DEPOSIT,
          MEMBER_OVERDRAFT);
  private static final AmountScanner SCANNER =
      new AmountScanner(
          Stream.concat(OTHER_AMOUNTS.stream(), Stream.of(OWN_DEPOSIT, OWN_PRICE, OWN_PAYMENT))
              .toList());
  private static final String WITHDRAW = "withdraw_cash bank=bank1 account=main amount=";
  private static final String OFFER =
      "offer_trade warehouse=warehouse1 bank=bank1 account=main buyer=trader1";

  @TempDir Path directory;
  private final AtomicLong maxHeight = new AtomicLong();
  private TestCluster cluster;
  private TestGateway bank;
  private TestGateway member;
  private TestGateway farmer;

  @Test
  void membersAndCustomersPayAndTrade() throws Exception {
    try (var started = new TestCluster(directory.resolve("cluster"))) {
      cluster = started;
      cluster.startCluster().assertSuccess();
      try (var bankGateway = new TestGateway(cluster, "bank1", maxHeight);
          var memberGateway = new TestGateway(cluster, "trader1", maxHeight)) {
        bank = bankGateway;
        member = memberGateway;
        createCustomers();
        enrollFarmer();
        tradeBetweenCustomers();
        assertFarmerActsOnlyForItsCustomer();
        assertReferencesRevealNothing();
        controlAccounts();
        assertFarmerReadsOnlyItsAmounts();
        assertPeerRevealsOnlyItsSecrets();
        importPayments();
        declineRequests();
        combineOperations();
        cluster.assertConsistent();
      }
    }
  }

  private void createCustomers() throws IOException {
    recordHeight(
        cluster.invokeGrain("warehouse1", "register_site site=ames location=Ames license=IA-1"));
    Path tickets =
        Files.writeString(
            directory.resolve("tickets.csv"),
            """
        ticket,serial,site,owner,customer,commodity,grade,gross,tare
        T1,1,ames,trader1,A,corn,2,56000,0
        T2,2,ames,trader1,B,corn,2,56000,0
        T3,3,ames,trader1,,corn,2,56000,0
        """);
    recordHeight(cluster.runCommand("import tickets --json --as warehouse1", tickets.toString()));
    Map.of("", MEMBER_DEPOSIT, " customer=A", OWN_DEPOSIT, " customer=B", OTHER_DEPOSIT)
        .forEach(
            (customer, amount) -> {
              bank.commitCall("open_account owner=trader1 account=main" + customer);
              bank.commitCall(
                  "deposit_cash owner=trader1 account=main amount=" + amount + customer);
            });
    bank.commitCall("open_account owner=warehouse1 account=main");
  }

  private void enrollFarmer() throws IOException {
    recordHeight(cluster.runCommand("identity enroll farmer --customer A --json --as trader1"));
    cluster
        .runCommand("identity enroll farmer --roles trader --as trader1")
        .assertFailure("never changes");
    farmer =
        member.withToken(
            cluster
                .runCommand("token create farmer --as trader1")
                .assertSuccess()
                .output()
                .strip());
  }

  private void tradeBetweenCustomers() {
    farmer.commitCall(OFFER + " serial=1 buyer_customer=B price=" + OWN_PRICE);
    member.commitCall(formatSettlement(1, OWN_PRICE) + " customer=B");
    member.commitCall(OFFER + " serial=2 customer=B price=" + OTHER_PRICE);
    farmer.commitCall(
        "transfer_cash bank=bank1 account=main to=warehouse1 to_account=main memo=storage amount="
            + OWN_PAYMENT);

    assertThat(
            farmer
                .readGrain("queries/get_receipt?warehouse=warehouse1&serial=1")
                .at("/result/customer")
                .asText())
        .isEqualTo("B");
    assertThat(readBalance(member, "owner=trader1&customer=B")).isEqualTo(OTHER_BALANCE);
    assertThat(readBalance(farmer, "owner=trader1&customer=A")).isEqualTo("4090955707631068.83");
    assertThat(readBalance(bank, "owner=warehouse1")).isEqualTo(OWN_PAYMENT);
  }

  private void assertFarmerActsOnlyForItsCustomer() {
    assertRejected(farmer, WITHDRAW + "1 customer=B", "can act only for customer A");
    assertRejected(
        farmer,
        "redeem_receipt warehouse=warehouse1 serial=3",
        "is held by trader1, not by customer A");
    assertRejected(farmer, formatSettlement(2, "1"), "has no open offer to customer A");
    assertRejected(
        member, "merge_receipts warehouse=warehouse1 serials=3,2", "is held by customer B");
    cluster
        .runCommand("invoke --as trader1 --identity farmer identity revoke name=farmer")
        .assertFailure("is confined to customer A");
  }

  private void assertReferencesRevealNothing() {
    member
        .submitCall(WITHDRAW + MEMBER_OVERDRAFT, "Idempotency-Key", "overdraft")
        .join()
        .assertProblem(422, "rejected", MEMBER_DEPOSIT);

    // The member's key is unused for the customer, so no guess of the amount is compared with it.
    farmer.requestPath("/v1/references?key=overdraft").assertProblem(404, "not_found", "");
    JsonNode cancellation =
        farmer
            .postJson("/v1/references/cancel?key=overdraft", Json.createObject(), farmer.getToken())
            .assertSuccess();
    assertThat(cancellation.path("outcome").asText()).isEqualTo("cancelled");
    for (String amount : List.of(MEMBER_OVERDRAFT, "1")) {
      JsonNode answer =
          farmer.submitCall(WITHDRAW + amount, "Idempotency-Key", "overdraft").join().body();
      assertThat(answer.path("code").asText()).isEqualTo("cancelled");
      assertThat(SCANNER.scanText(answer.toString())).isEmpty();
    }
    member
        .requestPath("/v1/references?key=overdraft")
        .assertProblem(422, "rejected", MEMBER_DEPOSIT);

    // Equal arguments of the member concern its own account, so they are no repeat.
    for (int attempt = 0; attempt < 2; attempt++) {
      assertThat(
              farmer
                  .submitCall(WITHDRAW + "1", "Idempotency-Key", "own")
                  .join()
                  .assertSuccess()
                  .path("replayed")
                  .asBoolean())
          .isEqualTo(attempt == 1);
    }
    member
        .submitCall(WITHDRAW + MEMBER_OVERDRAFT, "Idempotency-Key", "own")
        .join()
        .assertProblem(422, "rejected", MEMBER_DEPOSIT);
    String status = "status --as trader1 --reference own --identity ";
    assertThat(cluster.runCommand(status + "farmer").assertSuccess().output()).contains("VALID");
    assertThat(cluster.runCommand(status + "admin").assertSuccess().output()).contains("REJECTED");
  }

  private void controlAccounts() {
    bank.commitCall("freeze_account owner=trader1 customer=A account=main reason=review");
    assertRejected(farmer, WITHDRAW + "1", "is frozen");
    bank.commitCall("unfreeze_account owner=trader1 customer=A account=main");

    bank.commitCall("set_withdrawal_policy confirmation=required");
    assertRejected(farmer, WITHDRAW + "1", "request the withdrawal instead");
    String request = "request_withdrawal bank=bank1 account=main withdrawal=";
    farmer.commitCall(request + "W1 amount=7.83");
    bank.commitCall("confirm_withdrawal owner=trader1 withdrawal=W1");
    assertThat(readBalance(farmer, "owner=trader1&customer=A")).isEqualTo("4090955707631060.00");
    member.commitCall(request + "W2 customer=B amount=" + OTHER_WITHDRAWAL);
    assertRejected(farmer, "cancel_withdrawal bank=bank1 withdrawal=W2", "is for customer B");
    bank.commitCall("decline_withdrawal owner=trader1 withdrawal=W2 reason=unusual");
  }

  private void assertFarmerReadsOnlyItsAmounts() throws IOException {
    List<String> paths = listReadPaths();
    StringBuilder memberAnswers = new StringBuilder();
    StringBuilder farmerAnswers = new StringBuilder();
    // Each path is read as the member first, so that a cache of the gateway holds all amounts.
    for (String path : paths) {
      memberAnswers.append(member.requestPath(path).body());
      farmerAnswers.append(farmer.requestPath(path).body());
    }
    assertThat(SCANNER.scanText(memberAnswers.toString())).containsAll(OTHER_AMOUNTS);
    assertThat(SCANNER.scanText(farmerAnswers.toString()))
        .containsOnly(OWN_DEPOSIT, OWN_PRICE, OWN_PAYMENT);
    assertThat(
            SCANNER.scanText(
                farmer
                    .readGrain(
                        "reports/account_statement?bank=bank1&owner=trader1&customer=A&account=main")
                    .toString()))
        .containsOnly(OWN_DEPOSIT, OWN_PRICE, OWN_PAYMENT);

    assertThat(SCANNER.scanText(readEvents(member))).contains(OTHER_DEPOSIT, OTHER_PRICE);
    assertThat(SCANNER.scanText(readEvents(farmer)))
        .containsOnly(OWN_DEPOSIT, OWN_PRICE, OWN_PAYMENT);
    String id =
        farmer
            .requestPath("/v1/references?key=own")
            .assertSuccess()
            .path("transaction_id")
            .asText();
    farmer
        .requestPath("/v1/transactions/" + id + "/proof")
        .assertProblem(403, "forbidden", "is confined");
    // A request that the peer denies must not end the token's other access.
    farmer.readPath("/v1/blocks/1");
    Path export = directory.resolve("accounts.csv");
    cluster
        .runCommand(
            "export accounts customer=B --as trader1 --identity farmer --output", export.toString())
        .assertSuccess();
    assertThat(Files.readString(export)).contains("confidential").doesNotContain(OTHER_BALANCE);
  }

  /**
   * Returns every block, and every query and report with the values that select the member's
   * records.
   */
  private List<String> listReadPaths() {
    List<String> paths = new ArrayList<>();
    for (long height = maxHeight.get(); height > 0; height--) {
      paths.add("/v1/blocks/" + height);
    }
    Map<String, List<String>> pairsByName =
        Map.of(
            "warehouse", List.of("warehouse=warehouse1"),
            "serial", List.of("serial=1", "serial=2"),
            "bank", List.of("bank=bank1"),
            "owner", List.of("owner=trader1"),
            "account", List.of("account=main"),
            "withdrawal", List.of("withdrawal=W2"),
            "customer", List.of("", "customer=A", "customer=B"));
    member
        .readPath("/openapi.json")
        .path("paths")
        .forEachEntry(
            (path, methods) -> {
              if (path.startsWith("/v1/contracts/grain/") && methods.has("get")) {
                Lists.cartesianProduct(
                        methods.at("/get/parameters").findValuesAsText("name").stream()
                            .filter(pairsByName::containsKey)
                            .map(pairsByName::get)
                            .toList())
                    .forEach(
                        pairs ->
                            paths.add(
                                path
                                    + "?"
                                    + String.join(
                                        "&",
                                        pairs.stream().filter(pair -> !pair.isEmpty()).toList())));
              }
            });
    return paths;
  }

  private String readEvents(TestGateway gateway) throws IOException {
    Process stream =
        Curl.startCurl(
            "--no-buffer",
            "--oauth2-bearer",
            gateway.getToken(),
            gateway.getUrl() + "/v1/events?after=start");
    try {
      return String.join(
          "\n",
          stream
              .inputReader()
              .lines()
              .takeWhile(line -> !line.contains("decline_withdrawal"))
              .toList());
    } finally {
      stream.destroyForcibly();
    }
  }

  /**
   * Asks for every secret at its own position, without one, and at each of the farmer's
   * transactions.
   */
  private void assertPeerRevealsOnlyItsSecrets() throws IOException {
    OrganizationDirectory organization = cluster.getDirectory().loadOrganization("trader1");
    NetworkConfiguration configuration = organization.loadGenesisConfiguration();
    try (Transport transport = organization.openTransport(() -> configuration)) {
      Channel channel =
          ReaderCredential.sign(
                  configuration.getNetworkId(), "farmer", organization.loadIdentityKey("farmer"))
              .attachTo(transport.getChannel(configuration.findNode("trader1-peer1").getId()));
      Map<Long, List<SecretValue>> secretsByPosition = readSecrets(channel);
      List<SecretValue> secrets =
          secretsByPosition.values().stream().flatMap(List::stream).toList();
      RevealRequest request =
          RevealRequest.newBuilder()
              .addAllSecrets(Lists.transform(secrets, SecretValue::encode))
              .build();
      var stub = SecretServiceGrpc.newBlockingStub(channel);
      assertThat(stub.revealSecrets(request).getValueKeysList()).containsOnly(ByteString.EMPTY);

      Set<String> texts = new TreeSet<>();
      for (long position : secretsByPosition.keySet()) {
        List<ByteString> valueKeys =
            stub.revealSecrets(
                    request.toBuilder()
                        .addAllPositions(Lists.transform(secrets, _ -> position))
                        .build())
                .getValueKeysList();
        for (int index = 0; index < secrets.size(); index++) {
          if (!valueKeys.get(index).isEmpty()) {
            texts.add(
                secrets.get(index).open(valueKeys.get(index)).orElseThrow().text().toStringUtf8());
          }
        }
      }
      assertThat(texts).containsOnly(OWN_DEPOSIT, OWN_PRICE, OWN_PAYMENT, "1", "7.83");
      assertThatThrownBy(
              () ->
                  InspectionServiceGrpc.newBlockingStub(channel)
                      .scanState(
                          StateScanRequest.newBuilder().setContractId(1).setRowLimit(1).build()))
          .hasMessageContaining("is confined to customer A");
    }
  }

  private Map<Long, List<SecretValue>> readSecrets(Channel channel) {
    Map<Long, List<SecretValue>> secretsByPosition = new HashMap<>();
    List<StoredBlock> blocks =
        Lists.newArrayList(
            DeliveryServiceGrpc.newBlockingStub(channel)
                .deliverCommitted(
                    DeliverRequest.newBuilder()
                        .setStartHeight(1)
                        .setEndHeight(maxHeight.get())
                        .build()));
    for (int height = 1; height <= blocks.size(); height++) {
      for (StoredTransaction stored : StoredTransaction.decodeAll(blocks.get(height - 1))) {
        if (!stored.entry().isCancellation()) {
          secretsByPosition.put(
              Versions.of(height, stored.index()),
              Lists.transform(
                  TransactionResult.decode(
                          Proposal.decode(stored.entry().proposal()), stored.entry().result())
                      .secrets()
                      .values(),
                  ResultSecrets.Value::secret));
        }
      }
    }
    return secretsByPosition;
  }

  private void importPayments() throws IOException {
    bank.commitCall("open_account owner=trader1 customer=C account=main");
    String header = "reference;bank;account;to;to_account;to_customer;amount;memo\n";
    String rows =
        "PAY-1;bank1;main;trader1;main;C;1.200,50;advance\nPAY-2;bank1;main;trader1;main;C;30;\n";
    Path file = directory.resolve("payments.csv");
    String command = "import payments --json --as trader1 " + file;

    Files.writeString(
        file,
        header + rows + "PAY-3;bank1;main;trader1;main;D;1;\n7;bank1;main;trader1;main;C;1;\n");
    cluster
        .runCommand(command)
        .assertFailure("row 4: account main (USD) of customer D", "row 5, column reference");
    Files.writeString(file, header + rows);
    cluster.runCommand(command + " --expect-amount 1230").assertFailure("nothing was imported");
    assertThat(readBalance(member, "owner=trader1&customer=C")).isEqualTo("0.00");

    assertThat(
            recordHeight(cluster.runCommand(command + " --expect-amount 1230.50"))
                .path("imported_count")
                .asInt())
        .isEqualTo(2);
    Files.writeString(file, header + rows.replace("1.200,50", "1200,5"));
    assertThat(recordHeight(cluster.runCommand(command)).path("present_count").asInt())
        .isEqualTo(2);
    Files.writeString(file, header + rows.replace(";30;", ";31;"));
    cluster.runCommand(command).assertFailure("row 3, column reference");
    assertThat(readBalance(member, "owner=trader1&customer=C")).isEqualTo("1230.50");
  }

  private void declineRequests() {
    member.commitCall(
        "request_loan bank=bank1 loan=L1 customer=B receipts=warehouse1/1 account=main maturity=2099-01-01T00:00:00Z principal=1");
    farmer.commitCall(
        "request_credit bank=bank1 credit=C1 beneficiary=warehouse1 commodity=corn quantity=1 account=main expires=2099-01-01T00:00:00Z amount=2");
    bank.commitCall("decline_loan borrower=trader1 loan=L1");
    bank.commitCall("decline_credit applicant=trader1 beneficiary=warehouse1 credit=C1");

    assertThat(
            member
                .readGrain("queries/get_loan?bank=bank1&borrower=trader1&loan=L1")
                .at("/result/status")
                .asText())
        .isEqualTo("declined");
    assertThat(farmer.readGrain("queries/list_credits?bank=bank1").toString())
        .contains("\"status\":\"declined\"", "\"amount\":\"2.00\"");
  }

  /** Operations that share a transaction ID derive deposit records and serials from it. */
  private void combineOperations() {
    String deposit = "deposit_cash owner=trader1 customer=C account=main amount=";
    String id =
        submitAll(
                bank,
                deposit + 10,
                deposit + 20,
                "freeze_account owner=trader1 customer=C account=main")
            .assertSuccess()
            .path("transaction_id")
            .asText();
    String reversal =
        "request_reversal reversal=R1 owner=trader1 customer=C account=main reason=typo deposit="
            + id;
    assertRejected(bank, reversal + " amount=30.01", "exceeds the 30.00 USD");

    String split =
        "split_receipt warehouse=warehouse1 customer=B quantities=" + "1,".repeat(20) + "1 serial=";
    JsonNode results = submitAll(member, split + 1, split + 2).assertSuccess().path("results");
    assertThat(results.findValues("serials").stream().flatMap(JsonNode::valueStream))
        .hasSize(44)
        .doesNotHaveDuplicates();

    submitAll(
            farmer,
            "request_withdrawal bank=bank1 account=main withdrawal=W3 amount=1",
            "redeem_receipt warehouse=warehouse1 serial=3")
        .assertProblem(422, "rejected", "not by customer A");
  }

  private static TestGateway.Answer submitAll(TestGateway gateway, String... calls) {
    return gateway.postJson(
        "/v1/transactions",
        AtomicTransactionTest.createBody(Stream.of(calls).map(call -> "grain " + call).toList()),
        gateway.getToken());
  }

  private JsonNode recordHeight(CommandResult result) throws IOException {
    JsonNode json = result.assertSuccess().parseJson();
    maxHeight.accumulateAndGet(json.path("height").asLong(), Math::max);
    return json;
  }

  private static void assertRejected(TestGateway gateway, String call, String expectedMessage) {
    gateway.previewCall(call).assertProblem(422, "rejected", expectedMessage);
    gateway.submitCall(call).join().assertProblem(422, "rejected", expectedMessage);
  }

  private static String readBalance(TestGateway gateway, String owner) {
    return gateway
        .readGrain("queries/get_account?bank=bank1&account=main&" + owner)
        .at("/result/balance")
        .asText();
  }

  private static String formatSettlement(int serial, String price) {
    return "settle_trade warehouse=warehouse1 account=main quantity=56000 site=ames commodity=corn grade=2 unit=lb serial="
        + serial
        + " price="
        + price;
  }
}
