package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Cedar has named birch as its successor, and dogwood has named none. Both fail. */
class FailedMemberTest {
  private static final String WITHDRAWAL = "withdraw_cash bank=alder account=main amount=500";

  @Test
  void successorWindsUpOneMemberAndTheOthersExpelAnother(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (var consortium = new Consortium(root)) {
      consortium.createMember("alder", "alder-orderer1", "alder-peer1");
      for (String name : List.of("birch", "cedar", "dogwood")) {
        consortium.createMember(name, name + "-peer1");
      }
      consortium.agreeOnNetwork(
          "name: test\nordering: raft\ngovernance_policy: AnyOf(2)\ncontract_policies: {grain: AnyOf(2)}\n",
          GovernanceTest.OPENING_CALLS.replace("birch", "cedar"));
      consortium.signAndJoin();
      consortium.startMembers("alder", "birch", "cedar", "dogwood");
      consortium
          .runPropose("cedar", "move-node cedar-peer1 grain_node_1:7051", "bad-host")
          .assertInvalidRequest("host 'grain_node_1' must be");
      consortium.applyChange("successor birch", "cedar", "alder");
      String wrappedKeys = root.resolve("cedar-keys.json").toString();
      String keyDirectory = root.resolve("birch-successor").toString();
      Path bundles = root.resolve("birch-successor-public");
      CommandResult.runCommand(
              List.of(
                  "member",
                  "init",
                  "birch",
                  "--roles=bank",
                  "--dir=" + keyDirectory,
                  "--public=" + bundles))
          .assertSuccess();
      consortium
          .getMember("cedar")
          .runCommand(
              "member wrap-keys --for-bundle",
              bundles.resolve("birch.member.json").toString(),
              "--output",
              wrappedKeys)
          .assertSuccess();
      long depositHeight =
          consortium
              .getMember("alder")
              .invokeGrain("alder", "deposit_cash owner=cedar account=main amount=1")
              .assertSuccess()
              .parseJson()
              .path("height")
              .asLong();
      consortium.applyChange("suspend cedar", "alder", "dogwood");
      consortium
          .getMember("cedar")
          .invokeGrain("cedar", WITHDRAWAL, "--min-height", Long.toString(depositHeight + 1))
          .assertInvalidRequest("cedar is suspended");
      consortium.getMember("cedar").runCommand("cluster down").assertSuccess();

      String keyBackup = root.resolve("cedar-keys").toString();
      for (String name : List.of("dogwood", "birch")) {
        consortium
            .getMember(name)
            .runCommand("member unwrap-keys", wrappedKeys, "--to", keyBackup)
            .assertFailure("of birch, which --dir lacks");
      }
      CommandResult.runCommand(
              List.of(
                  "member", "unwrap-keys", wrappedKeys, "--dir", keyDirectory, "--to", keyBackup))
          .assertSuccess();
      replaceKeysOfCedar(consortium, keyBackup);
      assertThat(
              consortium
                  .getMember("cedar")
                  .runCommand("report --json --as cedar grain accounts")
                  .assertSuccess()
                  .parseJson()
                  .findValuesAsText("balance"))
          .as("the successor reads the balance with the confidential deposit")
          .anyMatch(balance -> balance.endsWith("1.00"));
      String transactionId =
          consortium
              .getMember("cedar")
              .invokeGrain("cedar", WITHDRAWAL)
              .assertSuccess()
              .parseJson()
              .path("transaction_id")
              .asText();
      consortium
          .getMember("cedar")
          .runCommand(
              "proof export --as cedar --transaction " + transactionId,
              "--output",
              root.resolve("proof").toString())
          .assertSuccess();

      consortium.getMember("dogwood").runCommand("cluster down").assertSuccess();
      consortium.applyChange("suspend dogwood", "alder", "birch");
      consortium.applyChange("remove-organization dogwood", "alder", "birch");
      consortium.getMember("cedar").invokeGrain("cedar", WITHDRAWAL).assertSuccess();
      consortium.getMember("alder").assertConsistent();
    }
  }

  @Test
  void mutualSuccessorsCanBeExpelled(@TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root)
      throws Exception {
    try (var consortium = new Consortium(root)) {
      consortium.createMember("alder", "alder-orderer1", "alder-peer1");
      consortium.createMember("birch", "birch-peer1");
      consortium.createMember("cedar", "cedar-peer1");
      consortium.agreeOnNetwork(
          "name: test\nordering: raft\ngovernance_policy: AnyOf(1)\ncontract_policies: {grain: AnyOf(1)}\n",
          GovernanceTest.OPENING_CALLS);
      consortium.signAndJoin();
      consortium.startMembers("alder", "birch", "cedar");
      consortium.applyChange("successor birch", "cedar", "alder");
      consortium.applyChange("successor cedar", "birch", "alder");
      consortium.applyChange("suspend birch", "alder");
      consortium.applyChange("suspend cedar", "alder");
      consortium.applyChange("remove-organization cedar", "alder");
      consortium.getMember("alder").assertConsistent();
    }
  }

  private static void replaceKeysOfCedar(Consortium consortium, String keyBackup) throws Exception {
    consortium.createMember("cedar", "cedar-peer2");
    consortium.sendFiles("cedar", "birch", "cedar.member.json");
    String change =
        consortium.proposeChange(
            "birch",
            "replace-keys " + consortium.getPublicPath("birch").resolve("cedar.member.json"));
    consortium.runPropose("birch", "remove-node cedar-peer1 --amend", change).assertSuccess();
    consortium
        .runPropose("birch", "suspend cedar --allow-transactions --amend", change)
        .assertSuccess();
    consortium.collectSignatures("birch", change, "alder", "dogwood");
    consortium
        .submitProposal("birch", change)
        .assertFailure("changes cedar and lacks its approval");
    consortium.collectSignatures("birch", change, "birch");
    consortium.submitProposal("birch", change).assertSuccess();
    consortium.joinRunningNetwork("cedar", "birch");
    consortium
        .getMember("cedar")
        .runCommand("member restore-keys --from", keyBackup)
        .assertSuccess();
    consortium.startMembers("cedar");
  }
}
