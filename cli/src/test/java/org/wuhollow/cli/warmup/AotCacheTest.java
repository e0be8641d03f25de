package org.wuhollow.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Files;
import java.nio.file.Path;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.node.NodeRole;

final class AotCacheTest {
  /**
   * The training run of a killed node can still write into its directory. A path above the system's
   * length limit makes the deletion fail as well, and without a race.
   */
  @Test
  void startsItsTrainingRunAlthoughAnEarlierOneCannotBeDeleted(@TempDir Path directory)
      throws Exception {
    Path earlierRun = Files.createDirectory(directory.resolve("training1"));
    runCommand(earlierRun, "mkdir", "-p", ("d".repeat(200) + "/").repeat(25));
    try {
      var cache = new AotCache(directory.resolve("cache.aot"), NodeRole.PEER);

      assertThat(cache.createFile(() -> true)).as("false means a cancelled run").isFalse();
    } finally {
      runCommand(directory, "rm", "-rf", earlierRun.toString());
    }
  }

  private static void runCommand(Path directory, String... command) throws Exception {
    assertThat(new ProcessBuilder(command).directory(directory.toFile()).start().waitFor())
        .isZero();
  }
}
