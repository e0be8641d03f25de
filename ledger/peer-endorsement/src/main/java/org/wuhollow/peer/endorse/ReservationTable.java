package org.wuhollow.peer.endorse;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashMap;
import java.util.SequencedMap;
import org.wuhollow.core.crypto.Hash;

/**
 * One account's balance at a height, and the endorsed debits that can become valid above it.
 *
 * <p>Validators accept a debit if the account's last one is from the same table, or is at or below
 * its height. Of consecutive valid debits of one table, the first has therefore seen all earlier
 * ones, and the one that was endorsed last has counted all the others. Not thread-safe.
 */
final class ReservationTable {
  /** An endorsed debit without a verdict. */
  record Debit(BigInteger units, long expiryHeight, Object operation, long startNanos) {}

  private record ValidDebit(long height, BigInteger units) {}

  /** The oldest first. */
  private final SequencedMap<Hash, Debit> pendingById = new LinkedHashMap<>(2);

  /** Those above {@code balanceHeight}, in block order. The balance does not reflect them yet. */
  private final Deque<ValidDebit> validDebits = new ArrayDeque<>(2);

  private BigInteger balance = BigInteger.ZERO;

  /**
   * Never falls: an older balance could lack a debit of another table that a debit here has seen.
   */
  private long balanceHeight = -1;

  private BigInteger reservedUnits = BigInteger.ZERO;
  private int generation;

  /** Up to this height, a new table could lack a debit that has this table's ID. */
  private long retentionHeight;

  int getGeneration() {
    return generation;
  }

  void updateBalance(long height, BigInteger newBalance) {
    if (height <= balanceHeight) {
      return;
    }
    balanceHeight = height;
    balance = newBalance;
    retentionHeight = Math.max(retentionHeight, height);
    while (!validDebits.isEmpty() && validDebits.getFirst().height() <= height) {
      reservedUnits = reservedUnits.subtract(validDebits.removeFirst().units());
    }
  }

  /** Ignores an earlier reservation of {@code id}, because at most one copy becomes valid. */
  boolean isCovered(Hash id, BigInteger units) {
    Debit earlier = pendingById.get(id);
    BigInteger others = earlier == null ? reservedUnits : reservedUnits.subtract(earlier.units());
    return others.add(units).compareTo(balance) <= 0;
  }

  /** Returns whether a pending debit has probably been abandoned by its client. */
  boolean hasAbandonedDebit(Object operation, long abandonedBeforeNanos) {
    if (pendingById.isEmpty()) {
      return false;
    }
    Debit oldest = pendingById.firstEntry().getValue();
    return oldest.startNanos() - abandonedBeforeNanos < 0 || oldest.operation().equals(operation);
  }

  /** Forgets the pending debits, and takes a new ID so that they conflict with the later ones. */
  void discardDebits() {
    for (Debit debit : pendingById.values()) {
      retentionHeight = Math.max(retentionHeight, debit.expiryHeight());
      reservedUnits = reservedUnits.subtract(debit.units());
    }
    pendingById.clear();
    generation = Math.incrementExact(generation);
  }

  void addDebit(Hash id, Debit debit) {
    Debit earlier = pendingById.get(id);
    if (earlier == null || earlier.units().compareTo(debit.units()) < 0) {
      pendingById.put(id, debit);
      reservedUnits =
          reservedUnits.add(
              earlier == null ? debit.units() : debit.units().subtract(earlier.units()));
    }
  }

  /** Records that {@code id} got its verdict, or expired, at {@code height}. */
  void settleDebit(Hash id, long height, boolean isValid) {
    Debit debit = pendingById.remove(id);
    if (debit == null) {
      return;
    }
    retentionHeight = Math.max(retentionHeight, height);
    if (isValid && height > balanceHeight) {
      validDebits.addLast(new ValidDebit(height, debit.units()));
    } else {
      reservedUnits = reservedUnits.subtract(debit.units());
    }
  }

  /** Returns whether a new table with a balance from {@code minHeight} on can replace this one. */
  boolean isObsolete(long minHeight) {
    return pendingById.isEmpty() && retentionHeight <= minHeight;
  }
}
