package org.wuhollow.peer.state;

import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;

/** Encodes and decodes the version and the stored guards of an {@link EncodedRow}. */
public final class RowMetadata {
  private RowMetadata() {}

  public static int getMaxBytes(OrganizationSet guards) {
    return ByteArrays.MAX_VARINT_BYTES * (2 + guards.size());
  }

  /** Returns the offset after the metadata. */
  public static int encode(byte[] buffer, int offset, long version, OrganizationSet guards) {
    int position = ByteArrays.writeUvarint(buffer, offset, version);
    position = ByteArrays.writeUvarint(buffer, position, guards.size());
    for (int i = 0; i < guards.size(); i++) {
      position = ByteArrays.writeUvarint(buffer, position, guards.get(i));
    }
    return position;
  }

  static long decodeVersion(byte[] buffer, int offset, int length) {
    long version = 0;
    for (int i = 0; i < length; i++) {
      byte group = buffer[offset + i];
      version |= (group & 0x7fL) << (7 * i);
      if (group >= 0) {
        return version;
      }
    }
    throw new StateDamagedException("the state store holds a malformed version", null);
  }

  static int findGuardsOffset(byte[] buffer, int offset, int length) {
    int start = offset + 1;
    while (start < offset + length && buffer[start - 1] < 0) {
      start++;
    }
    return start;
  }

  static OrganizationSet decodeGuards(byte[] buffer, int offset, int length) {
    try {
      return OrganizationSet.decode(
          new ByteReader(buffer, findGuardsOffset(buffer, offset, length), offset + length));
    } catch (MalformedDataException e) {
      throw new StateDamagedException("the state store holds malformed guards", e);
    }
  }
}
