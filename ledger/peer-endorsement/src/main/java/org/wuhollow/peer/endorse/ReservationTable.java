package org.wuhollow.peer.endorse;

import java.math.BigInteger;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.SequencedCollection;
import java.util.SequencedMap;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.endorse.KeyQueue.OperationId;

/**
 * One account's balance at a height, and the endorsed debits that can become valid above it.
 *
 * <p>Validators accept a debit if the account's last one is from the same table, or is at or below
 * its height. Of consecutive valid debits of one table, the first has therefore seen all earlier
 * ones, and the one that was endorsed last has counted all the others. Not thread-safe.
 */
final class ReservationTable {
  /**
   * An endorsed debit without a verdict.
   *
   * @param isForeign whether its caller's member is no guard of the account
   * @param isPreemptible whether its member has held up others too often, so that no debit waits
   *     for it
   */
  record Debit(
      Hash id,
      BigInteger units,
      long expiryHeight,
      OperationId operation,
      boolean isForeign,
      boolean isPreemptible,
      long startNanos) {}

  private record ValidDebit(long height, BigInteger units) {}

  /** The oldest first. */
  private final SequencedMap<Hash, Debit> pendingById = new LinkedHashMap<>(2);

  /** Those above {@code balanceHeight}, in block order. The balance does not reflect them yet. */
  private final Deque<ValidDebit> validDebits = new ArrayDeque<>(2);

  private final Map<Integer, BigInteger> foreignUnitsByMemberId = new HashMap<>();
  private BigInteger pendingUnits = BigInteger.ZERO;
  private BigInteger totalValidUnits = BigInteger.ZERO;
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

  BigInteger getBalance() {
    return balance;
  }

  BigInteger getUnreservedUnits() {
    return balance.subtract(reservedUnits);
  }

  BigInteger getPendingUnits() {
    return pendingUnits;
  }

  /** Returns the balance less the valid debits above its height. It lacks their blocks' credits. */
  BigInteger getSettledBalance() {
    return getUnreservedUnits().add(pendingUnits);
  }

  /** Returns the sum of the pending debits of a member that is no guard. */
  BigInteger getForeignUnits(int memberId) {
    return foreignUnitsByMemberId.getOrDefault(memberId, BigInteger.ZERO);
  }

  /** Returns a view, the oldest first. */
  SequencedCollection<Debit> getPendingDebits() {
    return pendingById.sequencedValues();
  }

  /** Returns the sum of all debits that have become valid since this table was created. */
  BigInteger getTotalValidUnits() {
    return totalValidUnits;
  }

  boolean isPending(Hash id) {
    return pendingById.containsKey(id);
  }

  /** Returns false if the table already has a balance at or above {@code height}. */
  boolean updateBalance(long height, BigInteger newBalance) {
    if (height <= balanceHeight) {
      return false;
    }
    balanceHeight = height;
    balance = newBalance;
    retentionHeight = Math.max(retentionHeight, height);
    while (!validDebits.isEmpty() && validDebits.getFirst().height() <= height) {
      reservedUnits = reservedUnits.subtract(validDebits.removeFirst().units());
    }
    return true;
  }

  /** Ignores an earlier reservation of {@code id}, because at most one copy becomes valid. */
  boolean isCovered(Hash id, BigInteger units) {
    Debit earlier = pendingById.get(id);
    BigInteger others = earlier == null ? reservedUnits : reservedUnits.subtract(earlier.units());
    return others.add(units).compareTo(balance) <= 0;
  }

  /** Forgets the pending debits, and takes a new ID so that they conflict with the later ones. */
  void discardDebits() {
    for (Debit debit : pendingById.values()) {
      retentionHeight = Math.max(retentionHeight, debit.expiryHeight());
      reservedUnits = reservedUnits.subtract(debit.units());
    }
    pendingById.clear();
    pendingUnits = BigInteger.ZERO;
    foreignUnitsByMemberId.clear();
    generation = Math.incrementExact(generation);
  }

  void addDebit(Debit debit) {
    Debit earlier = pendingById.get(debit.id());
    if (earlier == null || earlier.units().compareTo(debit.units()) < 0) {
      pendingById.put(debit.id(), debit);
      BigInteger increase =
          earlier == null ? debit.units() : debit.units().subtract(earlier.units());
      reservedUnits = reservedUnits.add(increase);
      addPendingUnits(debit, increase);
    }
  }

  /** Records that {@code id} got its verdict, or expired, at {@code height}. */
  void settleDebit(Hash id, long height, boolean isValid) {
    Debit debit = pendingById.remove(id);
    if (debit == null) {
      return;
    }
    addPendingUnits(debit, debit.units().negate());
    retentionHeight = Math.max(retentionHeight, height);
    if (isValid) {
      totalValidUnits = totalValidUnits.add(debit.units());
    }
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

  private void addPendingUnits(Debit debit, BigInteger units) {
    pendingUnits = pendingUnits.add(units);
    if (debit.isForeign()) {
      foreignUnitsByMemberId.merge(debit.operation().organizationId(), units, BigInteger::add);
    }
  }
}
