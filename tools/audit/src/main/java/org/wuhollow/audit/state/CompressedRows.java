package org.wuhollow.audit.state;

import static org.wuhollow.audit.format.BadDataException.require;

import java.util.Arrays;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.format.Decoder;

/**
 * Decodes the keys and values of a peer's tables and snapshot chunks, which depend on their
 * predecessors.
 */
final class CompressedRows {
  private static final int CODED_VALUE_BYTES = 64;

  private final byte[] previousValue = new byte[CODED_VALUE_BYTES];
  private byte[] previousKey = {};

  byte[] readKey(Decoder input, int sharedLength, int suffixLength) {
    require(sharedLength <= previousKey.length, "a key shares more bytes than its predecessor has");
    byte[] suffix = input.readRaw(suffixLength);
    previousKey = Arrays.copyOf(previousKey, sharedLength + suffixLength);
    System.arraycopy(suffix, 0, previousKey, sharedLength, suffixLength);
    require(previousKey.length > 0, "a key is empty");
    return previousKey;
  }

  void startValueGroup() {
    Arrays.fill(previousValue, (byte) 0);
  }

  byte[] readValue(Decoder input, int length) {
    int codedLength = Math.min(length, CODED_VALUE_BYTES);
    for (int offset = 0; offset < codedLength; offset += Long.BYTES) {
      int mask = input.readByte();
      for (int index = 0; index < Long.BYTES; index++) {
        if ((mask & (0x80 >>> index)) != 0) {
          previousValue[offset + index] ^= (byte) input.readByte();
        }
      }
    }
    byte[] remainder = input.readRaw(length - codedLength);
    byte[] value = Arrays.copyOf(previousValue, length);
    System.arraycopy(remainder, 0, value, codedLength, remainder.length);
    return value;
  }

  /** A null {@code value} is a deletion. */
  static StateRow createRow(byte[] key, byte[] metadata, byte @Nullable [] value) {
    var fields = new Decoder(metadata);
    return new StateRow(
        key,
        value == null
            ? new StateValue(0, List.of(), new byte[0])
            : new StateValue(fields.readUvarint(), fields.readIds(), value));
  }
}
