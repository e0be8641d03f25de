package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.storage.StateChunk;

/**
 * Encodes a store's rows into the compressed chunks of a snapshot, in one reused buffer and without
 * an allocation per row. Not thread-safe.
 */
public final class ChunkEncoder {
  private static final int MAX_ROW_OVERHEAD_BYTES =
      ValueCodec.PADDING_BYTES + 4 * ByteArrays.MAX_VARINT_BYTES;

  private final EncodedRow previous = new EncodedRow();
  private final ValueCodec codec = new ValueCodec();
  private byte[] buffer = new byte[0];
  private int sizeBytes;
  private int rowCount;
  private @Nullable ByteString nextStartKey;

  /**
   * Replaces the current chunk. Returns the next chunk's start key, or null after the last row.
   *
   * @param firstHeight selects the rows that changed at or above it; 0 selects the whole state
   */
  public @Nullable ByteString encodeChunk(RowScanner state, long firstHeight, ByteString startKey) {
    sizeBytes = 0;
    rowCount = 0;
    previous.keyLength = 0;
    codec.reset();
    nextStartKey = null;
    state.visitRows(
        firstHeight == 0 ? RowScanner.WHOLE_STATE : firstHeight - 1, startKey, this::addRow);
    return nextStartKey;
  }

  public ByteString copyBytes() {
    return ByteString.copyFrom(buffer, 0, sizeBytes);
  }

  /** Returns 0 if no row was at or above the start key. */
  public int getSizeBytes() {
    return sizeBytes;
  }

  public int getRowCount() {
    return rowCount;
  }

  public Hash computeHash() {
    return StateChunk.computeHash(UnsafeByteOperations.unsafeWrap(buffer, 0, sizeBytes));
  }

  private boolean addRow(EncodedRow row) {
    if (sizeBytes >= StateChunk.TARGET_BYTES) {
      nextStartKey = row.copyKey();
      return false;
    }
    int maxBytes =
        sizeBytes + MAX_ROW_OVERHEAD_BYTES + row.keyLength + row.metadataLength + row.valueLength;
    if (maxBytes > buffer.length) {
      buffer = Arrays.copyOf(buffer, maxBytes / 2 * 3);
    }
    int sharedLength =
        ByteArrays.countSharedBytes(
            previous.key, 0, row.key, 0, Math.min(previous.keyLength, row.keyLength));
    int suffixLength = row.keyLength - sharedLength;
    previous.setKey(sharedLength, row.key, sharedLength, suffixLength);
    int position = ByteArrays.writeUvarint(buffer, sizeBytes, sharedLength);
    position = ByteArrays.writeUvarint(buffer, position, suffixLength);
    position = ByteArrays.writeUvarint(buffer, position, row.metadataLength);
    sizeBytes = ByteArrays.writeUvarint(buffer, position, row.valueLength + 1);
    appendBytes(row.key, sharedLength, suffixLength);
    appendBytes(row.metadataBuffer, row.metadataOffset, row.metadataLength);
    if (row.valueLength > 0) {
      sizeBytes =
          codec.encodeValue(row.loadValue(), row.valueOffset, row.valueLength, buffer, sizeBytes);
    }
    rowCount++;
    return true;
  }

  private void appendBytes(byte[] source, int offset, int length) {
    System.arraycopy(source, offset, buffer, sizeBytes, length);
    sizeBytes += length;
  }
}
