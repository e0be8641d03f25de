package org.wuhollow.system.upgrade;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.function.Function;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Tag;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.node.ResourceStack;
import org.wuhollow.system.CommandResult;
import org.wuhollow.system.TestCluster;

/**
 * Takes a loaded network of the previous release through all steps of docs/reference/upgrade.md.
 */
@Tag("needs-idle-cpu")
abstract class RollingUpgradeScenario {
  private static final Function<List<String>, ProcessBuilder> CURRENT_LAUNCHER =
      BackgroundCommand::createCurrentReleaseBuilder;
  private static final String ACCOUNT_QUERY =
      "/v1/contracts/grain/queries/get_account?bank=bank1&owner=bank1&account=open";
  private static final String COLLATERAL_REPORT = "/v1/contracts/grain/reports/collateral";

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  private final ResourceStack resources = new ResourceStack();
  private PreviousRelease.Version version;
  private MixedCluster mixed;
  private TestCluster cluster;
  private Path workloadFile;

  /** Returns the options of {@code cluster up}, separated by spaces. */
  abstract String getClusterOptions();

  private void startPreviousRelease() throws Exception {
    PreviousRelease previous = PreviousRelease.buildFromHistory(version);
    workloadFile = Files.writeString(directory.resolve("workload.yaml"), BenchLoad.WORKLOAD);
    cluster = new TestCluster(directory.resolve("cluster"));
    mixed = addResource(new MixedCluster(previous, cluster));
    mixed.startWithPreviousRelease(getClusterOptions(), "--workload", workloadFile.toString());
  }

  @AfterEach
  void stopProcesses() {
    resources.close();
  }

  @ParameterizedTest
  @EnumSource
  void upgradesMemberByMemberWithoutRefusingAnOperation(PreviousRelease.Version initialVersion)
      throws Exception {
    version = initialVersion;
    startPreviousRelease();
    Function<List<String>, ProcessBuilder> previousLauncher =
        mixed.previous()::createProcessBuilder;
    BenchLoad oldLoad = startLoad(previousLauncher, 0, "old-load");
    BenchLoad newLoad = startLoad(CURRENT_LAUNCHER, 1, "new-load");
    GatewayProcess oldGateway = startGateway(previousLauncher, "old-gateway");
    GatewayProcess newGateway = startGateway(CURRENT_LAUNCHER, "new-gateway");
    var business = new OpenBusiness(cluster, version.rulesVersion);
    business.beginAll();
    oldLoad.waitForProgress();
    newLoad.waitForProgress();
    Path backup = directory.resolve("backup");
    mixed.backUpWithPreviousRelease("bank1-peer1", backup);
    assertServing(oldGateway, newGateway);

    mixed.upgradeNodes(mixed.listNodeNames("bank1"));
    assertServing(oldGateway, newGateway);
    assertBothReleasesAreShownAndAttest(newGateway);
    mixed.upgradeNodes(mixed.listNodeNames("trader1"));
    String disputeId = business.disputeLoan();
    for (String name : mixed.listMemberNames()) {
      if (!List.of("bank1", "trader1").contains(name)) {
        assertProposalIsRefused(mixed.listNodeNames(name));
        mixed.upgradeNodes(mixed.listNodeNames(name));
      }
    }
    Path rulesProposal = directory.resolve("rules");
    mixed.proposeChange("bank1", rulesProposal, "upgrade").assertSuccess();
    mixed.signProposal(rulesProposal);

    mixed.backUpWithCurrentRelease("bank1-peer1", backup);
    mixed.downgradeNodes(mixed.listNodeNames("bank1"));
    mixed.backUpWithPreviousRelease("bank1-peer1", backup);
    mixed
        .submitProposal(rulesProposal)
        .assertFailure("would stop", "bank1-peer1 (" + version.releaseName + ")");
    assertServing(oldGateway, newGateway);
    mixed.upgradeNodes(mixed.listNodeNames("bank1"));
    assertServing(oldGateway, newGateway);
    mixed.runPreviousCommand("invoke --as bank1 grain " + OpenBusiness.DEPOSIT).assertSuccess();
    oldLoad.stopAndAssertCommitted();
    assertThat(newGateway.fetchPath("/v1/network"))
        .contains("\"rules_version\":" + version.rulesVersion);

    BenchLoad upgradedLoad = startLoad(CURRENT_LAUNCHER, 0, "upgraded-load");
    upgradedLoad.waitForProgress();
    mixed.submitProposal(rulesProposal).assertSuccess();
    assertServing(newGateway);
    assertOldClientsAreTold(oldGateway);
    if (version == PreviousRelease.Version.RELEASE_0_3) {
      activateContracts();
    }
    mixed
        .proposeChange("bank1", directory.resolve("none"), "upgrade")
        .assertInvalidRequest("already active");
    assertServing(newGateway);
    business.completeAll();
    cluster
        .runCommand(
            "proof export --as trader1 --transaction " + disputeId + " --output",
            directory.resolve("dispute-proof").toString())
        .assertSuccess();
    newLoad.stopAndAssertCommitted();
    upgradedLoad.stopAndAssertCommitted();

    cluster.assertConsistent();
    mixed.backUpWithCurrentRelease("bank1-peer1", backup);
    CommandResult.runCommand(List.of("audit", "--dir=" + backup)).assertSuccess();
    cluster
        .runCommand(
            "audit --history",
            oldLoad.getHistoryPath(),
            newLoad.getHistoryPath(),
            upgradedLoad.getHistoryPath())
        .assertSuccess();
  }

