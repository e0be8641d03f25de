package org.wuhollow.audit.index;

import static org.wuhollow.audit.format.BadDataException.require;

import java.math.BigInteger;
import java.nio.ByteBuffer;

/**
 * Compares two sets of sums in constant memory. Each amount is weighted by the hash of its name and
 * position, so the result does not depend on how runs split a sum.
 */
final class SumDifference {
  private BigInteger weightedSum = BigInteger.ZERO;

  static long decodePosition(byte[] posting) {
    require(posting.length > Long.BYTES, "a posting has no sum");
    return ByteBuffer.wrap(posting).getLong();
  }

  void addStoredPosting(String name, byte[] posting) {
    addExpectedAmount(
        name,
        decodePosition(posting),
        new BigInteger(posting, Long.BYTES, posting.length - Long.BYTES).negate());
  }

  void addExpectedAmount(String name, long position, BigInteger amount) {
    long weight =
        IndexFiles.hashPosting(name, ByteBuffer.allocate(Long.BYTES).putLong(position).array());
    weightedSum = weightedSum.add(amount.multiply(BigInteger.valueOf(weight)));
  }

  boolean isZero() {
    return weightedSum.signum() == 0;
  }
}
