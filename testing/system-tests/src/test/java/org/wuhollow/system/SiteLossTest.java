package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.generator.FreePorts;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Three sites lose power in turn, so one loss includes the leader and one the bank's first peer.
 */
class SiteLossTest {
  private static final List<String> SITES = List.of("east", "north", "west");
  private static final int PROCESS_COUNT = 9;
  private static final String ACCOUNT = "owner=trader1 account=main";

  @Test
  void depositsCommitExactlyOnceWhileEachSiteIsSilentAndReturnsCold(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    Path hosts =
        Files.write(
            root.resolve("hosts"), SITES.stream().map(site -> "127.0.0.1 " + site).toList());
    try (var cluster = new TestCluster(root.resolve("cluster"))) {
      cluster
          .runCommand(
              "cluster init --place-by-site --ordering raft --orgs 3 --peers-per-org 2"
                  + " --set memory_budget_mib=768 --base-port "
                  + FreePorts.findRange(2 * PROCESS_COUNT),
              "--hosts",
              hosts.toString())
          .assertSuccess();
      cluster.getProcesses().startAll(TestCluster.TIMEOUT, _ -> {});
      cluster.invokeGrain("bank1", "open_account " + ACCOUNT).assertSuccess();
      cluster.runCommand("identity enroll teller --roles bank --as bank1").assertSuccess();

      long depositCount;
      try (var load =
          new DepositLoad(
              cluster.getDirectory().getOrganizationPath("bank1"),
              root.resolve("client"),
              "trader1")) {
        load.assertProgress("start");
        for (String site : SITES) {
          cutAndRestorePower(cluster, site, load);
        }
        depositCount = load.stopLoad();
      }

      cluster.assertConsistent();
      assertThat(
              cluster
                  .queryGrain("trader1", "get_account bank=bank1 " + ACCOUNT)
                  .assertSuccess()
                  .output())
          .contains("\"" + depositCount + ".00\"");
    }
  }

  /** A stopped process resets no connection, like a host without power. */
  private static void cutAndRestorePower(TestCluster cluster, String site, DepositLoad load)
      throws Exception {
    NetworkConfiguration genesis = cluster.getDirectory().loadGenesisConfiguration();
    List<String> names =
        genesis.listAllNodes().stream()
            .filter(node -> node.getSite().equals(site))
            .map(NodeDefinition::getName)
            .toList();
    assertThat(names).hasSizeGreaterThan(1);
    for (String name : names) {
      cluster.signalNode(name, "STOP");
    }
    load.assertProgress("loss of " + site);
    cluster.getProcesses().killNodes(names);
    cluster.getProcesses().startNodes(names);
    cluster.getProcesses().waitUntilReady(names, TestCluster.TIMEOUT, _ -> {});
    load.assertProgress("return of " + site);
  }
}
