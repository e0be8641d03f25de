package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import io.grpc.Channel;
import java.io.IOException;
import java.math.BigDecimal;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeSet;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Function;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.TransactionView;
import org.wuhollow.core.block.StoredTransaction;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RevealRequest;
import org.wuhollow.protocol.SecretServiceGrpc;
import org.wuhollow.system.TestCluster;
import org.wuhollow.transport.EncryptionKeyFiles;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.ReaderCredential;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.UpdatesFile;

/**
 * Moves marker amounts, and searches for them in all that warehouse1 has. It issues the receipts,
 * endorses their sales and runs an orderer, but reads no amount. trader1 sells and banks at bank1;
 * trader2 buys and banks at bank1 and shipper1.
 */
class ConfidentialityTest {
  private static final String RIVAL = "warehouse1";
  private static final String DEPOSIT = "7318420965173846.91";
  private static final String WITHDRAWAL = "1164930275816423.57";
  private static final String REVERSAL = "1028574639201847.13";
  private static final String BALANCE = "5124916050155576.21";
  private static final String PRICE = "2937465018273645.49";
  private static final String WRONG_PRICE = "2846193750462819.37";
  private static final String BUSHEL_PRICE = "1593827461059.382713";
  private static final String TOTAL_PRICE = "1593827461059382.71";
  private static final String OTHER_DEPOSIT = "4471958203647195.83";
  private static final String CORRESPONDENT_DEPOSIT = "3659182740365918.29";
  private static final String OVERDRAFT = "8827364519082736.47";
  private static final String PREVIEWED = "1372946058137294.61";
  private static final String BANK_DEPOSIT = "5739201846573928.19";
  private static final String PRINCIPAL = "1947362058194736.23";
  private static final String INTEREST = "318264950731826.44";
  private static final String DEBT = "2265627008926562.67";
  private static final String INSTALLMENT = "1052847361905284.38";
  private static final String OUTSTANDING = "1212779647021278.29";
  private static final String CREDIT = "1486203957148620.59";
  private static final String PAYMENT = "172946305817294.53";
  private static final String FOREIGN_PAYMENT = "139572846013957.27";
  private static final String CONFIRMED_WITHDRAWAL = "158203749615820.31";
  private static final String REFUSED_WITHDRAWAL = "8193746250819374.67";
  private static final List<String> MARKERS =
      List.of(
          PAYMENT,
          FOREIGN_PAYMENT,
          CONFIRMED_WITHDRAWAL,
          REFUSED_WITHDRAWAL,
          DEPOSIT,
          WITHDRAWAL,
          REVERSAL,
          BALANCE,
          PRICE,
          WRONG_PRICE,
          BUSHEL_PRICE,
          TOTAL_PRICE,
          OTHER_DEPOSIT,
          CORRESPONDENT_DEPOSIT,
          OVERDRAFT,
          PREVIEWED,
          BANK_DEPOSIT,
          PRINCIPAL,
          INTEREST,
          DEBT,
          INSTALLMENT,
          OUTSTANDING,
          CREDIT);

  /** Sent as a memo. Each search must find it, which shows that the search works. */
  private static final String PUBLIC_MARKER = "6204817395620481.73";

  private static final AmountScanner SCANNER =
      new AmountScanner(Stream.concat(MARKERS.stream(), Stream.of(PUBLIC_MARKER)).toList());

  @TempDir Path directory;
  private final AtomicLong maxHeight = new AtomicLong();
  private final Map<String, TestGateway> gateways = new HashMap<>();
  private TestCluster cluster;

  @Test
  void onlyReadersLearnAnAmount() throws Exception {
    try (var started = new TestCluster(directory.resolve("cluster"))) {
      cluster = started;
      cluster.startCluster("--orgs", "5").assertSuccess();
      for (String name : cluster.getDirectory().listOrganizationNames()) {
        gateways.put(name, new TestGateway(cluster, name, maxHeight));
      }
      openAccountsAndIssueReceipts();
      moveCash();
      rejectOverdraftAcrossKeyRotation();
      String settlementId = settleAtOneBank();
      settleBetweenBanks();
      borrowAndRepay();
      honorCredit();
      payCustomer();
      controlWithdrawals();
      cluster.assertConsistent();

      assertPartiesReadTheirAmounts(settlementId);
      assertRivalsGatewayHasNoAmount(settlementId);
      assertRivalsCommandsPrintNoAmount(settlementId);
      assertNoPeerOrKeyRevealsToTheRival();
      assertRivalsNodesHoldNoAmount();
    } finally {
      gateways.values().forEach(TestGateway::close);
    }
  }

