package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.ThreadLocalRandom;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.storage.DamagedLogException;

/** Keeps a running peer's old blocks whole: it repairs, archives, backfills and scrubs. */
final class HistoryKeeper {
  private static final Logger LOG = LoggerFactory.getLogger(HistoryKeeper.class);
  private static final int MAX_DAMAGE_REPORTS = 1_024;

  /** The scrub reads this much per step, and the caller takes about one step a second. */
  private static final long SCRUB_STEP_BYTES = 1 << 20;

  private static final int SCRUB_STEP_BLOCKS = 64;
  private static final int SCRUB_STEP_FILE_HEADERS = 16;
  private static final Duration SCRUB_PASS_INTERVAL = Duration.ofHours(1);

  private static final Duration ARCHIVE_CHECK_INTERVAL = Duration.ofSeconds(5);

  /** The backfill leaves this much disk space to new blocks. */
  private static final int RESERVED_SEGMENT_COUNT = 4;

  private final LedgerEnvironment environment;
  private final Ledger ledger;
  private final BlockLog log;
  private final LogRepairer repairer;
  private final RecoveryProgress progress;
  private final int archiveAfterSegments;
  private final Set<Long> damagedHeights = ConcurrentHashMap.newKeySet();
  private final Queue<Long> segmentsWithUncheckedHeader = new ArrayDeque<>();
  private final long initialFirstHeight;
  private long scrubHeight;
  private boolean hasScrubWrapped;
  private boolean needsAlignment;
  private long nextArchiveCheckNanos = System.nanoTime();
  private long nextFileCheckNanos = System.nanoTime();
  private long nextScrubNanos = System.nanoTime();

  HistoryKeeper(
      LedgerEnvironment environment,
      Ledger ledger,
      LogRepairer repairer,
      RecoveryProgress progress,
      int archiveAfterSegments) {
    this.environment = environment;
    this.ledger = ledger;
    this.repairer = repairer;
    this.progress = progress;
    this.archiveAfterSegments = archiveAfterSegments;
    log = ledger.getBlockLog();
    initialFirstHeight = log.getFirstHeight();
    segmentsWithUncheckedHeader.addAll(log.listSealedSegmentHeights());
    // A random start covers the whole log over time, also if the peer restarts often.
    scrubHeight = ThreadLocalRandom.current().nextLong(ledger.getHeight() + 1);
    log.setDamageListener(
        height -> {
          if (damagedHeights.size() < MAX_DAMAGE_REPORTS && damagedHeights.add(height)) {
            LOG.warn(
                "Stored block {} is damaged or unreadable, and is refetched from other peers",
                height);
          }
        });
    checkBlock(log.getArchiveEndHeight());
  }

  /** Reports the block to the damage listener, if the log should hold it but does not. */
  private void checkBlock(long height) {
    try {
      log.readBlock(height);
    } catch (DamagedLogException reportedToListener) {
      // The next repair step handles it.
    }
  }

  /**
   * A disk that is mounted late hides the segments that were archived into its mount point. The
   * scrub could take days to reach them.
   */
  boolean reportAbsentSegment() throws IOException {
    if (!damagedHeights.isEmpty() || System.nanoTime() - nextFileCheckNanos < 0) {
      return false;
    }
    log.findLastAbsentSegment().ifPresent(this::checkBlock);
    if (damagedHeights.isEmpty()) {
      nextFileCheckNanos = System.nanoTime() + ARCHIVE_CHECK_INTERVAL.toNanos();
      needsAlignment = log.hasUnknownSegment();
      return needsAlignment;
    }
    // A shorter file of the same name can hide a segment too.
    checkBlock(log.getArchiveEndHeight());
    return true;
  }

  /** Returns whether a returned archive has other boundaries, which only a closed log can align. */
  boolean needsAlignment() {
    return needsAlignment;
  }

  /** Repairs one damaged segment. Returns false if no damage is known. */
  boolean repairSegment() throws IOException, InterruptedException {
    damagedHeights.removeIf(height -> height < log.getFirstHeight());
    List<Long> heights = List.copyOf(damagedHeights);
    if (heights.isEmpty()) {
      return false;
    }
    progress.setPhase(RecoveryProgress.Phase.REPAIRING);
    // At random, so that a segment which no peer can supply does not block the others.
    BlockLog.HeightRange segment =
        log.sealSegmentOf(heights.get(ThreadLocalRandom.current().nextInt(heights.size())));
    if (isOffline(segment)) {
      log.raiseFirstHeight(segment.lastHeight() + 1);
    } else {
      repairer.repairSegment(segment);
    }
    damagedHeights.removeIf(
        height -> height >= segment.firstHeight() && height <= segment.lastHeight());
    return true;
  }

