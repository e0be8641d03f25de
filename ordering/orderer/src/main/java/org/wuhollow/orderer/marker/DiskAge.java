package org.wuhollow.orderer.marker;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DirectoryStamp;
import org.wuhollow.storage.FileMetadata;
import org.wuhollow.storage.FileSystem;

/** Keeps the {@link DirectoryStamp} of this disk, and tells how old a backup the disk could be. */
final class DiskAge {
  /** The outage of a copy or a new disk, until this orderer has caught up on it. */
  static final long UNKNOWN_OUTAGE_MS = Long.MAX_VALUE;

  private static final Logger LOG = LoggerFactory.getLogger(DiskAge.class);

  /** Release 0.4.0 has no stamp, but overwrites this file every 5 s. */
  private static final String PROBE_FILE_NAME = "disk_probe";

  /** This release writes the probe and the stamp at the same interval. */
  private static final long MAX_PROBE_LEAD_MS = 12 * DirectoryStamp.WRITE_INTERVAL_MS;

  /** The same bound if the registry's file shows that release 0.4.0 has written it. */
  private static final long MAX_UNFLAGGED_PROBE_LEAD_MS = 2 * DirectoryStamp.WRITE_INTERVAL_MS;

  /** Lies beside the data directory, and so tells a replaced disk from the orderer's first one. */
  private static final String RUN_FILE_NAME = "has-run";

  /** The verified time of a copy or a replaced disk. */
  private static final long COPY_TIME_MS = -1;

  /** The same for any other disk that was empty. One of release 0.3.0 or earlier has 0. */
  private static final long EMPTY_TIME_MS = -2;

  private static final String CONSENSUS_DIRECTORY_NAME = "consensus";

  private final FileSystem fileSystem;
  private final Scheduler scheduler;
  private final DirectoryStamp stamp;
  private final Path runFile;
  private final long startTimeMs;
  private final boolean isNewCopy;

  /** The wall time until which an earlier process had this disk after its catch-up, if positive. */
  private final long verifiedTimeMs;

  private volatile boolean hasCaughtUp;

  DiskAge(OrdererEnvironment environment) {
    fileSystem = environment.fileSystem();
    scheduler = environment.scheduler();
    startTimeMs = scheduler.getMonotonicTimeMs();
    Path directory = environment.dataDirectory();
    runFile = directory.resolveSibling(RUN_FILE_NAME);
    try {
      stamp = DirectoryStamp.open(fileSystem, directory, scheduler.getWallTimeMs());
      boolean isRegistryUnflagged = new MarkerRegistryFile(fileSystem, directory).lacksStampFlag();
      FileMetadata probe =
          findUnstampedProbe(
              directory, isRegistryUnflagged ? MAX_UNFLAGGED_PROBE_LEAD_MS : MAX_PROBE_LEAD_MS);
      // A file of 0.4.0 beside a stamp is of a backup, unless the probe shows a run of 0.4.0.
      boolean isRegistryRestored =
          isRegistryUnflagged
              && probe == null
              && stamp.getOrigin() == DirectoryStamp.Origin.ORIGINAL;
      isNewCopy =
          stamp.getOrigin() == DirectoryStamp.Origin.COPY
              || isRegistryRestored
              || isOverwritten(findMetadata(directory.resolve(MarkerRegistryFile.FILE_NAME)))
              || (probe != null && !probe.isWrittenAfterCreation());
      long lastTimeMs =
          probe == null ? stamp.getVerifiedTimeMs() : probe.modificationTime().toEpochMilli();
      boolean isReplaced = lastTimeMs <= 0 && fileSystem.exists(runFile);
      if (lastTimeMs == 0 && !fileSystem.exists(directory.resolve(CONSENSUS_DIRECTORY_NAME))) {
        lastTimeMs = EMPTY_TIME_MS;
      }
      verifiedTimeMs = isNewCopy || isReplaced ? COPY_TIME_MS : lastTimeMs;
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + directory + ": " + e.getMessage(), e);
    }
    if (isNewCopy) {
      LOG.warn("{} is a copy, so it confirms no orderer's disk until it is current", directory);
    }
  }

  /**
   * A backup of release 0.4.0 that is copied over the directory leaves the stamp as it is. But it
   * overwrites the registry's file, which an orderer writes only once, at its creation.
   */
  private static boolean isOverwritten(@Nullable FileMetadata registryFile) {
    return registryFile != null
        && (registryFile.isBackdated() || registryFile.isWrittenAfterCreation());
  }

  /** Returns the probe if a release without stamps has used the disk last, as after a rollback. */
  private @Nullable FileMetadata findUnstampedProbe(Path directory, long maxLeadMs)
      throws IOException {
    FileMetadata probe = findMetadata(directory.resolve(PROBE_FILE_NAME));
    return probe != null
            && (stamp.getOrigin() == DirectoryStamp.Origin.UNSTAMPED
                || probe.modificationTime().toEpochMilli() - stamp.getUseTimeMs() > maxLeadMs)
        ? probe
        : null;
  }

  private @Nullable FileMetadata findMetadata(Path file) throws IOException {
    return fileSystem.exists(file) ? fileSystem.readMetadata(file) : null;
  }

  /** Returns whether the files were copied since the last start. */
  boolean isNewCopy() {
    return isNewCopy;
  }

  boolean isUnverifiedCopy() {
    return verifiedTimeMs == COPY_TIME_MS && !hasCaughtUp;
  }

  /** Returns whether the disk started empty, and the orderer has not caught up on it since. */
  boolean isUnverifiedEmptyDisk() {
    return verifiedTimeMs == EMPTY_TIME_MS && !hasCaughtUp;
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
    boolean isFirstCatchUp = !hasCaughtUp;
    hasCaughtUp = true;
    if (isStampOutdated) {
      writeStamp();
    }
    if (isFirstCatchUp && !fileSystem.exists(runFile)) {
      writeRunFile();
    }
  }

  /** The node's directory can be read-only. */
  private void writeRunFile() {
    try {
      new AtomicFile(fileSystem, runFile).write(new byte[0]);
    } catch (UncheckedIOException e) {
      LOG.warn("{}", e.getMessage());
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