  private void openAccountsAndIssueReceipts() {
    commitCall(RIVAL, "register_site site=ames location=Ames license=IA-1");
    for (int serial = 1; serial <= 4; serial++) {
      commitCall(
          RIVAL,
          "issue_receipt site=ames ticket=T%1$s serial=%1$s owner=trader1 commodity=corn grade=2 gross=56000"
              .formatted(serial));
    }
    for (String owner : List.of("trader1", "trader2", "shipper1", "bank1")) {
      commitCall("bank1", "open_account account=main owner=" + owner);
    }
    for (String owner : List.of("trader2", "shipper1")) {
      commitCall("shipper1", "open_account account=main owner=" + owner);
    }
  }

  private void moveCash() throws IOException {
    String depositId =
        invokeCommand("bank1", "deposit_cash owner=trader2 account=main amount=" + DEPOSIT)
            .path("transaction_id")
            .asText();
    String withdrawal = "withdraw_cash bank=bank1 account=main amount=";
    JsonNode preview = gateways.get("trader2").previewCall(withdrawal + PREVIEWED).assertSuccess();
    assertThat(preview.path("changes")).hasSize(1);
    assertThat(preview.findValuesAsText("delta")).containsExactly("-" + PREVIEWED);
    gateways
        .get("trader2")
        .submitCall(withdrawal + WITHDRAWAL, "Preview-Digest", preview.path("digest").asText())
        .join()
        .assertProblem(412, "effects_changed", "");
    commitAfterPreview("trader2", withdrawal + WITHDRAWAL);
    commitAfterPreview(
        "bank1",
        "request_reversal reversal=r1 owner=trader2 account=main reason=typo amount=%s deposit=%s"
            .formatted(REVERSAL, depositId));
    commitAfterPreview("trader2", "approve_reversal bank=bank1 reversal=r1");
    assertThat(readBalance("trader2", "bank1", "trader2").asText()).isEqualTo(BALANCE);
  }

  private void rejectOverdraftAcrossKeyRotation() throws IOException {
    Path member = cluster.getDirectory().getOrganizationPath("trader2");
    ClientIdentity admin = ClientIdentity.load(member, "admin");
    Function<String, Operation> withdrawal =
        amount ->
            Operation.of(
                    admin,
                    "grain",
                    "withdraw_cash",
                    Map.of("bank", "bank1", "account", "main", "amount", amount))
                .withReference("overdraft")
                .withTimeout(TestCluster.TIMEOUT);
    try (LedgerClient client = LedgerClient.open(member);
        LedgerReader reader = LedgerReader.open(member, client)) {
      var rejected = (Outcome.Rejected) client.submit(withdrawal.apply(OVERDRAFT)).join();
      assertThat(rejected.message()).contains("insufficient funds", BALANCE);
      rotateKey("trader2");

      var repeat = new Outcome.Rejected(rejected.message(), rejected.height(), false, 0);
      assertThat(client.submit(withdrawal.apply(OVERDRAFT)).join()).isEqualTo(repeat);
      assertThat(client.findOutcome(admin, "overdraft").join()).contains(repeat);
      assertThat(client.submit(withdrawal.apply(WITHDRAWAL)).join())
          .isInstanceOfSatisfying(
              Outcome.Failed.class,
              failed -> assertThat(failed.code()).isEqualTo(ErrorCode.REFERENCE_REUSED));
      TransactionView record =
          reader.findBlock(rejected.height()).orElseThrow().transactions().getFirst();
      assertThat(record.content().orElseThrow().arguments()).containsEntry("amount", OVERDRAFT);
      String id = record.content().orElseThrow().id().toHex();
      assertThat(cluster.runCommand("status --as trader2", id).assertSuccess().output())
          .contains(BALANCE);
      assertThat(
              gateways.get(RIVAL).readPath("/v1/transactions/" + id).path("explanation").asText())
          .contains("only the caller's organization");
    }
  }

