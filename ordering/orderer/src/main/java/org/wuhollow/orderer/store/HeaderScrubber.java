package org.wuhollow.orderer.store;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.SequencedSet;
import java.util.function.LongConsumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.replication.HeaderRecord;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.SegmentWriter;
import org.wuhollow.storage.SegmentedLog;

/**
 * Finds damaged records in the sealed segments of the header log, which may otherwise be read only
 * by an audit. It rewrites a segment once {@link RepairedBlocks} has all of its damaged blocks.
 */
final class HeaderScrubber {
  private static final Logger LOG = LoggerFactory.getLogger(HeaderScrubber.class);
  private static final long SEGMENT_INTERVAL_MS = 20;
  private static final long RETRY_DELAY_MS = 2_000;
  private static final int MAX_MISSING_COUNT = 64;

  /** The result of reading one segment. */
  private static final class Findings {
    boolean isDamaged;

    /** The height after the oldest retained blocks that are lost and may be dropped, or 0. */
    long lostPrefixEndHeight;

    /** The other retained heights that are damaged and have no repaired copy. */
    final List<Long> missingHeights = new ArrayList<>();
  }

  private final Scheduler scheduler;
  private final SegmentedLog log;
  private final RepairedBlocks repairedBlocks;
  private final LongSupplier firstHeight;
  private final LongConsumer onDamaged;
  private final LongConsumer onLostPrefix;

  /** By their first heights. */
  private final SequencedSet<Long> queuedSegments = new LinkedHashSet<>();

  private boolean isRunning;
  private volatile long maxDroppedHeight;

  /**
   * Any thread may call {@code firstHeight}, which supplies the lowest block that is not pruned.
   * {@code onLostPrefix} gets the height to which it should be raised.
   */
  HeaderScrubber(
      Scheduler scheduler,
      SegmentedLog log,
      RepairedBlocks repairedBlocks,
      LongSupplier firstHeight,
      LongConsumer onDamaged,
      LongConsumer onLostPrefix) {
    this.scheduler = scheduler;
    this.log = log;
    this.repairedBlocks = repairedBlocks;
    this.firstHeight = firstHeight;
    this.onDamaged = onDamaged;
    this.onLostPrefix = onLostPrefix;
  }

  void setMaxDroppedHeight(long height) {
    maxDroppedHeight = height;
  }

  void queueAllSegments() {
    log.listSegmentFirstIndexes().forEach(this::queueSegment);
  }

  void queueSegmentOf(long height) {
    log.listSegmentFirstIndexes().reversed().stream()
        .filter(segment -> segment <= height)
        .findFirst()
        .ifPresent(this::queueSegment);
  }

  private void queueSegment(long segment) {
    if (segment < log.getActiveSegmentFirstIndex()) {
      queuedSegments.add(segment);
      scheduleScan();
    }
  }

  private void scheduleScan() {
    if (!isRunning && !queuedSegments.isEmpty()) {
      isRunning = true;
      scheduler.schedule(SEGMENT_INTERVAL_MS, this::scanNextSegment);
    }
  }

  private void scanNextSegment() {
    long segment = queuedSegments.removeFirst();
    long endHeight = findEndHeight(segment);
    Findings findings = new Findings();
    scheduler.executeBlocking(
        () -> readSegment(segment, endHeight, findings),
        () -> {
          isRunning = false;
          // The log can have been pruned or reset during the scan.
          if (findings.isDamaged && findEndHeight(segment) == endHeight) {
            handleDamage(segment, endHeight, findings);
          }
          scheduleScan();
        });
  }

  /** Returns {@code segment} itself unless a sealed segment starts there. */
  private long findEndHeight(long segment) {
    List<Long> segments = log.listSegmentFirstIndexes();
    int index = segments.indexOf(segment);
    return index >= 0 && index + 1 < segments.size() ? segments.get(index + 1) : segment;
  }

