package org.wuhollow.system.faulty;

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
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.SortedMap;
import java.util.TreeMap;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.transaction.BundleEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.gateway.Gateway;
import org.wuhollow.gateway.GatewaySettings;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.system.TestCluster;
import org.wuhollow.testsupport.FaultyShape;
import org.wuhollow.testsupport.PostgresServer;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.Transport;

/**
 * Three members sign every {@link FaultyShape} on grain's keys, and one of them on the identity
 * contract's. All programs of the fourth member must get past them.
 */
class FaultyResultsTest {
  private static final List<String> FAULTY_MEMBERS = List.of("shipper1", "warehouse1", "trader1");
  private static final int MAX_BLOCK_JSON_BYTES = 32 << 20;

  @TempDir private Path directory;

  @Test
  void everyConsumerOfACorrectMemberGetsPastThem() throws Exception {
    try (var server = new PostgresServer();
        var cluster = new TestCluster(directory.resolve("network"))) {
      cluster.startCluster("--orgs", "4", "--orderers", "1").assertSuccess();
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
              readTransactions(cluster, height).stream()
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
    }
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
        submitBundle(
            transport,
            configuration,
            ForgedBundles.endorseEntries(configuration.getNetworkId(), peerKeys, List.of(entry))
                .encode());
      }
    }
  }

  /** The orderer paces large transactions. */
  private static void submitBundle(
      Transport transport, NetworkConfiguration configuration, ByteString bundle) throws Exception {
    var call =
        OrderingServiceGrpc.newBlockingV2Stub(
                transport.getChannel(configuration.getOrderers().getFirst().getId()))
            .withDeadlineAfter(TestCluster.TIMEOUT)
            .submit();
    try {
      for (long requestId = 1; ; requestId++) {
        var _ =
            call.write(
                SubmitRequest.newBuilder().setRequestId(requestId).setBundle(bundle).build());
        SubmitResponse response = call.read();
        assertThat(response.getStatus()).isNotEqualTo(SubmitResponse.Status.INVALID);
        if (response.getStatus() == SubmitResponse.Status.ACCEPTED) {
          return;
        }
        Thread.sleep(Duration.ofMillis(response.getRetryAfterMs()));
      }
    } finally {
      call.cancel("the bundle is sent", null);
    }
  }

  private static List<JsonNode> readTransactions(TestCluster cluster, long height)
      throws IOException, InterruptedException {
    String token =
        cluster.runCommand("token create admin --as bank1").assertSuccess().output().strip();
    List<JsonNode> transactions = new ArrayList<>();
    try (HttpClient http = HttpClient.newHttpClient();
        Gateway gateway =
            Gateway.start(
                cluster.getDirectory().loadOrganization("bank1"),
                new GatewaySettings(InetAddress.getLoopbackAddress(), 0, null))) {
      for (long blockHeight = 1; blockHeight <= height; blockHeight++) {
        HttpResponse<byte[]> response =
            http.send(
                HttpRequest.newBuilder(gateway.getUri().resolve("/v1/blocks/" + blockHeight))
                    .header("Authorization", "Bearer " + token)
                    .header("Timeout-Seconds", Long.toString(TestCluster.TIMEOUT.toSeconds()))
                    .build(),
                HttpResponse.BodyHandlers.ofByteArray());
        assertThat(response.statusCode()).isEqualTo(200);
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