  private void rotateKey(String organization) throws IOException {
    String proposal = directory.resolve("rotation").toString();
    cluster
        .runCommand(
            "config propose rotate-keys --encryption --as " + organization, "--out", proposal)
        .assertSuccess();
    for (String signer : gateways.keySet()) {
      cluster.runCommand("config sign --as " + signer, proposal).assertSuccess();
    }
    recordHeight(
        cluster
            .runCommand("config submit --json --as " + organization, proposal)
            .assertSuccess()
            .parseJson());
  }

  private String settleAtOneBank() throws IOException {
    invokeCommand("trader1", formatOffer(1, "price=" + PRICE));
    commitAfterPreview("trader1", formatOffer(3, "price=" + PRICE));
    gateways
        .get("trader2")
        .submitCall(formatSettlement(1, WRONG_PRICE))
        .join()
        .assertProblem(422, "rejected", PRICE);
    gateways
        .get("trader2")
        .previewCall(formatSettlement(1, WRONG_PRICE))
        .assertProblem(422, "rejected", PRICE);
    gateways
        .get("trader2")
        .submitCall(formatSettlement(1, WRONG_PRICE + "x"))
        .join()
        .assertProblem(422, "rejected", "price");
    return commitAfterPreview("trader2", formatSettlement(1, PRICE))
        .path("transaction_id")
        .asText();
  }

  private void settleBetweenBanks() {
    commitCall("shipper1", "deposit_cash owner=trader2 account=main amount=" + OTHER_DEPOSIT);
    commitCall(
        "shipper1",
        "set_correspondent bank=bank1 account=main bank_account=main limit=9000000000000000");
    commitAfterPreview("trader1", formatOffer(2, "price_per_bushel=" + BUSHEL_PRICE));
    String settlement = formatSettlement(2, TOTAL_PRICE).replace("bank1", "shipper1");
    gateways
        .get("trader2")
        .submitCall(settlement, "Idempotency-Key", "sale")
        .join()
        .assertProblem(503, "funds_unavailable", "does not cover");
    commitCall("bank1", "deposit_cash owner=shipper1 account=main amount=" + CORRESPONDENT_DEPOSIT);
    gateways
        .get("trader2")
        .submitCall(settlement, "Idempotency-Key", "sale")
        .join()
        .assertSuccess();
  }

  private void borrowAndRepay() {
    commitCall("bank1", "deposit_cash owner=bank1 account=main amount=" + BANK_DEPOSIT);
    commitAfterPreview(
        "trader2",
        "request_loan bank=bank1 loan=L1 receipts=warehouse1/1 account=main maturity=2099-01-01T00:00:00Z principal=%s interest=%s"
            .formatted(PRINCIPAL, INTEREST));
    commitAfterPreview("bank1", "open_loan borrower=trader2 loan=L1 bank_account=main");
    commitAfterPreview("trader2", "repay_loan bank=bank1 loan=L1 amount=" + INSTALLMENT);
    gateways
        .get("trader2")
        .submitCall("repay_loan bank=bank1 loan=L1 amount=" + PREVIEWED)
        .join()
        .assertProblem(422, "rejected", "exceeds");
    assertThat(
            SCANNER.scanText(
                gateways.get("bank1").readGrain("queries/get_loan?bank=bank1&loan=L1").toString()))
        .containsOnly(PRINCIPAL, DEBT, INSTALLMENT, OUTSTANDING);
    commitAfterPreview("trader2", "repay_loan bank=bank1 loan=L1");
  }

  private void honorCredit() {
    commitAfterPreview(
        "trader2",
        "request_credit bank=bank1 credit=C1 beneficiary=trader1 commodity=corn quantity=56000 account=main expires=2099-01-01T00:00:00Z amount="
            + CREDIT);
    commitAfterPreview("bank1", "open_credit applicant=trader2 beneficiary=trader1 credit=C1");
    commitAfterPreview(
        "trader1",
        "present_documents bank=bank1 credit=C1 account=main warehouse=warehouse1 serial=4");
    commitAfterPreview("bank1", "decide_credit credit=C1 decision=honor");
  }

