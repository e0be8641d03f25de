package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.governance.Endpoint;
import org.wuhollow.node.ClusterDirectory;

/**
 * Rivals form a network and make every kind of change, while a client's operations must all commit.
 */
class GovernanceTest {
  static final String OPENING_CALLS =
      """
      {"as":"alder","contract":"grain","function":"open_account","arguments":{"owner":"birch","account":"main"}}
      {"as":"alder","contract":"grain","function":"deposit_cash","arguments":{"owner":"birch","account":"main","amount":"1000.00"}}
      """;

  @ParameterizedTest
  @ValueSource(strings = {"raft", "bft"})
  void everyChangeCommitsUnderLoad(
      String plugin, @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (var consortium = new Consortium(root)) {
      List<String> founders =
          plugin.equals("raft")
              ? List.of("alder", "birch", "cedar")
              : List.of("alder", "birch", "cedar", "dogwood");
      for (String name : founders) {
        consortium.createMember(
            name,
            name.equals("dogwood")
                ? new String[] {"dogwood-orderer1"}
                : new String[] {name + "-orderer1", name + "-peer1"});
      }
      consortium.agreeOnNetwork("name: test\nordering: " + plugin + "\n", OPENING_CALLS);
      consortium.signAndJoin();
      consortium.startMembers(founders.toArray(String[]::new));
      consortium
          .getMember("alder")
          .runCommand("identity enroll teller --roles bank")
          .assertSuccess();

      long depositCount;
      try (var load =
          new DepositLoad(consortium.getPrivatePath("alder"), root.resolve("client"), "birch")) {
        load.assertProgress("formation");
        String appliedChange = changeLimitsAndPolicies(consortium, load);
        rotateKeys(consortium, load, appliedChange);
        replaceGenesisNodes(consortium, load, founders);
        addOrganization(consortium, load);
        moveNode(consortium, load);
        recoverKeys(consortium, load);
        removeOrdererAndOrganization(consortium, load);
        depositCount = load.stopLoad();
      }

      assertThat(
              consortium
                  .getMember("birch")
                  .queryGrain(
                      "birch",
                      "get_account bank=alder owner=birch account=main",
                      "--min-height",
                      Long.toString(getHeight(consortium, "alder")))
                  .assertSuccess()
                  .output())
          .contains("\"" + (1000 + depositCount) + ".00\"");
      for (String name : List.of("alder", "birch", "elm")) {
        consortium.getMember(name).assertConsistent();
      }
      // The client has recorded the updates, so it starts although no node of the genesis is left.
      try (LedgerClient client = LedgerClient.open(root.resolve("client"))) {
        assertThat(client.refreshConfiguration().join().findOrganization("cedar")).isNull();
      }
    }
  }

  private static long getHeight(Consortium consortium, String name) throws Exception {
    return consortium.getMember(name).getProcesses().fetchStatus().stream()
        .mapToLong(report -> Objects.requireNonNullElse(report.height(), 0L))
        .max()
        .orElseThrow();
  }

  /** Returns one of the proposals that it has applied. */
  private static String changeLimitsAndPolicies(Consortium consortium, DepositLoad load)
      throws Exception {
    String stale = consortium.proposeChange("birch", "limits max_range_rows=500");
    consortium.collectSignatures("birch", stale, "alder", "birch", "cedar");
    String change =
        consortium.proposeChange("alder", "limits max_block_transactions=1000 block_timeout_ms=50");
    consortium.runPropose("alder", "governance-policy AnyOf(2) --amend", change).assertSuccess();
    consortium.collectSignatures("alder", change, "alder", "birch", "cedar");
    String result = consortium.submitProposal("alder", change).assertSuccess().output();
    assertThat(consortium.submitProposal("alder", change).assertSuccess().output())
        .isEqualTo(result);
    consortium.submitProposal("birch", stale).assertFailure("stale");
    load.assertProgress("limits");
    consortium.applyChange("contract-policy grain AnyOf(2)", "birch", "cedar");
    consortium.applyChange("roles cedar trader,shipper", "cedar", "alder");
    assertThat(consortium.getMember("cedar").runCommand("config show").assertSuccess().output())
        .contains(
            "limit max_block_transactions: 1000",
            "governance_policy: AnyOf(2)",
            "contract grain policy: AnyOf(2)",
            "roles [trader, shipper]");
    load.assertProgress("policies");
    return change;
  }

  private static void rotateKeys(Consortium consortium, DepositLoad load, String appliedChange)
      throws Exception {
    consortium.applyChange("rotate-keys --admin --recovery --tls-root", "alder", "birch");
    consortium.submitProposal("alder", appliedChange).assertSuccess();
    load.copyFile("keys/tls.pem");
    String change = consortium.proposeChange("alder", "retire-tls-roots alder");
    Path alder = consortium.getPrivatePath("alder");
    consortium
        .signProposal("alder", change, "alder", "--key " + alder.resolve("retired/4-admin.key"))
        .assertFailure("neither an admin key");
    consortium.collectSignatures("alder", change, "alder", "birch");
    consortium.submitProposal("alder", change).assertSuccess();
    load.assertProgress("key rotation");
    consortium.getMember("alder").runCommand("identity enroll clerk --roles bank").assertSuccess();
  }

