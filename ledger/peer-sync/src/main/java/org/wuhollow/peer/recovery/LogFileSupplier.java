package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogReader;
import org.wuhollow.storage.SegmentDirectory;

/** Reads blocks in sequence from the files of a log that another process can be changing. */
record LogFileSupplier(Path dataDirectory, List<String> directoryNames, Throttle throttle)
    implements BlockSupplier {
  /** A peer can archive a segment between a listing and the read. */
  private static final int MAX_ATTEMPTS = 3;

  @Override
  public void fetchBlocks(long firstHeight, long lastHeight, BlockDownload.BlockConsumer consumer)
      throws IOException, InterruptedException {
    long height = firstHeight;
    for (int failureCount = 0; height <= lastHeight; ) {
      long startHeight = height;
      for (String name : directoryNames) {
        height = readBlocks(dataDirectory.resolve(name), height, lastHeight, consumer);
      }
      failureCount = height == startHeight ? failureCount + 1 : 0;
      if (failureCount == MAX_ATTEMPTS) {
        throw new SourcesUnavailableException(
            "block %s in %s is damaged, offline or not backfilled yet; bring it online, or back up another peer"
                .formatted(height, dataDirectory));
      }
    }
  }

  /** Returns the first height from {@code firstHeight} on that it did not pass to the consumer. */
  private long readBlocks(
      Path directory, long firstHeight, long lastHeight, BlockDownload.BlockConsumer consumer)
      throws IOException, InterruptedException {
    Long segment =
        new SegmentDirectory(LocalFileSystem.INSTANCE, directory)
            .listFirstIndexes()
            .floor(firstHeight);
    if (segment == null || firstHeight > lastHeight) {
      return firstHeight;
    }
    long height = segment;
    try (var reader = new LogReader(LocalFileSystem.INSTANCE, directory, height)) {
      for (; height <= lastHeight; height++) {
        long startNanos = System.nanoTime();
        byte[] payload = reader.readNext();
        if (payload == null) {
          break;
        }
        if (height >= firstHeight) {
          consumer.acceptBlock(StoredBlock.parseFrom(payload));
        }
        throttle.pauseAfter(startNanos, payload.length);
      }
    } catch (NoSuchFileException archived) {
      // The caller lists the segments again.
    }
    return Math.max(height, firstHeight);
  }
}
