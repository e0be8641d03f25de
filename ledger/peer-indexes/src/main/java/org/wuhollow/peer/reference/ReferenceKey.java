package org.wuhollow.peer.reference;

import com.google.protobuf.ByteString;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;

/** The first 128 bits of a reference's hash, ordered as an unsigned number. */
record ReferenceKey(long high, long low) implements Comparable<ReferenceKey> {
  static ReferenceKey of(ByteString reference) {
    Hash hash = Hash.compute(HashDomain.REFERENCE, reference);
    return new ReferenceKey(hash.word0(), hash.word1());
  }

  /** Returns the key's relative position among all possible keys, from 0 to 1. */
  double getQuantile() {
    return (high >>> 11) * 0x1p-53;
  }

  @Override
  public int compareTo(ReferenceKey other) {
    return high == other.high
        ? Long.compareUnsigned(low, other.low)
        : Long.compareUnsigned(high, other.high);
  }
}
