package org.wuhollow.orderer.marker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.storage.DirectoryStamp;
import org.wuhollow.storage.FileSystem;

/** Keeps the {@link DirectoryStamp} of this disk, and tells how old a backup the disk could be. */
final class DiskAge {
  /** The outage of a copy or a new disk, until this orderer has caught up on it. */
  static final long UNKNOWN_OUTAGE_MS = Long.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(DiskAge.class);

  /** Release 0.4.0 has no stamp, but overwrites this file every 5 s. */
  private static final String PROBE_FILE_NAME = "disk_probe";

  /** The verified time of a copy. A new disk has 0. */
  private static final long COPY_TIME_MS = -1;

  private final FileSystem fileSystem;
  private final Scheduler scheduler;
  private final DirectoryStamp stamp;
  private final long startTimeMs;

  /** The wall time until which an earlier process had this disk after its catch-up, if positive. */
  private final long verifiedTimeMs;

  private volatile boolean hasCaughtUp;

  DiskAge(OrdererEnvironment environment) {
    fileSystem = environment.fileSystem();
    scheduler = environment.scheduler();
    startTimeMs = scheduler.getMonotonicTimeMs();
    Path directory = environment.dataDirectory();
    try {
      stamp = DirectoryStamp.open(fileSystem, directory, scheduler.getWallTimeMs());
      verifiedTimeMs = readVerifiedTimeMs(directory.resolve(PROBE_FILE_NAME));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + directory + ": " + e.getMessage(), e);
    }
    if (stamp.getOrigin() == DirectoryStamp.Origin.COPY) {
      LOG.warn("{} is a copy, so it confirms no orderer's disk until it is current", directory);
    }
  }

  private long readVerifiedTimeMs(Path probeFile) throws IOException {
    return switch (stamp.getOrigin()) {
      case ORIGINAL -> stamp.getVerifiedTimeMs();
      case COPY -> COPY_TIME_MS;
      case UNSTAMPED -> {
        if (!fileSystem.exists(probeFile)) {
          yield 0;
        }
        yield stamp.isCopy(probeFile)
            ? COPY_TIME_MS
            : fileSystem.readMetadata(probeFile).modificationTime().toEpochMilli();
      }
    };
  }

  boolean isUnverifiedCopy() {
    return verifiedTimeMs == COPY_TIME_MS && !hasCaughtUp;
  }

  /** Returns false if {@code file} is absent. */
  boolean isCopy(Path file) {
    try {
      return fileSystem.exists(file) && stamp.isCopy(file);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Erases the evidence of a copy, so the copied markers must be gone before. */
  void startWriting() {
    stamp.write(scheduler.getWallTimeMs(), verifiedTimeMs);
    scheduleWrite();
  }

  /**
   * Blocks for one write if the stamp would make the next start wait, since a power loss can follow
   * as soon as the orderer reports that it is ready.
   */
  void recordCatchUp() {
    boolean isStampOutdated = getOutageMs() > DirectoryStamp.LONG_OUTAGE_MS;
    hasCaughtUp = true;
    if (isStampOutdated) {
      writeStamp();
    }
  }

  /** Returns the time from the disk's last verified use to this start. */
  long getOutageMs() {
    if (hasCaughtUp) {
      return 0;
    }
    // Computed anew, since the wall clock can be set only after the start.
    long runTimeMs = scheduler.getMonotonicTimeMs() - startTimeMs;
    return verifiedTimeMs <= 0
        ? UNKNOWN_OUTAGE_MS
        : Math.max(0, scheduler.getWallTimeMs() - runTimeMs - verifiedTimeMs);
  }

  long getContinuousMs() {
    return stamp.getContinuousMs(scheduler.getWallTimeMs());
  }

  private void scheduleWrite() {
    scheduler.schedule(
        DirectoryStamp.WRITE_INTERVAL_MS,
        () -> scheduler.executeBlocking(this::writeStamp, this::scheduleWrite));
  }

  /** A lack of file descriptors must not stop the orderer, and an older stamp is safe. */
  private synchronized void writeStamp() {
    long nowMs = scheduler.getWallTimeMs();
    try {
      stamp.write(nowMs, hasCaughtUp ? nowMs : verifiedTimeMs);
    } catch (UncheckedIOException e) {
      LOG.warn("{}", e.getMessage());
    }
  }
}
