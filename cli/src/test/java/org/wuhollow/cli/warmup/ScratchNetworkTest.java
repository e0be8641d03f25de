package org.wuhollow.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;

final class ScratchNetworkTest {
  @TempDir private Path directory;

  @Test
  void createsNoNetworkOnANearlyFullDiskAndDeletesAnEarlierOne() throws IOException {
    Path path = Files.createDirectory(directory.resolve("warm-up"));
    var isNetworkRequested = new AtomicBoolean();
    var network =
        new ScratchNetwork(
            path,
            new DiskReserve(Long.MAX_VALUE),
            WarmUpPlan.PEER,
            "raft",
            Duration.ofSeconds(1),
            () -> {
              isNetworkRequested.set(true);
              throw new IllegalStateException("the test defines no contracts");
            });

    network.runLoad(Duration.ofSeconds(1), () -> true);

    assertThat(isNetworkRequested).isFalse();
    assertThat(path).doesNotExist();
  }
}
