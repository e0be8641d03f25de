package org.wuhollow.contract;

import java.nio.ByteBuffer;

/** The encoding of the values that deltas apply to: 8 bytes, big-endian two's complement. */
public final class IntegerValues {
  private IntegerValues() {}

  public static byte[] encode(long value) {
    return ByteBuffer.allocate(Long.BYTES).putLong(value).array();
  }

  public static long decode(byte[] value) {
    if (value.length != Long.BYTES) {
      throw new IllegalArgumentException("an integer value has 8 bytes, not " + value.length);
    }
    return ByteBuffer.wrap(value).getLong();
  }
}
