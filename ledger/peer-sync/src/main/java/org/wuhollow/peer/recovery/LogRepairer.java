package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.util.LongSummaryStatistics;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.commit.BlockLinks;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.commit.BlockManifest;
import org.wuhollow.peer.commit.ChainMismatchException;
import org.wuhollow.peer.commit.Segment;
import org.wuhollow.peer.commit.SegmentStore;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.SegmentWriter;

/** Refetches damaged and missing blocks into the sealed segments of a block log. */
final class LogRepairer {
  private static final Logger LOG = LoggerFactory.getLogger(LogRepairer.class);
  private static final int MAX_SEGMENT_BLOCKS = 65_536;
  private static final int GROWTH_FACTOR = 8;

  private final BlockLog log;
  private final SegmentStore store;
  private final BlockSupplier supplier;

  /** Adapts, so that a new segment has about the configured size. */
  private long segmentBlockCount = 16;

  /** The block to which the next one of the current segment must link, if it is known. */
  private @Nullable StoredBlock previousBlock;

  LogRepairer(BlockLog log, BlockSupplier supplier) {
    this.log = log;
    this.supplier = supplier;
    store = log.getSegmentStore();
  }

  /** Repairs the block at {@code height}, which must not be below the first height. */
  void repairBlock(long height) throws IOException, InterruptedException {
    boolean hasFile = false;
    while (!hasFile && log.checkBlock(height).isEmpty()) {
      store.reconcile();
      Segment segment = store.getManifest().findSegment(height).orElseThrow();
      repairSegment(segment);
      hasFile = segment.hasFile();
    }
  }

  /**
   * Takes one step towards a lower first height: it fetches or repairs one segment, unless the disk
   * has the next one intact. {@code onServed} gets a segment that is served from now on.
   */
  void backfillSegment(Consumer<Segment> onServed) throws IOException, InterruptedException {
    Optional<Segment> served = store.attachSegment();
    if (served.isEmpty()) {
      if (store.isManifestOutdated()) {
        store.reconcile();
      }
      BlockManifest manifest = store.getManifest();
      // The older blocks must link to the first served one.
      Optional<Segment> obstacle =
          Stream.of(manifest.firstHeight(), manifest.firstHeight() - 1)
              .flatMap(height -> manifest.findSegment(height).stream())
              .filter(segment -> !manifest.isIntact(segment))
              .findFirst();
      if (obstacle.isPresent()) {
        repairSegment(obstacle.get());
      }
      served = store.attachSegment();
    }
    served.ifPresent(onServed);
    store.saveManifest();
  }

  /** Rewrites a damaged segment, or fetches the upper part of one that has no file. */
  void repairSegment(Segment segment) throws IOException, InterruptedException {
    long lastHeight = segment.lastHeight();
    long firstHeight =
        segment.hasFile()
            ? segment.firstHeight()
            : Math.max(segment.firstHeight(), lastHeight - segmentBlockCount + 1);
    OptionalLong soleCopyHeight = store.findSoleCopyAbove(firstHeight, lastHeight);
    if (soleCopyHeight.isPresent()) {
      store.reconcile();
      Segment upper = store.getManifest().findSegment(soleCopyHeight.getAsLong()).orElse(null);
      if (upper != null && !store.getManifest().isIntact(upper)) {
        repairSegment(upper);
      }
    } else if (segment.hasFile()) {
      // One block at first, since the sources can have damage elsewhere in the same range.
      writeSegment(firstHeight, lastHeight, 1);
    } else {
      fetchSegment(firstHeight, lastHeight);
    }
  }

  private void fetchSegment(long firstHeight, long lastHeight)
      throws IOException, InterruptedException {
    long blockCount = lastHeight - firstHeight + 1;
    try {
      long sizeBytes = writeSegment(firstHeight, lastHeight, blockCount);
      segmentBlockCount =
          Math.clamp(
              blockCount * log.getSegmentBytes() / sizeBytes,
              1,
              Math.min(GROWTH_FACTOR * segmentBlockCount, MAX_SEGMENT_BLOCKS));
    } catch (SourcesUnavailableException e) {
      // The sources may hold only the upper part of the range.
      segmentBlockCount = Math.ceilDiv(blockCount, GROWTH_FACTOR);
      throw e;
    }
  }

  /** Fetches the blocks that no local file has intact, and returns the size of the new file. */
  private long writeSegment(long firstHeight, long lastHeight, long minFetchCount)
      throws IOException, InterruptedException {
    var fetchedHeights = new LongSummaryStatistics();
    previousBlock = store.findCopy(firstHeight - 1).orElse(null);
    SegmentStore.SegmentContent<InterruptedException> content =
        writer -> {
          long fetchCount = minFetchCount;
          for (long height = firstHeight; height <= lastHeight; height = writer.getNextIndex()) {
            Optional<StoredBlock> copy = store.findCopy(height);
            if (copy.isPresent()) {
              appendBlock(writer, copy.get());
              fetchCount = minFetchCount;
            } else {
              long endHeight = Math.min(lastHeight, height + fetchCount - 1);
              supplier.fetchBlocks(height, endHeight, block -> appendBlock(writer, block));
              fetchedHeights.accept(height);
              fetchedHeights.accept(endHeight);
              fetchCount *= GROWTH_FACTOR;
            }
          }
          requireLink(lastHeight, store.findCopy(lastHeight + 1).orElse(null));
        };
    Segment segment = store.writeSegment(firstHeight, lastHeight, content);
    if (fetchedHeights.getCount() > 0 && lastHeight >= log.getFirstHeight()) {
      LOG.warn(
          "Repaired blocks {} to {} from other peers",
          fetchedHeights.getMin(),
          fetchedHeights.getMax());
    }
    return segment.sizeBytes();
  }

  private void appendBlock(SegmentWriter writer, StoredBlock block) throws IOException {
    requireLink(writer.getNextIndex() - 1, block);
    writer.append(block.toByteArray());
    previousBlock = block;
  }

  private void requireLink(long previousHeight, @Nullable StoredBlock block)
      throws ChainMismatchException {
    if (previousBlock != null && block != null) {
      BlockLinks.requireLink(previousHeight, previousBlock, block);
    }
  }
}
