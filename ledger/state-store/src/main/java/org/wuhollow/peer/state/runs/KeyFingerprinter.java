package org.wuhollow.peer.state.runs;

import java.nio.ByteBuffer;
import java.security.SecureRandom;
import org.wuhollow.peer.state.ByteArrays;

/**
 * Hashes a key to 96 bits, as three independent instances of pair-multiply-shift (Thorup, "High
 * Speed Hashing for Integers and Strings", section 3.5). That family is strongly universal: over
 * the choice of the secret, the hashes of any two different keys are uniform and independent.
 */
final class KeyFingerprinter {
  static final int MAX_KEY_BYTES = 128;

  private static final int SECRETS_PER_WORD = 6;
  private static final long LOW_HALF = 0xffffffffL;

  /** The first group has the constant terms and the factors of the length. */
  private final long[] secrets = new long[SECRETS_PER_WORD * (1 + MAX_KEY_BYTES / Long.BYTES)];

  KeyFingerprinter() {
    byte[] bytes = new byte[secrets.length * Long.BYTES];
    new SecureRandom().nextBytes(bytes);
    ByteBuffer.wrap(bytes).asLongBuffer().get(secrets);
  }

  /** Stores 64 bits in {@code fingerprints} and 32 in {@code bucketHashes}, at {@code index}. */
  void hashKey(
      byte[] key, int offset, int length, long[] fingerprints, int[] bucketHashes, int index) {
    long first = secrets[0] + secrets[1] * length;
    long second = secrets[2] + secrets[3] * length;
    long third = secrets[4] + secrets[5] * length;
    // The length still distinguishes a longer key from all that are hashed whole.
    int hashedLength = Math.min(length, MAX_KEY_BYTES);
    for (int i = 0, group = SECRETS_PER_WORD;
        i < hashedLength;
        i += Long.BYTES, group += SECRETS_PER_WORD) {
      long word = ByteArrays.readPaddedLong(key, offset + i, length - i);
      long high = word >>> Integer.SIZE;
      long low = word & LOW_HALF;
      first += (secrets[group] + high) * (secrets[group + 1] + low);
      second += (secrets[group + 2] + high) * (secrets[group + 3] + low);
      third += (secrets[group + 4] + high) * (secrets[group + 5] + low);
    }
    fingerprints[index] = (first & ~LOW_HALF) | (second >>> Integer.SIZE);
    bucketHashes[index] = permuteBits((int) (third >>> Integer.SIZE));
  }

  /** A bijection, without which some secrets would put consecutive keys into few buckets. */
  private static int permuteBits(int hash) {
    int mixed = (hash ^ (hash >>> 16)) * 0x7feb352d;
    return (mixed ^ (mixed >>> 15)) * 0x846ca68b;
  }
}
