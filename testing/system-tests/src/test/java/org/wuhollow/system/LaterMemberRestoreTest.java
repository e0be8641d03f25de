package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.UpdatesFile;

/** An orderer is restored to before the admission of the only member whose peer still runs. */
class LaterMemberRestoreTest {
  private static final String ORDERER = "alder-orderer1";

  @Test
  void vouchedOrdererWaitsForTheBlocksOfAPeerWhoseCertificateItRefuses(@TempDir Path root)
      throws Exception {
    try (var consortium = new Consortium(root)) {
      consortium.createMember("alder", ORDERER, "alder-peer1");
      consortium.createMember("birch", "birch-peer1");
      consortium.createMember("cedar", "cedar-peer1");
      consortium.agreeOnNetwork("name: test\nordering: raft\n", GovernanceTest.OPENING_CALLS);
      consortium.signAndJoin();
      consortium.startMembers("alder", "birch", "cedar");
      consortium.createMember("elm", "elm-peer1");
      consortium.sendFiles("elm", "alder", "elm.member.json");
      consortium.applyChange(
          "add-organization " + consortium.getPublicPath("alder").resolve("elm.member.json"),
          "alder",
          "birch",
          "cedar",
          "elm");
      consortium.joinRunningNetwork("elm", "alder");
      consortium.startMembers("elm");
      TestCluster alder = consortium.getMember("alder");
      alder.getProcesses().killNodes(List.of(ORDERER, "alder-peer1"));
      for (String name : List.of("birch", "cedar")) {
        consortium.getMember(name).getProcesses().killNodes(List.of(name + "-peer1"));
      }
      Path orderer = alder.getDirectory().getNode(ORDERER).path();
      LocalFileSystem.INSTANCE.deleteRecursively(orderer.resolve("data"));
      Path updatesFile = orderer.resolve(UpdatesFile.FILE_NAME);
      Path currentFile = Files.move(updatesFile, root.resolve("current-updates"));

      alder.getProcesses().startNodes(List.of(ORDERER));
      waitForHeaderWarnings(orderer, 1);
      CatchUpTest.waitUntil("a wait", () -> fetchStatus(alder).details().has("wait_reason"));
      continueFromPeers(orderer);

      waitForHeaderWarnings(orderer, 2);
      CatchUpTest.waitUntil(
          "a wait for the peer's blocks",
          () -> fetchStatus(alder).details().path("wait_reason").asText().equals("peer_blocks"));
      assertThat(fetchStatus(alder).details().path("consensus_role").asText())
          .isEqualTo("rejoining");
      alder.getProcesses().killNodes(List.of(ORDERER));
      Files.move(currentFile, updatesFile, StandardCopyOption.REPLACE_EXISTING);
      alder.getProcesses().startNodes(List.of(ORDERER));
      CatchUpTest.waitUntil(
          "the orderer has the block", () -> Long.valueOf(1).equals(fetchStatus(alder).height()));
    }
  }

  /** The running peer is as the genesis defines it, but refuses the orderer's old certificate. */
  @Test
  void ordererOfARetiredRootWaitsForTheBlocksOfAFoundersPeer(@TempDir Path root) throws Exception {
    try (var consortium = new Consortium(root)) {
      consortium.createMember("alder", ORDERER, "alder-peer1");
      consortium.createMember("birch", "birch-peer1");
      consortium.createMember("cedar", "cedar-peer1");
      consortium.agreeOnNetwork("name: test\nordering: raft\n", GovernanceTest.OPENING_CALLS);
      consortium.signAndJoin();
      consortium.startMembers("alder", "birch", "cedar");
      TestCluster alder = consortium.getMember("alder");
      Path orderer = alder.getDirectory().getNode(ORDERER).path();
      Path credentialFile = alder.getDirectory().getNode(ORDERER).getCredentialFile();
      byte[] oldCredential = Files.readAllBytes(credentialFile);
      consortium.applyChange("rotate-keys --tls-root", "alder", "birch");
      consortium.applyChange("retire-tls-roots alder", "alder", "birch");
      TestCluster birch = consortium.getMember("birch");
      CatchUpTest.waitUntil(
          "the peer has both updates",
          () ->
              Long.valueOf(2)
                  .equals(
                      birch
                          .getProcesses()
                          .fetchStatus(List.of("birch-peer1"))
                          .getFirst()
                          .height()));
      alder.getProcesses().killNodes(List.of(ORDERER, "alder-peer1"));
      consortium.getMember("cedar").getProcesses().killNodes(List.of("cedar-peer1"));
      LocalFileSystem.INSTANCE.deleteRecursively(orderer.resolve("data"));
      Files.delete(orderer.resolve(UpdatesFile.FILE_NAME));
      Files.write(credentialFile, oldCredential);

      alder.getProcesses().startNodes(List.of(ORDERER));

      CatchUpTest.waitUntil(
          "a wait for the peer's blocks",
          () -> fetchStatus(alder).details().path("wait_reason").asText().equals("peer_blocks"));
    }
  }

  private static void waitForHeaderWarnings(Path orderer, int count) throws Exception {
    CatchUpTest.waitUntil(
        count + " warnings in the orderer's log",
        () ->
            Files.readAllLines(orderer.resolve("logs/node.log")).stream()
                    .filter(line -> line.contains("cannot connect has the final block 1"))
                    .count()
                >= count);
  }

  private static void continueFromPeers(Path orderer) {
    CommandResult.runCommand(List.of("vouch", "--continue-from-peers", "--dir", orderer.toString()))
        .assertSuccess();
  }

  private static NodeReport fetchStatus(TestCluster member) throws Exception {
    return member.getProcesses().fetchStatus(List.of(ORDERER)).getFirst();
  }
}
