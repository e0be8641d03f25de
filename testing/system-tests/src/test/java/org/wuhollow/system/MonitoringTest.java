package org.wuhollow.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.MatchResult;
import java.util.regex.Pattern;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.chaos.node.ChaosNodeMain;
import org.wuhollow.cli.cluster.NodeLauncher;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.TlsCredential;

/** Checks {@code doctor}, and the files in deploy/, against a cluster of real processes. */
@SuppressWarnings("NullAway.Init") // JUnit initializes the fields.
final class MonitoringTest {
  private static final String PEER = "bank1-peer1";

  /** Every selector in the rules and the dashboard starts with the job label. */
  private static final Pattern SELECTOR = Pattern.compile("(\\w+)\\{job=\"wuhollow\"([^}]*)}");

  private static final Pattern LABEL_EQUALITY = Pattern.compile("\\w+=\"[^\"]*\"");

  @TempDir private static Path directory;
  private static TestCluster cluster;

  @BeforeAll
  static void startCluster() {
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.startCluster("--orgs", "3", "--ordering", "raft").assertSuccess();
  }

  @AfterAll
  static void stopCluster() {
    cluster.close();
  }

  @Test
  void nodesExportEverySeriesThatTheRulesAndTheDashboardSelect() throws Exception {
    List<String> samples = new ArrayList<>(List.of("up 1"));
    for (NodeReport node : cluster.getProcesses().fetchStatus()) {
      try (InputStream body =
          URI.create(node.metricsUrl()).toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
        samples.addAll(new String(body.readAllBytes(), UTF_8).lines().toList());
      }
    }
    for (String file : List.of("prometheus/alerts.yml", "grafana/dashboard.json")) {
      String text = Files.readString(Path.of("../../deploy", file)).replace("\\\"", "\"");
      List<MatchResult> selectors = SELECTOR.matcher(text).results().toList();
      assertThat(selectors).hasSizeGreaterThan(10);
      for (MatchResult selector : selectors) {
        List<String> labels =
            LABEL_EQUALITY.matcher(selector.group(2)).results().map(MatchResult::group).toList();
        Pattern name = Pattern.compile(selector.group(1) + "[{ ].*");
        assertThat(
                samples.stream()
                    .anyMatch(
                        line ->
                            name.matcher(line).matches()
                                && labels.stream().allMatch(line::contains)))
            .as("a node exports %s, which %s selects", selector.group(), file)
            .isTrue();
      }
    }
  }

  @Test
  void doctorPassesAHealthyClusterAndWarnsOfAFillingDisk() throws Exception {
    Path path = cluster.getDirectory().path();
    assertThat(runDoctor(path, "--min-free-percent=0")).noneMatch(line -> line.startsWith("error"));
    assertThat(runDoctor(path)).anyMatch(line -> line.startsWith("ok " + PEER + " port"));
    assertThat(runDoctor(path, "--min-free-percent=100"))
        .anyMatch(line -> line.matches("warning .* disk .*GiB free.*"));
  }

  @Test
  void doctorNamesAnUnreachablePortAndClockSkew() throws Exception {
    Path path = cluster.getDirectory().getOrganizationPath("trader1");
    try {
      cluster.getProcesses().stopNodes(List.of(PEER));
      assertThat(runDoctor(path))
          .anyMatch(
              line ->
                  line.startsWith("error " + PEER + " port")
                      && line.contains(getPeer().getPort() + " is unreachable"));
      assertThat(cluster.runCommand("doctor").exitCode()).isOne();

      Process skewedPeer = startPeerWithClockOffset(240_000);
      cluster.getProcesses().waitUntilReady(List.of(PEER), TestCluster.TIMEOUT, _ -> {});
      assertThat(runDoctor(path))
          .anyMatch(line -> line.matches("error " + PEER + " clock .* s ahead of .*"));
      skewedPeer.getOutputStream().close();
    } finally {
      cluster.getProcesses().stopNodes(List.of(PEER));
      cluster.startCluster().assertSuccess();
    }
  }

  /** The peer runs until its standard input is closed. */
  private Process startPeerWithClockOffset(long offsetMs) throws IOException, InterruptedException {
    NodeDirectory node = cluster.getDirectory().getNode(PEER);
    Process process =
        new NodeLauncher(cluster.getProcesses().listNodeNames().size())
            .createProcessBuilder(
                node,
                List.of("-Dwuhollow.clockOffsetMs=" + offsetMs),
                List.of(ChaosNodeMain.class.getName(), node.path().toString()))
            .redirectOutput(ProcessBuilder.Redirect.DISCARD)
            .start();
    while (cluster.getProcesses().findPid(PEER).isEmpty()) {
      assertThat(process.waitFor(Duration.ofMillis(100))).as("whether the peer exited").isFalse();
    }
    return process;
  }