  private void readSegment(long segment, long endHeight, Findings findings) {
    findings.isDamaged = segment < endHeight && !hasIntactFileHeader(segment);
    for (long height = segment;
        height < endHeight && findings.missingHeights.size() < MAX_MISSING_COUNT;
        height++) {
      if (findRecord(log, height) == null) {
        findings.isDamaged = true;
        if (height >= firstHeight.getAsLong() && repairedBlocks.findBlock(height) == null) {
          recordMissingBlock(height, findings);
        }
      }
    }
  }

  private boolean hasIntactFileHeader(long segment) {
    try {
      return log.hasIntactFileHeader(segment);
    } catch (IOException e) {
      LOG.warn("Cannot read the headers from height {}: {}", segment, e.getMessage());
      return false;
    }
  }

  private void recordMissingBlock(long height, Findings findings) {
    if (height <= maxDroppedHeight
        && height == Math.max(firstHeight.getAsLong(), findings.lostPrefixEndHeight)) {
      findings.lostPrefixEndHeight = height + 1;
    } else {
      findings.missingHeights.add(height);
    }
  }

  private void handleDamage(long segment, long endHeight, Findings findings) {
    if (findings.lostPrefixEndHeight > 0) {
      onLostPrefix.accept(findings.lostPrefixEndHeight);
    } else if (findings.missingHeights.isEmpty()) {
      rewriteSegment(segment, endHeight);
      return;
    }
    findings.missingHeights.forEach(onDamaged::accept);
    scheduler.schedule(RETRY_DELAY_MS, () -> queueSegment(segment));
  }

  /** Omits the records of pruned blocks, which no orderer may be able to supply. */
  private void rewriteSegment(long segment, long endHeight) {
    long startHeight = Math.max(segment, firstHeight.getAsLong());
    if (startHeight < endHeight && !writeSegment(startHeight, endHeight)) {
      return;
    }
    log.deletePrefix(firstHeight.getAsLong());
    LOG.info("Replaced the damaged segment of the headers {} to {}", segment, endHeight - 1);
  }

  /** Returns false, and changes nothing, if a further record has been damaged. */
  private boolean writeSegment(long startHeight, long endHeight) {
    Deque<HeaderRecord> records = new ArrayDeque<>();
    HeaderRecord next = null;
    for (long height = endHeight; next == null && height < log.getNextIndex(); height++) {
      next = findRecord(log, height);
    }
    for (long height = endHeight - 1; height >= startHeight; height--) {
      HeaderRecord record = findRecord(log, height);
      next = record == null ? rebuildRecord(height, next) : record;
      if (next == null) {
        return false;
      }
      records.addFirst(next);
    }
    try (SegmentWriter writer = log.writeSealedSegment(startHeight)) {
      for (HeaderRecord record : records) {
        writer.append(record.toByteArray());
      }
      writer.finish();
      return true;
    } catch (IOException e) {
      throw new UncheckedIOException(
          "Cannot rewrite the headers from height " + startHeight + ": " + e.getMessage(), e);
    }
  }

  /**
   * The record points to no payload, since the repaired copy has them. So the bounds of the payload
   * log in {@code next} hold for it too.
   */
  private @Nullable HeaderRecord rebuildRecord(long height, @Nullable HeaderRecord next) {
    Block block = repairedBlocks.findBlock(height);
    if (block == null || next == null) {
      return null;
    }
    return next.toBuilder().setSignedHeader(block.getSignedHeader()).clearPayloadIndexes().build();
  }

  /** Returns null if the record is absent, damaged or unreadable. */
  static @Nullable HeaderRecord findRecord(SegmentedLog log, long height) {
    try {
      return readIntactRecord(log, height);
    } catch (UncheckedIOException _) {
      return null;
    }
  }

  /** Returns null if the record is absent or damaged, but throws after a read error. */
  static @Nullable HeaderRecord readIntactRecord(SegmentedLog log, long height) {
    try {
      return log.read(height, HeaderRecord::parseFrom);
    } catch (DamagedFileException | IndexOutOfBoundsException _) {
      return null;
    }
  }
}
