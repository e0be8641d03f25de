package org.wuhollow.peer.state;

import java.util.Arrays;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * Compresses a sequence of values by their differences, since neighboring records share most bytes
 * at the same positions. Each of a value's first 8 words becomes a mask byte and the nonzero bytes
 * of its XOR with the previous word at that position. The rest of a value is stored unchanged.
 *
 * <p>A word costs a few instructions without a branch, so merges can afford to recode every value.
 * An instance either encodes or decodes, on one thread.
 */
public final class ValueCodec {
  private static final int WORD_COUNT = 8;
  private static final int MAX_CODED_BYTES = WORD_COUNT * Long.BYTES;

  /** The bytes that both methods need in their buffers beyond the length of a value. */
  public static final int PADDING_BYTES = WORD_COUNT + Long.BYTES;

  private static final long LOW_BITS = 0x0101010101010101L;
  private static final long HIGH_BITS = 0x8080808080808080L;

  private final long[] previousWords = new long[WORD_COUNT];

  /** Starts a new sequence. */
  public void reset() {
    Arrays.fill(previousWords, 0);
  }

  /** Returns the offset in {@code target} after the encoded value. */
  public int encodeValue(byte[] value, int offset, int length, byte[] target, int targetOffset) {
    int position = targetOffset;
    int codedLength = Math.min(length, MAX_CODED_BYTES);
    for (int index = 0; index < codedLength; index += Long.BYTES) {
      int wordLength = Math.min(Long.BYTES, length - index);
      long word = ByteArrays.readPaddedLong(value, offset + index, wordLength);
      long difference =
          (word ^ previousWords[index >>> 3]) & (-1L << (Long.SIZE - Byte.SIZE * wordLength));
      previousWords[index >>> 3] ^= difference;
      long nonzeroBytes =
          ((((difference & ~HIGH_BITS) + ~HIGH_BITS) | difference) >>> 7) & LOW_BITS;
      int byteCount = Long.bitCount(nonzeroBytes);
      target[position] = (byte) Long.compress(nonzeroBytes, LOW_BITS);
      long packedBytes = Long.compress(difference, nonzeroBytes * 0xff);
      ByteArrays.writeLong(
          target, position + 1, packedBytes << (Long.SIZE - Byte.SIZE * byteCount));
      position += 1 + byteCount;
    }
    if (length > codedLength) {
      System.arraycopy(value, offset + codedLength, target, position, length - codedLength);
    }
    return position + length - codedLength;
  }

  /**
   * Decodes a value to the start of {@code target}, and returns the offset after its encoding.
   *
   * @throws MalformedDataException if the encoding continues beyond {@code endOffset}
   */
  public int decodeValue(byte[] source, int offset, int endOffset, byte[] target, int length) {
    int position = offset;
    int codedLength = Math.min(length, MAX_CODED_BYTES);
    for (int index = 0; index < codedLength; index += Long.BYTES) {
      requireBytes(position + 1, endOffset);
      int mask = source[position++] & 0xff;
      int byteCount = Integer.bitCount(mask);
      long packedBytes =
          ByteArrays.readPaddedLong(source, position, source.length - position)
              >>> (Long.SIZE - Byte.SIZE * byteCount);
      previousWords[index >>> 3] ^= Long.expand(packedBytes, Long.expand(mask, LOW_BITS) * 0xff);
      ByteArrays.writeLong(target, index, previousWords[index >>> 3]);
      position += byteCount;
    }
    requireBytes(position + length - codedLength, endOffset);
    if (length > codedLength) {
      System.arraycopy(source, position, target, codedLength, length - codedLength);
    }
    return position + length - codedLength;
  }

  private static void requireBytes(int neededOffset, int endOffset) {
    if (neededOffset > endOffset) {
      throw new MalformedDataException("a value continues beyond offset " + endOffset);
    }
  }
}
