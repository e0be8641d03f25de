package org.wuhollow.peer.state.runs;

import java.util.Arrays;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.state.StateDamagedException;

/** Decodes the prefix-compressed records of one block whose checksum has been verified. */
final class BlockCursor extends Cursor {
  private final int blockLength;
  private int position = TableFormat.BLOCK_HEADER_BYTES;

  BlockCursor(byte[] block) {
    this(block, block.length);
  }

  BlockCursor(byte[] buffer, int blockLength) {
    valueBuffer = buffer;
    this.blockLength = blockLength;
  }

  @Override
  boolean advance() {
    if (position == blockLength) {
      return false;
    }
    int sharedLength = readLength();
    int suffixLength = readLength();
    valueLength = readLength();
    requireIntact(
        sharedLength <= keyLength && suffixLength + valueLength <= blockLength - position);
    setKey(sharedLength, valueBuffer, position, suffixLength);
    valueOffset = position + suffixLength;
    position = valueOffset + valueLength;
    return true;
  }

  /** Searches a new cursor's block without rebuilding its keys. Returns as {@link Table#find}. */
  byte @Nullable [] findValue(byte[] target) {
    int matchedLength = 0;
    while (position < blockLength) {
      int sharedLength = readLength();
      int suffixLength = readLength();
      int length = readLength();
      int suffixEnd = position + suffixLength;
      requireIntact(suffixEnd + length <= blockLength);
      if (sharedLength < matchedLength) {
        return null;
      }
      // A record that shares more with its predecessor differs from the target where that one did.
      if (sharedLength == matchedLength) {
        int equalLength =
            Arrays.mismatch(valueBuffer, position, suffixEnd, target, matchedLength, target.length);
        if (equalLength < 0) {
          return Arrays.copyOfRange(valueBuffer, suffixEnd, suffixEnd + length);
        }
        matchedLength += equalLength;
      }
      position = suffixEnd + length;
    }
    return null;
  }

  /** Returns less than 2^28, so that a sum of lengths cannot overflow. */
  private int readLength() {
    requireIntact(position < blockLength);
    int group = valueBuffer[position++];
    int length = group & 0x7f;
    for (int shift = 7; group < 0; shift += 7) {
      requireIntact(position < blockLength && shift < 28);
      group = valueBuffer[position++];
      length |= (group & 0x7f) << shift;
    }
    return length;
  }

  private static void requireIntact(boolean condition) {
    if (!condition) {
      throw new StateDamagedException("a state table holds a malformed block", null);
    }
  }
}
