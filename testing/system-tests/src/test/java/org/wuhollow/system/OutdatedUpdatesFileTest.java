package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.governance.Endpoint;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.UpdatesFile;

/** An orderer and a client miss the updates that give every other node a new address. */
class OutdatedUpdatesFileTest {
  private static final String[] MEMBERS = {"alder", "birch", "cedar", "dogwood", "elm"};

  @Test
  void bothNameTheFileAndContinueWithACopy(@TempDir Path root) throws Exception {
    try (var consortium = new Consortium(root)) {
      for (String name : List.of("alder", "birch", "cedar")) {
        consortium.createMember(name, name + "-orderer1", name + "-peer1");
      }
      consortium.createMember("dogwood", "dogwood-orderer1");
      consortium.createMember("elm", "elm-orderer1");
      consortium.agreeOnNetwork("name: test\nordering: raft\n", GovernanceTest.OPENING_CALLS);
      consortium.signAndJoin();
      consortium.startMembers(MEMBERS);
      Path clientDirectory = Files.createDirectories(root.resolve("client/keys")).getParent();
      for (String name : List.of("genesis.bin", "keys/tls.pem")) {
        Files.copy(consortium.getPrivatePath("alder").resolve(name), clientDirectory.resolve(name));
      }
      TestCluster cedar = consortium.getMember("cedar");
      cedar.runCommand("cluster stop cedar-orderer1").assertSuccess();
      for (String name : List.of("alder", "birch")) {
        moveNodes(consortium, name + "-orderer1", name + "-peer1");
        consortium.startMembers(name);
      }
      moveNodes(consortium, "dogwood-orderer1");
      consortium.startMembers("dogwood");
      moveNodes(consortium, "elm-orderer1", "cedar-peer1");
      Path currentFile = consortium.getPrivatePath("alder").resolve(UpdatesFile.FILE_NAME);

      // A moved peer would announce the updates to the orderer.
      for (String name : List.of("alder", "birch")) {
        consortium.getMember(name).runCommand("cluster stop " + name + "-peer1").assertSuccess();
      }
      Path orderer = cedar.getDirectory().getNode("cedar-orderer1").path();
      cedar.getProcesses().startNodes(List.of("cedar-orderer1"), List.of());
      try (LedgerClient client = LedgerClient.open(clientDirectory)) {
        assertThatThrownBy(() -> client.refreshConfiguration().join())
            .hasMessageContaining("copy a current updates.bin");
        CatchUpTest.waitUntil(
            "the orderer's log names the file",
            () ->
                Files.readString(orderer.resolve("logs/node.log"))
                    .contains("copy a current updates.bin"));

        cedar.runCommand("cluster stop cedar-orderer1").assertSuccess();
        Files.copy(
            currentFile,
            orderer.resolve(UpdatesFile.FILE_NAME),
            StandardCopyOption.REPLACE_EXISTING);
        consortium.startMembers(MEMBERS);
        Files.copy(currentFile, clientDirectory.resolve(UpdatesFile.FILE_NAME));

        Operation deposit =
            Operation.of(
                ClientIdentity.load(consortium.getPrivatePath("alder"), ClientIdentity.ADMIN_NAME),
                "grain",
                "deposit_cash",
                Map.of("owner", "birch", "account", "main", "amount", "1"));
        assertThat(client.submit(deposit.withTimeout(TestCluster.TIMEOUT)).join())
            .isInstanceOf(Outcome.Committed.class);
      }

      assertMovedPeersSupplyTheUpdates(cedar, orderer, currentFile);
    }
  }

  private static void assertMovedPeersSupplyTheUpdates(
      TestCluster member, Path orderer, Path currentFile) throws Exception {
    List<String> names = List.of(orderer.getFileName().toString());
    member.getProcesses().killNodes(names);
    LocalFileSystem.INSTANCE.deleteRecursively(orderer.resolve("data"));
    Files.delete(orderer.resolve(UpdatesFile.FILE_NAME));

    member.getProcesses().startNodes(names, List.of());

    member.getProcesses().waitUntilReady(names, TestCluster.TIMEOUT, _ -> {});
    assertThat(UpdatesFile.readConfiguration(orderer).getHash())
        .isEqualTo(UpdatesFile.readConfiguration(currentFile.getParent()).getHash());
  }

  /** Leaves {@code nodes} stopped. */
  private static void moveNodes(Consortium consortium, String... nodes) throws Exception {
    String proposal = "move-" + nodes[0];
    Map<String, String> addressesByNode = new HashMap<>();
    for (String node : nodes) {
      String address = consortium.allocateAddress();
      String option = addressesByNode.isEmpty() ? "" : " --amend";
      consortium
          .runPropose("alder", "move-node " + node + " " + address + option, proposal)
          .assertSuccess();
      addressesByNode.put(node, address);
    }
    consortium.collectSignatures("alder", proposal, MEMBERS);
    consortium.submitProposal("alder", proposal).assertSuccess();
    for (Map.Entry<String, String> entry : addressesByNode.entrySet()) {
      TestCluster member = consortium.getMember(entry.getKey().split("-", -1)[0]);
      member.runCommand("cluster stop " + entry.getKey()).assertSuccess();
      member
          .getDirectory()
          .getNode(entry.getKey())
          .updateSettings(Map.of("listen_port", Endpoint.parse(entry.getValue()).port()));
    }
  }
}
