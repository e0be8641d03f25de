package org.wuhollow.peer.snapshot;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.RowScanner;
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
    state.visitRows(RowScanner.WHOLE_STATE, startKey, this::addRow);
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

  private boolean addRow(EncodedRow row) {
    if (records.size() >= StateChunk.TARGET_BYTES) {
      nextStartKey = row.copyKey();
      return false;
    }
    records.writeUvarint(row.keyLength).writeRaw(row.key, 0, row.keyLength);
    records.writeRaw(row.metadataBuffer, row.metadataOffset, row.metadataLength);
    records
        .writeUvarint(row.valueLength)
        .writeRaw(row.loadValue(), row.valueOffset, row.valueLength);
    return true;
  }
}
