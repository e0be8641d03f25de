package org.wuhollow.core.codec;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/**
 * Decodes the compact encoding. Every method throws {@link MalformedDataException} on bad input.
 */
public final class ByteReader {
  private final byte[] input;
  private final int start;
  private final int limit;

  /** An index of {@code input}, from {@code start} to {@code limit}. */
  private int position;

  public ByteReader(ByteString input) {
    ArrayView view = ArrayView.of(input);
    this.input = view.getArray();
    start = view.getStart();
    limit = view.getEnd();
    position = start;
  }

  /** The caller must not modify {@code input} afterwards. */
  public ByteReader(byte[] input) {
    this(input, 0, input.length);
  }

  /** Reads {@code input} from {@code start} up to but excluding {@code end}. */
  public ByteReader(byte[] input, int start, int end) {
    this.input = input;
    this.start = start;
    limit = end;
    position = start;
  }

  /** Returns the backing array, which must not be modified. */
  public byte[] getArray() {
    return input;
  }

  /** Returns the index of the next byte in {@link #getArray}. */
  public int getArrayOffset() {
    return position;
  }

  /** Consumes {@code length} bytes, and returns their offset in {@link #getArray}. */
  public int skipRaw(int length) {
    return advance(length);
  }

  /** Consumes {@code prefix} if the remaining bytes start with it. */
  public boolean skipPrefix(byte[] prefix) {
    boolean isPresent =
        prefix.length <= getRemaining()
            && Arrays.equals(input, position, position + prefix.length, prefix, 0, prefix.length);
    position += isPresent ? prefix.length : 0;
    return isPresent;
  }

  public int getPosition() {
    return position - start;
  }

  public int getRemaining() {
    return limit - position;
  }

  public int readByte() {
    return input[advance(1)] & 0xff;
  }

  /** Returns the next byte without consuming it. */
  public int peekByte() {
    int value = readByte();
    position--;
    return value;
  }

  public long readUvarint() {
    long value = readBase128();
    if (value < 0) {
      throw new MalformedDataException(
          "uvarint before offset " + getPosition() + " exceeds 2^63-1");
    }
    return value;
  }

  public long readSvarint() {
    long zigzag = readBase128();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public int readInt() {
    return readInt("integer", 0, Integer.MAX_VALUE);
  }

  public int readInt(String fieldName, int minimum, int maximum) {
    long value = readUvarint();
    if (value < minimum || value > maximum) {
      throw new MalformedDataException(
          fieldName + " is " + value + ", outside " + minimum + " to " + maximum);
    }
    return (int) value;
  }

  /** Reads a list's count, bounded by the remaining bytes so that it is safe to allocate by. */
  public int readCount() {
    return readInt("list count", 0, getRemaining());
  }

  /** Returns a view, which keeps the whole input reachable. */
  public ByteString readRaw(int length) {
    return length == 0
        ? ByteString.EMPTY
        : UnsafeByteOperations.unsafeWrap(input, advance(length), length);
  }

  public void readRaw(byte[] target, int targetOffset, int length) {
    System.arraycopy(input, advance(length), target, targetOffset, length);
  }

  /** Returns a view, which keeps the whole input reachable. */
  public ByteString readBytes() {
    return readRaw(readInt());
  }

  /** Returns a copy, for values that outlive the input. */
  public ByteString readBytesCopy() {
    int length = readInt();
    return ByteString.copyFrom(input, advance(length), length);
  }

  public <T> List<T> readList(Function<ByteReader, T> itemDecoder) {
    return readList("list count", Integer.MAX_VALUE, itemDecoder);
  }

  /** Refuses a count above {@code maxCount} before the items take any memory. */
  public <T> List<T> readList(String countName, int maxCount, Function<ByteReader, T> itemDecoder) {
    int count = readInt(countName, 0, Math.min(maxCount, getRemaining()));
    if (count == 0) {
      return List.of();
    }
    List<T> items = new ArrayList<>(Math.min(count, 1024));
    for (int i = 0; i < count; i++) {
      items.add(itemDecoder.apply(this));
    }
    return items;
  }

  public void requireEnd() {
    if (position != limit) {
      throw new MalformedDataException(
          getRemaining() + " unexpected bytes at offset " + getPosition());
    }
  }

  private long readBase128() {
    return position < limit && input[position] >= 0 ? input[position++] : readLongBase128();
  }

  private long readLongBase128() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int group = readByte();
      value |= (long) (group & 0x7f) << shift;
      if (group < 0x80) {
        if ((group == 0 && shift > 0) || (shift == 63 && group > 1)) {
          break;
        }
        return value;
      }
    }
    throw new MalformedDataException("varint before offset " + getPosition() + " is not canonical");
  }

  private int advance(int length) {
    if (length < 0 || length > limit - position) {
      throw new MalformedDataException(
          "expected " + length + " bytes at offset " + getPosition() + " of " + (limit - start));
    }
    position += length;
    return position - length;
  }
}
