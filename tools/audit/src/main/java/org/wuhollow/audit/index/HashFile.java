package org.wuhollow.audit.index;

import java.io.Closeable;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.StandardOpenOption;
import java.util.Arrays;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.LongConsumer;
import java.util.stream.LongStream;

/** A list of uniformly distributed hashes in a temporary file. Thread-safe. */
final class HashFile implements Closeable {
  private static final int BUFFER_BYTES = 1 << 16;

  /** A stream's builder, with its slack, and the sorted array. */
  private static final int HEAP_BYTES_PER_HASH = 4 * Long.BYTES;

  private final ByteBuffer buffer = ByteBuffer.allocate(BUFFER_BYTES);
  private final FileChannel channel;

  HashFile() throws IOException {
    channel =
        FileChannel.open(
            Files.createTempFile("wuhollow-audit-", ".hashes"),
            StandardOpenOption.READ,
            StandardOpenOption.WRITE,
            StandardOpenOption.DELETE_ON_CLOSE);
  }

  synchronized void addHash(long hash) {
    try {
      if (!buffer.putLong(hash).hasRemaining()) {
        flushBuffer();
      }
    } catch (IOException e) {
      throw new UncheckedIOException(
          new IOException("cannot write to java.io.tmpdir: " + e.getMessage(), e));
    }
  }

  /** Reads both files once for each partition of this one that fits {@code maxHeapBytes}. */
  synchronized boolean containsAll(HashFile other, long maxHeapBytes) throws IOException {
    flushBuffer();
    long partitionCount =
        1
            + channel.size()
                / Long.BYTES
                * HEAP_BYTES_PER_HASH
                / Math.max(BUFFER_BYTES, maxHeapBytes);
    var missingCount = new AtomicLong();
    for (long index = 0; index < partitionCount && missingCount.get() == 0; index++) {
      LongStream.Builder builder = LongStream.builder();
      visitPartition(index, partitionCount, builder);
      long[] hashes = builder.build().toArray();
      Arrays.sort(hashes);
      other.visitPartition(
          index,
          partitionCount,
          hash -> missingCount.addAndGet(Arrays.binarySearch(hashes, hash) < 0 ? 1 : 0));
    }
    return missingCount.get() == 0;
  }

  @Override
  public void close() throws IOException {
    channel.close();
  }

  private synchronized void visitPartition(long index, long partitionCount, LongConsumer visitor)
      throws IOException {
    flushBuffer();
    channel.position(0);
    while (channel.read(buffer) >= 0) {
      for (buffer.flip(); buffer.remaining() >= Long.BYTES; ) {
        long hash = buffer.getLong();
        if (Math.unsignedMultiplyHigh(hash, partitionCount) == index) {
          visitor.accept(hash);
        }
      }
      buffer.compact();
    }
  }

  private void flushBuffer() throws IOException {
    for (buffer.flip(); buffer.hasRemaining(); ) {
      channel.write(buffer);
    }
    buffer.clear();
  }
}
