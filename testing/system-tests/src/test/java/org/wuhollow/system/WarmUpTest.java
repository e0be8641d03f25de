package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.Main;

class WarmUpTest {
  @TempDir private Path directory;

  @Test
  void peerServesDuringItsWarmUpAndKeepsNothingOfIt() throws Exception {
    try (var cluster = new TestCluster(directory.resolve("network"))) {
      cluster.startCluster("--orgs", "3", "--orderers", "1").assertSuccess();
      cluster.runCommand("cluster stop bank1-peer1").assertSuccess();
      Path peerPath = cluster.getDirectory().getNode("bank1-peer1").path();
      Path log = directory.resolve("peer.log");
      Process peer =
          new ProcessBuilder(
                  JavaProcesses.createCommand(
                      "-Xmx768m",
                      "-XX:ActiveProcessorCount=2",
                      Main.class.getName(),
                      "peer",
                      "--warm-up-s=5",
                      "--dir=" + peerPath))
              .redirectErrorStream(true)
              .redirectOutput(log.toFile())
              .start();
      try {
        waitForMessage(log, "Warming up");
        cluster.invokeGrain("bank1", "open_account owner=trader1 account=first").assertSuccess();
        waitForMessage(log, "Warmed up");
        cluster.invokeGrain("bank1", "open_account owner=trader1 account=second").assertSuccess();

        assertThat(Files.readString(log)).doesNotContain("warm-up failed");
        assertThat(peerPath.resolve("warm-up")).doesNotExist();
        cluster.assertConsistent();
      } finally {
        peer.destroyForcibly();
      }
    }
  }

  private static void waitForMessage(Path log, String message) throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (!Files.readString(log).contains(message) && System.nanoTime() - deadlineNanos < 0) {
      Thread.sleep(100);
    }
    assertThat(Files.readString(log)).contains(message);
  }
}
