package org.wuhollow.system.faulty;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.counting;
import static java.util.stream.Collectors.groupingBy;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.gateway.Gateway;
import org.wuhollow.gateway.GatewaySettings;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;
import org.wuhollow.testsupport.FaultyShape;
import org.wuhollow.testsupport.PostgresServer;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.Transport;

/**
 * Three members sign every {@link FaultyShape} on grain's keys, and one of them on the identity
 * contract's. Three sign mutations of real transactions. All programs of a correct member must get
 * past them.
 */
class FaultyResultsTest {
  private static final List<String> FAULTY_MEMBERS = List.of("shipper1", "warehouse1", "trader1");
  private static final int MAX_BLOCK_JSON_BYTES = 32 << 20;

  private static final List<String> REPORTS =
      List.of(
          "holdings holder=trader1",
          "holding_totals holder=trader1",
          "offers party=trader1",
          "collateral bank=bank1",
          "search text=t",
          "search text=first",
          "daily_position warehouse=warehouse1",
          "receipt_history warehouse=warehouse1 serial=1",
          "receipt_history warehouse=warehouse1 serial=2",
          "accounts party=trader1",
          "loans party=trader1",
          "credits party=trader1",
          "pending_actions",
          "offers",
          "receipt_history warehouse=warehouse1 serial=3",
          "provenance warehouse=warehouse1 serial=1",
          "successors warehouse=warehouse1 serial=2",
          "shipments party=trader1",
          "corrections party=trader1",
          "reversals party=trader1",
          "withdrawals party=trader1");

  @TempDir private Path directory;

  @Test
  void everyConsumerOfACorrectMemberGetsPastThem() throws Exception {
    try (var server = new PostgresServer();
        var cluster = new TestCluster(directory.resolve("network"))) {
      cluster.startCluster("--orgs", "5", "--orderers", "1").assertSuccess();
      cluster.invokeGrain("bank1", "open_account owner=bank1 account=own").assertSuccess();
      submitShapes(cluster, "identity", "client/", FAULTY_MEMBERS.subList(0, 1));
      submitShapes(cluster, "grain", "account/", FAULTY_MEMBERS);
      // The orderer keeps each member's bundles in order, so this follows all of them.
      cluster.runCommand("identity enroll clerk --roles trader --as shipper1").assertSuccess();
      long height =
          cluster
              .invokeGrain("bank1", "deposit_cash owner=bank1 account=own amount=73.19")
              .assertSuccess()
              .parseJson()
              .path("height")
              .asLong();

      assertThat(
              readTransactions(cluster, "bank1", 1, height).stream()
                  .collect(groupingBy(item -> item.path("flag").asText(), counting())))
          .as("4 forged transactions are valid, and the 3 ordinary ones")
          .containsAllEntriesOf(Map.of("VALID", 7L, "MALFORMED", 12L));
      assertThat(
              cluster
                  .runCommand("events --as bank1 --after start --json --to-height " + height)
                  .assertSuccess()
                  .output())
          .contains("shipper1", "73.19");
      assertThat(
              cluster
                  .runCommand("report grain accounts --as bank1 --json")
                  .assertSuccess()
                  .output())
          .contains("73.19");
      String url = server.createDatabase("");
      cluster
          .runCommand("replicate --as bank1 --to-height " + height + " --jdbc-url", url)
          .assertSuccess();
      assertThat(PostgresServer.executeSql(url, "SELECT max(balance) FROM grain.accounts"))
          .containsExactly("73.19");
      cluster
          .getProcesses()
          .waitUntilCaughtUp(cluster.getProcesses().listNodeNames(), TestCluster.TIMEOUT);
      assertThat(
              cluster
                  .runCommand("audit")
                  .output()
                  .lines()
                  .filter(line -> line.startsWith("FAILURE")))
          .as("the audit agrees with every flag, and blames only the forged transactions")
          .isNotEmpty()
          .allMatch(line -> line.matches("FAILURE:? block \\d+: transaction \\d+: .*"));

      checkMutations(new MutationScenario(cluster, /* isAtomic= */ false), server, height + 1);
    }
  }

  @Test
  void everyConsumerGetsPastMutatedCallsSecretsAndPayments() throws Exception {
    try (var server = new PostgresServer();
        var cluster = new TestCluster(directory.resolve("network"))) {
      cluster.startCluster("--orgs", "5", "--orderers", "1").assertSuccess();

      checkMutations(new MutationScenario(cluster, /* isAtomic= */ true), server, 1);
    }
  }

