package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.net.ServerSocket;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.NodeReport;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.EncryptionKeyFiles;

class EncryptionKeyTest {
  private static final String REMOTE_PEER = "bank1-peer2";

  @TempDir Path directory;

  @Test
  void failedCheckAfterAnUnsettledSubmissionIsNoRefusal() throws Exception {
    try (var cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster("--orgs", "3", "--orderers", "1", "--ordering", "raft").assertSuccess();
      Path member = cluster.getDirectory().getOrganizationPath("bank1");
      String proposal = directory.resolve("rotation").toString();
      CommandResult.runCommand(
              List.of(
                  "config",
                  "propose",
                  "rotate-keys",
                  "--encryption",
                  "--dir=" + member,
                  "--out=" + proposal))
          .assertSuccess();
      cluster.runCommand("config sign --as bank1", proposal).assertSuccess();
      cluster.runCommand("config sign --as trader1", proposal).assertSuccess();
      String submission = "config submit --as trader1";
      cluster.runCommand(submission, proposal).assertFailure("lack the private encryption key");

      cluster.signalNode("bank1-peer1", "STOP");
      try {
        cluster.runCommand(submission, proposal).assertFailure("bank1-peer1 (no answer)");
      } finally {
        cluster.signalNode("bank1-peer1", "CONT");
      }

      cluster.runCommand("cluster stop bank1-peer1").assertSuccess();
      cluster.signalNode("orderer1", "STOP");
      try {
        cluster.runCommand(submission, proposal).assertUnsettled("the outcome is unknown");
        int port = cluster.getDirectory().getNode("bank1-peer1").loadSettings().listenPort();
        try (var _ = new ServerSocket(port)) {
          cluster
              .runCommand(submission, proposal)
              .assertUnsettled("submitted earlier", "bank1-peer1 (no answer)");
        }
        cluster.runCommand("cluster stop trader1-peer1 warehouse1-peer1").assertSuccess();
        cluster.runCommand(submission, proposal).assertUnsettled("cannot fetch the configuration");
      } finally {
        cluster.signalNode("orderer1", "CONT");
      }
    }
  }

  @Test
  void rotatedKeyReachesEveryPeerBeforeItIsListedAndIsRestoredFromABackup() throws Exception {
    try (var cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster("--orgs", "3", "--peers-per-org", "2").assertSuccess();
      Path member = cluster.getDirectory().getOrganizationPath("bank1");
      Path peer = cluster.getDirectory().getNode(REMOTE_PEER).path();
      String proposal = directory.resolve("rotation").toString();
      String backup = directory.resolve("backup").toString();

      // The organization's own directory has no nodes, as if they ran on other hosts.
      CommandResult.runCommand(
              List.of(
                  "config",
                  "propose",
                  "rotate-keys",
                  "--encryption",
                  "--dir",
                  member.toString(),
                  "--out",
                  proposal))
          .assertSuccess();
      cluster.runCommand("config sign --as bank1", proposal).assertSuccess();
      cluster.runCommand("config sign --as trader1", proposal).assertSuccess();
      EncryptionKeyFiles.copyKeys(member, cluster.getDirectory().getNode("bank1-peer1").path());
      cluster
          .runCommand("config submit --as trader1", proposal)
          .assertFailure("[bank1-peer2] lack the private encryption key");
      EncryptionKeyFiles.copyKeys(member, peer);
      cluster.runCommand("config submit --as bank1", proposal).assertSuccess();
      assertThat(EncryptionKeyFiles.listFiles(cluster.getDirectory().getNode("orderer1").path()))
          .isEmpty();
      cluster.runCommand("member backup-keys --as bank1 --to", backup).assertSuccess();
      cluster
          .runCommand("member restore-keys --as trader1 --from", backup)
          .assertFailure("holds keys of bank1");
      cluster
          .runCommand("member backup-keys --as trader1 --to", backup)
          .assertFailure("holds keys of bank1");

      cluster
          .getProcesses()
          .waitUntilCaughtUp(cluster.getProcesses().listNodeNames(), TestCluster.TIMEOUT);
      cluster.runCommand("cluster stop " + REMOTE_PEER).assertSuccess();
      for (Path path : List.of(member, peer)) {
        LocalFileSystem.INSTANCE.deleteRecursively(path.resolve(EncryptionKeyFiles.SUBDIRECTORY));
      }
      cluster.runCommand("cluster start " + REMOTE_PEER).assertSuccess();
      NodeReport report = waitForMissingKeys(cluster, "[0,1]");
      assertThat(report.state()).isEqualTo(NodeReport.State.RECOVERING);
      assertThat(cluster.runCommand("doctor").output())
          .contains("lacks its organization's private encryption keys [0, 1]");

      cluster.runCommand("member restore-keys --as bank1 --from", backup).assertSuccess();
      assertThat(waitForMissingKeys(cluster, "[]").pid()).isEqualTo(report.pid());
      cluster.startCluster().assertSuccess();
    }
  }

  private static NodeReport waitForMissingKeys(TestCluster cluster, String keyNumbers)
      throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (System.nanoTime() - deadlineNanos < 0) {
      for (NodeReport report : cluster.getProcesses().fetchStatus()) {
        if (report.name().equals(REMOTE_PEER)
            && report.details().path("missing_encryption_keys").toString().equals(keyNumbers)) {
          return report;
        }
      }
      Thread.sleep(200);
    }
    throw new AssertionError(
        "missing_encryption_keys is not "
            + keyNumbers
            + ": "
            + cluster.getProcesses().fetchStatus());
  }
}
