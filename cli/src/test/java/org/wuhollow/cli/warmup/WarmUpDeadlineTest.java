package org.wuhollow.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assertions.assertTimeoutPreemptively;

import java.nio.file.Path;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.command.BundledDefinitions;

final class WarmUpDeadlineTest {
  /** The creation of this network lasts until the stop, as it can on a slow machine. */
  @Test
  void stopsANetworkThatIsStillBeingCreated(@TempDir Path directory) {
    Path path = directory.resolve("warm-up");
    var stop = new CompletableFuture<Boolean>();
    var network =
        new ScratchNetwork(
            path,
            new DiskReserve(0),
            WarmUpPlan.PEER,
            "raft",
            () -> {
              var _ = stop.join();
              return BundledDefinitions.createDefinitions();
            });
    var warmUp = new WarmUp(network, Duration.ofMillis(100), () -> 0);

    assertTimeoutPreemptively(
        Duration.ofMinutes(2), () -> warmUp.runNetwork(() -> stop.complete(true)));

    assertThat(stop).isCompleted();
    assertThat(path).doesNotExist();
  }
}
