package org.wuhollow.bench.load;

import java.nio.file.Path;
import java.time.Duration;
import java.time.Instant;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.BenchException;
import org.wuhollow.bench.monitor.PeerEndpoint;

/**
 * The settings of one load process.
 *
 * @param organizationDirectories the organizations that this process acts for
 * @param sdkInstances raised to one per organization if lower
 * @param startTime the start that all load hosts share, or null to start when ready
 * @param timeout of each operation and read
 * @param peers the peers whose metrics to sample
 * @param affectedOrganizations names; the operations that involve none of them are also reported
 *     apart
 */
public record BenchOptions(
    List<Path> organizationDirectories,
    Path workloadFile,
    double rateScale,
    double timeScale,
    int sdkInstances,
    @Nullable Instant startTime,
    Duration timeout,
    @Nullable Path historyFile,
    List<PeerEndpoint> peers,
    List<String> affectedOrganizations) {
  public static final int MAX_SDK_INSTANCES = 10_000;
  private static final Duration MAX_TIMEOUT = Duration.ofHours(1);

  public BenchOptions {
    if (organizationDirectories.isEmpty()) {
      throw new BenchException("no organization is selected; check --dir, --as and --partition");
    }
    if (sdkInstances < 1 || sdkInstances > MAX_SDK_INSTANCES) {
      throw new BenchException(
          "--sdk-instances is " + sdkInstances + "; it must be from 1 to " + MAX_SDK_INSTANCES);
    }
    if (!timeout.isPositive() || timeout.compareTo(MAX_TIMEOUT) > 0) {
      throw new BenchException("--timeout-s must be from 1 to " + MAX_TIMEOUT.toSeconds());
    }
  }
}
