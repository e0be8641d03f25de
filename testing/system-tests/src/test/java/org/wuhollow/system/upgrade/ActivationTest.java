package org.wuhollow.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.cli.cluster.NodeProcess;
import org.wuhollow.system.TestCluster;
import org.wuhollow.transport.UpdatesFile;

final class ActivationTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @ParameterizedTest
  @EnumSource
  void nodesThatAreLeftBehindHaltAndContinueAfterTheirUpgrade(PreviousRelease.Version version)
      throws Exception {
    PreviousRelease previous = PreviousRelease.buildFromHistory(version);
    try (var mixed = new MixedCluster(previous, new TestCluster(directory.resolve("cluster")))) {
      TestCluster cluster = mixed.current();
      mixed.startWithPreviousRelease("--ordering bft --orgs 4 --orderers 4 --peers-per-org 1");
      List<String> outdatedNames = List.of(cluster.findLeader(), "warehouse1-peer1");
      List<String> upgradedNames = new ArrayList<>(cluster.getDirectory().listNodeNames());
      upgradedNames.removeAll(outdatedNames);
      mixed.upgradeNodes(upgradedNames);
      assertThat(cluster.startCluster().assertSuccess().error())
          .contains("not activated yet", "warehouse1-peer1 (" + version.releaseName + ")");

      String enrollment = "identity enroll clerk --roles bank --amount-limit 5 --as bank1";
      if (version == PreviousRelease.Version.RELEASE_0_3) {
        cluster.runCommand(enrollment).assertFailure("earlier peers would not enforce them");
        cluster
            .runCommand("token revoke --foreign --as bank1 0123456789abcdef")
            .assertUnsettled("gateway of release 0.3.0");
      }

      Path proposal = directory.resolve("rules");
      assertThat(
              mixed
                  .proposeChange(
                      "bank1",
                      proposal,
                      "upgrade --leave-behind " + String.join(",", outdatedNames))
                  .assertSuccess()
                  .output())
          .contains("warehouse1-peer1 is left behind");
      mixed.signProposal(proposal);
      assertRefusedWithoutQuorum(mixed, proposal, upgradedNames);
      mixed.submitProposal(proposal).assertSuccess();
      cluster.invokeGrain("bank1", "open_account owner=trader1 account=main").assertSuccess();
      for (String name : outdatedNames) {
        assertHalts(cluster, name, version.rulesVersion);
      }

      // Only a network of 0.3.0 has steps left after the activation.
      assertThat(cluster.startCluster().assertSuccess().error().contains("Upgraded the network"))
          .isEqualTo(version == PreviousRelease.Version.RELEASE_0_3);
      cluster
          .invokeGrain("warehouse1", "register_site site=ames location=Iowa license=L1")
          .assertSuccess();
      cluster
          .invokeGrain("bank1", "deposit_cash owner=trader1 account=main amount=1")
          .assertSuccess();
      cluster.runCommand("token revoke --foreign --as bank1 0123456789abcdef").assertSuccess();
      cluster.runCommand(enrollment).assertSuccess();
      // Only the member that submits an update is sure to have it in its directory.
      Files.deleteIfExists(
          cluster.getDirectory().getOrganizationPath("trader1").resolve(UpdatesFile.FILE_NAME));
      cluster.runCommand("identity enroll farmer --customer F1 --as trader1").assertSuccess();
      cluster
          .invokeGrain(
              "bank1", "deposit_cash owner=trader1 account=main amount=6", "--identity", "clerk")
          .assertInvalidRequest("exceeds amount_limit 5");
      assertThat(cluster.runCommand("config show --as bank1").assertSuccess().output())
          .containsPattern("contract grain: .*version 5");
      assertEarlierBalanceContinues(cluster);
      cluster.assertConsistent();
    }
  }

  /** In a network of 0.4.0, the first deposit is secret. */
  private static void assertEarlierBalanceContinues(TestCluster cluster) throws Exception {
    cluster
        .invokeGrain("bank1", "deposit_cash owner=trader1 account=earlier amount=2")
        .assertSuccess();
    assertThat(cluster.runCommand("report grain accounts --as bank1").assertSuccess().output())
        .containsPattern("\"earlier\",\\s+\"balance\" : \"9\\.25\"");
  }

  /** An orderer would keep the update, and order it at the stopped one's return. */
  private static void assertRefusedWithoutQuorum(
      MixedCluster mixed, Path proposal, List<String> upgradedNames) throws Exception {
    TestCluster cluster = mixed.current();
    String orderer =
        upgradedNames.stream().filter(name -> name.contains("orderer")).findFirst().orElseThrow();
    cluster.runCommand("cluster stop", orderer).assertSuccess();
    mixed.submitProposal(proposal).assertFailure("needs 3 orderers", orderer);

    cluster.startCluster("--no-activation").assertSuccess();
    cluster.invokeGrain("bank1", "open_account owner=trader1 account=earlier").assertSuccess();
    cluster
        .invokeGrain("bank1", "deposit_cash owner=trader1 account=earlier amount=7.25")
        .assertSuccess();
    assertThat(
            cluster
                .runCommand("config show --json --as bank1")
                .parseJson()
                .path("configuration")
                .asText())
        .isEqualTo("0");
  }

  private static void assertHalts(TestCluster cluster, String name, int rulesVersion)
      throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (cluster.getProcesses().findPid(name).isPresent()) {
      assertThat(System.nanoTime() - deadlineNanos).as("%s halts", name).isNegative();
      Thread.sleep(100);
    }
    assertThat(NodeProcess.getLogFile(cluster.getDirectory().getNode(name)))
        .content()
        .contains("this release implements " + rulesVersion + "; upgrade");
  }
}
