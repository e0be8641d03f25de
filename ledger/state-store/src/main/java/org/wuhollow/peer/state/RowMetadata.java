package org.wuhollow.peer.state;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;

/** Encodes and decodes the version and the stored guards of an {@link EncodedRow}. */
public final class RowMetadata {
  private static final int INTERNED_SLOT_BITS = 13;

  private record InternedGuards(long encoding, OrganizationSet guards) {}

  /** Needs no synchronization: the elements are immutable, and a lost update only causes a miss. */
  private static final @Nullable InternedGuards[] INTERNED_GUARDS =
      new InternedGuards[1 << INTERNED_SLOT_BITS];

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

  /** Allocates only for a set that is new or takes more than 8 bytes. */
  static OrganizationSet decodeGuards(byte[] buffer, int offset, int length) {
    int end = offset + length;
    int start = findGuardsOffset(buffer, offset, length);
    if (start >= end || end - start > Long.BYTES) {
      return parseGuards(buffer, start, end);
    }
    long encoding = ByteArrays.readPaddedLong(buffer, start, end - start);
    int slot =
        (Long.hashCode(Long.reverseBytes(encoding)) * 0x9e3779b9)
            >>> (Integer.SIZE - INTERNED_SLOT_BITS);
    InternedGuards interned = INTERNED_GUARDS[slot];
    if (interned == null || interned.encoding() != encoding) {
      interned = new InternedGuards(encoding, parseGuards(buffer, start, end));
      INTERNED_GUARDS[slot] = interned;
    }
    return interned.guards();
  }

  private static OrganizationSet parseGuards(byte[] buffer, int start, int end) {
    try {
      return OrganizationSet.decode(new ByteReader(Arrays.copyOfRange(buffer, start, end)));
    } catch (MalformedDataException e) {
      throw new StateDamagedException("the state store holds malformed guards", e);
    }
  }
}
