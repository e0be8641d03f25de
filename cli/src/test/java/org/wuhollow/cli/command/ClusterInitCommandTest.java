package org.wuhollow.cli.command;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.PrintWriter;
import java.io.StringWriter;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.stream.Collectors;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.cli.doctor.Finding;
import org.wuhollow.cli.doctor.PlacementDoctor;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.NodeSettings;
import org.wuhollow.protocol.NodeDefinition;

class ClusterInitCommandTest {
  @TempDir Path directory;
  private final StringWriter error = new StringWriter();

  @Test
  void nodesTakeTheHostsInTurn() throws IOException {
    assertThat(runInit("a.example east # first\n\nb.example:9000\n", "--orderers=1")).isZero();

    var cluster = new ClusterDirectory(directory.resolve("cluster"));
    NetworkConfiguration configuration = cluster.loadGenesisConfiguration();
    assertThat(configuration.getOrderers().getFirst().getSite()).isEqualTo("east");
    assertThat(configuration.getPeers())
        .map(peer -> peer.getHost() + ":" + peer.getPort())
        .containsExactly("b.example:9000", "a.example:7052", "b.example:9002", "a.example:7054");
    NodeSettings settings = cluster.getNode("orderer1").loadSettings();
    assertThat(settings.listenHost()).isEqualTo("0.0.0.0");
    assertThat(settings.monitoringHost()).isEqualTo("127.0.0.1");
    assertThat(configuration.findContract("grain")).isNotNull();
  }

  @ParameterizedTest
  @CsvSource({"bft, 14, 4, 7, 4", "raft, 14, 4, 7, 4", "bft, 4, 2, 4, 4", "raft, 6, 3, 3, 3"})
  void placementBySiteSurvivesEachSite(
      String plugin, int organizationCount, int peerCount, int ordererCount, int siteCount)
      throws IOException {
    int hostsPerSite = Math.ceilDiv(organizationCount * peerCount + ordererCount, siteCount) + 2;
    String hosts =
        IntStream.range(0, hostsPerSite * siteCount)
            .mapToObj(index -> "host" + index + " dc" + index / hostsPerSite)
            .collect(Collectors.joining("\n"));

    assertThat(
            runInit(
                hosts,
                "--place-by-site",
                "--ordering=" + plugin,
                "--orgs=" + organizationCount,
                "--peers-per-org=" + peerCount,
                "--orderers=" + ordererCount))
        .isZero();

    NetworkConfiguration genesis =
        new ClusterDirectory(directory.resolve("cluster")).loadGenesisConfiguration();
    assertThat(PlacementDoctor.checkPlacement(genesis))
        .hasSize(siteCount)
        .allMatch(finding -> finding.severity() == Finding.Severity.OK);
    assertThat(genesis.listAllNodes()).map(NodeDefinition::getHost).doesNotHaveDuplicates();
    assertThat(error.toString()).doesNotContain("warning");
  }

  @Test
  void eachDependencyOnASiteIsNamed() throws IOException {
    // Four orderers, and then two peers of trader1, warehouse1, bank1 and shipper1.
    String hosts =
        Stream.of("a", "a", "b", "c", "a", "b", "b", "b", "b", "c", "c", "a")
            .map(site -> site + ".example " + site)
            .collect(Collectors.joining("\n"));

    assertThat(runInit(hosts, "--peers-per-org=2")).isZero();

    assertThat(error.toString().lines().filter(line -> line.startsWith("warning")))
        .satisfiesExactly(
            line -> assertThat(line).contains("site a", "2 of 4 orderers", "a quorum is 3"),
            line -> assertThat(line).contains("site b", "needs warehouse1;"),
            line -> assertThat(line).contains("site b", "markers of orderer2,"));
  }

  @Test
  void networkOnOneHostGetsNoPlacementWarning() throws IOException {
    assertThat(runInit("a.example", "--orgs=4")).isZero();

    assertThat(error.toString()).doesNotContain("placement");
  }

  @Test
  void threeOrganizationsGetOneBftOrdererAndANotice() throws IOException {
    assertThat(runInit("a.example", "--orgs=3")).isZero();
    var cluster = new ClusterDirectory(directory.resolve("cluster"));
    assertThat(cluster.loadGenesisConfiguration().getOrderers()).hasSize(1);
    assertThat(error.toString()).contains("tolerates no fault", "--ordering raft");
  }

  @ParameterizedTest
  @CsvSource({
    "'', --orgs=4, names no host, 1",
    "a b c, --orgs=4, hosts:1: expected HOST, 1",
    "a:65535, --orgs=4, port 65535, 1",
    "'a:7000\nA:7001', --orgs=4, both need a:7001, 1",
    "'a east\nb', --place-by-site, has no SITE, 1",
    "'a east\nb east', --place-by-site, at least 2 sites, 2",
    "a, --orgs=2, --orgs is 2, 2",
    "a, --orderers=0, --orderers is 0, 2",
    "a, --ordering=paxos, paxos, 2",
    "a, --set=colour=red, colour, 2",
    "a, --set=memory_budget_mib=1, memory_budget_mib is 1, 2"
  })
  void badInputIsNamedAndCreatesNoNetwork(
      String hosts, String option, String expectedMessage, int expectedExitCode)
      throws IOException {
    assertThat(runInit(hosts, option)).isEqualTo(expectedExitCode);

    assertThat(error.toString()).contains(expectedMessage).doesNotContain("\tat ");
    assertThat(directory.resolve("cluster/nodes")).doesNotExist();
  }

  private int runInit(String hosts, String... options) throws IOException {
    Path hostsFile = Files.writeString(directory.resolve("hosts"), hosts);
    return WuhollowCommand.execute(
        new PrintWriter(new StringWriter()),
        new PrintWriter(error, true),
        Stream.concat(
                Stream.of(
                    "cluster",
                    "init",
                    "--dir=" + directory.resolve("cluster"),
                    "--hosts=" + hostsFile),
                Stream.of(options))
            .toArray(String[]::new));
  }
}
