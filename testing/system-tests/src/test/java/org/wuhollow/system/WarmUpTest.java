package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.File;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.nio.file.attribute.FileTime;
import java.util.List;
import java.util.spi.ToolProvider;
import java.util.stream.Stream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.Main;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;

class WarmUpTest {
  private static final String CACHE_MESSAGE = "Created the AOT cache";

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

        assertThat(Files.readString(log))
            .doesNotContain("warm-up failed", "Collecting endorsements");
        assertThat(peerPath.resolve("warm-up")).doesNotExist();
        cluster.assertConsistent();
      } finally {
        peer.destroyForcibly();
      }
    }
  }

  @Test
  void gatewayWarmsItsSdkAndDeletesTheScratchNetwork() throws Exception {
    Path organization = generateNetwork().getOrganizationPath("bank1");
    Path temporaryDirectory = Files.createDirectory(directory.resolve("tmp"));
    List<String> command =
        JavaProcesses.createCommand(
            "-Xmx768m",
            "-XX:ActiveProcessorCount=2",
            "-Djava.io.tmpdir=" + temporaryDirectory,
            Main.class.getName(),
            "gateway",
            "--warm-up-s=2",
            "--port=0",
            "--dir=" + organization);

    assertThat(runUntilMessage(command, "Warmed up"))
        .doesNotContain("warm-up failed", "Collecting endorsements");
    assertThat(temporaryDirectory).isDirectoryNotContaining("glob:**/wuhollow-warm-up*");
  }

  @Test
  void nodeReplacesADamagedOrStaleAotCache() throws Exception {
    // An orderer creates its cache once it is current, for which it needs its marker peers.
    try (var cluster = new TestCluster(directory.resolve("network"))) {
      cluster.startCluster("--orgs", "3", "--orderers", "1").assertSuccess();
      cluster.runCommand("cluster stop orderer1").assertSuccess();
      checkCacheReplacement(cluster.getDirectory().getNode("orderer1").path());
    }
  }

  private void checkCacheReplacement(Path node) throws Exception {
    Path installation = installLauncher();
    List<String> command =
        List.of(installation + "/bin/wuhollow", "orderer", "--warm-up-s=1", "--dir=" + node);

    runUntilMessage(command, CACHE_MESSAGE);
    Path cache = getOnlyCache(node.resolve("aot-cache"));
    assertThat(runUntilMessage(command, "Started orderer")).doesNotContain("[aot]");

    try (var channel = FileChannel.open(cache, StandardOpenOption.WRITE)) {
      channel.write(ByteBuffer.allocate(1 << 20), channel.size() / 2);
    }
    assertThat(runUntilMessage(command, CACHE_MESSAGE)).contains("Checksum verification failed");

    // The JVM itself verifies the last region, its archived heap, too late to continue without it.
    byte[] bytes = Files.readAllBytes(cache);
    bytes[bytes.length - 100_000] ^= 1;
    Files.write(cache, bytes);
    assertThat(runUntilMessage(command, CACHE_MESSAGE)).contains("Checksum verification failed");

    Files.setLastModifiedTime(installation.resolve("lib/0.jar"), FileTime.fromMillis(0));
    assertThat(runUntilMessage(command, CACHE_MESSAGE)).doesNotContain("[aot]");
    assertThat(getOnlyCache(node.resolve("aot-cache"))).isNotEqualTo(cache);
  }

  private ClusterDirectory generateNetwork() throws IOException {
    return NetworkGenerator.generate(
        directory.resolve("network"),
        new NetworkSpecification().setOrganizationCount(3).setOrdererCount(1));
  }

  /** An AOT cache needs a class path without directories. */
  private Path installLauncher() throws IOException, InterruptedException {
    Path root = directory.resolve("installation");
    Path libraries = Files.createDirectories(root.resolve("lib"));
    assertThat(new ProcessBuilder("cp", "-R", "../../bin", root.toString()).start().waitFor())
        .isZero();
    String[] entries = System.getProperty("java.class.path").split(File.pathSeparator, 0);
    for (int index = 0; index < entries.length; index++) {
      Path jar = libraries.resolve(index + ".jar");
      if (Files.isDirectory(Path.of(entries[index]))) {
        ToolProvider tool = ToolProvider.findFirst("jar").orElseThrow();
        assertThat(
                tool.run(System.out, System.err, "cf", jar.toString(), "-C", entries[index], "."))
            .isZero();
      } else if (Files.exists(Path.of(entries[index]))) {
        Files.copy(Path.of(entries[index]), jar);
      }
    }
    return root;
  }

  private static Path getOnlyCache(Path parent) throws IOException {
    try (Stream<Path> paths = Files.list(parent)) {
      List<Path> files = paths.sorted().toList();
      assertThat(files).containsExactly(files.getFirst(), Path.of(files.getFirst() + ".sha256"));
      return files.getFirst();
    }
  }

  private String runUntilMessage(List<String> command, String message) throws Exception {
    Path log = Files.createTempFile(directory, "process", ".log");
    var builder = new ProcessBuilder(command).redirectErrorStream(true);
    builder.environment().put("JAVA_HOME", System.getProperty("java.home"));
    builder.environment().put("WUHOLLOW_JAVA_OPTIONS", "-Xmx768m -XX:ActiveProcessorCount=2");
    Process process = builder.redirectOutput(log.toFile()).start();
    try {
      waitForMessage(log, message);
      return Files.readString(log);
    } finally {
      process.destroy();
      process.waitFor();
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
