package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.commit.BlockLinks;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedLogException;
import org.wuhollow.storage.SegmentWriter;

/** Refetches damaged and missing blocks into the sealed segments of a block log. */
final class LogRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepairer.class);
  private static final int MAX_BACKFILL_BLOCKS = 65_536;

  private static final int GROWTH_FACTOR = 8;

  private final BlockLog log;
  private final PeerSurvey survey;
  private final Supplier<BlockDownload> downloads;
  private final Throttle throttle;

  /** Adapts, so that a backfilled segment has about the configured size. */
  private long backfillBlockCount = 16;

  LogRepairer(
      BlockLog log, PeerSurvey survey, Supplier<BlockDownload> downloads, Throttle throttle) {
    this.log = log;
    this.survey = survey;
    this.downloads = downloads;
    this.throttle = throttle;
  }

  boolean isDamaged(long height) {
    try {
      log.readBlock(height);
      return false;
    } catch (DamagedLogException e) {
      return true;
    }
  }

  /** Rewrites a segment with its intact blocks, and with fetched ones in place of the others. */
  void repairSegment(BlockLog.HeightRange segment) throws IOException, InterruptedException {
    try (SegmentWriter writer = log.writeSegment(segment.firstHeight())) {
      var fetchedHeights = new LongSummaryStatistics();
      // One block at first, since the sources can have damage elsewhere in the same range.
      long blockCount = 1;
      while (writer.getNextIndex() <= segment.lastHeight()) {
        long height = writer.getNextIndex();
        Optional<StoredBlock> block = log.findBlock(height);
        if (block.isPresent()) {
          writer.append(block.get().toByteArray());
          blockCount = 1;
        } else {
          appendFetchedBlocks(writer, Math.min(segment.lastHeight(), height + blockCount - 1));
          fetchedHeights.accept(height);
          fetchedHeights.accept(writer.getNextIndex() - 1);
          blockCount *= GROWTH_FACTOR;
        }
      }
      if (fetchedHeights.getCount() > 0) {
        writer.finish();
        LOG.warn(
            "Repaired blocks {} to {} from other peers",
            fetchedHeights.getMin(),
            fetchedHeights.getMax());
      } else if (log.hasDamagedFileHeader(segment.firstHeight())) {
        writer.finish();
        LOG.warn("Repaired the file header of the segment at height {}", segment.firstHeight());
      }
    }
  }

  /** Lowers the log's first height by one segment, which it fetches unless the disk has it. */
  BlockLog.HeightRange backfillSegment() throws IOException, InterruptedException {
    long lastHeight = log.getFirstHeight() - 1;
    // The older blocks must link to this one.
    if (lastHeight < log.getLastHeight() && isDamaged(lastHeight + 1)) {
      repairSegment(log.sealSegmentOf(lastHeight + 1));
    }
    BlockLog.HeightRange detached =
        log.findDetachedSegment().orElse(new BlockLog.HeightRange(1, 0));
    if (detached.lastHeight() == lastHeight) {
      log.attachSegment(detached);
      return detached;
    }
    long firstHeight = Math.max(detached.lastHeight() + 1, lastHeight - backfillBlockCount + 1);
    // Durable before the segment appears, in case a gap remains below it.
    log.startBackfill(detached.lastHeight() > 0 ? detached.firstHeight() : firstHeight);
    try (SegmentWriter writer = log.writeSegment(firstHeight)) {
      long sizeBytes = appendFetchedBlocks(writer, lastHeight);
      writer.finish();
      long fittingCount = (lastHeight - firstHeight + 1) * log.getSegmentBytes() / sizeBytes;
      backfillBlockCount =
          Math.clamp(
              fittingCount, 1, Math.min(GROWTH_FACTOR * backfillBlockCount, MAX_BACKFILL_BLOCKS));
    } catch (SourcesUnavailableException e) {
      // The sources may hold only the upper part of the range.
      backfillBlockCount = Math.ceilDiv(lastHeight - firstHeight + 1, GROWTH_FACTOR);
      throw e;
    }
    log.lowerFirstHeight(firstHeight);
    return new BlockLog.HeightRange(firstHeight, lastHeight);
  }

  /** The fetched blocks must link to their stored neighbors. */
  private long appendFetchedBlocks(SegmentWriter writer, long lastHeight)
      throws IOException, InterruptedException {
    AtomicLong sizeBytes = new AtomicLong();
    long firstHeight = writer.getNextIndex();
    Optional<StoredBlock> previous = log.findBlock(firstHeight - 1);
    Optional<StoredBlock> next = log.findBlock(lastHeight + 1);
    downloads
        .get()
        .downloadRange(
            survey,
            firstHeight,
            lastHeight,
            block -> {
              long startNanos = System.nanoTime();
              if (writer.getNextIndex() == firstHeight && previous.isPresent()) {
                BlockLinks.requireLink(firstHeight - 1, previous.get(), block);
              }
              if (writer.getNextIndex() == lastHeight && next.isPresent()) {
                BlockLinks.requireLink(lastHeight, block, next.get());
              }
              writer.append(block.toByteArray());
              sizeBytes.addAndGet(block.getSerializedSize());
              throttle.pauseAfter(startNanos, block.getSerializedSize());
            });
    return sizeBytes.get();
  }
}
