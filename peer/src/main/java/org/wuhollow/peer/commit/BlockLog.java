package org.wuhollow.peer.commit;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/** The blocks with their flags: the ledger itself, and the write-ahead log of everything else. */
final class BlockLog implements AutoCloseable {
  private final SegmentedLog log;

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
    log.append(block.toByteArray());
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
    log.close();
  }
}
