package org.wuhollow.peer.state.runs;

import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;

/**
 * Hashes keys for the indexes. The seed is a secret of one store, so that a client cannot choose
 * keys that share a bucket. Every match is confirmed against the whole key.
 */
record KeyHasher(long seed) {
  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.LITTLE_ENDIAN);
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  long computeHash(byte[] key, int length) {
    long multiplier = (seed * GOLDEN_RATIO) | 1;
    long hash = mix(seed + length, multiplier);
    int offset = 0;
    for (; offset + Long.BYTES <= length; offset += Long.BYTES) {
      hash = mix(hash ^ (long) WORD.get(key, offset), multiplier);
    }
    long tail = 0;
    for (; offset < length; offset++) {
      tail = (tail << Byte.SIZE) | (key[offset] & 0xff);
    }
    return mix(mix(hash ^ tail, multiplier), GOLDEN_RATIO);
  }

  private static long mix(long value, long multiplier) {
    return (value * multiplier) ^ Math.unsignedMultiplyHigh(value, multiplier);
  }
}