  private static void checkMutations(
      MutationScenario scenario, PostgresServer server, long startHeight) throws Exception {
    TestCluster cluster = scenario.cluster();
    long firstHeight = scenario.submitMutations(startHeight) + 1;
    long height =
        cluster
            .invokeGrain("bank1", "open_account owner=trader2 account=last")
            .assertSuccess()
            .parseJson()
            .path("height")
            .asLong();
    cluster
        .getProcesses()
        .waitUntilCaughtUp(cluster.getProcesses().listNodeNames(), TestCluster.TIMEOUT);

    List<String> validIds =
        readTransactions(cluster, "trader2", firstHeight, height).stream()
            .filter(item -> item.path("flag").asText().equals("VALID"))
            .map(item -> item.at("/content/transaction_id").asText())
            .toList();
    assertThat(validIds).hasSizeGreaterThan(300);
    for (String filter : List.of("", " --party trader1")) {
      assertThat(
              cluster
                  .runCommand(
                      "events --as trader2 --after start --json --to-height " + height + filter)
                  .assertSuccess()
                  .output())
          .contains("issue_receipt");
    }
    cluster
        .runCommand(
            "replicate --as trader2 --to-height " + height + " --jdbc-url",
            server.createDatabase(""))
        .assertSuccess();
    for (String report : REPORTS) {
      CommandResult result = cluster.runCommand("report --as trader2 --json grain " + report);
      // A report can refuse a record whose forgery it has noticed.
      if (!result.error().contains("run wuhollow audit")) {
        result.assertSuccess();
      }
    }
    assertThat(countProofs(cluster, validIds)).isPositive();
    assertThat(
            cluster.runCommand("audit").output().lines().filter(line -> line.startsWith("FAILURE")))
        .as("the audit agrees with every flag, index and history")
        .isNotEmpty()
        .filteredOn(line -> !line.contains("further findings about the grain transactions"))
        .allMatch(line -> line.matches("FAILURE:? block \\d+: transaction \\d+: .*"));
  }

  /** The peers must attest a transaction, or state that it is not its function's result. */
  private static int countProofs(TestCluster cluster, List<String> ids) throws IOException {
    int proofCount = 0;
    try (LedgerReader reader =
        LedgerReader.open(cluster.getDirectory().getOrganizationPath("trader2"))) {
      for (int index = 0; index < ids.size(); index += 4) {
        try {
          var _ = reader.exportTransactionProof(Hash.fromHex(ids.get(index)), TestCluster.TIMEOUT);
          proofCount++;
        } catch (LedgerException e) {
          assertThat(e.getCode()).as(e.getMessage()).isEqualTo(ErrorCode.REJECTED);
        }
      }
    }
    return proofCount;
  }

  /** The first signer creates the transactions, and guards their keys alone. */
  private static void submitShapes(
      TestCluster cluster, String contractName, String keyType, List<String> signers)
      throws Exception {
    OrganizationDirectory creator = cluster.getDirectory().loadOrganization(signers.getFirst());
    NetworkConfiguration configuration = creator.loadGenesisConfiguration();
    ContractDefinition contract = configuration.findContract(contractName);
    int creatorId = creator.getOrganizationId(configuration);
    SortedMap<Integer, SigningKey> peerKeys = new TreeMap<>();
    for (String signer : signers) {
      NodeDirectory peer = cluster.getDirectory().getNode(signer + "-peer1");
      peerKeys.put(peer.loadSettings().nodeId(), peer.loadSigningKey());
    }
    try (Transport transport = creator.openTransport(() -> configuration)) {
      for (FaultyShape shape : FaultyShape.values()) {
        var builder =
            new FaultyShape.Builder(
                contract.getId(),
                contract.getVersion(),
                keyType + creatorId + "/" + creatorId + "/",
                OrganizationSet.of(creatorId),
                shape.name().hashCode());
        var proposal =
            new Proposal(
                creatorId,
                Proposal.ADMIN_IDENTITY,
                contract.getId(),
                0,
                builder.listArguments(),
                ByteString.EMPTY,
                System.currentTimeMillis(),
                configuration.getLimits().getExpiryWindowBlocks());
        BundleEntry.Transaction entry =
            ForgedBundles.signEntry(
                configuration.getNetworkId(),
                creator.loadAdminKey(),
                proposal.encode(),
                builder.buildResult(shape).encode());
        ForgedBundles.submitBundle(
            transport,
            configuration,
            ForgedBundles.endorseEntries(configuration.getNetworkId(), peerKeys, List.of(entry))
                .encode());
      }
    }
  }

  private static List<JsonNode> readTransactions(
      TestCluster cluster, String member, long firstHeight, long height)
      throws IOException, InterruptedException {
    String token =
        cluster.runCommand("token create admin --as " + member).assertSuccess().output().strip();
    List<JsonNode> transactions = new ArrayList<>();
    try (HttpClient http = HttpClient.newHttpClient();
        Gateway gateway =
            Gateway.start(
                cluster.getDirectory().loadOrganization(member),
                new GatewaySettings(InetAddress.getLoopbackAddress(), 0, null))) {
      for (long blockHeight = firstHeight; blockHeight <= height; blockHeight++) {
        HttpResponse<byte[]> response =
            http.send(
                HttpRequest.newBuilder(gateway.getUri().resolve("/v1/blocks/" + blockHeight))
                    .header("Authorization", "Bearer " + token)
                    .header("Timeout-Seconds", Long.toString(TestCluster.TIMEOUT.toSeconds()))
                    .build(),
                HttpResponse.BodyHandlers.ofByteArray());
        assertThat(response.statusCode())
            .as(() -> new String(response.body(), UTF_8))
            .isEqualTo(200);
        assertThat(response.body().length).isLessThan(MAX_BLOCK_JSON_BYTES);
        new ObjectMapper()
            .readTree(response.body())
            .path("transactions")
            .forEach(transactions::add);
      }
    }
    return transactions;
  }
}