  private static void assertServing(GatewayProcess... gateways) throws Exception {
    for (GatewayProcess gateway : gateways) {
      gateway.waitForReadinessCode(200);
      assertThat(gateway.submitTransaction()).startsWith("200 ");
      assertThat(gateway.fetchPath(ACCOUNT_QUERY)).startsWith("200 ").contains("900.00");
      assertThat(gateway.fetchPath(COLLATERAL_REPORT)).startsWith("200 ").contains("serial");
    }
  }

  private void assertBothReleasesAreShownAndAttest(GatewayProcess gateway) throws Exception {
    assertThat(gateway.fetchPath("/v1/network"))
        .contains("\"release\":\"" + version.releaseName + "\"", "\"release\":\"0.5.0\"");
    assertThat(cluster.runCommand("doctor --json").output())
        .contains("0.5.0 supports rules versions 3 to 5", "upgrade the node before the members");
    String proofFile = directory.resolve("proof").toString();
    cluster
        .runCommand("proof export --as bank1 --receipt warehouse1/900000002 --output", proofFile)
        .assertSuccess();
  }

  private void assertProposalIsRefused(List<String> outdatedNames) {
    Path file = directory.resolve("refused");
    mixed
        .proposeChange("bank1", file, "upgrade")
        .assertFailure(outdatedNames.toArray(String[]::new));
    assertThat(file).doesNotExist();
  }

  private void assertOldClientsAreTold(GatewayProcess gateway) throws Exception {
    cluster
        .getProcesses()
        .waitUntilCaughtUp(cluster.getDirectory().listNodeNames(), TestCluster.TIMEOUT);
    gateway.waitForReadinessCode(503);
    assertThat(
            List.of(
                gateway.submitTransaction(),
                gateway.fetchPath(ACCOUNT_QUERY),
                gateway.fetchPath(COLLATERAL_REPORT)))
        .allSatisfy(
            response -> assertThat(response).startsWith("400 ").contains("client is too old"));
    mixed
        .runPreviousCommand("invoke --as bank1 grain " + OpenBusiness.DEPOSIT)
        .assertInvalidRequest("this release implements " + version.rulesVersion + "; upgrade");
  }

  private void activateContracts() throws Exception {
    Path contractsProposal = directory.resolve("contracts");
    Path keysProposal = directory.resolve("keys");
    assertThat(
            cluster
                .runCommand("report grain accounts party=bank1 owner=bank1 --as trader1 --json")
                .assertSuccess()
                .output())
        .as("balances are public until the contracts are activated")
        .contains("900.00");
    mixed
        .proposeChange("bank1", contractsProposal, "upgrade")
        .assertInvalidRequest("rotate-keys --encryption", "trader1");
    for (String name : mixed.listMemberNames()) {
      String change = "rotate-keys --encryption" + (Files.exists(keysProposal) ? " --amend" : "");
      mixed.proposeChange(name, keysProposal, change).assertSuccess();
    }
    mixed.signProposal(keysProposal);
    mixed.submitProposal(keysProposal).assertSuccess();
    mixed.proposeChange("bank1", contractsProposal, "upgrade").assertSuccess();
    mixed.signProposal(contractsProposal);
    mixed.submitProposal(contractsProposal).assertSuccess();
  }

  private BenchLoad startLoad(
      Function<List<String>, ProcessBuilder> launcher, int partitionIndex, String name)
      throws Exception {
    return addResource(
        new BenchLoad(launcher, cluster, workloadFile, partitionIndex, directory.resolve(name)));
  }

  private GatewayProcess startGateway(Function<List<String>, ProcessBuilder> launcher, String name)
      throws Exception {
    return addResource(new GatewayProcess(launcher, cluster, directory.resolve(name + ".log")));
  }

  private <T extends AutoCloseable> T addResource(T resource) {
    resources.push(resource);
    return resource;
  }
}
