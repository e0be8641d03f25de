package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import io.grpc.BindableService;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.generator.FreePorts;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.transport.TlsCredential;

/** Expired certificates, a stopped orderer and an outdated release, on real processes. */
class MaintenanceTest {
  private static final List<String> ORGANIZATIONS = List.of("trader1", "warehouse1", "bank1");

  @Test
  void networkResumesAfterExpiryAndANewPeerGetsTheSameFlags(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root.resolve("cluster"))) {
      cluster.startCluster("--orgs", "3", "--ordering", "raft").assertSuccess();
      cluster.invokeGrain("bank1", "open_account owner=trader1 account=main").assertSuccess();
      LocalCluster processes = cluster.getProcesses();
      List<String> nodeNames = processes.listNodeNames();

      cluster.runCommand("member renew --as bank1 --days 59").assertSuccess();
      assertThat(cluster.runCommand("cluster status").assertSuccess().output())
          .contains("the TLS certificate expires at");

      processes.stopNodes(nodeNames);
      for (String name : nodeNames) {
        expireCertificate(cluster.getDirectory(), name);
      }
      processes.startNodes(nodeNames);
      assertThat(processes.fetchStatus())
          .allSatisfy(
              report -> {
                assertThat(report.state()).isEqualTo(NodeReport.State.RECOVERING);
                assertThat(report.details().path("certificate_warning").asText())
                    .contains("expired at", "member renew");
              });
      ORGANIZATIONS.forEach(
          name -> cluster.runCommand("member renew --as " + name).assertSuccess());
      processes.waitUntilReady(nodeNames, TestCluster.TIMEOUT, _ -> {});
      cluster
          .invokeGrain("bank1", "deposit_cash owner=trader1 account=main amount=1")
          .assertSuccess();
      assertThat(cluster.getDirectory().getNode("orderer1").getLogDirectory().resolve("node.log"))
          .content()
          .contains("the TLS certificate expired at");

      submitNewNode(cluster, root.resolve("peer"), "--peer bank1-peer2").assertSuccess();
      processes.stopNodes(List.of("orderer1"));
      submitNewNode(cluster, root.resolve("orderer"), "--replace orderer3 --orderer orderer4")
          .assertFailure("would lose the quorum", "[orderer1] are not ready");
      processes.stopNodes(nodeNames);
      cluster.startCluster().assertSuccess();
      assertThat(processes.listNodeNames()).contains("bank1-peer2");
      cluster.assertConsistent();
    }
  }

  @Test
  void memberWorksAfterAnotherSubmitsTheReplacementOfItsLostRoot(@TempDir Path root)
      throws Exception {
    String workload =
        Files.writeString(
                root.resolve("workload.yaml"),
                "key_count: 5000\naccount_count: 100\nclient_count: 20\nphases: [{duration_s: 1, rate: 20}]")
            .toString();
    String file = root.resolve("change").toString();
    try (var cluster = new TestCluster(root.resolve("cluster"))) {
      cluster.startCluster("--orgs", "3", "--workload", workload).assertSuccess();
      Path authorityFile =
          cluster.getDirectory().getOrganizationPath("bank1").resolve("keys/tls-ca.pem");
      Files.delete(authorityFile);
      assertThat(
              cluster
                  .runCommand("config propose rotate-keys --tls-root --as bank1 --out", file)
                  .assertSuccess()
                  .error())
          .contains(authorityFile + " is absent");
      cluster
          .runCommand("config propose retire-tls-roots bank1 --as bank1 --amend --out", file)
          .assertSuccess();
      ORGANIZATIONS.forEach(
          name -> cluster.runCommand("config sign --as " + name, file).assertSuccess());
      cluster.runCommand("config submit --as trader1", file).assertSuccess();
      // Until it notices that it is cut off, this peer would report the old configuration.
      cluster.getProcesses().stopNodes(List.of("bank1-peer1"));

      cluster.runCommand("member sync --as bank1").assertSuccess();

      assertThat(authorityFile).exists();
      cluster.startCluster().assertSuccess();
      cluster.runCommand("bench --as bank1 --workload", workload).assertSuccess();
    }
  }

  private static void expireCertificate(ClusterDirectory cluster, String nodeName)
      throws IOException {
    Path file = cluster.getNode(nodeName).getCredentialFile();
    cluster
        .loadOrganization(TlsCredential.read(file).getOrganizationName())
        .loadCertificateAuthority()
        .renewCredential(
            TlsCredential.read(file), Instant.now().minus(Duration.ofDays(2)), Duration.ofDays(1))
        .write(file);
  }

  private static CommandResult submitNewNode(TestCluster cluster, Path file, String node)
      throws IOException {
    cluster
        .runCommand(
            "config propose add-node --as bank1 --set memory_budget_mib=768 "
                + node
                + "=127.0.0.1:"
                + FreePorts.findRange(2),
            "--out",
            file.toString())
        .assertSuccess();
    ORGANIZATIONS.forEach(
        name -> cluster.runCommand("config sign --as " + name, file.toString()).assertSuccess());
    return cluster.runCommand("config submit --as bank1", file.toString());
  }

  /** The test plays an orderer of a later release. */
  @Test
  void peerHaltsAtAnUnknownRulesVersion(@TempDir Path root) throws Exception {
    ClusterDirectory directory =
        NetworkGenerator.generate(
            root,
            new NetworkSpecification()
                .setOrganizationCount(1)
                .setPeersPerOrganization(1)
                .setOrdererCount(1)
                .setNodeSetting("memory_budget_mib", "768"));
    NetworkConfiguration genesis = directory.loadGenesisConfiguration();
    Block block = createRulesVersionBlock(directory, genesis);
    BindableService delivery =
        new DeliveryServiceGrpc.DeliveryServiceImplBase() {
          @Override
          public void deliver(DeliverRequest request, StreamObserver<Block> responses) {
            responses.onNext(block);
          }
        };
    try (var cluster = new TestCluster(root);
        NodeContext orderer = NodeContext.open(directory.getNode("orderer1"))) {
      var _ = orderer.startServer(List.of(delivery));
      LocalCluster processes = cluster.getProcesses();
      List<String> peerNames = List.of(genesis.getPeers().getFirst().getName());
      try {
        assertThatThrownBy(
                () -> {
                  processes.startNodes(peerNames);
                  processes.waitUntilReady(peerNames, TestCluster.TIMEOUT, _ -> {});
                })
            .hasMessageContainingAll(
                "exited with code 70",
                "rules_version of configuration 1 is 1000",
                "upgrade Wuhollow");
      } finally {
        // This process holds the orderer's lock, and the cluster kills whichever process does.
        orderer.close();
      }
    }
  }

  private static Block createRulesVersionBlock(
      ClusterDirectory directory, NetworkConfiguration genesis) throws IOException {
    ByteString update =
        UpdateRules.createUpdate(
                genesis, genesis.getMessage().toBuilder().setRulesVersion(1000).build())
            .toByteString();
    ByteString payload =
        SignedConfigurationUpdate.newBuilder()
            .setUpdate(update)
            .addApprovals(
                UpdateRules.createApproval(
                    genesis.getNetworkId(),
                    update,
                    1,
                    directory.loadOrganization(genesis.getOrganizationName(1)).loadAdminKey()))
            .build()
            .toByteString();
    ByteString header =
        new BlockHeader(
                BlockHeader.Kind.CONFIGURATION,
                1,
                0,
                0,
                genesis.getNetworkId(),
                List.of(BlockHeader.computePayloadDigest(payload)),
                ByteString.EMPTY)
            .encode();
    return Block.newBuilder()
        .addPayloads(payload)
        .setSignedHeader(
            SignedHeader.newBuilder()
                .setHeader(header)
                .addSignatures(
                    BlockVerifier.signHeader(
                        genesis.getNetworkId(),
                        BlockHeader.computeHash(header),
                        1,
                        directory.getNode("orderer1").loadSigningKey())))
        .build();
  }
}
