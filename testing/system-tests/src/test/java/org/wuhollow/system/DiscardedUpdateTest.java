package org.wuhollow.system;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.UpdatesFile;

/** Every copy of an update's block is lost, while the {@code updates.bin} files keep the update. */
class DiscardedUpdateTest {
  private static final List<String> ORGANIZATIONS = List.of("trader1", "warehouse1", "bank1");

  @Test
  void refusalNamesTheFileAndProposalsWorkOnceItIsReplaced(@TempDir Path root) throws Exception {
    try (var cluster = new TestCluster(root.resolve("cluster"))) {
      cluster.startCluster("--orgs", "3", "--ordering", "raft").assertSuccess();
      LocalCluster processes = cluster.getProcesses();
      List<String> nodeNames = processes.listNodeNames();
      submitUpdate(cluster, root.resolve("discarded"), 31).assertSuccess();
      processes.stopNodes(nodeNames);
      for (String name : nodeNames) {
        LocalFileSystem.INSTANCE.deleteRecursively(
            cluster.getDirectory().getNode(name).getDataDirectory());
      }
      processes.startNodes(nodeNames);
      cluster.continueFromPeers("update_block");
      processes.waitUntilReady(nodeNames, TestCluster.TIMEOUT, _ -> {});

      submitUpdate(cluster, root.resolve("refused"), 32)
          .assertFailure("the update is stale", "updates.bin", "docs/reference/rejoin.md");

      processes.stopNodes(nodeNames);
      deleteUpdatesFiles(cluster.getDirectory().path());
      cluster.startCluster().assertSuccess();
      submitUpdate(cluster, root.resolve("accepted"), 33).assertSuccess();
      cluster.assertConsistent();
    }
  }

  private static void deleteUpdatesFiles(Path directory) throws IOException {
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path file : paths.filter(path -> path.endsWith(UpdatesFile.FILE_NAME)).toList()) {
        Files.delete(file);
      }
    }
  }

  private static CommandResult submitUpdate(TestCluster cluster, Path file, int blockTimeoutMs) {
    cluster
        .runCommand(
            "config propose limits --as bank1 block_timeout_ms=" + blockTimeoutMs,
            "--out",
            file.toString())
        .assertSuccess();
    ORGANIZATIONS.forEach(
        name -> cluster.runCommand("config sign --as " + name, file.toString()).assertSuccess());
    return cluster.runCommand("config submit --as bank1", file.toString());
  }
}
