package org.wuhollow.peer.snapshot;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.state.ByteArrays;
import org.wuhollow.peer.state.EncodedRow;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.peer.state.ValueCodec;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateRecord;

/** Checks and decodes the consecutive chunks of one snapshot. Not thread-safe. */
public final class ChunkDecoder {
  private final int formatVersion;
  private final boolean allowsDeletions;
  private final ValueCodec codec = new ValueCodec();
  private byte[] value = new byte[0];
  private final EncodedRow row =
      new EncodedRow() {
        @Override
        public byte[] loadValue() {
          return value;
        }
      };

  public ChunkDecoder(SnapshotManifest manifest) {
    formatVersion = manifest.getFormatVersion();
    allowsDeletions = manifest.getFirstHeight() != 0;
  }

  /** Throws {@link MalformedDataException} if a row is malformed or out of order. */
  public void decodeChunk(ByteString chunk, StateStoreFactory.RowSink sink) {
    if (formatVersion == 1) {
      decodeRecords(chunk, sink);
      return;
    }
    row.metadataBuffer = ArrayView.of(chunk).toExactArray();
    var reader = new ByteReader(row.metadataBuffer);
    codec.reset();
    while (reader.getRemaining() > 0) {
      readRow(reader);
      sink.addEncodedRow(row);
    }
  }

  /** The backups of release 0.1.0 hold chunks of the state file format. */
  private void decodeRecords(ByteString chunk, StateStoreFactory.RowSink sink) {
    List<StateRecord> records = StateChunk.decodeRecords(chunk);
    StateChunk.checkKeyOrder(row.copyKey(), records.getFirst().key());
    for (StateRecord record : records) {
      sink.addRow(
          record.key(), new StateEntry(record.version(), record.storedGuards(), record.value()));
    }
    byte[] lastKey = records.getLast().key().toByteArray();
    row.setKey(0, lastKey, 0, lastKey.length);
  }

  private void readRow(ByteReader reader) {
    int sharedLength = reader.readInt("shared length", 0, row.keyLength);
    int suffixLength = reader.readCount();
    row.metadataLength = reader.readCount();
    row.valueLength =
        reader.readInt("value length + 1", allowsDeletions ? 0 : 1, StateChunk.MAX_BYTES) - 1;
    int suffixOffset = reader.getPosition();
    reader.readRaw(suffixLength + row.metadataLength);
    readValue(reader, Math.max(0, row.valueLength));
    if (ByteArrays.compare(
            row.key,
            sharedLength,
            row.keyLength - sharedLength,
            row.metadataBuffer,
            suffixOffset,
            suffixLength)
        >= 0) {
      throw new MalformedDataException("the key at offset " + suffixOffset + " is out of order");
    }
    row.setKey(sharedLength, row.metadataBuffer, suffixOffset, suffixLength);
    row.metadataOffset = suffixOffset + suffixLength;
    row.checkMetadata();
  }

  private void readValue(ByteReader reader, int length) {
    if (length + ValueCodec.PADDING_BYTES > value.length) {
      value = new byte[length + ValueCodec.PADDING_BYTES];
    }
    byte[] chunk = row.metadataBuffer;
    int offset = reader.getPosition();
    reader.readRaw(codec.decodeValue(chunk, offset, chunk.length, value, length) - offset);
  }
}