  @Test
  void doctorNamesAnExpiringAndAnExpiredCertificate() throws Exception {
    Path path = cluster.getDirectory().getOrganizationPath("trader1");
    try {
      issuePeerCertificate(Instant.now(), Duration.ofDays(10));
      assertThat(runDoctor(path))
          .anyMatch(line -> line.startsWith("warning " + PEER + " certificate"));
      issuePeerCertificate(Instant.now().minus(Duration.ofDays(2)), Duration.ofDays(1));
      assertThat(runDoctor(path))
          .anyMatch(line -> line.startsWith("error " + PEER + " certificate"));
      assertThat(runDoctor(cluster.getDirectory().getNode(PEER).path()))
          .anyMatch(line -> line.contains("certificate expired at"));
    } finally {
      issuePeerCertificate(Instant.now(), Duration.ofDays(700));
    }
  }

  @Test
  void doctorNamesTheGenesisOfAnotherNetwork() throws Exception {
    var other = new ClusterDirectory(directory.resolve("other"));
    NetworkConfiguration configuration = cluster.getDirectory().loadGenesisConfiguration();
    Path hostsFile =
        Files.write(
            directory.resolve("hosts.txt"),
            Stream.concat(configuration.getOrderers().stream(), configuration.getPeers().stream())
                .map(node -> node.getHost() + ":" + node.getPort())
                .toList());
    CommandResult.runCommand(
            List.of(
                "cluster",
                "init",
                "--orgs=3",
                "--ordering=raft",
                "--hosts=" + hostsFile,
                "--dir=" + other.path()))
        .assertSuccess();
    assertThat(runDoctor(other.getOrganizationPath("trader1")))
        .anyMatch(line -> line.startsWith("error orderer1 genesis"));

    NodeDirectory node = other.getNode(PEER);
    Files.delete(node.path().resolve("genesis.bin"));
    Files.copy(
        cluster.getDirectory().path().resolve("genesis.bin"), node.path().resolve("genesis.bin"));
    assertThat(runDoctor(node.path()))
        .anyMatch(
            line ->
                line.startsWith("error " + node.path() + " genesis")
                    && line.contains("holds no signature"));
  }

  @Test
  void doctorNamesANodeWithTheSameKeysAndAnotherGenesis() throws Exception {
    OrganizationDirectory original = cluster.getDirectory().loadOrganization("trader1");
    Path copy = Files.createDirectories(directory.resolve("copy/keys")).getParent();
    Files.copy(original.getCredentialFile(), copy.resolve("keys/tls.pem"));
    var genesis = original.loadGenesisConfiguration().getGenesis().toBuilder();
    genesis.getConfigurationBuilder().getLimitsBuilder().setBlockTimeoutMs(777);
    Files.write(copy.resolve("genesis.bin"), genesis.build().toByteArray());
    assertThat(runDoctor(copy))
        .anyMatch(
            line -> line.startsWith("error " + PEER + " genesis the node has the genesis of"));
  }

  private static NodeDefinition getPeer() {
    try {
      NetworkConfiguration configuration = cluster.getDirectory().loadGenesisConfiguration();
      return configuration.getPeers().stream()
          .filter(node -> node.getName().equals(PEER))
          .findFirst()
          .orElseThrow();
    } catch (IOException e) {
      throw new AssertionError(e);
    }
  }

  private static void issuePeerCertificate(Instant start, Duration validity) throws IOException {
    Path file = cluster.getDirectory().getNode(PEER).getCredentialFile();
    cluster
        .getDirectory()
        .loadOrganization("bank1")
        .loadCertificateAuthority()
        .renewCredential(TlsCredential.read(file), start, validity)
        .write(file);
  }

  /** Returns each finding as "severity subject check message". */
  private static List<String> runDoctor(Path path, String... options) throws IOException {
    List<String> arguments =
        new ArrayList<>(List.of("doctor", "--json", "--timeout-s=120", "--dir=" + path));
    arguments.addAll(List.of(options));
    CommandResult result = CommandResult.runCommand(arguments);
    assertThat(result.error()).isEmpty();
    List<String> lines = new ArrayList<>();
    for (JsonNode finding : result.parseJson().path("findings")) {
      lines.add(String.join(" ", finding.valueStream().map(JsonNode::asText).toList()));
    }
    return lines;
  }
}