  /**
   * Archives or backfills one segment, and returns false if none is due. Archiving comes first, so
   * that the backfill does not fill the main disk.
   *
   * @param neededHeight the lowest block that is fetched even if the operator took it offline
   */
  boolean archiveOrBackfillSegment(long neededHeight) throws IOException, InterruptedException {
    if (log.getFirstHeight() == 1) {
      return archiveSegment();
    }
    if (archiveAfterSegments > 0
        && !log.isBackfillPending()
        && neededHeight >= log.getFirstHeight()) {
      return attachReturnedSegment() || archiveSegment();
    }
    if (archiveSegment()) {
      return true;
    }
    progress.update(
        RecoveryProgress.Phase.BACKFILLING,
        1 - (double) log.getFirstHeight() / initialFirstHeight,
        0);
    requireFreeSpace(environment.getBlockDirectory());
    requireFreeSpace(environment.getArchiveDirectory());
    BlockLog.HeightRange segment = repairer.backfillSegment();
    ledger.indexBackfilledBlocks(segment.firstHeight(), segment.lastHeight());
    return true;
  }

  /** For a peer that is not ready: empty orderers can be waiting for these blocks. */
  boolean attachReturnedSegments() throws IOException {
    boolean hasAttached = false;
    while (log.getFirstHeight() > 1
        && !log.isBackfillPending()
        && !Thread.currentThread().isInterrupted()
        && attachReturnedSegment()) {
      hasAttached = true;
    }
    return hasAttached;
  }

  /** Serves an offline segment again once its file is back. */
  private boolean attachReturnedSegment() throws IOException {
    if (System.nanoTime() - nextArchiveCheckNanos < 0) {
      return false;
    }
    BlockLog.HeightRange segment = log.findDetachedSegment().orElse(null);
    if (segment == null || segment.lastHeight() + 1 < log.getFirstHeight()) {
      nextArchiveCheckNanos = System.nanoTime() + ARCHIVE_CHECK_INTERVAL.toNanos();
      return false;
    }
    log.attachSegment(segment);
    ledger.indexBackfilledBlocks(segment.firstHeight(), segment.lastHeight());
    return true;
  }

  private void requireFreeSpace(Path directory) throws IOException {
    long reservedBytes = RESERVED_SEGMENT_COUNT * log.getSegmentBytes();
    if (Files.isDirectory(directory) && directory.toFile().getUsableSpace() < reservedBytes) {
      throw new IOException(
          "the backfill waits until " + directory + " has " + reservedBytes + " free bytes");
    }
  }

  /** Archives one segment. Returns false if none is due. */
  boolean archiveSegment() throws IOException {
    return archiveAfterSegments > 0 && log.archiveOldestSegment(archiveAfterSegments);
  }

  /** Reads some blocks, so that damage is found while other peers still have them. */
  void scrubBlocks() {
    scrubFileHeaders();
    long sizeBytes = 0;
    for (int i = 0; i < SCRUB_STEP_BLOCKS && sizeBytes < SCRUB_STEP_BYTES; i++) {
      if (System.nanoTime() - nextScrubNanos < 0) {
        return;
      }
      scrubHeight = Math.max(scrubHeight + 1, log.getFirstHeight());
      if (scrubHeight > ledger.getHeight()) {
        scrubHeight = 0;
        nextScrubNanos = System.nanoTime() + (hasScrubWrapped ? SCRUB_PASS_INTERVAL.toNanos() : 0);
        hasScrubWrapped = true;
        if (segmentsWithUncheckedHeader.isEmpty()) {
          segmentsWithUncheckedHeader.addAll(log.listSealedSegmentHeights());
        }
        return;
      }
      try {
        sizeBytes += log.readBlock(scrubHeight).getSerializedSize();
      } catch (DamagedLogException reportedToListener) {
        return;
      }
    }
  }

  private void scrubFileHeaders() {
    for (int i = 0; i < SCRUB_STEP_FILE_HEADERS && !segmentsWithUncheckedHeader.isEmpty(); i++) {
      long segmentHeight = segmentsWithUncheckedHeader.remove();
      if (log.hasDamagedFileHeader(segmentHeight)) {
        damagedHeights.add(segmentHeight);
      }
    }
  }

  /** Only the oldest segments can be offline; a file that is missing after others is damage. */
  private boolean isOffline(BlockLog.HeightRange segment) {
    return archiveAfterSegments > 0 && !log.hasSegmentFileThrough(segment.firstHeight());
  }
}
