package org.wuhollow.governance;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.Release;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.ConfigurationUpdate;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.NodeRelease;
import org.wuhollow.transport.Transport;

/**
 * The releases of all nodes, compared with an update that raises the rules version. Orderers keep a
 * submitted update until it is ordered, so one that too few of them accept would take effect
 * whenever the next member upgrades. It must therefore be refused before any orderer has it.
 *
 * @param current the configuration that {@code update} replaces
 */
record ActivationCheck(
    NetworkConfiguration current, ConfigurationUpdate update, List<NodeRelease> nodes) {
  private static final Duration PROBE_TIMEOUT = Duration.ofSeconds(10);

  static boolean isActivation(NetworkConfiguration current, ConfigurationUpdate update) {
    return update.getConfiguration().getRulesVersion() > current.getRulesVersion();
  }

  static ActivationCheck probeNodes(
      Member member, NetworkConfiguration current, ConfigurationUpdate update) throws IOException {
    try (Transport transport = member.organization().openTransport(() -> current)) {
      return new ActivationCheck(
          current, update, NodeRelease.fetchReleases(transport, PROBE_TIMEOUT));
    }
  }

  /** Throws if the update would stop a node that it does not leave behind, or cannot be ordered. */
  void requireUpgradedNodes() throws ActivationRefusedException {
    List<String> outdated = new ArrayList<>();
    for (NodeRelease node : nodes) {
      if (!isUpgraded(node) && !node.isStopped() && !isLeftBehind(node.node())) {
        Release release = node.release();
        outdated.add(
            "%s (%s)".formatted(getName(node), release == null ? "no answer" : release.name()));
      }
    }
    if (!outdated.isEmpty()) {
      throw createRefusal(
          "would stop %s; upgrade these nodes first, or name them in --leave-behind of 'wuhollow config propose'"
              .formatted(String.join(", ", outdated)));
    }
    requireOrderingQuorum();
  }

  private void requireOrderingQuorum() throws ActivationRefusedException {
    List<NodeRelease> others = streamOrderers().filter(node -> !isUpgraded(node)).toList();
    if (listUpgradedOrderers().size() < current.getOrdererQuorum()) {
      throw createRefusal(
          String.format(
              Locale.ROOT,
              "needs %d orderers that implement it; upgrade or start enough of %s",
              current.getOrdererQuorum(),
              others.stream().map(ActivationCheck::getName).toList()));
    }
    // Raft never replaces a leader that runs but does not propose the update.
    List<String> possibleLeaders =
        others.stream()
            .filter(node -> node.release() != null)
            .map(ActivationCheck::getName)
            .toList();
    if (current.getMessage().getOrderingPlugin().equals(NetworkConfiguration.RAFT)
        && !possibleLeaders.isEmpty()) {
      throw createRefusal(
          "cannot be ordered while one of %s can be the raft leader; upgrade, stop or remove these orderers first"
              .formatted(possibleLeaders));
    }
  }

  List<NodeDefinition> listUpgradedOrderers() {
    return streamOrderers().filter(this::isUpgraded).map(NodeRelease::node).toList();
  }

  /** Returns a warning for each node that cannot be asked for its release. */
  List<String> listWarnings() {
    return nodes.stream()
        .filter(node -> node.isStopped() && !isLeftBehind(node.node()))
        .map(
            node ->
                String.format(
                    Locale.ROOT,
                    "%s is stopped or starting; after this update it needs a release with rules version %d",
                    getName(node),
                    getRulesVersion()))
        .toList();
  }

  private Stream<NodeRelease> streamOrderers() {
    return nodes.stream().filter(node -> current.findOrderer(node.node().getId()) != null);
  }

  private boolean isUpgraded(NodeRelease node) {
    Release release = node.release();
    return release != null && release.canValidate(getRulesVersion());
  }

  /** An update that removes a node also stops it explicitly. */
  private boolean isLeftBehind(NodeDefinition node) {
    Configuration next = update.getConfiguration();
    return update.getLeftBehindNodeIdsList().contains(node.getId())
        || Stream.concat(next.getOrderersList().stream(), next.getPeersList().stream())
            .noneMatch(remaining -> remaining.getId() == node.getId());
  }

  private int getRulesVersion() {
    return update.getConfiguration().getRulesVersion();
  }

  ActivationRefusedException createRefusal(String reason) {
    return new ActivationRefusedException("rules version " + getRulesVersion() + " " + reason);
  }

  private static String getName(NodeRelease node) {
    return node.node().getName();
  }
}
