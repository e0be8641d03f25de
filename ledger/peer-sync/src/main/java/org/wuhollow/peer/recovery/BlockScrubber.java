package org.wuhollow.peer.recovery;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.time.Duration;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.commit.Segment;
import org.wuhollow.peer.commit.SegmentStore;

/** Reads old blocks, so that damage is found while other peers still have them. */
final class BlockScrubber {
  /** The scrub reads this much per step, and the caller takes about one step a second. */
  private static final long STEP_BYTES = 1 << 20;

  private static final int STEP_BLOCKS = 64;
  private static final int STEP_FILE_HEADERS = 16;
  private static final Duration PASS_INTERVAL = Duration.ofHours(1);

  private final BlockLog log;
  private final RecoveryClock clock;
  private long height;

  /**
   * Fixed during a pass, which would otherwise never end while blocks arrive faster than it reads.
   */
  private long passEndHeight;

  private long fileHeaderHeight = 1;
  private boolean hasWrapped;
  private long nextPassNanos;

  BlockScrubber(RecoveryContext context, BlockLog log) {
    this.log = log;
    clock = context.clock();
    // A random start covers the whole log over time, also if the peer restarts often.
    height = context.random().nextLong(log.getLastHeight() + 1);
    passEndHeight = log.getLastHeight();
    nextPassNanos = clock.getNanos();
  }

  /** Throws if it cannot repair a file header. The next call continues after that file. */
  void scrubBlocks() throws IOException {
    long sizeBytes = 0;
    for (int i = 0;
        i < STEP_BLOCKS && sizeBytes < STEP_BYTES && clock.hasReached(nextPassNanos);
        i++) {
      if (height == 0) {
        passEndHeight = log.getLastHeight();
      }
      height = Math.max(height + 1, log.getFirstHeight());
      if (height > passEndHeight) {
        startNextPass();
        break;
      }
      sizeBytes +=
          log.checkBlock(height).map(block -> (long) block.getSerializedSize()).orElse(STEP_BYTES);
    }
    SegmentStore store = log.getSegmentStore();
    for (Segment segment :
        Iterables.limit(
            store.getManifest().segmentByFirstHeight().tailMap(fileHeaderHeight).values(),
            STEP_FILE_HEADERS)) {
      fileHeaderHeight = segment.lastHeight() + 1;
      store.repairFileHeader(segment);
    }
  }

  private void startNextPass() {
    height = 0;
    nextPassNanos = clock.getNanos() + (hasWrapped ? PASS_INTERVAL.toNanos() : 0);
    hasWrapped = true;
    if (fileHeaderHeight > log.getSegmentStore().getManifest().getLastHeight()) {
      fileHeaderHeight = 1;
    }
  }
}
