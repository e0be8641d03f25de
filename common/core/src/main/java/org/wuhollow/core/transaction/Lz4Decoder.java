package org.wuhollow.core.transaction;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * Decodes one LZ4 block as docs/reference/wire-formats.md defines it. Libraries differ in the
 * invalid blocks that they accept, even between versions, and peers that disagreed on one would
 * fork.
 */
final class Lz4Decoder {
  private static final int MIN_MATCH_LENGTH = 4;
  private static final int CONTINUED_NIBBLE = 15;
  private static final int CONTINUED_BYTE = 255;

  /** Most runs are shorter, and two fixed moves cost less than a call of arraycopy. */
  private static final int SHORT_COPY_BYTES = 2 * Long.BYTES;

  private static final VarHandle LONGS =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.nativeOrder());

  private final byte[] input;
  private final int inputEnd;
  private int inputOffset;

  Lz4Decoder(byte[] input, int start, int end) {
    this.input = input;
    this.inputOffset = start;
    this.inputEnd = end;
  }

  /** Ignores the input after the block. Throws {@link MalformedDataException}. */
  byte[] decodeBlock(int plainLength) {
    byte[] output = new byte[plainLength];
    int outputOffset = 0;
    while (true) {
      int token = readByte();
      int literalCount = readLength(token >>> 4, plainLength - outputOffset);
      if (literalCount > inputEnd - inputOffset) {
        throw new MalformedDataException("the compressed bundle ends within its literals");
      }
      copyBytes(input, inputOffset, output, outputOffset, literalCount);
      inputOffset += literalCount;
      outputOffset += literalCount;
      if (outputOffset == plainLength) {
        return output;
      }
      int distance = readByte() | (readByte() << Byte.SIZE);
      if (distance == 0 || distance > outputOffset) {
        throw new MalformedDataException(
            "match distance " + distance + " at offset " + outputOffset + " is out of range");
      }
      int matchLength =
          MIN_MATCH_LENGTH
              + readLength(token & CONTINUED_NIBBLE, plainLength - outputOffset - MIN_MATCH_LENGTH);
      if (distance >= matchLength) {
        copyBytes(output, outputOffset - distance, output, outputOffset, matchLength);
      } else {
        // The match repeats bytes that it writes itself.
        for (int index = outputOffset; index < outputOffset + matchLength; index++) {
          output[index] = output[index - distance];
        }
      }
      outputOffset += matchLength;
    }
  }

  private int readLength(int nibble, int maxLength) {
    long length = nibble;
    if (nibble == CONTINUED_NIBBLE) {
      int addend;
      do {
        addend = readByte();
        length += addend;
      } while (addend == CONTINUED_BYTE);
    }
    if (length > maxLength) {
      throw new MalformedDataException("the compressed bundle exceeds its plain_length");
    }
    return (int) length;
  }

  private int readByte() {
    if (inputOffset == inputEnd) {
      throw new MalformedDataException("the compressed bundle ends before its plain_length");
    }
    return Byte.toUnsignedInt(input[inputOffset++]);
  }

  /** Can overwrite bytes of {@code target} after the copied ones, which later copies replace. */
  private static void copyBytes(
      byte[] source, int sourceOffset, byte[] target, int targetOffset, int length) {
    if (length <= SHORT_COPY_BYTES
        && source.length - sourceOffset >= SHORT_COPY_BYTES
        && target.length - targetOffset >= SHORT_COPY_BYTES) {
      long first = (long) LONGS.get(source, sourceOffset);
      long second = (long) LONGS.get(source, sourceOffset + Long.BYTES);
      LONGS.set(target, targetOffset, first);
      LONGS.set(target, targetOffset + Long.BYTES, second);
    } else {
      System.arraycopy(source, sourceOffset, target, targetOffset, length);
    }
  }
}