  private void payCustomer() {
    commitCall("bank1", "open_account owner=trader1 customer=F1 account=main");
    String payment =
        "transfer_cash account=main to=trader1 to_customer=F1 to_account=main to_bank=bank1";
    commitAfterPreview("trader2", payment + " bank=bank1 amount=" + PAYMENT);
    commitAfterPreview("trader2", payment + " bank=shipper1 amount=" + FOREIGN_PAYMENT);
    commitCall("bank1", "freeze_account owner=trader2 account=main");
    gateways
        .get("trader2")
        .submitCall(payment + " bank=bank1 amount=" + PREVIEWED)
        .join()
        .assertProblem(422, "rejected", "is frozen");
    commitCall("bank1", "unfreeze_account owner=trader2 account=main");
  }

  private void controlWithdrawals() {
    commitCall("bank1", "set_withdrawal_policy confirmation=required owner=trader2");
    gateways
        .get("trader2")
        .submitCall("withdraw_cash bank=bank1 account=main amount=" + PREVIEWED)
        .join()
        .assertProblem(422, "rejected", "must confirm");
    String request = "request_withdrawal bank=bank1 account=main amount=";
    commitAfterPreview("trader2", request + CONFIRMED_WITHDRAWAL + " withdrawal=W1");
    commitAfterPreview("bank1", "confirm_withdrawal owner=trader2 withdrawal=W1");
    commitAfterPreview("trader2", request + REFUSED_WITHDRAWAL + " withdrawal=W2");
    gateways
        .get("bank1")
        .submitCall("confirm_withdrawal owner=trader2 withdrawal=W2")
        .join()
        .assertProblem(422, "rejected", "insufficient funds");
    commitAfterPreview("bank1", "decline_withdrawal owner=trader2 withdrawal=W2");
    commitAfterPreview("trader2", request + REFUSED_WITHDRAWAL + " withdrawal=W3");
    commitAfterPreview("trader2", "cancel_withdrawal bank=bank1 withdrawal=W3");

    commitCall(
        "trader2",
        "request_loan bank=bank1 loan=L2 receipts=warehouse1/1 account=main maturity=2099-01-01T00:00:00Z principal="
            + PRINCIPAL);
    commitAfterPreview("bank1", "decline_loan borrower=trader2 loan=L2");
    commitCall(
        "trader2",
        "request_credit bank=bank1 credit=C2 beneficiary=trader1 commodity=corn quantity=1 account=main expires=2099-01-01T00:00:00Z amount="
            + CREDIT);
    commitAfterPreview("bank1", "decline_credit applicant=trader2 beneficiary=trader1 credit=C2");
  }

  private void assertPartiesReadTheirAmounts(String settlementId) {
    for (String party : List.of("trader1", "trader2", "bank1")) {
      JsonNode content =
          gateways.get(party).readPath("/v1/transactions/" + settlementId).path("content");
      assertThat(content.at("/arguments/price").asText()).isEqualTo(PRICE);
      assertThat(content.findValuesAsText("delta")).containsExactly(PRICE, "-" + PRICE);
      assertThat(
              gateways
                  .get(party)
                  .readPath("/v1/transactions/" + settlementId + "/proof?disclose=price")
                  .at("/disclosures/price/0")
                  .asText())
          .isEqualTo(PRICE);
    }
    assertThat(SCANNER.scanText(readEvents("trader1")))
        .containsOnly(
            PUBLIC_MARKER, PRICE, BUSHEL_PRICE, TOTAL_PRICE, CREDIT, PAYMENT, FOREIGN_PAYMENT);
    assertThat(SCANNER.scanText(readEvents("shipper1")))
        .containsOnly(
            PUBLIC_MARKER, OTHER_DEPOSIT, CORRESPONDENT_DEPOSIT, TOTAL_PRICE, FOREIGN_PAYMENT);
    assertThat(SCANNER.scanText(readEvents("bank1")))
        .containsOnly(
            PUBLIC_MARKER,
            PAYMENT,
            FOREIGN_PAYMENT,
            CONFIRMED_WITHDRAWAL,
            REFUSED_WITHDRAWAL,
            DEPOSIT,
            WITHDRAWAL,
            REVERSAL,
            PRICE,
            CORRESPONDENT_DEPOSIT,
            TOTAL_PRICE,
            BANK_DEPOSIT,
            PRINCIPAL,
            INTEREST,
            DEBT,
            INSTALLMENT,
            OUTSTANDING,
            CREDIT);
    // The total is in the record alone, and no argument or payment of the offer.
    assertThat(readEvents("trader2", "--function", "offer_trade")).contains(TOTAL_PRICE);
    assertThat(readBalance("trader1", "bank1", "trader1").asText())
        .isEqualTo(
            new BigDecimal(PRICE)
                .add(new BigDecimal(TOTAL_PRICE))
                .add(new BigDecimal(CREDIT))
                .toPlainString());
  }

