package org.wuhollow.peer.state.runs;

import static org.wuhollow.peer.state.runs.TableFormat.BLOCK_ALIGNMENT;
import static org.wuhollow.peer.state.runs.TableFormat.BLOCK_HEADER_BYTES;
import static org.wuhollow.peer.state.runs.TableFormat.INT;
import static org.wuhollow.peer.state.runs.TableFormat.LINE_BYTES;
import static org.wuhollow.peer.state.runs.TableFormat.LINE_ENTRIES;
import static org.wuhollow.peer.state.runs.TableFormat.OFFSET_MASK;

import java.io.Closeable;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Arrays;
import org.wuhollow.storage.FileHandle;

/** Writes one table file from records in strictly ascending key order. */
final class TableWriter implements Closeable {
  /** Called after each write, to make it durable or to limit the rate. */
  @FunctionalInterface
  interface WriteListener {
    void onWritten(FileHandle file) throws IOException;
  }

  /** A point read copies and verifies a whole block; each block repeats one full key. */
  static final int BLOCK_BYTES = 384;

  private static final int MAX_SHARED_VALUE_BYTES = 1_024;
  private static final int WRITE_BYTES = 1 << 20;
  private static final int MAX_RECORD_OVERHEAD_BYTES = 15 + BLOCK_HEADER_BYTES + LINE_BYTES;

  /** Of 15. About one probe in seven continues in the next bucket. */
  private static final int RECORDS_PER_BUCKET = 11;

  private final FileHandle file;
  private final long number;
  private final KeyHasher hasher;
  private final WriteListener listener;
  private byte[] buffer = new byte[4096];
  private int bufferSize;
  private int writtenBytes;

  /** Where the open block starts in {@code buffer}; equals {@code bufferSize} if none is open. */
  private int blockStart;

  private byte[] firstKey = Cursor.NO_BYTES;
  private byte[] previousKey = Cursor.NO_BYTES;
  private int previousKeyLength;

  /** Per record: the hash's upper half above the index entry. */
  private long[] indexEntries = new long[64];

  private int recordCount;
  private int[] blockOffsets = new int[64];
  private int blockCount;

  TableWriter(FileHandle file, long number, KeyHasher hasher, WriteListener listener) {
    this.file = file;
    this.number = number;
    this.hasher = hasher;
    this.listener = listener;
    INT.set(buffer, 0, TableFormat.MAGIC);
    INT.set(buffer, Integer.BYTES, TableFormat.VERSION);
    bufferSize = TableFormat.FIRST_BLOCK_OFFSET;
    blockStart = bufferSize;
  }

  /** Also limits the record count, and with it this writer's memory. */
  boolean isFull(int tableBytes) {
    return writtenBytes + bufferSize >= Math.min(tableBytes, TableFormat.MAX_BLOCK_OFFSET)
        || recordCount >= tableBytes / 32;
  }

  void addRecord(byte[] key, int keyLength, byte[] value, int valueOffset, int valueLength)
      throws IOException {
    // A read of a preceding key is not charged for this value, and so must not copy it.
    if (valueLength > MAX_SHARED_VALUE_BYTES && bufferSize > blockStart) {
      finishBlock();
    }
    reserve(MAX_RECORD_OVERHEAD_BYTES + keyLength + valueLength);
    int sharedLength = 0;
    if (bufferSize == blockStart) {
      bufferSize += BLOCK_HEADER_BYTES;
    } else {
      sharedLength = Arrays.mismatch(previousKey, 0, previousKeyLength, key, 0, keyLength);
    }
    appendLength(sharedLength);
    appendLength(keyLength - sharedLength);
    appendLength(valueLength);
    appendBytes(key, sharedLength, keyLength - sharedLength);
    appendBytes(value, valueOffset, valueLength);
    indexKey(key, keyLength);
    if (bufferSize - blockStart >= BLOCK_BYTES) {
      finishBlock();
    }
  }

