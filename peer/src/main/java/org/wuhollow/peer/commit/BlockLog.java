package org.wuhollow.peer.commit;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.concurrent.ExecutorService;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/** The blocks with their flags: the ledger itself, and the write-ahead log of everything else. */
final class BlockLog implements AutoCloseable {
  /** Subscribers that lag read these segments. The state has better use for the others' memory. */
  private static final int CACHED_SEGMENT_COUNT = 4;

  private final SegmentedLog log;
  private final ExecutorService evictionExecutor = Threads.createPool("block-log-evict", 1);

  BlockLog(LedgerEnvironment environment) {
    LogOptions options =
        LogOptions.startingAt(1).withSegmentBytes(environment.settings().segmentBytes());
    // A network's only peer may hold the only copy of a block, and so never drops a damaged one.
    boolean canRefetchBlocks = environment.genesisConfiguration().getPeers().size() > 1;
    log =
        SegmentedLog.open(
            environment.fileSystem(),
            environment.getBlockDirectory(),
            canRefetchBlocks ? options.withDamagedTailTruncation() : options);
  }

  long getFirstHeight() {
    return log.getFirstIndex();
  }

  long getLastHeight() {
    return log.getNextIndex() - 1;
  }

  void appendBlock(long height, StoredBlock block) {
    if (height != log.getNextIndex()) {
      throw new IllegalStateException("height is " + height + ", not " + log.getNextIndex());
    }
    long segmentFirstHeight = log.getActiveSegmentFirstIndex();
    log.append(block.toByteArray());
    if (log.getActiveSegmentFirstIndex() != segmentFirstHeight) {
      evictionExecutor.execute(this::evictOldSegment);
    }
  }

  void sync() {
    log.sync();
  }

  StoredBlock readBlock(long height) {
    try {
      CodedInputStream input = UnsafeByteOperations.unsafeWrap(log.read(height)).newCodedInput();
      input.enableAliasing(true);
      return StoredBlock.parseFrom(input);
    } catch (IOException e) {
      throw new UncheckedIOException("stored block " + height + " is malformed", e);
    }
  }

  @Override
  public void close() {
    evictionExecutor.close();
    log.close();
  }

  private void evictOldSegment() {
    List<Long> firstHeights = log.listSegmentFirstIndexes();
    if (firstHeights.size() > CACHED_SEGMENT_COUNT) {
      log.evictSegmentFromCache(firstHeights.get(firstHeights.size() - CACHED_SEGMENT_COUNT - 1));
    }
  }
}