  private void assertRivalsGatewayHasNoAmount(String settlementId) {
    TestGateway gateway = gateways.get(RIVAL);
    JsonNode content = gateway.readPath("/v1/transactions/" + settlementId).path("content");
    assertThat(content.at("/arguments/price").isNull()).isTrue();
    assertThat(content.findValues("delta")).hasSize(2).allMatch(JsonNode::isNull);
    assertThat(readBalance(RIVAL, "bank1", "trader2").isNull()).isTrue();

    String proofPath = "/v1/transactions/" + settlementId + "/proof";
    gateway
        .requestPath(proofPath + "?disclose=price")
        .assertProblem(400, "invalid_request", "it can disclose []");

    List<JsonNode> answers = new ArrayList<>(List.of(gateway.readPath(proofPath)));
    for (long height = maxHeight.get(); height > 0; height--) {
      answers.add(gateway.readPath("/v1/blocks/" + height));
    }
    gateway
        .readPath("/openapi.json")
        .path("paths")
        .forEachEntry(
            (path, methods) -> {
              if (path.startsWith("/v1/contracts/grain/") && methods.has("get")) {
                listQueryStrings(methods.at("/get/parameters"))
                    .forEach(query -> answers.add(gateway.requestPath(path + "?" + query).body()));
              }
            });
    for (String call :
        List.of(
            formatSettlement(3, "1"),
            "cancel_offer warehouse=warehouse1 serial=3",
            "withdraw_cash bank=bank1 account=main amount=1")) {
      answers.add(gateway.previewCall(call).body());
      answers.add(gateway.submitCall(call).join().body());
    }
    assertThat(answers.toString())
        .contains("\"price\":null", "\"balance\":null", "\"amount\":null");
    assertThat(SCANNER.scanText(answers.toString())).containsOnly(PUBLIC_MARKER);
  }

  /** Returns each combination of the values that select the parties' records. */
  private static List<String> listQueryStrings(JsonNode parameters) {
    List<String> owners = List.of("trader1", "trader2", "shipper1");
    Map<String, List<String>> valuesByName =
        Map.ofEntries(
            Map.entry("warehouse", List.of(RIVAL)),
            Map.entry("serial", List.of("1", "2", "3", "4")),
            Map.entry("text", List.of("3")),
            Map.entry("bank", List.of("bank1", "shipper1")),
            Map.entry("account", List.of("main")),
            Map.entry("loan", List.of("L1")),
            Map.entry("credit", List.of("C1")),
            Map.entry("withdrawal", List.of("W1")),
            Map.entry("owner", owners),
            Map.entry("party", owners),
            Map.entry("buyer", owners),
            Map.entry("holder", owners));
    List<List<String>> pairs =
        parameters.findValuesAsText("name").stream()
            .filter(valuesByName::containsKey)
            .map(name -> valuesByName.get(name).stream().map(value -> name + "=" + value).toList())
            .toList();
    return Lists.cartesianProduct(pairs).stream().map(query -> String.join("&", query)).toList();
  }

