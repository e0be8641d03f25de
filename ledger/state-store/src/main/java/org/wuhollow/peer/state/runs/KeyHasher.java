package org.wuhollow.peer.state.runs;

import org.wuhollow.peer.state.ByteArrays;

/**
 * Hashes keys for memtables and filters. The seed is a secret of one store, so that a client cannot
 * choose keys that collide. Every match is confirmed against the whole key.
 */
record KeyHasher(long seed) {
  private static final long GOLDEN_RATIO = 0x9e3779b97f4a7c15L;

  long computeHash(byte[] key, int offset, int length) {
    long multiplier = (seed * GOLDEN_RATIO) | 1;
    long hash = mix(seed + length, multiplier);
    int index = 0;
    for (; index + Long.BYTES < length; index += Long.BYTES) {
      hash = mix(hash ^ ByteArrays.readLong(key, offset + index), multiplier);
    }
    long tail = ByteArrays.readPaddedLong(key, offset + index, length - index);
    return mix(mix(hash ^ tail, multiplier), GOLDEN_RATIO);
  }

  private static long mix(long value, long multiplier) {
    return (value * multiplier) ^ Math.unsignedMultiplyHigh(value, multiplier);
  }
}
