package org.wuhollow.testsupport;

import java.nio.ByteBuffer;
import java.time.Instant;
import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import org.wuhollow.storage.FileMetadata;

/** The cached and the durable content of one file. Guarded by its file system's lock. */
final class InMemoryFile {
  private static final int TEAR_UNIT_BYTES = 16;

  private byte[] cached = new byte[0];
  private int cachedSize;
  private byte[] durable = new byte[0];
  private int durableSize;

  /** The cached and the durable content are equal below this offset. */
  private int firstDirtyOffset;

  /** Bytes that a failed writeback marked clean. A sync skips them until they are written again. */
  private final BitSet skippedOffsets = new BitSet();

  private boolean isUnreadable;
  private FileMetadata metadata;

  InMemoryFile(long inode) {
    metadata = new FileMetadata(inode, Instant.EPOCH, Instant.EPOCH);
  }

  FileMetadata getMetadata() {
    return metadata;
  }

  void setMetadata(long inode, Instant modificationTime) {
    metadata = new FileMetadata(inode, metadata.creationTime(), modificationTime);
  }

  void failReads() {
    isUnreadable = true;
  }

  boolean isUnreadable() {
    return isUnreadable;
  }

  int getSize() {
    return cachedSize;
  }

  void read(int offset, ByteBuffer destination) {
    destination.put(cached, offset, destination.remaining());
  }

  void write(int offset, ByteBuffer source, int length) {
    if (length == 0) {
      return;
    }
    int end = offset + length;
    if (end > cached.length) {
      cached = Arrays.copyOf(cached, Math.max(end, cached.length * 2));
    }
    source.get(cached, offset, length);
    skippedOffsets.clear(offset, end);
    firstDirtyOffset = Math.min(firstDirtyOffset, offset);
    cachedSize = Math.max(cachedSize, end);
  }

  void truncate(int size) {
    Arrays.fill(cached, size, cachedSize, (byte) 0);
    cachedSize = size;
    firstDirtyOffset = Math.min(firstDirtyOffset, size);
  }

  void sync() {
    if (durable.length < cachedSize) {
      durable = Arrays.copyOf(durable, cached.length);
    }
    System.arraycopy(
        cached, firstDirtyOffset, durable, firstDirtyOffset, cachedSize - firstDirtyOffset);
    skippedOffsets.stream()
        .filter(offset -> offset < cachedSize)
        .forEach(offset -> durable[offset] = 0);
    durableSize = cachedSize;
    firstDirtyOffset = cachedSize;
  }

  void failWriteback() {
    skippedOffsets.set(Math.min(durableSize, cachedSize), cachedSize);
  }

  void dropUnsyncedWrites() {
    setContent(Arrays.copyOf(durable, durableSize));
  }

  /** Keeps a random size and, in any order, a random subset of the unsynced ranges. */
  void tearUnsyncedWrites(RandomGenerator random) {
    if (firstDirtyOffset == cachedSize && cachedSize == durableSize) {
      return;
    }
    int size =
        random.nextInt(Math.min(durableSize, cachedSize), Math.max(durableSize, cachedSize) + 1);
    byte[] content = new byte[size];
    System.arraycopy(durable, 0, content, 0, Math.min(durableSize, size));
    boolean hasHoles = random.nextBoolean();
    int end = Math.min(size, cachedSize);
    for (int offset = firstDirtyOffset; offset < end; offset += TEAR_UNIT_BYTES) {
      if (!hasHoles || random.nextInt(4) != 0) {
        System.arraycopy(cached, offset, content, offset, Math.min(TEAR_UNIT_BYTES, end - offset));
      }
    }
    setContent(content);
  }

  void flipBit(int offset) {
    cached[offset] ^= 1;
    if (offset < durableSize) {
      durable[offset] ^= 1;
    }
  }

  InMemoryFile copyDurableContent() {
    InMemoryFile copy = new InMemoryFile(metadata.inode());
    copy.metadata = metadata;
    copy.setContent(Arrays.copyOf(durable, durableSize));
    return copy;
  }

  private void setContent(byte[] content) {
    skippedOffsets.clear();
    cached = content;
    durable = content.clone();
    cachedSize = content.length;
    durableSize = content.length;
    firstDirtyOffset = content.length;
  }
}
