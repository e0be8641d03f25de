package org.wuhollow.peer.state.runs;

import static org.wuhollow.peer.state.runs.TableFormat.BLOCK_ALIGNMENT;
import static org.wuhollow.peer.state.runs.TableFormat.INT;
import static org.wuhollow.peer.state.runs.TableFormat.LINE_BYTES;
import static org.wuhollow.peer.state.runs.TableFormat.LINE_ENTRIES;
import static org.wuhollow.peer.state.runs.TableFormat.OFFSET_MASK;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.Locale;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.storage.FileSystem;

/**
 * A mapped table file. Every block and line is copied and verified before it is used, so no answer,
 * not even "absent", rests on unchecked bytes. Thread-safe while a reference is held.
 */
final class Table {
  static final int NO_OFFSET = -1;

  /** Linux reads ahead at most about this much per request. */
  private static final int PRELOAD_STEP_BYTES = 128 << 10;

  private static final byte[] NO_BUFFER = new byte[0];

  private final TableMetadata metadata;
  private final Path file;
  private final Arena arena;
  private final MemorySegment content;
  private final AtomicInteger referenceCount = new AtomicInteger();

  private Table(TableMetadata metadata, Path file, Arena arena, MemorySegment content) {
    this.metadata = metadata;
    this.file = file;
    this.arena = arena;
    this.content = content;
  }

  @SuppressWarnings("MustBeClosedChecker") // The last release closes the arena.
  static Table open(FileSystem fileSystem, Path directory, TableMetadata metadata)
      throws IOException {
    Path file = directory.resolve(TableFormat.getFileName(metadata.number()));
    Arena arena = Arena.ofShared();
    try {
      MemorySegment content = fileSystem.mapForRandomReads(file, arena);
      if (content.byteSize() != metadata.getFileBytes()) {
        throw new StateDamagedException(
            String.format(
                Locale.ROOT,
                "%s has %d bytes, expected %d",
                file,
                content.byteSize(),
                metadata.getFileBytes()),
            null);
      }
      if (content.get(TableFormat.FILE_INT, 0) != TableFormat.MAGIC
          || content.get(TableFormat.FILE_INT, Integer.BYTES) != TableFormat.VERSION) {
        throw new StateDamagedException(
            file + " lacks the header WHTB, version " + TableFormat.VERSION, null);
      }
      return new Table(metadata, file, arena, content);
    } catch (IOException | RuntimeException e) {
      arena.close();
      if (e instanceof NoSuchFileException) {
        throw new StateDamagedException(file + " is missing", e);
      }
      throw e;
    }
  }

  TableMetadata getMetadata() {
    return metadata;
  }

