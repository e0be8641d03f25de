package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import java.util.Arrays;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Versions;

/**
 * A key's last change, as slices of buffers that its producer reuses for the next row. A consumer
 * neither modifies nor retains it.
 */
public class EncodedRow {
  /** The {@link #valueLength} of a deletion. */
  public static final int DELETED = -1;

  private static final byte[] NO_BYTES = new byte[0];

  public byte[] key = NO_BYTES;
  public int keyLength;

  /** Holds the version as a uvarint and then, unless the row is a deletion, the stored guards. */
  public byte[] metadataBuffer = NO_BYTES;

  public int metadataOffset;
  public int metadataLength;
  public int valueLength;

  /** Valid only after {@link #loadValue}. */
  public int valueOffset;

  /** Returns the buffer that holds the value, and sets {@link #valueOffset}. */
  public byte[] loadValue() {
    valueOffset = metadataOffset + metadataLength;
    return metadataBuffer;
  }

  public final boolean isDeleted() {
    return valueLength == DELETED;
  }

  public final long decodeVersion() {
    return RowMetadata.decodeVersion(metadataBuffer, metadataOffset, metadataLength);
  }

  /** Does not apply to a deletion. */
  public final OrganizationSet decodeGuards() {
    return RowMetadata.decodeGuards(metadataBuffer, metadataOffset, metadataLength);
  }

  /** Returns the offset after the version in {@link #metadataBuffer}. */
  public final int findGuardsOffset() {
    return RowMetadata.findGuardsOffset(metadataBuffer, metadataOffset, metadataLength);
  }

  public final ByteString copyKey() {
    return ByteString.copyFrom(key, 0, keyLength);
  }

  /** Does not apply to a deletion. */
  public final StateEntry copyEntry() {
    byte[] valueBuffer = loadValue();
    return new StateEntry(
        decodeVersion(),
        decodeGuards(),
        ByteString.copyFrom(valueBuffer, valueOffset, valueLength));
  }

  /** Sets the result at {@code index}. Loads the value only if it is an integer. */
  public final void copyMetadataTo(ProbeBatch batch, int index) {
    if (isDeleted()) {
      batch.setAbsent(index);
      return;
    }
    batch.setPresent(
        index,
        decodeVersion(),
        decodeGuards(),
        valueLength,
        valueLength == Long.BYTES ? ByteArrays.readLong(loadValue(), valueOffset) : 0);
  }

  /** Throws {@link MalformedDataException} unless the metadata can be decoded. */
  public final void checkMetadata() {
    try {
      if (decodeVersion() < Versions.INITIAL) {
        throw new MalformedDataException("a row's version is below 1");
      }
      if (!isDeleted()) {
        decodeGuards();
      }
    } catch (StateDamagedException e) {
      throw new MalformedDataException("a row has a malformed version or malformed guards");
    }
  }

  public final int compareKey(byte[] otherKey, int otherLength) {
    return ByteArrays.compare(key, 0, keyLength, otherKey, 0, otherLength);
  }

  /** Keeps the first {@code sharedLength} bytes of the key, and appends the suffix. */
  public final void setKey(int sharedLength, byte[] buffer, int suffixOffset, int suffixLength) {
    keyLength = sharedLength + suffixLength;
    if (keyLength > key.length) {
      key = Arrays.copyOf(key, 2 * keyLength);
    }
    System.arraycopy(buffer, suffixOffset, key, sharedLength, suffixLength);
  }

  /** Encodes a row into this object's own buffers. */
  public final void setRow(ByteString stateKey, StateEntry entry) {
    ArrayView keyView = ArrayView.of(stateKey);
    setKey(0, keyView.getArray(), keyView.getStart(), stateKey.size());
    valueLength = entry.value().size();
    int maxBytes = RowMetadata.getMaxBytes(entry.storedGuards()) + valueLength;
    if (maxBytes > metadataBuffer.length) {
      metadataBuffer = new byte[2 * maxBytes];
    }
    metadataOffset = 0;
    metadataLength = RowMetadata.encode(metadataBuffer, 0, entry.version(), entry.storedGuards());
    entry.value().copyTo(metadataBuffer, metadataLength);
  }
}