  private void assertRivalsCommandsPrintNoAmount(String settlementId) throws IOException {
    assertThat(SCANNER.scanText(readEvents(RIVAL))).containsOnly(PUBLIC_MARKER);
    Path outputDirectory = Files.createDirectory(directory.resolve("exports"));
    List<String> commands =
        List.of(
            "export accounts party=trader2",
            "export offers buyer=trader2",
            "export reversals party=trader2",
            "export receipt_history warehouse=warehouse1 serial=1",
            "proof export --receipt warehouse1/3",
            "proof export --transaction " + settlementId);
    for (int index = 0; index < commands.size(); index++) {
      cluster
          .runCommand(
              commands.get(index),
              "--as",
              RIVAL,
              "--output",
              outputDirectory.resolve("file" + index).toString())
          .assertSuccess();
    }
    // A party's proofs are for outsiders, so they hold no amount either.
    for (String subject : List.of("--receipt warehouse1/3", "--transaction " + settlementId)) {
      cluster
          .runCommand(
              "proof export --as trader2 " + subject,
              "--output",
              outputDirectory.resolve(subject.split(" ", -1)[0]).toString())
          .assertSuccess();
    }
    assertThat(Files.readString(outputDirectory.resolve("file0")))
        .contains("bank1,trader2,main,USD,confidential");
    assertThat(scanDirectory(outputDirectory)).containsOnly(PUBLIC_MARKER);
  }

  private void assertNoPeerOrKeyRevealsToTheRival() throws IOException {
    OrganizationDirectory rival = cluster.getDirectory().loadOrganization(RIVAL);
    NetworkConfiguration configuration =
        UpdatesFile.readConfiguration(cluster.getDirectory().path());
    ReaderCredential credential = rival.signAdminCredential(configuration.getNetworkId());
    int rivalId = rival.getOrganizationId(configuration);
    try (Transport transport = rival.openTransport(() -> configuration)) {
      List<SecretValue> secrets =
          readForeignSecrets(
              rivalId,
              credential.attachTo(
                  transport.getChannel(configuration.getPeers(rivalId).getFirst().getId())));
      var keyring = new Keyring(rivalId, EncryptionKeyFiles.readKeys(rival.getPath()));
      assertThat(secrets)
          .hasSizeGreaterThan(10)
          .allMatch(secret -> keyring.openValue(configuration, secret).isEmpty());
      RevealRequest request =
          RevealRequest.newBuilder()
              .addAllSecrets(Lists.transform(secrets, SecretValue::encode))
              .build();
      for (NodeDefinition peer : configuration.getPeers()) {
        Channel channel = credential.attachTo(transport.getChannel(peer.getId()));
        if (peer.getOrganizationId() == rivalId) {
          assertThat(
                  SecretServiceGrpc.newBlockingStub(channel)
                      .revealSecrets(request)
                      .getValueKeysList())
              .containsOnly(ByteString.EMPTY);
        } else {
          assertDenied(channel, request);
        }
      }
      // Nor does a reader's peer serve a node, or its own clients' certificate without an identity.
      for (Path holder :
          List.of(
              cluster.getDirectory().getNode("warehouse1-peer1").path(),
              cluster.getDirectory().getNode("orderer3").path(),
              cluster.getDirectory().getOrganizationPath("bank1"))) {
        try (var other =
            new Transport(
                holder.resolve(OrganizationDirectory.CREDENTIAL_FILE),
                () -> configuration,
                Clock.systemUTC())) {
          assertDenied(other.getChannel(configuration.findNode("bank1-peer1").getId()), request);
        }
      }
    }
  }

  private static void assertDenied(Channel channel, RevealRequest request) {
    assertThatThrownBy(() -> SecretServiceGrpc.newBlockingStub(channel).revealSecrets(request))
        .hasMessageStartingWith("PERMISSION_DENIED");
  }