  private static void replaceGenesisNodes(
      Consortium consortium, DepositLoad load, List<String> founders) throws Exception {
    for (String name : founders) {
      String cosigner = name.equals("alder") ? "birch" : "alder";
      boolean hasPeer = !name.equals("dogwood");
      String nodeOptions =
          hasPeer
              ? consortium.formatNodeOptions(name + "-orderer2", name + "-peer2")
              : consortium.formatNodeOptions(name + "-orderer2");
      consortium.applyChange(
          "add-node --replace " + name + "-orderer1 " + nodeOptions, name, cosigner);
      consortium.retireNode(name, name + "-orderer1");
      load.assertProgress("replacement of " + name + "-orderer1");
      consortium.startMembers(name);
      if (hasPeer) {
        consortium.applyChange("remove-node " + name + "-peer1", name, cosigner);
        consortium.retireNode(name, name + "-peer1");
        load.assertProgress("replacement of " + name + "-peer1");
      }
    }
  }

  private static void addOrganization(Consortium consortium, DepositLoad load) throws Exception {
    consortium.createMember("elm", "elm-orderer1", "elm-peer1");
    consortium.sendFiles("elm", "alder", "elm.member.json");
    consortium.applyChange(
        "add-organization " + consortium.getPublicPath("alder").resolve("elm.member.json"),
        "alder",
        "birch",
        "elm");
    consortium.joinRunningNetwork("elm", "alder");
    consortium.startMembers("elm");
    TestCluster elm = consortium.getMember("elm");
    elm.invokeGrain("elm", "open_account owner=birch account=main").assertSuccess();
    CommandResult.runCommand(
            List.of("vouch", "--dir", elm.getDirectory().getNode("elm-orderer1").path().toString()))
        .assertSuccess();
    load.assertProgress("new organization");
  }

  private static void moveNode(Consortium consortium, DepositLoad load) throws Exception {
    String address = consortium.allocateAddress();
    consortium.applyChange("move-node elm-peer1 " + address, "elm", "alder");
    TestCluster elm = consortium.getMember("elm");
    elm.runCommand("cluster stop elm-peer1").assertSuccess();
    elm.getDirectory()
        .getNode("elm-peer1")
        .updateSettings(Map.of("listen_port", Endpoint.parse(address).port()));
    consortium.startMembers("elm");
    elm.invokeGrain("elm", "open_account owner=birch account=second").assertSuccess();
    load.assertProgress("new address");
  }

  /** Cedar keeps only its recovery key and its running nodes. */
  private static void recoverKeys(Consortium consortium, DepositLoad load) throws Exception {
    Path recoveryKey = consortium.getPrivatePath("cedar").resolve("keys/recovery.key");
    ClusterDirectory nodes = consortium.getMember("cedar").getDirectory();
    consortium.createMember("cedar");
    consortium.sendFiles("cedar", "alder", "cedar.member.json");
    String change =
        consortium.proposeChange(
            "alder",
            "replace-keys " + consortium.getPublicPath("alder").resolve("cedar.member.json"));
    consortium.collectSignatures("alder", change, "alder", "birch");
    consortium
        .submitProposal("alder", change)
        .assertFailure("changes cedar and lacks its approval");
    consortium.signProposal("alder", change, "cedar", "--key " + recoveryKey).assertSuccess();
    consortium.submitProposal("alder", change).assertSuccess();
    consortium.joinRunningNetwork("cedar", "alder");
    TestCluster cedar = consortium.getMember("cedar");
    cedar
        .runCommand(
            "member renew",
            "--node",
            nodes.getNode("cedar-peer2").path().toString(),
            "--node",
            nodes.getNode("cedar-orderer2").path().toString())
        .assertSuccess();
    cedar.runCommand("identity enroll clerk --roles trader").assertSuccess();
    load.assertProgress("key recovery");
  }

  private static void removeOrdererAndOrganization(Consortium consortium, DepositLoad load)
      throws Exception {
    String removal = consortium.proposeChange("alder", "remove-node cedar-orderer2");
    consortium.collectSignatures("alder", removal, "alder", "birch");
    assertThat(consortium.submitProposal("alder", removal).assertSuccess().output())
        .contains("cedar-orderer2 is not in the configuration; cedar can stop it");
    load.assertProgress("removal of an orderer");
    String change = consortium.proposeChange("alder", "remove-organization cedar");
    consortium.collectSignatures("alder", change, "alder", "cedar");
    consortium.sendFiles("alder", "cedar", change + "*");
    consortium.submitProposal("cedar", change).assertFailure("another member must submit it");
    assertThat(consortium.submitProposal("alder", change).assertSuccess().output())
        .contains("cedar-peer2 is not in the configuration")
        .doesNotContain("cedar-orderer2");
    load.assertProgress("removal of an organization");
  }
}