  Path getFile() {
    return file;
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      arena.close();
    }
  }

  /** Reads the file sequentially into the page cache, and maps its pages. */
  void preload() {
    long sizeBytes = content.isMapped() ? content.byteSize() : 0;
    for (long offset = 0; offset < sizeBytes; offset += PRELOAD_STEP_BYTES) {
      content.asSlice(offset, Math.min(PRELOAD_STEP_BYTES, sizeBytes - offset)).load();
    }
  }

  /** Returns a copy of the value, which is empty for a tombstone, or null if there is no record. */
  byte @Nullable [] find(byte[] key, long hash, byte[] lineBuffer) {
    return find(key, hash, lineBuffer, NO_BUFFER);
  }

  /** Reads a block into {@code blockBuffer} if it fits, and otherwise into a new array. */
  byte @Nullable [] find(byte[] key, long hash, byte[] lineBuffer, byte[] blockBuffer) {
    int bucketCount = metadata.bucketCount();
    int bucket = TableFormat.getBucket(hash, bucketCount);
    for (int probeCount = 0; probeCount < bucketCount; probeCount++) {
      readVerified(metadata.getLineOffset(bucket), lineBuffer, LINE_BYTES);
      for (int position = Integer.BYTES; position < LINE_BYTES; position += Integer.BYTES) {
        int entry = (int) INT.get(lineBuffer, position);
        if (entry == 0) {
          return null;
        }
        if (((entry ^ (int) hash) & ~OFFSET_MASK) == 0) {
          int offset = (entry & OFFSET_MASK) * BLOCK_ALIGNMENT;
          int length = readBlockLength(offset);
          byte[] block = length <= blockBuffer.length ? blockBuffer : new byte[length];
          readVerified(offset, block, length);
          byte[] value = new BlockCursor(block, length).findValue(key);
          if (value != null) {
            return value;
          }
        }
      }
      bucket = (bucket + 1) % bucketCount;
    }
    // The writer leaves free entries, so some bucket ends the probe sequence.
    throw describeDamage(metadata.getLineOffset(bucket));
  }

  int getBucketOffset(long hash) {
    return metadata.getLineOffset(TableFormat.getBucket(hash, metadata.bucketCount()));
  }

  /**
   * Returns an offset that {@link #find} would read after the bucket at {@code bucketOffset}, or
   * {@link #NO_OFFSET} if that bucket proves the key absent.
   */
  int findNextOffset(int bucketOffset, long hash, byte[] lineBuffer) {
    readVerified(bucketOffset, lineBuffer, LINE_BYTES);
    for (int position = Integer.BYTES; position < LINE_BYTES; position += Integer.BYTES) {
      int entry = (int) INT.get(lineBuffer, position);
      if (entry == 0) {
        return NO_OFFSET;
      }
      if (((entry ^ (int) hash) & ~OFFSET_MASK) == 0) {
        return (entry & OFFSET_MASK) * BLOCK_ALIGNMENT;
      }
    }
    return bucketOffset + LINE_BYTES;
  }

  /** Loads one unverified byte, only to bring its cache line in. */
  int touch(long offset) {
    return content.get(ValueLayout.JAVA_BYTE, Math.min(offset, content.byteSize() - 1));
  }

  /** Returns the offset of the last block that starts at or before {@code key}, or of the first. */
  int findBlockOffset(byte[] key) {
    int followingBlock =
        BinarySearch.findFirst(
            metadata.blockCount(),
            blockNumber -> {
              var cursor = new BlockCursor(readBlock(readBlockOffset(blockNumber)));
              return cursor.advance() && cursor.compareKey(key, key.length) > 0;
            });
    return readBlockOffset(Math.max(0, followingBlock - 1));
  }

  byte[] readBlock(int offset) {
    byte[] block = new byte[readBlockLength(offset)];
    readVerified(offset, block, block.length);
    return block;
  }

  private int readBlockLength(int offset) {
    if (offset < 0 || offset >= metadata.blocksEndOffset()) {
      throw describeDamage(offset);
    }
    int length = content.get(TableFormat.FILE_INT, offset + (long) Integer.BYTES);
    if (length < TableFormat.BLOCK_HEADER_BYTES || length > metadata.blocksEndOffset() - offset) {
      throw describeDamage(offset);
    }
    return length;
  }

  private int readBlockOffset(int blockNumber) {
    byte[] line = new byte[LINE_BYTES];
    readVerified(
        metadata.getLineOffset(metadata.bucketCount() + blockNumber / LINE_ENTRIES),
        line,
        LINE_BYTES);
    return (int) INT.get(line, Integer.BYTES * (1 + blockNumber % LINE_ENTRIES));
  }

  private void readVerified(int offset, byte[] target, int length) {
    MemorySegment.copy(content, ValueLayout.JAVA_BYTE, offset, target, 0, length);
    if ((int) INT.get(target, 0)
        != TableFormat.computeChecksum(metadata.number(), offset, target, 0, length)) {
      throw describeDamage(offset);
    }
  }

  private StateDamagedException describeDamage(int offset) {
    return new StateDamagedException(file + " is damaged at offset " + offset, null);
  }
}
