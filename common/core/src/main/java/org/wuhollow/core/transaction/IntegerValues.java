package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;

/** The value format that deltas apply to. */
public final class IntegerValues {
  private IntegerValues() {}

  public static boolean isInteger(ByteString value) {
    return value.size() == Long.BYTES;
  }

  public static long decode(ByteString value) {
    return ByteBuffer.wrap(value.toByteArray()).getLong();
  }

  public static ByteString encode(long value) {
    return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(Long.BYTES).putLong(value).array());
  }
}
