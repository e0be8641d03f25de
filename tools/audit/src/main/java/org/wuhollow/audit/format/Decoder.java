package org.wuhollow.audit.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.function.Function;

/** Reads the primitives of the compact encoding. Malformed input is a {@link BadDataException}. */
public final class Decoder {
  private final byte[] data;
  private int offset;

  public Decoder(byte[] data) {
    this(data, 0);
  }

  public Decoder(byte[] data, int offset) {
    this.data = data;
    this.offset = offset;
  }

  public int getOffset() {
    return offset;
  }

  public boolean hasRemaining() {
    return offset < data.length;
  }

  public void requireEnd() {
    require(!hasRemaining(), "bytes follow the end of a structure");
  }

  public int readByte() {
    require(hasRemaining(), "the data is truncated");
    return data[offset++] & 0xff;
  }

  public long readUvarint() {
    // Most values have one byte, and this much is small enough to be inlined.
    return offset < data.length && data[offset] >= 0 ? data[offset++] : readLongUvarint();
  }

  private long readLongUvarint() {
    long value = readUnsigned64();
    require(value >= 0, "a uvarint exceeds 2^63-1");
    return value;
  }

  public int readInt() {
    long value = readUvarint();
    require(value <= Integer.MAX_VALUE, "an int exceeds 2^31-1");
    return (int) value;
  }

  public long readSvarint() {
    long zigzag = readUnsigned64();
    return (zigzag >>> 1) ^ -(zigzag & 1);
  }

  public byte[] readRaw(int length) {
    skipRaw(length);
    return Arrays.copyOfRange(data, offset - length, offset);
  }

  /** Returns the bytes from {@code startOffset} up to the current offset. */
  public byte[] copyConsumedBytes(int startOffset) {
    return Arrays.copyOfRange(data, startOffset, offset);
  }

  public byte[] readBytes() {
    return readRaw(readInt());
  }

  public byte[] readBytes(int minLength, int maxLength) {
    int length = readInt();
    require(length >= minLength && length <= maxLength, "a field's length is out of range");
    return readRaw(length);
  }

  public String readText() {
    return new String(readBytes(), UTF_8);
  }

  public void skipBytes() {
    skipRaw(readInt());
  }

  /** Consumes a {@code bytes} field and compares it, as unsigned bytes, with {@code other}. */
  public int compareBytes(byte[] other) {
    int length = readInt();
    skipRaw(length);
    return Arrays.compareUnsigned(data, offset - length, offset, other, 0, other.length);
  }

  public <T> List<T> readList(Function<Decoder, T> itemReader) {
    int count = readCount();
    List<T> items = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      items.add(itemReader.apply(this));
    }
    return items;
  }

  public List<Integer> readIds() {
    Integer[] ids = new Integer[readCount()];
    for (int i = 0; i < ids.length; i++) {
      ids[i] = readInt();
      require(ids[i] > (i == 0 ? 0 : ids[i - 1]), "IDs are not positive and strictly ascending");
    }
    return List.of(ids);
  }

  private int readCount() {
    int itemCount = readInt();
    require(itemCount <= data.length - offset, "a list is longer than the data");
    return itemCount;
  }

  private void skipRaw(int length) {
    require(length <= data.length - offset, "the data is truncated");
    offset += length;
  }

  private long readUnsigned64() {
    long value = 0;
    for (int shift = 0; shift < Long.SIZE; shift += 7) {
      int group = readByte();
      require(shift < 63 || group <= 1, "a varint exceeds 64 bits");
      value |= (long) (group & 0x7f) << shift;
      if (group < 0x80) {
        require(group != 0 || shift == 0, "a varint is not in its shortest form");
        break;
      }
    }
    return value;
  }
}
