package org.wuhollow.peer.endorse;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.SequencedSet;

/**
 * One account, its validator and its bank's peers, without the product's code, so that each rule
 * can be weakened. {@link ReservationsTest} runs similar schedules against that code.
 */
final class AccountModel {
  /** The stateless counter admits this many concurrent small debits. */
  private static final int COUNTER_WINDOW = 256;

  private static final long NO_TABLE = 0;

  enum Scheme {
    RESERVATIONS,
    EXCLUSIVE_DEBITS,
    STATELESS_COUNTER
  }

  enum Weakening {
    NONE,
    TABLE_HEIGHT_FALLS,
    RESTART_KEEPS_TABLE_ID,
    DISCARD_KEEPS_TABLE_ID,
    SINGLE_RESERVATION_TIMES_OUT,
    REPEATED_ENDORSEMENT_IS_NOT_CHECKED,
    STAGE_ONE_FLAG_RELEASES,
    VERDICT_ABOVE_TABLE_HEIGHT_RELEASES,
    ZERO_DEBIT_BYPASSES_TABLE,
    EXCLUSIVE_DEBIT_KEEPS_LAST_TABLE_ID
  }

  record Debit(int id, long units, int expiryHeight) {}

  /** {@code height} is that of the request's snapshot, which can be below its table's. */
  record Endorsement(Debit debit, long tableId, int height) {}

  private record BlockState(long balance, long counter) {}

  private final Scheme scheme;
  private final Weakening weakening;
  private final List<BlockState> blocks = new ArrayList<>();
  private final Map<Debit, Integer> verdictHeights = new HashMap<>();
  private long balance;
  private long counter;
  private long lastTableId;
  private int lastDebitHeight;
  private long baseIdCount;

  AccountModel(Scheme scheme, Weakening weakening, long openingBalance) {
    this.scheme = scheme;
    this.weakening = weakening;
    balance = openingBalance;
    finishBlock(0);
  }

  int getHeight() {
    return blocks.size() - 1;
  }

  long getBalance() {
    return balance;
  }

  void finishBlock(long creditedUnits) {
    balance += creditedUnits;
    blocks.add(new BlockState(balance, counter));
  }

  /** Adds a transaction to the next block, and returns whether it is valid. */
  boolean validateDebit(Endorsement endorsement) {
    Debit debit = endorsement.debit();
    int height = blocks.size();
    if (height > debit.expiryHeight() || verdictHeights.putIfAbsent(debit, height) != null) {
      return false;
    }
    BlockState snapshot = blocks.get(endorsement.height());
    int counterStep = debit.units() * 4 * COUNTER_WINDOW <= snapshot.balance() ? 1 : COUNTER_WINDOW;
    boolean isValid =
        scheme == Scheme.STATELESS_COUNTER
            ? counter + counterStep <= snapshot.counter() + COUNTER_WINDOW
            : endorsement.height() >= lastDebitHeight
                || (endorsement.tableId() != NO_TABLE && endorsement.tableId() == lastTableId);
    if (isValid) {
      balance -= debit.units();
      counter += counterStep;
      lastDebitHeight = height;
      if (endorsement.tableId() != NO_TABLE
          || weakening != Weakening.EXCLUSIVE_DEBIT_KEEPS_LAST_TABLE_ID) {
        lastTableId = endorsement.tableId();
      }
    }
    return isValid;
  }

  Optional<Endorsement> endorseWithoutTable(Debit debit, int height) {
    return Optional.of(new Endorsement(debit, NO_TABLE, height))
        .filter(_ -> debit.units() <= blocks.get(height).balance());
  }

  /** The account's table at one peer. Its ID is the peer's base ID plus its generation. */
  final class BankPeer {
    private final SequencedSet<Debit> reservedDebits = new LinkedHashSet<>();
    private long tableId = drawBaseId();
    private int tableHeight;

    Optional<Endorsement> endorseDebit(Debit debit, int height) {
      if (scheme != Scheme.RESERVATIONS) {
        return endorseWithoutTable(debit, height);
      }
      Optional<Endorsement> endorsement = Optional.of(new Endorsement(debit, tableId, height));
      if (debit.units() == 0 && weakening == Weakening.ZERO_DEBIT_BYPASSES_TABLE) {
        return endorsement;
      }
      tableHeight =
          weakening == Weakening.TABLE_HEIGHT_FALLS ? height : Math.max(tableHeight, height);
      int releaseHeight =
          weakening == Weakening.VERDICT_ABOVE_TABLE_HEIGHT_RELEASES ? getHeight() : tableHeight;
      reservedDebits.removeIf(
          other -> verdictHeights.getOrDefault(other, other.expiryHeight()) <= releaseHeight);
      if (reservedDebits.contains(debit)
          && weakening == Weakening.REPEATED_ENDORSEMENT_IS_NOT_CHECKED) {
        return endorsement;
      }
      long reservedUnits =
          reservedDebits.stream()
              .filter(other -> !other.equals(debit))
              .mapToLong(Debit::units)
              .sum();
      if (reservedUnits + debit.units() > blocks.get(tableHeight).balance()) {
        return Optional.empty();
      }
      reservedDebits.add(debit);
      return endorsement;
    }

    void restartPeer() {
      reservedDebits.clear();
      tableHeight = 0;
      tableId = weakening == Weakening.RESTART_KEEPS_TABLE_ID ? tableId : drawBaseId();
    }

    void handleTimeout() {
      if (weakening != Weakening.SINGLE_RESERVATION_TIMES_OUT) {
        reservedDebits.clear();
        tableId += weakening == Weakening.DISCARD_KEEPS_TABLE_ID ? 0 : 1;
      } else if (!reservedDebits.isEmpty()) {
        reservedDebits.removeFirst();
      }
    }

    /** A copy of {@code debit} got a flag that leaves its ID usable. */
    void handleStageOneFlag(Debit debit) {
      if (weakening == Weakening.STAGE_ONE_FLAG_RELEASES) {
        reservedDebits.remove(debit);
      }
    }
  }

  private long drawBaseId() {
    return ++baseIdCount << Integer.SIZE;
  }
}
