package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.TransactionResult;

/** What the payments of one result add to one account. */
final class PaymentSum {
  private static final BigInteger MAX_PART = BigInteger.valueOf(Long.MAX_VALUE);

  private BigInteger readableUnits = BigInteger.ZERO;
  private boolean hasReadable;
  private boolean hasUnreadable;

  private PaymentSum() {}

  /**
   * Returns the sums by the accounts' state keys. Many legs can name one key, and many payments one
   * value, at a byte each, so this decodes each key and each value once.
   */
  static Map<ByteString, PaymentSum> sumByAccount(
      TransactionResult result, RevealedSecrets secrets) {
    Map<ByteString, PaymentSum> sumsByAccountKey =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    var sumsByKeyIndex = new PaymentSum[result.keys().size()];
    Map<Integer, OptionalLong> unitsByValueIndex = new HashMap<>();
    for (Payment payment : result.secrets().payments()) {
      OptionalLong units =
          payment.isPublic()
              ? OptionalLong.of(payment.publicUnits())
              : unitsByValueIndex.computeIfAbsent(
                  payment.valueIndex(),
                  index ->
                      secrets.findUnits(result.secrets().values().get(index).secret().encode()));
      BigInteger credit = BigInteger.valueOf(units.orElse(0));
      BigInteger debit = credit.negate();
      for (Payment.Leg leg : payment.legs()) {
        if (sumsByKeyIndex[leg.keyIndex()] == null) {
          sumsByKeyIndex[leg.keyIndex()] =
              sumsByAccountKey.computeIfAbsent(
                  AccountKeys.getAccountKey(result.keys().get(leg.keyIndex()).stateKey()),
                  unused -> new PaymentSum());
        }
        PaymentSum sum = sumsByKeyIndex[leg.keyIndex()];
        sum.readableUnits = sum.readableUnits.add(leg.isDebit() ? debit : credit);
        sum.hasReadable |= units.isPresent();
        sum.hasUnreadable |= units.isEmpty();
      }
    }
    return sumsByAccountKey;
  }

  boolean hasUnreadable() {
    return hasUnreadable;
  }

  /** Returns how many more than one item {@link #listParts} has. */
  long countExtraParts() {
    return readableUnits.abs().subtract(BigInteger.ONE).divide(MAX_PART).longValueExact();
  }

  /** Returns the fewest amounts that add up to the readable payments, or none without those. */
  List<Long> listParts() {
    List<Long> parts = new ArrayList<>(1);
    BigInteger rest = readableUnits;
    while (rest.signum() != 0 || (hasReadable && parts.isEmpty())) {
      BigInteger part = rest.min(MAX_PART).max(MAX_PART.negate());
      parts.add(part.longValueExact());
      rest = rest.subtract(part);
    }
    return parts;
  }
}
