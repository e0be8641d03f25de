package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

class ReplacedNodeTest {
  @Test
  void submitNamesAnotherMembersNodeThatIsReplacedUnderItsName(
      @TempDir(cleanup = CleanupMode.ON_SUCCESS) Path root) throws Exception {
    try (var consortium = new Consortium(root)) {
      consortium.createMember("alder", "alder-orderer1", "alder-peer1");
      consortium.createMember("birch", "birch-peer1", "birch-peer2");
      consortium.createMember("cedar", "cedar-peer1");
      consortium.agreeOnNetwork("name: test\nordering: raft\n", GovernanceTest.OPENING_CALLS);
      consortium.signAndJoin();
      consortium.startMembers("alder", "birch", "cedar");
      consortium.retireNode("birch", "birch-peer2");
      String change =
          consortium.proposeChange(
              "birch",
              "add-node --replace birch-peer2 --peer birch-peer2=" + consortium.allocateAddress());
      consortium.sendFiles("birch", "alder", change);
      consortium.collectSignatures("alder", change, "alder", "birch");

      assertThat(consortium.submitProposal("alder", change).assertSuccess().output())
          .containsPattern(
              "The former birch-peer2, at \\S+:\\d+, is not in the configuration; birch can stop it")
          .doesNotContain("birch-peer1");
    }
  }
}
