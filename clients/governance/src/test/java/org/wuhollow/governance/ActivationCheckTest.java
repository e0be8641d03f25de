package org.wuhollow.governance;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.Release;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.NodeRelease;

@ParameterizedClass
@ValueSource(ints = {3, 4})
final class ActivationCheckTest {
  private record Answer(Release release, boolean isStopped) {
    NodeRelease toNodeRelease(NodeDefinition node) {
      return new NodeRelease(node, release, isStopped);
    }
  }

  private static final Answer UPGRADED = new Answer(Release.CURRENT, false);
  private static final Answer OUTDATED = new Answer(Release.UNREPORTED, false);
  private static final Answer SILENT = new Answer(null, false);
  private static final Answer STOPPED = new Answer(null, true);

  @Parameter private int rulesVersion;
  @TempDir private Path directory;
  private ClusterDirectory cluster;
  private NetworkConfiguration current;
  private Configuration next;

  @Test
  void namesOutdatedAndSilentNodesUnlessTheyAreLeftBehind() throws IOException {
    createNetwork("bft");
    var answers = Map.of("bank1-peer1", OUTDATED, "trader1-peer1", SILENT, getOrderer(0), OUTDATED);

    assertThatThrownBy(createCheck(answers, getOrderer(0))::requireUpgradedNodes)
        .hasMessageContainingAll("bank1-peer1 (0.3.0)", "trader1-peer1 (no answer)")
        .hasMessageNotContaining(getOrderer(0));
    assertThatCode(
            createCheck(answers, answers.keySet().toArray(String[]::new))::requireUpgradedNodes)
        .doesNotThrowAnyException();
  }

  @Test
  void stoppedNodeOnlyCausesAWarning() throws IOException {
    createNetwork("bft");
    ActivationCheck check = createCheck(Map.of("bank1-peer1", STOPPED));

    check.requireUpgradedNodes();

    assertThat(check.listWarnings()).singleElement().asString().contains("bank1-peer1 is stopped");
  }

  @Test
  void upgradedOrderersMustBeAQuorum() throws IOException {
    createNetwork("bft");
    var answers = Map.of(getOrderer(0), OUTDATED, getOrderer(1), STOPPED);

    assertThatThrownBy(createCheck(answers, getOrderer(0))::requireUpgradedNodes)
        .hasMessageContainingAll("needs 3 orderers", getOrderer(0), getOrderer(1));
  }

  @Test
  void runningRaftOrdererCannotBeLeftBehind() throws IOException {
    createNetwork("raft");

    assertThatThrownBy(
            createCheck(Map.of(getOrderer(0), OUTDATED), getOrderer(0))::requireUpgradedNodes)
        .hasMessageContainingAll("raft leader", getOrderer(0));
    assertThatCode(createCheck(Map.of(getOrderer(0), STOPPED))::requireUpgradedNodes)
        .doesNotThrowAnyException();
  }

  @Test
  void probeDistinguishesAPausedNodeFromAStoppedOne() throws IOException {
    createNetwork("bft");
    try (var _ = new ServerSocket(cluster.getNode("trader1-peer1").loadSettings().listenPort())) {
      ActivationCheck check =
          ActivationCheck.probeNodes(
              Member.of(cluster.loadOrganization("bank1")),
              current,
              UpdateRules.createUpdate(current, next));

      assertThat(check.nodes())
          .filteredOn(node -> !node.isStopped())
          .map(node -> node.node().getName())
          .containsExactly("trader1-peer1");
    }
  }

  @Test
  void approvalsCoverTheNodesThatAreLeftBehind() throws IOException {
    createNetwork("bft");
    UpdateProposal proposal = UpdateProposal.create(current, next, List.of("bank1-peer1"));

    assertThat(proposal.getHash()).isNotEqualTo(UpdateProposal.create(current, next).getHash());
    assertThat(UpdateProposal.decode(proposal.encode(), "the file").formatDifference())
        .anyMatch(line -> line.contains("bank1-peer1 is left behind"));
    assertThatThrownBy(() -> UpdateProposal.create(current, next, List.of("unknown-peer")))
        .hasMessageContaining("unknown-peer");
  }

  private void createNetwork(String plugin) throws IOException {
    cluster =
        NetworkGenerator.generate(
            directory,
            new NetworkSpecification()
                .setOrganizationCount(4)
                .setOrdererCount(4)
                .setOrderingPlugin(plugin));
    Genesis.Builder genesis = cluster.loadGenesisConfiguration().getGenesis().toBuilder();
    genesis.getConfigurationBuilder().setContracts(0, ConfigurationDefaults.IDENTITY_CONTRACT);
    next = genesis.getConfiguration();
    genesis.getConfigurationBuilder().setRulesVersion(rulesVersion);
    current = NetworkConfiguration.fromGenesis(genesis.build().toByteString());
  }

  private String getOrderer(int index) {
    return current.getOrderers().get(index).getName();
  }

  private ActivationCheck createCheck(Map<String, Answer> answersByName, String... leftBehindNames)
      throws IOException {
    return new ActivationCheck(
        current,
        UpdateRules.parseUpdate(
            UpdateProposal.create(current, next, List.of(leftBehindNames)).updateBytes()),
        current.listAllNodes().stream()
            .map(node -> answersByName.getOrDefault(node.getName(), UPGRADED).toNodeRelease(node))
            .toList());
  }
}
