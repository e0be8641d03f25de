package org.wuhollow.peer.run;

import java.nio.ByteBuffer;

/** The first 128 bits of a hash, ordered as an unsigned number. */
public record RunKey(long high, long low) implements Comparable<RunKey> {
  public static RunKey read(ByteBuffer records, int offset) {
    return new RunKey(records.getLong(offset), records.getLong(offset + Long.BYTES));
  }

  /** Returns the key's relative position among all possible keys, from 0 to 1. */
  double getQuantile() {
    return (high >>> 11) * 0x1p-53;
  }

  @Override
  public int compareTo(RunKey other) {
    return high == other.high
        ? Long.compareUnsigned(low, other.low)
        : Long.compareUnsigned(high, other.high);
  }
}
