package org.wuhollow.audit.format;

import com.google.protobuf.ByteString;
import java.util.Arrays;

/** Writes the primitives that {@link Decoder} reads. */
public final class FieldWriter {
  private byte[] buffer = new byte[128];
  private int size;

  public int size() {
    return size;
  }

  public FieldWriter writeUvarint(long value) {
    reserveBytes(10);
    long rest = value;
    for (; Long.compareUnsigned(rest, 0x80) >= 0; rest >>>= 7) {
      buffer[size++] = (byte) (rest | 0x80);
    }
    buffer[size++] = (byte) rest;
    return this;
  }

  public FieldWriter writeRaw(byte[] bytes) {
    reserveBytes(bytes.length);
    System.arraycopy(bytes, 0, buffer, size, bytes.length);
    size += bytes.length;
    return this;
  }

  public FieldWriter writeBytes(byte[] bytes) {
    return writeUvarint(bytes.length).writeRaw(bytes);
  }

  public FieldWriter writeBytes(ByteString bytes) {
    return writeBytes(bytes.toByteArray());
  }

  public byte[] toByteArray() {
    return Arrays.copyOf(buffer, size);
  }

  public ByteString toByteString() {
    return ByteString.copyFrom(buffer, 0, size);
  }

  private void reserveBytes(int count) {
    if (count > buffer.length - size) {
      buffer = Arrays.copyOf(buffer, Math.multiplyExact(2, size + count));
    }
  }
}