  /** Writes the indexes, and makes the file's content durable. */
  TableMetadata finish() throws IOException {
    if (bufferSize > blockStart) {
      finishBlock();
    }
    int bucketCount = recordCount / RECORDS_PER_BUCKET + 1;
    var metadata =
        new TableMetadata(number, writtenBytes + bufferSize, blockCount, bucketCount, firstKey);
    appendPadding(LINE_BYTES);
    appendLines(buildBuckets(bucketCount), bucketCount * LINE_ENTRIES);
    appendLines(blockOffsets, blockCount);
    writeBuffer();
    file.sync();
    return metadata;
  }

  @Override
  public void close() throws IOException {
    file.close();
  }

  private void indexKey(byte[] key, int keyLength) {
    if (recordCount == 0) {
      firstKey = Arrays.copyOf(key, keyLength);
    } else if (recordCount == indexEntries.length) {
      indexEntries = Arrays.copyOf(indexEntries, 2 * recordCount);
    }
    indexEntries[recordCount++] =
        (hasher.computeHash(key, keyLength) & ~(long) OFFSET_MASK)
            | ((writtenBytes + blockStart) / BLOCK_ALIGNMENT);
    if (keyLength > previousKey.length) {
      previousKey = new byte[2 * keyLength];
    }
    System.arraycopy(key, 0, previousKey, 0, keyLength);
    previousKeyLength = keyLength;
  }

  private void finishBlock() throws IOException {
    if (blockCount == blockOffsets.length) {
      blockOffsets = Arrays.copyOf(blockOffsets, 2 * blockCount);
    }
    blockOffsets[blockCount++] = writtenBytes + blockStart;
    INT.set(buffer, blockStart + Integer.BYTES, bufferSize - blockStart);
    sealFrom(blockStart, BLOCK_ALIGNMENT);
    blockStart = bufferSize;
  }

  private int[] buildBuckets(int bucketCount) {
    int[] entries = new int[bucketCount * LINE_ENTRIES];
    byte[] entryCounts = new byte[bucketCount];
    for (int i = 0; i < recordCount; i++) {
      int bucket = TableFormat.getBucket(indexEntries[i], bucketCount);
      while (entryCounts[bucket] == LINE_ENTRIES) {
        bucket = (bucket + 1) % bucketCount;
      }
      entries[bucket * LINE_ENTRIES + entryCounts[bucket]++] = (int) indexEntries[i];
    }
    return entries;
  }

  private void appendLines(int[] entries, int entryCount) throws IOException {
    for (int first = 0; first < entryCount; first += LINE_ENTRIES) {
      reserve(LINE_BYTES);
      for (int i = 0; i < LINE_ENTRIES; i++) {
        int entry = first + i < entryCount ? entries[first + i] : 0;
        INT.set(buffer, bufferSize + Integer.BYTES * (i + 1), entry);
      }
      bufferSize += LINE_BYTES;
      sealFrom(bufferSize - LINE_BYTES, LINE_BYTES);
    }
  }

  /** Stores the checksum of the block or line that begins at {@code start} and ends the buffer. */
  private void sealFrom(int start, int alignment) throws IOException {
    int checksum =
        TableFormat.computeChecksum(
            number, writtenBytes + start, buffer, start, bufferSize - start);
    INT.set(buffer, start, checksum);
    appendPadding(alignment);
    if (bufferSize >= WRITE_BYTES) {
      writeBuffer();
    }
  }

  private void writeBuffer() throws IOException {
    file.write(writtenBytes, ByteBuffer.wrap(buffer, 0, bufferSize));
    writtenBytes += bufferSize;
    bufferSize = 0;
    listener.onWritten(file);
  }

  private void appendPadding(int alignment) {
    reserve(alignment);
    int end = TableFormat.alignUp(writtenBytes + bufferSize, alignment) - writtenBytes;
    Arrays.fill(buffer, bufferSize, end, (byte) 0);
    bufferSize = end;
  }

  private void appendLength(int length) {
    int rest = length;
    for (; rest >= 0x80; rest >>>= 7) {
      buffer[bufferSize++] = (byte) (rest | 0x80);
    }
    buffer[bufferSize++] = (byte) rest;
  }

  private void appendBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, buffer, bufferSize, length);
    bufferSize += length;
  }

  private void reserve(int length) {
    if (length > buffer.length - bufferSize) {
      buffer = Arrays.copyOf(buffer, (bufferSize + length) / 2 * 3);
    }
  }
}
