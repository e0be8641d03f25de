package org.wuhollow.core.codec;

import com.google.protobuf.ByteString;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.Arrays;
import java.util.List;
import java.util.function.BiConsumer;

/** Encodes the compact encoding into a growing buffer. */
public final class ByteWriter {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private byte[] buffer;
  private int size;

  public ByteWriter() {
    this(128);
  }

  public ByteWriter(int initialCapacity) {
    buffer = new byte[initialCapacity];
  }

  public int size() {
    return size;
  }

  public void clear() {
    size = 0;
  }

  public ByteWriter writeByte(int value) {
    reserve(1);
    buffer[size++] = (byte) value;
    return this;
  }

  public ByteWriter writeUvarint(long value) {
    if (value < 0) {
      throw new IllegalArgumentException("uvarint value is negative: " + value);
    }
    return writeBase128(value);
  }

  public ByteWriter writeSvarint(long value) {
    return writeBase128((value << 1) ^ (value >> 63));
  }

  /** Writes 8 bytes, big-endian. */
  public ByteWriter writeLong(long value) {
    reserve(Long.BYTES);
    WORD.set(buffer, size, value);
    size += Long.BYTES;
    return this;
  }

  public ByteWriter writeRaw(ByteString bytes) {
    reserve(bytes.size());
    bytes.copyTo(buffer, size);
    size += bytes.size();
    return this;
  }

  public ByteWriter writeRaw(byte[] bytes) {
    return writeRaw(bytes, 0, bytes.length);
  }

  public ByteWriter writeRaw(byte[] bytes, int offset, int length) {
    reserve(length);
    System.arraycopy(bytes, offset, buffer, size, length);
    size += length;
    return this;
  }

  public ByteWriter writeBytes(ByteString bytes) {
    return writeUvarint(bytes.size()).writeRaw(bytes);
  }

  public ByteWriter writeBytes(byte[] bytes) {
    return writeUvarint(bytes.length).writeRaw(bytes);
  }

  public <T> ByteWriter writeList(List<T> items, BiConsumer<T, ByteWriter> itemEncoder) {
    writeUvarint(items.size());
    for (T item : items) {
      itemEncoder.accept(item, this);
    }
    return this;
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  public ByteString toByteString() {
    return ByteString.copyFrom(buffer, 0, size);
  }

  /** Returns the backing array, which is valid until the next write. */
  public byte[] getArray() {
    return buffer;
  }

  /** Returns a view that is valid until the next write or clear. */
  public ByteBuffer asByteBuffer() {
    return ByteBuffer.wrap(buffer, 0, size);
  }

  private ByteWriter writeBase128(long value) {
    reserve(10);
    long rest = value;
    while ((rest & ~0x7fL) != 0) {
      buffer[size++] = (byte) (rest | 0x80);
      rest >>>= 7;
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  private void reserve(int length) {
    if (length > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.max(Math.addExact(size, length), buffer.length * 2));
    }
  }
}
