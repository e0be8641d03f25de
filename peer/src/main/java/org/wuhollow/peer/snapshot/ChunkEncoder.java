package org.wuhollow.peer.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.state.RowScanner;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.storage.StateChunk;

/**
 * Encodes a store's rows into the same bytes as {@link StateChunk.Builder}, in one reused buffer
 * and without an allocation per row. Not thread-safe.
 */
final class ChunkEncoder {
  private final ByteWriter records = new ByteWriter();
  private @Nullable ByteString nextStartKey;

  /** Replaces the current chunk. Returns the next chunk's start key, or null after the last row. */
  @Nullable ByteString encodeChunk(RowScanner state, ByteString startKey) {
    records.clear();
    nextStartKey = null;
    state.visitRows(startKey, this::addRow);
    return nextStartKey;
  }

  /** Returns 0 if no row was at or above the start key. */
  int getSizeBytes() {
    return records.size();
  }

  Hash computeHash() {
    return StateChunk.computeHash(UnsafeByteOperations.unsafeWrap(records.asByteBuffer()));
  }

  ByteString copyBytes() {
    return records.toByteString();
  }

  /** A record differs from a key and its entry only by the lengths of the key and the value. */
  private boolean addRow(
      byte[] key, int keyLength, byte[] entry, int entryOffset, int entryLength) {
    if (records.size() >= StateChunk.TARGET_BYTES) {
      nextStartKey = ByteString.copyFrom(key, 0, keyLength);
      return false;
    }
    int valueOffset = findValueOffset(entry, entryOffset, entryOffset + entryLength);
    int valueLength = entryOffset + entryLength - valueOffset;
    records.writeUvarint(keyLength).writeRaw(key, 0, keyLength);
    records.writeRaw(entry, entryOffset, valueOffset - entryOffset);
    records.writeUvarint(valueLength).writeRaw(entry, valueOffset, valueLength);
    return true;
  }

  /** Skips the entry's version, its guard count and its guards, which are all varints. */
  private static int findValueOffset(byte[] entry, int entryOffset, int endOffset) {
    int countOffset = skipVarint(entry, entryOffset, endOffset);
    int offset = skipVarint(entry, countOffset, endOffset);
    int guardCount = 0;
    for (int i = offset - 1; i >= countOffset; i--) {
      guardCount = (guardCount << 7) | (entry[i] & 0x7f);
    }
    for (int i = 0; i < guardCount; i++) {
      offset = skipVarint(entry, offset, endOffset);
    }
    return offset;
  }

  private static int skipVarint(byte[] bytes, int startOffset, int endOffset) {
    for (int offset = startOffset; offset < endOffset; offset++) {
      if (bytes[offset] >= 0) {
        return offset + 1;
      }
    }
    throw new StateDamagedException("the state store holds a malformed entry", null);
  }
}
