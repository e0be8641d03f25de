package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.storage.DamagedLogException;
import org.wuhollow.storage.SegmentWriter;

/** Refetches damaged and missing blocks into the sealed segments of a block log. */
final class LogRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepairer.class);
  private static final int MAX_BACKFILL_BLOCKS = 65_536;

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

  /** Rewrites a segment: its blocks before the first damaged one are kept, and the rest fetched. */
  void repairSegment(BlockLog.HeightRange segment) throws IOException, InterruptedException {
    try (SegmentWriter writer = log.writeSegment(segment.firstHeight())) {
      while (writer.getNextIndex() <= segment.lastHeight() && !isDamaged(writer.getNextIndex())) {
        writer.append(log.readBlock(writer.getNextIndex()).toByteArray());
      }
      long firstFetchedHeight = writer.getNextIndex();
      if (firstFetchedHeight <= segment.lastHeight()) {
        appendFetchedBlocks(writer, segment.lastHeight());
        writer.finish();
        LOG.warn(
            "Repaired blocks {} to {} from other peers", firstFetchedHeight, segment.lastHeight());
      }
    }
  }

  /** Lowers the log's first height by one segment, which it fetches unless the disk has it. */
  BlockLog.HeightRange backfillSegment() throws IOException, InterruptedException {
    long lastHeight = log.getFirstHeight() - 1;
    BlockLog.HeightRange detached =
        log.findDetachedSegment().orElse(new BlockLog.HeightRange(1, 0));
    if (detached.lastHeight() == lastHeight) {
      log.lowerFirstHeight(detached.firstHeight());
      return detached;
    }
    long firstHeight = Math.max(detached.lastHeight() + 1, lastHeight - backfillBlockCount + 1);
    // Durable before the segment appears, in case a gap remains below it.
    log.lowerFirstHeight(lastHeight + 1);
    try (SegmentWriter writer = log.writeSegment(firstHeight)) {
      long sizeBytes = appendFetchedBlocks(writer, lastHeight);
      writer.finish();
      long fittingCount = (lastHeight - firstHeight + 1) * log.getSegmentBytes() / sizeBytes;
      backfillBlockCount =
          Math.clamp(fittingCount, 1, Math.min(8 * backfillBlockCount, MAX_BACKFILL_BLOCKS));
    }
    log.lowerFirstHeight(firstHeight);
    return new BlockLog.HeightRange(firstHeight, lastHeight);
  }

  private long appendFetchedBlocks(SegmentWriter writer, long lastHeight)
      throws IOException, InterruptedException {
    AtomicLong sizeBytes = new AtomicLong();
    downloads
        .get()
        .downloadRange(
            survey,
            writer.getNextIndex(),
            lastHeight,
            block -> {
              long startNanos = System.nanoTime();
              writer.append(block.toByteArray());
              sizeBytes.addAndGet(block.getSerializedSize());
              throttle.pauseAfter(startNanos, block.getSerializedSize());
            });
    return sizeBytes.get();
  }
}
