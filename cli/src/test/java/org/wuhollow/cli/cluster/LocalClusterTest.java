package org.wuhollow.cli.cluster;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.concurrent.FutureTask;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.node.ClusterDirectory;
import org.wuhollow.node.DirectoryLock;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;

final class LocalClusterTest {
  @TempDir private Path path;

  /** Like a node, releases the lock of its directory some time before it exits. */
  static final class SlowlyExitingNode {
    private SlowlyExitingNode() {}

    public static void main(String[] arguments) throws Exception {
      DirectoryLock lock = DirectoryLock.acquire(Path.of(arguments[0]));
      Runtime.getRuntime()
          .addShutdownHook(
              new Thread(
                  new FutureTask<>(
                      () -> {
                        lock.close();
                        Thread.sleep(Duration.ofSeconds(1));
                        return true;
                      })));
      System.out.println("locked");
      Thread.sleep(Duration.ofMinutes(5));
    }
  }

  @Test
  void stopReturnsOnlyOnceTheProcessHasExited() throws Exception {
    ClusterDirectory directory = NetworkGenerator.generate(path, new NetworkSpecification());
    String name = directory.listNodeNames().getFirst();
    Process process =
        new ProcessBuilder(
                NodeLauncher.JAVA.toString(),
                "-cp",
                NodeLauncher.getAbsoluteClassPath(),
                SlowlyExitingNode.class.getName(),
                directory.getNode(name).path().toString())
            .start();
    try {
      assertThat(process.inputReader(UTF_8).readLine()).isEqualTo("locked");

      new LocalCluster(directory).stopNodes(List.of(name));

      assertThat(process.info().command()).isEmpty();
    } finally {
      process.destroyForcibly();
    }
  }
}
