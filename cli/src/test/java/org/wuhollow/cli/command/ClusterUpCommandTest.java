package org.wuhollow.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.doctor.DirectoryDoctor;
import org.wuhollow.cli.doctor.Finding;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.governance.ClusterUpgrade;
import org.wuhollow.governance.ConfigurationDraft;
import org.wuhollow.governance.Endpoint;
import org.wuhollow.governance.Member;
import org.wuhollow.governance.NetworkInstaller;
import org.wuhollow.governance.NodeRequest;
import org.wuhollow.governance.UpdateProposal;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeRole;
import org.wuhollow.node.generator.FreePorts;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.TlsCredential;

class ClusterUpCommandTest {
  private static final String REUSED_NAME = "trader1-peer2";

  @Test
  void renewsOnlyTheOldCertificateOfAReusedName(@TempDir Path path) throws IOException {
    ClusterDirectory cluster = createClusterWithReusedName(path);
    // The command then fails before it launches its first node.
    Files.writeString(cluster.getNode("orderer1").getSettingsFile(), "malformed");

    var output = new PrintWriter(new StringWriter());
    WuhollowCommand.execute(output, output, "cluster", "up", "--dir=" + path);

    assertThat(readSubject(cluster, REUSED_NAME)).contains("UID=");
    assertThat(readSubject(cluster, "trader1-peer1")).doesNotContain("UID=");
  }

  @Test
  void doctorReportsOnlyTheOldCertificateOfAReusedName(@TempDir Path path) throws IOException {
    ClusterDirectory cluster = createClusterWithReusedName(path);
    Predicate<Finding> isReuseError =
        finding ->
            finding.severity() == Finding.Severity.ERROR
                && finding.message().matches(".*name of a removed node.*member renew.*restart.*");

    assertThat(DirectoryDoctor.checkNode(cluster.getNode(REUSED_NAME), 0)).anyMatch(isReuseError);
    assertThat(DirectoryDoctor.checkNode(cluster.getNode("trader1-peer1"), 0))
        .noneMatch(isReuseError);

    ClusterUpgrade.renewAmbiguousCertificates(cluster, _ -> {});

    assertThat(DirectoryDoctor.checkNode(cluster.getNode(REUSED_NAME), 0)).noneMatch(isReuseError);
  }

  @Test
  void doctorNamesTheRenewalOfARemoteNodeWithAReusedName(@TempDir Path path) throws IOException {
    ClusterDirectory cluster = createClusterWithReusedName(path);
    var text = new StringWriter();
    var output = new PrintWriter(text);

    try (NodeContext node = NodeContext.open(cluster.getNode(REUSED_NAME));
        var _ = node.startServer(List.of())) {
      WuhollowCommand.execute(
          output,
          output,
          "doctor",
          "--timeout-s=120",
          "--dir=" + cluster.getOrganizationPath("trader1"));
    }

    assertThat(text.toString())
        .containsPattern(REUSED_NAME + ": certificate: .*member renew.*restart");
  }

  private static ClusterDirectory createClusterWithReusedName(Path path) throws IOException {
    var specification =
        new NetworkSpecification()
            .setOrganizationCount(1)
            .setPeersPerOrganization(2)
            .setOrdererCount(1);
    ClusterDirectory cluster = NetworkGenerator.generate(path, specification);
    var member = new Member(cluster.loadOrganization("trader1"), cluster);
    NetworkConfiguration configuration = cluster.loadGenesisConfiguration();
    var draft = new ConfigurationDraft(configuration.getMessage());
    draft.removeNode(REUSED_NAME);
    configuration = applyDraft(configuration, draft, member);
    LocalFileSystem.INSTANCE.deleteRecursively(cluster.getNode(REUSED_NAME).path());
    draft = new ConfigurationDraft(configuration.getMessage());
    draft.addNode(
        "trader1",
        member.createPendingNode(
            new NodeRequest(
                REUSED_NAME,
                NodeRole.PEER,
                Endpoint.parse("127.0.0.1:" + FreePorts.findRange(2)),
                "",
                Map.of())));
    new NetworkInstaller(member).installConfiguration(applyDraft(configuration, draft, member));
    for (String name : cluster.listNodeNames()) {
      // Release 0.2.0 put no signing key into a certificate.
      member
          .organization()
          .loadCertificateAuthority()
          .issueNodeCredential(name, ByteString.EMPTY, Instant.now(), Duration.ofDays(1))
          .write(cluster.getNode(name).getCredentialFile());
    }
    return cluster;
  }

  private static String readSubject(ClusterDirectory cluster, String name) throws IOException {
    return TlsCredential.read(cluster.getNode(name).getCredentialFile())
        .certificate()
        .getSubjectX500Principal()
        .getName();
  }

  private static NetworkConfiguration applyDraft(
      NetworkConfiguration base, ConfigurationDraft draft, Member member) throws IOException {
    return base.applyUpdate(
        UpdateProposal.create(base, draft.build())
            .approve(member.getName(), member.organization().loadAdminKey())
            .toSignedUpdate());
  }
}
