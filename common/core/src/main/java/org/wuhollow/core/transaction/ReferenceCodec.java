package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.charset.StandardCharsets;
import org.jspecify.annotations.Nullable;

/** Converts between a reference that is a lowercase UUID and its 16 bytes. */
public final class ReferenceCodec {
  public static final int PACKED_BYTES = 16;
  private static final int TEXT_BYTES = 36;
  private static final byte[] HYPHEN_OFFSETS = {8, 13, 18, 23};

  /** The offset of each packed byte's two digits. */
  private static final byte[] DIGIT_OFFSETS = {
    0, 2, 4, 6, 9, 11, 14, 16, 19, 21, 24, 26, 28, 30, 32, 34
  };

  // A table, since a branch on a random digit is often mispredicted.
  private static final byte[] DIGITS = "0123456789abcdef".getBytes(StandardCharsets.US_ASCII);

  private ReferenceCodec() {}

  /** Returns null unless {@code reference} is a lowercase UUID. */
  public static byte @Nullable [] packUuid(ByteString reference) {
    if (reference.size() != TEXT_BYTES) {
      return null;
    }
    byte[] packed = new byte[PACKED_BYTES];
    for (int i = 0; i < PACKED_BYTES; i++) {
      int offset = DIGIT_OFFSETS[i];
      packed[i] =
          (byte)
              (decodeDigit(reference.byteAt(offset)) << 4
                  | decodeDigit(reference.byteAt(offset + 1)));
    }
    return unpackUuid(UnsafeByteOperations.unsafeWrap(packed)).equals(reference) ? packed : null;
  }

  static ByteString unpackUuid(ByteString packed) {
    byte[] text = new byte[TEXT_BYTES];
    for (int offset : HYPHEN_OFFSETS) {
      text[offset] = '-';
    }
    for (int i = 0; i < PACKED_BYTES; i++) {
      int pair = packed.byteAt(i);
      text[DIGIT_OFFSETS[i]] = DIGITS[(pair >> 4) & 15];
      text[DIGIT_OFFSETS[i] + 1] = DIGITS[pair & 15];
    }
    return UnsafeByteOperations.unsafeWrap(text);
  }

  /** Returns an arbitrary value unless {@code character} is a hexadecimal digit. */
  private static int decodeDigit(byte character) {
    return (character + 9 * (character >> 6)) & 15;
  }
}
