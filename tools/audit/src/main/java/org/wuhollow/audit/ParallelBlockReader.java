package org.wuhollow.audit;

import java.io.IOException;
import java.util.concurrent.Executor;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.log.BlockLog;
import org.wuhollow.audit.log.BlockReader;
import org.wuhollow.protocol.StoredBlock;

/** Applies a function to a log's blocks on an executor, and returns the results by height. */
final class ParallelBlockReader<T> implements AutoCloseable {
  /** Must be thread-safe. It can run for blocks whose result is never taken. */
  @FunctionalInterface
  interface BlockFunction<T> {
    T apply(long height, StoredBlock block);
  }

  private final BlockReader reader;
  private final long lastHeight;
  private final BlockFunction<T> function;
  private final ReadAhead<T> results;

  /** Reads from {@code firstHeight} to {@code lastHeight} or the log's end. */
  ParallelBlockReader(
      BlockLog log,
      long firstHeight,
      long lastHeight,
      BlockFunction<T> function,
      Executor executor) {
    this.reader = new BlockReader(log, firstHeight);
    this.lastHeight = lastHeight;
    this.function = function;
    this.results = new ReadAhead<>(this::readTask, executor);
  }

  /** Returns null after the last block. */
  @Nullable T takeResult() throws IOException {
    return results.takeResult();
  }

  /** See {@link BlockReader#getNextHeight}. It is ahead of the results. */
  long getNextReadHeight() {
    return reader.getNextHeight();
  }

  @Override
  public void close() throws IOException {
    reader.close();
  }

  private ReadAhead.@Nullable Task<T> readTask() throws IOException {
    StoredBlock block = reader.getNextHeight() > lastHeight ? null : reader.readBlock();
    long height = reader.getNextHeight() - 1;
    return block == null || height > lastHeight
        ? null
        : new ReadAhead.Task<>(block.getSerializedSize(), () -> function.apply(height, block));
  }
}
