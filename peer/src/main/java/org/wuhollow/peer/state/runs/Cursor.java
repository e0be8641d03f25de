package org.wuhollow.peer.state.runs;

import java.util.Arrays;

/**
 * Iterates over records in ascending key order. The fields describe the current record, and are
 * valid until the next {@link #advance}. A {@code valueLength} of 0 is a tombstone.
 */
abstract class Cursor {
  static final byte[] NO_BYTES = new byte[0];

  byte[] key = NO_BYTES;
  int keyLength;
  byte[] valueBuffer = NO_BYTES;
  int valueOffset;
  int valueLength;

  /** Moves to the next record, which is the first on the first call. Returns false at the end. */
  abstract boolean advance();

  final int compareKey(byte[] otherKey, int otherLength) {
    return Arrays.compareUnsigned(key, 0, keyLength, otherKey, 0, otherLength);
  }

  /** Keeps the first {@code sharedLength} bytes of the key, and appends the suffix. */
  final void setKey(int sharedLength, byte[] buffer, int suffixOffset, int suffixLength) {
    keyLength = sharedLength + suffixLength;
    if (keyLength > key.length) {
      key = Arrays.copyOf(key, 2 * keyLength);
    }
    System.arraycopy(buffer, suffixOffset, key, sharedLength, suffixLength);
  }

  final void referTo(Cursor source) {
    key = source.key;
    keyLength = source.keyLength;
    valueBuffer = source.valueBuffer;
    valueOffset = source.valueOffset;
    valueLength = source.valueLength;
  }
}
