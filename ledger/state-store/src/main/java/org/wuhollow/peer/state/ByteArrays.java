package org.wuhollow.peer.state;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/** Reads, writes and compares slices of arrays without allocating. Words are big-endian. */
public final class ByteArrays {
  public static final int MAX_VARINT_BYTES = 9;

  private static final VarHandle INT =
      MethodHandles.byteArrayViewVarHandle(int[].class, ByteOrder.BIG_ENDIAN);
  private static final VarHandle LONG =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private ByteArrays() {}

  public static int readInt(byte[] bytes, int offset) {
    return (int) INT.get(bytes, offset);
  }

  public static void writeInt(byte[] bytes, int offset, int value) {
    INT.set(bytes, offset, value);
  }

  public static long readLong(byte[] bytes, int offset) {
    return (long) LONG.get(bytes, offset);
  }

  public static void writeLong(byte[] bytes, int offset, long value) {
    LONG.set(bytes, offset, value);
  }

  /** Returns the first 8 bytes of a slice, padded with zeros. A negative length counts as 0. */
  public static long readPaddedLong(byte[] bytes, int offset, int length) {
    if (length >= Long.BYTES) {
      return readLong(bytes, offset);
    }
    if (length > 0 && offset + Long.BYTES <= bytes.length) {
      return readLong(bytes, offset) & ~(-1L >>> (Byte.SIZE * length));
    }
    long word = 0;
    for (int i = 0; i < length; i++) {
      word |= (bytes[offset + i] & 0xffL) << (Long.SIZE - Byte.SIZE * (i + 1));
    }
    return word;
  }

  /** Returns the offset after the uvarint. {@code value} must not be negative. */
  public static int writeUvarint(byte[] bytes, int offset, long value) {
    int position = offset;
    long rest = value;
    for (; rest >= 0x80; rest >>>= 7) {
      bytes[position++] = (byte) (rest | 0x80);
    }
    bytes[position] = (byte) rest;
    return position + 1;
  }

  /** Returns the length of the common prefix of two slices, up to {@code maxLength}. */
  public static int countSharedBytes(
      byte[] left, int leftOffset, byte[] right, int rightOffset, int maxLength) {
    if (maxLength < Long.BYTES) {
      int count = 0;
      while (count < maxLength && left[leftOffset + count] == right[rightOffset + count]) {
        count++;
      }
      return count;
    }
    // For keys of a few words this is faster than Arrays.mismatch. The last word overlaps.
    int lastIndex = maxLength - Long.BYTES;
    for (int index = 0; ; index = Math.min(index + Long.BYTES, lastIndex)) {
      long difference = readLong(left, leftOffset + index) ^ readLong(right, rightOffset + index);
      if (difference != 0 || index == lastIndex) {
        return index + (Long.numberOfLeadingZeros(difference) >>> 3);
      }
    }
  }

  /** Compares in unsigned lexicographic order. */
  public static int compare(
      byte[] left, int leftOffset, int leftLength, byte[] right, int rightOffset, int rightLength) {
    int minLength = Math.min(leftLength, rightLength);
    int index = countSharedBytes(left, leftOffset, right, rightOffset, minLength);
    return index == minLength
        ? leftLength - rightLength
        : (left[leftOffset + index] & 0xff) - (right[rightOffset + index] & 0xff);
  }
}