  private List<SecretValue> readForeignSecrets(int rivalId, Channel channel) {
    DeliverRequest request =
        DeliverRequest.newBuilder().setStartHeight(1).setEndHeight(maxHeight.get()).build();
    return Lists.newArrayList(
            DeliveryServiceGrpc.newBlockingStub(channel).deliverCommitted(request))
        .stream()
        .flatMap(block -> StoredTransaction.decodeAll(block).stream())
        .map(StoredTransaction::entry)
        .filter(
            entry ->
                !entry.isCancellation()
                    && Proposal.decode(entry.proposal()).organizationId() != rivalId)
        .flatMap(
            entry ->
                TransactionResult.decode(Proposal.decode(entry.proposal()), entry.result())
                    .secrets()
                    .values()
                    .stream())
        .map(ResultSecrets.Value::secret)
        .toList();
  }

  /** A heap dump with the unreachable objects also holds recent requests and responses. */
  private void assertRivalsNodesHoldNoAmount() throws IOException, InterruptedException {
    for (NodeReport node : cluster.getProcesses().fetchStatus()) {
      NodeDirectory nodeDirectory = cluster.getDirectory().getNode(node.name());
      assertThat(scanDirectory(nodeDirectory.getLogDirectory()))
          .as("log of %s", node.name())
          .isEmpty();
      try (HttpClient http = HttpClient.newHttpClient()) {
        assertThat(
                SCANNER.scanText(
                    http.send(
                            HttpRequest.newBuilder(URI.create(node.metricsUrl())).build(),
                            HttpResponse.BodyHandlers.ofString())
                        .body()))
            .isEmpty();
      }
      if (node.organization().equals(RIVAL)) {
        Path dump = directory.resolve(node.name() + ".hprof");
        String jcmd = Path.of(System.getProperty("java.home"), "bin", "jcmd").toString();
        assertThat(
                new ProcessBuilder(
                        jcmd, node.pid().toString(), "GC.heap_dump", "-all", dump.toString())
                    .start()
                    .waitFor())
            .isZero();
        assertThat(SCANNER.scanFile(dump))
            .as("heap of %s", node.name())
            .containsOnly(PUBLIC_MARKER);
        cluster.getProcesses().killNodes(List.of(node.name()));
        assertThat(scanDirectory(nodeDirectory.path()))
            .as("files of %s", node.name())
            .containsOnly(PUBLIC_MARKER);
      }
    }
  }

  private static Set<String> scanDirectory(Path root) throws IOException {
    Set<String> amounts = new TreeSet<>();
    try (Stream<Path> paths = Files.walk(root)) {
      for (Path file : paths.filter(Files::isRegularFile).toList()) {
        amounts.addAll(SCANNER.scanFile(file));
      }
    }
    return amounts;
  }

  private String readEvents(String organization, String... options) {
    return cluster
        .runCommand(
            "events --json --after start --to-height " + maxHeight + " --as " + organization,
            options)
        .assertSuccess()
        .output();
  }

  private JsonNode readBalance(String reader, String bank, String owner) {
    return gateways
        .get(reader)
        .readGrain("queries/get_account?account=main&bank=" + bank + "&owner=" + owner)
        .at("/result/balance");
  }

  private void commitCall(String organization, String call) {
    gateways.get(organization).commitCall(call);
  }

  private JsonNode commitAfterPreview(String organization, String call) {
    TestGateway gateway = gateways.get(organization);
    String digest = gateway.previewCall(call).assertSuccess().path("digest").asText();
    return gateway.submitCall(call, "Preview-Digest", digest).join().assertSuccess();
  }

  private JsonNode invokeCommand(String organization, String call) throws IOException {
    return recordHeight(
        cluster
            .invokeGrain(organization, call, "--min-height", maxHeight.toString())
            .assertSuccess()
            .parseJson());
  }

  private JsonNode recordHeight(JsonNode result) {
    maxHeight.accumulateAndGet(result.path("height").asLong(), Math::max);
    return result;
  }

  private static String formatOffer(int serial, String priceArgument) {
    return "offer_trade warehouse=warehouse1 buyer=trader2 bank=bank1 account=main serial=%s %s"
        .formatted(serial, priceArgument);
  }

  private static String formatSettlement(int serial, String price) {
    return "settle_trade warehouse=warehouse1 bank=bank1 account=main quantity=56000 site=ames commodity=corn grade=2 unit=lb serial=%s price=%s memo=%s"
        .formatted(serial, price, PUBLIC_MARKER);
  }
}
