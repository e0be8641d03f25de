package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import org.jspecify.annotations.Nullable;

/** Converts between a reference that is a lowercase UUID and its 16 bytes. */
public final class ReferenceCodec {
  public static final int PACKED_BYTES = 16;
  private static final int TEXT_BYTES = 36;
  private static final long HYPHEN_OFFSETS = 1L << 8 | 1L << 13 | 1L << 18 | 1L << 23;

  private ReferenceCodec() {}

  /** Returns null unless {@code reference} is a lowercase UUID. */
  public static byte @Nullable [] packUuid(ByteString reference) {
    if (reference.size() != TEXT_BYTES) {
      return null;
    }
    byte[] packed = new byte[PACKED_BYTES];
    int digitCount = 0;
    for (int i = 0; i < TEXT_BYTES; i++) {
      byte c = reference.byteAt(i);
      if (isHyphenOffset(i) ? c != '-' : !((c >= '0' && c <= '9') || (c >= 'a' && c <= 'f'))) {
        return null;
      }
      if (c != '-') {
        int index = digitCount++ / 2;
        packed[index] = (byte) (packed[index] * 16 + Character.digit(c, 16));
      }
    }
    return packed;
  }

  static ByteString unpackUuid(ByteString packed) {
    byte[] text = new byte[TEXT_BYTES];
    int digitCount = 0;
    for (int i = 0; i < TEXT_BYTES; i++) {
      if (isHyphenOffset(i)) {
        text[i] = '-';
      } else {
        int pair = packed.byteAt(digitCount / 2);
        text[i] = (byte) Character.forDigit((digitCount++ % 2 == 0 ? pair >> 4 : pair) & 15, 16);
      }
    }
    return UnsafeByteOperations.unsafeWrap(text);
  }

  private static boolean isHyphenOffset(int offset) {
    return ((HYPHEN_OFFSETS >>> offset) & 1) != 0;
  }
}
