package org.wuhollow.audit.secret;

import com.google.protobuf.ByteString;
import java.math.BigInteger;

/**
 * A checksum of the payments on the accounts that one member guards. It is linear, so the total of
 * a span of blocks is the difference of two, and equals that of a balance index's sums for the
 * span. It can reveal amounts, so it must not be given to another member.
 *
 * @param weightedSum the sum of each leg's signed units times its account's hash
 * @param unreadableCount the number of legs that the sum omits, because no key opened them
 */
record PaymentTotal(BigInteger weightedSum, long unreadableCount) {
  static final int ACCOUNT_HASH_BYTES = 24;
  static final PaymentTotal ZERO = new PaymentTotal(BigInteger.ZERO, 0);
  static final PaymentTotal UNREADABLE = new PaymentTotal(BigInteger.ZERO, 1);

  static PaymentTotal ofUnits(ByteString accountHash, BigInteger units) {
    return new PaymentTotal(
        new BigInteger(1, accountHash.toByteArray(), 0, ACCOUNT_HASH_BYTES).multiply(units), 0);
  }

  PaymentTotal addTotal(PaymentTotal other) {
    return new PaymentTotal(
        weightedSum.add(other.weightedSum), unreadableCount + other.unreadableCount);
  }
}
