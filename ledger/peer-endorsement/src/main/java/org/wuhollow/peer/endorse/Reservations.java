package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ValidityFlag;

/**
 * The {@linkplain ReservationTable tables} of the accounts that this peer arbitrates. They are only
 * in memory: the tables of a restarted peer have other IDs. Thread-safe.
 */
public final class Reservations {
  /** The SDK repeats an operation a second after {@code KEY_BUSY}, and then must find room. */
  private static final long ABANDONMENT_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /** A request's snapshot can be this far behind, although its accounts' tables are dropped. */
  private static final int MAX_SNAPSHOT_LAG_BLOCKS = 128;

  private static final int SWEEP_INTERVAL_BLOCKS = 64;
  private static final int MAX_PENDING_COUNT = 1 << 16;

  /**
   * What one transaction takes from one account.
   *
   * @param balance the account's balance at the height of the request's snapshot
   * @param units the largest net outflow after any step of the transaction
   */
  record Outflow(ByteString debitKey, int keyIndex, BigInteger balance, BigInteger units) {}

  private record PendingTransaction(long expiryHeight, List<ReservationTable> tables) {}

  /** The tables with one base ID. */
  private static final class TableSet {
    final long baseId;
    final Map<ByteString, ReservationTable> tablesByDebitKey = new HashMap<>();
    final Map<Hash, PendingTransaction> pendingById = new HashMap<>();

    TableSet(long baseId) {
      this.baseId = baseId;
    }
  }

  private final LongSupplier randomIds;
  private final LongSupplier nanoTime;
  private TableSet current;
  private long minSnapshotHeight;

  /** No other peer, and no earlier run of this one, may draw the same {@code randomIds}. */
  public Reservations(LongSupplier randomIds, LongSupplier nanoTime) {
    this.randomIds = randomIds;
    this.nanoTime = nanoTime;
    current = new TableSet(randomIds.getAsLong());
  }

  /** Starts the reservations of one request, whose snapshot is at {@code height}. */
  Batch startBatch(long height) {
    return new Batch(height);
  }

  /** Settles the debits that the block has decided. */
  public synchronized void recordBlock(long height, List<CommittedTransaction> transactions) {
    for (int i = 0; i < transactions.size() && !current.pendingById.isEmpty(); i++) {
      CommittedTransaction transaction = transactions.get(i);
      // The first copy of a duplicate has the verdict, and can be above a table's height.
      PendingTransaction pending =
          transaction.flag() == ValidityFlag.DUPLICATE
              ? null
              : current.pendingById.remove(transaction.id());
      if (pending != null) {
        pending
            .tables()
            .forEach(
                table ->
                    table.settleDebit(
                        transaction.id(), height, transaction.flag() == ValidityFlag.VALID));
      }
    }
    if (height - MAX_SNAPSHOT_LAG_BLOCKS >= minSnapshotHeight + SWEEP_INTERVAL_BLOCKS) {
      minSnapshotHeight = height - MAX_SNAPSHOT_LAG_BLOCKS;
      dropObsoleteTables();
    }
  }

  private void dropObsoleteTables() {
    for (var entries = current.pendingById.entrySet().iterator(); entries.hasNext(); ) {
      Map.Entry<Hash, PendingTransaction> entry = entries.next();
      long expiryHeight = entry.getValue().expiryHeight();
      if (expiryHeight <= minSnapshotHeight) {
        // Counts as valid, because it can have committed before this peer reserved it.
        entry
            .getValue()
            .tables()
            .forEach(table -> table.settleDebit(entry.getKey(), minSnapshotHeight, true));
        entries.remove();
      }
    }
    current.tablesByDebitKey.values().removeIf(table -> table.isObsolete(minSnapshotHeight));
  }

  /** The reservations of one request. Not thread-safe. */
  final class Batch {
    private final long height;
    private final List<Reservation.Generation> generations = new ArrayList<>();
    private @Nullable TableSet tableSet;

    private Batch(long height) {
      this.height = height;
    }

    /** Returns what the endorsement states, or null if nothing is reserved. */
    @Nullable Reservation buildReservation() {
      return tableSet == null ? null : new Reservation(tableSet.baseId, height, generations);
    }

    /**
     * Reserves all outflows, which ascend by key index, or throws {@link RequestFailure}.
     *
     * @param position the index that the transaction gets in the endorsed subset
     * @param operation equal for all attempts of one operation
     */
    void reserveOutflows(
        Hash id, int position, long expiryHeight, Object operation, List<Outflow> outflows) {
      synchronized (Reservations.this) {
        TableSet set = selectTableSet();
        long nowNanos = nanoTime.getAsLong();
        List<ReservationTable> tables = new ArrayList<>(outflows.size());
        for (Outflow outflow : outflows) {
          ReservationTable table =
              set.tablesByDebitKey.computeIfAbsent(outflow.debitKey(), _ -> new ReservationTable());
          table.updateBalance(height, outflow.balance());
          if (!table.isCovered(id, outflow.units())
              && table.hasAbandonedDebit(operation, nowNanos - ABANDONMENT_NANOS)) {
            table.discardDebits();
          }
          if (!table.isCovered(id, outflow.units())) {
            throw new RequestFailure(
                Failure.Code.KEY_BUSY,
                "other transactions have reserved the funds of "
                    + StateKeys.getContractKey(AccountKeys.getAccountKey(outflow.debitKey()))
                        .toStringUtf8());
          }
          tables.add(table);
        }
        PendingTransaction pending =
            set.pendingById.computeIfAbsent(
                id, _ -> new PendingTransaction(expiryHeight, new ArrayList<>(1)));
        for (int i = 0; i < tables.size(); i++) {
          ReservationTable table = tables.get(i);
          table.addDebit(
              id,
              new ReservationTable.Debit(
                  outflows.get(i).units(), expiryHeight, operation, nowNanos));
          if (!pending.tables().contains(table)) {
            pending.tables().add(table);
          }
          if (table.getGeneration() > 0) {
            generations.add(
                new Reservation.Generation(
                    position, outflows.get(i).keyIndex(), table.getGeneration()));
          }
        }
        tableSet = set;
      }
    }

    private TableSet selectTableSet() {
      // Endorsements that are never submitted expire only with further blocks.
      if (current.pendingById.size() >= MAX_PENDING_COUNT) {
        current = new TableSet(randomIds.getAsLong());
      }
      if (height < minSnapshotHeight || (tableSet != null && tableSet != current)) {
        throw new RequestFailure(
            Failure.Code.BEHIND, "the reservations at height " + height + " have been dropped");
      }
      return current;
    }
  }
}
