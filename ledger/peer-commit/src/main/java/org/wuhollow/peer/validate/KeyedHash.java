package org.wuhollow.peer.validate;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.security.SecureRandom;

/**
 * Hash codes for tables whose keys a client chooses. They depend on a local secret, so that nobody
 * can make keys cluster. No answer depends on them.
 */
record KeyedHash(long firstSecret, long secondSecret) {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final SecureRandom RANDOM = new SecureRandom();

  static KeyedHash createRandom() {
    return new KeyedHash(RANDOM.nextLong(), RANDOM.nextLong());
  }

  int hashWords(long first, long second) {
    return (int) mixWords(mixWords(first, second), 0);
  }

  int hashBytes(byte[] bytes, int offset, int length) {
    long state = mixWords(length, 0);
    int end = offset + length;
    for (int i = offset; i < end - Long.BYTES; i += Long.BYTES) {
      state = mixWords((long) WORD.get(bytes, i), state);
    }
    if (length >= Long.BYTES) {
      return hashWords((long) WORD.get(bytes, end - Long.BYTES), state);
    }
    long word = 0;
    for (int i = offset; i < end; i++) {
      word = (word << Byte.SIZE) | Byte.toUnsignedLong(bytes[i]);
    }
    return hashWords(word, state);
  }

  private long mixWords(long first, long second) {
    long left = first ^ firstSecret;
    long right = second ^ secondSecret;
    return (left * right) ^ Math.unsignedMultiplyHigh(left, right);
  }
}
