package org.wuhollow.peer.endorse;

import com.google.common.collect.HashMultimap;
import com.google.common.collect.SetMultimap;
import com.google.protobuf.ByteString;
import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.Set;
import java.util.concurrent.ConcurrentLinkedQueue;
import java.util.concurrent.TimeUnit;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.AccountKeys;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.endorse.KeyQueue.OperationId;
import org.wuhollow.peer.ledger.CommittedTransaction;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.transport.TimeBudget;

/**
 * The {@linkplain ReservationTable tables} of the accounts that this peer arbitrates. They are only
 * in memory: the tables of a restarted peer have other IDs. Thread-safe.
 */
public final class Reservations {
  /** A request's snapshot can be this far behind, although its accounts' tables are dropped. */
  private static final int MAX_SNAPSHOT_LAG_BLOCKS = 128;

  private static final int SWEEP_INTERVAL_BLOCKS = 64;
  private static final int MAX_PENDING_COUNT = 1 << 16;

  /** A transaction can debit hundreds of accounts, and each debit takes over 100 bytes. */
  private static final long MAX_DEBIT_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() / 2_048, MAX_PENDING_COUNT, 1 << 18);

  /** Bounds the life of expired waiters while no blocks arrive. */
  private static final long MAX_SCAN_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(1);

  /** Together, these let a member hold up others three times at once, and then one in 20 s. */
  private static final long LAPSE_COST_NANOS = TimeUnit.MILLISECONDS.toNanos(150);

  private static final double LAPSE_SHARE = 0.15 / 20;

  /** One pause of a client abandons its debits at all accounts, and counts once. */
  private static final long MIN_LAPSE_INTERVAL_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /**
   * One transaction that asks for reservations.
   *
   * @param operation equal for all attempts of one operation
   */
  record Attempt(Hash id, long expiryHeight, OperationId operation, Requester requester) {}

  /**
   * What one transaction takes from one account.
   *
   * @param balance the account's balance at the height of the request's snapshot
   * @param units the largest net outflow after any step of the transaction
   * @param foreignLimit the most that the caller's member may have reserved at the account, or null
   *     if that member guards it
   */
  record Outflow(
      ByteString debitKey,
      int keyIndex,
      BigInteger balance,
      BigInteger units,
      @Nullable BigInteger foreignLimit) {}

  private record PendingTransaction(
      long expiryHeight,
      int memberId,
      long startNanos,
      long startFlowNanos,
      List<ReservationTable> tables) {}

  private static final class Lapses {
    final TimeBudget budget;
    long nextChargeNanos;

    /** The last debit that was charged. While it lacks a verdict, it was more than late. */
    @Nullable Hash abandonedId;

    /**
     * The preempted debits that lack a verdict, or were valid since the last charge. A valid one
     * makes the debits that preempted it conflict, which must not repeat at that account.
     */
    final SetMultimap<ReservationTable, Hash> preemptedIds = HashMultimap.create();

    Lapses(long nowNanos) {
      budget = new TimeBudget(LAPSE_SHARE, nowNanos);
      nextChargeNanos = nowNanos;
    }
  }

  /** The tables with one base ID. */
  private static final class TableSet {
    final long baseId;
    final Map<ByteString, ReservationTable> tablesByDebitKey = new HashMap<>();
    final Map<Hash, PendingTransaction> pendingById = new HashMap<>();
    final Map<ReservationTable, DebitQueue> queues = new HashMap<>();

    /** Discarded debits that have held up another member, and that a stall may have delayed. */
    final Set<Hash> suspectedIds = new HashSet<>();

    /** The sum of the tables of {@link #pendingById}. */
    long debitCount;

    TableSet(long baseId) {
      this.baseId = baseId;
    }
  }

  private final LongSupplier randomIds;
  private final LongSupplier nanoTime;
  private final DebitQueue.Listener queueListener = new QueueListener();
  private final Queue<Attempt> dueTurns = new ConcurrentLinkedQueue<>();
  private final Map<Integer, Lapses> lapsesByMemberId = new HashMap<>();
  private final AbandonmentTimeout abandonment = new AbandonmentTimeout();
  private TableSet current;
  private long lastBlockNanos;
  private long scanNanos;
  private long minSnapshotHeight;

  /** No other peer, and no earlier run of this one, may draw the same {@code randomIds}. */
  public Reservations(LongSupplier randomIds, LongSupplier nanoTime) {
    this.randomIds = randomIds;
    this.nanoTime = nanoTime;
    current = new TableSet(randomIds.getAsLong());
    lastBlockNanos = nanoTime.getAsLong();
    scanNanos = lastBlockNanos;
  }

  /** Starts the reservations of one request, whose snapshot is at {@code height}. */
  Batch startBatch(long height) {
    return new Batch(height);
  }

  public synchronized void setBlockTimeout(Duration blockTimeout) {
    abandonment.setBlockTimeout(blockTimeout);
  }

  /** Settles the debits that the block has decided, and announces the turns that follow. */
  public void recordBlock(long height, List<CommittedTransaction> transactions) {
    settleDebits(height, transactions);
    announceTurns();
  }

  private synchronized void settleDebits(long height, List<CommittedTransaction> transactions) {
    long nowNanos = nanoTime.getAsLong();
    abandonment.recordBlockInterval(nowNanos - lastBlockNanos);
    lastBlockNanos = nowNanos;
    for (int i = 0; i < transactions.size() && !current.pendingById.isEmpty(); i++) {
      CommittedTransaction transaction = transactions.get(i);
      // The first copy of a duplicate has the verdict, and can be above a table's height.
      PendingTransaction pending =
          transaction.flag() == ValidityFlag.DUPLICATE
              ? null
              : current.pendingById.remove(transaction.id());
      if (pending != null) {
        current.debitCount -= pending.tables().size();
        Lapses lapses = lapsesByMemberId.get(pending.memberId());
        if (lapses != null && transaction.flag() != ValidityFlag.VALID) {
          pending.tables().forEach(table -> lapses.preemptedIds.remove(table, transaction.id()));
        }
        abandonment.recordVerdict(
            pending.memberId(), lastBlockNanos - pending.startNanos(), lastBlockNanos);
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
    abandonment.updateTimeout(lastBlockNanos);
    scanQueues(lastBlockNanos);
    chargeSuspectedDebits();
  }

  /** A debit is its member's fault once it lacks a verdict after blocks have flowed for a while. */
  private void chargeSuspectedDebits() {
    for (Iterator<Hash> ids = current.suspectedIds.iterator(); ids.hasNext(); ) {
      Hash id = ids.next();
      PendingTransaction pending = current.pendingById.get(id);
      if (pending == null) {
        ids.remove();
      } else if (abandonment.getFlowNanos() - pending.startFlowNanos()
          > abandonment.getTimeoutNanos() / 2) {
        ids.remove();
        chargeLapse(pending.memberId()).abandonedId = id;
      }
    }
  }

  /**
   * Returns null unless the member has used up its budget of lapses, which {@code outflow} needs.
   */
  private @Nullable Lapses findExhaustedLapses(int memberId, Outflow outflow, long nowNanos) {
    Lapses lapses = outflow.foreignLimit() == null ? null : lapsesByMemberId.get(memberId);
    return lapses != null && lapses.budget.getDelayNanos(nowNanos) > 0 ? lapses : null;
  }

  /** A member that has used up its budget gets no further debt, which bounds its wait. */
  private Lapses chargeLapse(int memberId) {
    long nowNanos = nanoTime.getAsLong();
    Lapses lapses = lapsesByMemberId.computeIfAbsent(memberId, _ -> new Lapses(nowNanos));
    if (nowNanos - lapses.nextChargeNanos >= 0 && lapses.budget.getDelayNanos(nowNanos) == 0) {
      lapses.budget.chargeWork(LAPSE_COST_NANOS, nowNanos);
      lapses.preemptedIds.values().retainAll(current.pendingById.keySet());
      lapses.nextChargeNanos = nowNanos + MIN_LAPSE_INTERVAL_NANOS;
    }
    return lapses;
  }

  private boolean hasObstructed(Lapses lapses, ReservationTable table) {
    PendingTransaction abandoned = current.pendingById.get(lapses.abandonedId);
    return lapses.preemptedIds.containsKey(table)
        || (abandoned != null && abandoned.tables().contains(table));
  }

  private void scanQueues(long nowNanos) {
    scanNanos = nowNanos;
    current.queues.values().forEach(queue -> queue.scanWaiters(nowNanos));
    current.queues.values().removeIf(DebitQueue::isEmpty);
  }

  /** Must run outside the lock, since a requester writes to its connection. */
  private void announceTurns() {
    if (dueTurns.isEmpty()) {
      return;
    }
    Map<Requester, List<Hash>> idsByRequester = new HashMap<>();
    for (Attempt turn = dueTurns.poll(); turn != null; turn = dueTurns.poll()) {
      idsByRequester.computeIfAbsent(turn.requester(), _ -> new ArrayList<>()).add(turn.id());
    }
    idsByRequester.forEach(Requester::sendKeyTurns);
  }

  private void addDebit(
      TableSet set, ReservationTable table, Attempt attempt, Outflow outflow, long nowNanos) {
    table.addDebit(
        new ReservationTable.Debit(
            attempt.id(),
            outflow.units(),
            attempt.expiryHeight(),
            attempt.operation(),
            outflow.foreignLimit() != null,
            findExhaustedLapses(attempt.operation().organizationId(), outflow, nowNanos) != null,
            nowNanos));
    List<ReservationTable> tables =
        set.pendingById
            .computeIfAbsent(
                attempt.id(),
                _ ->
                    new PendingTransaction(
                        attempt.expiryHeight(),
                        attempt.operation().organizationId(),
                        nowNanos,
                        abandonment.getFlowNanos(),
                        new ArrayList<>(1)))
            .tables();
    if (!tables.contains(table)) {
      tables.add(table);
      set.debitCount++;
    }
    DebitQueue queue = set.queues.get(table);
    if (queue != null) {
      queue.removeWaiter(attempt.operation());
    }
  }

  private static RequestFailure createFailure(Failure.Code code, String prefix, Outflow outflow) {
    return new RequestFailure(
        code,
        prefix
            + StateKeys.getContractKey(AccountKeys.getAccountKey(outflow.debitKey()))
                .toStringUtf8());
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
        current.debitCount -= entry.getValue().tables().size();
        entries.remove();
      }
    }
    current
        .tablesByDebitKey
        .values()
        .removeIf(
            table -> table.isObsolete(minSnapshotHeight) && !current.queues.containsKey(table));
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
     * Reserves all outflows, which ascend by key index, or throws {@link RequestFailure}. After
     * {@code KEY_BUSY}, the requester is told when to repeat the operation.
     *
     * @param position the index that the transaction gets in the endorsed subset
     */
    void reserveOutflows(Attempt attempt, int position, List<Outflow> outflows) {
      try {
        synchronized (Reservations.this) {
          TableSet set = selectTableSet();
          long nowNanos = nanoTime.getAsLong();
          if (nowNanos - scanNanos > MAX_SCAN_INTERVAL_NANOS) {
            scanQueues(nowNanos);
          }
          List<ReservationTable> tables = new ArrayList<>(outflows.size());
          for (Outflow outflow : outflows) {
            tables.add(admitOutflow(set, attempt, outflow, nowNanos));
          }
          for (int i = 0; i < tables.size(); i++) {
            ReservationTable table = tables.get(i);
            addDebit(set, table, attempt, outflows.get(i), nowNanos);
            if (table.getGeneration() > 0) {
              generations.add(
                  new Reservation.Generation(
                      position, outflows.get(i).keyIndex(), table.getGeneration()));
            }
          }
          tableSet = set;
        }
      } finally {
        announceTurns();
      }
    }

    /** Returns the account's table, or throws {@code KEY_BUSY} or {@code FUNDS_UNAVAILABLE}. */
    private ReservationTable admitOutflow(
        TableSet set, Attempt attempt, Outflow outflow, long nowNanos) {
      int memberId = attempt.operation().organizationId();
      BigInteger limit = outflow.foreignLimit();
      ReservationTable table =
          set.tablesByDebitKey.computeIfAbsent(outflow.debitKey(), _ -> new ReservationTable());
      boolean hasNewBalance = table.updateBalance(height, outflow.balance());
      boolean needsTurn =
          set.queues.containsKey(table)
              || !table.isCovered(attempt.id(), outflow.units())
              || (limit != null
                  && table.getForeignUnits(memberId).add(outflow.units()).compareTo(limit) > 0);
      // A pause cannot be told from an abandonment, so the member keeps the funds that nobody
      // needs.
      Lapses lapses = findExhaustedLapses(memberId, outflow, nowNanos);
      if (lapses != null && (needsTurn || hasObstructed(lapses, table))) {
        throw createFailure(
            Failure.Code.KEY_BUSY,
            "the caller's member has abandoned too many reservations to compete for the funds of ",
            outflow);
      }
      DebitQueue.Decision decision =
          !needsTurn || table.isPending(attempt.id())
              ? DebitQueue.Decision.GRANTED
              : set.queues
                  .computeIfAbsent(
                      table, _ -> new DebitQueue(table, abandonment, queueListener, nowNanos))
                  .requestTurn(attempt, outflow, hasNewBalance, nowNanos);
      if (decision == DebitQueue.Decision.FUNDS_UNAVAILABLE) {
        throw createFailure(
            Failure.Code.FUNDS_UNAVAILABLE, "earlier debits have spent the funds of ", outflow);
      }
      if (decision == DebitQueue.Decision.WAITING
          || !table.isCovered(attempt.id(), outflow.units())) {
        throw createFailure(
            Failure.Code.KEY_BUSY, "other transactions have reserved the funds of ", outflow);
      }
      return table;
    }

    private TableSet selectTableSet() {
      // Endorsements that are never submitted expire only with further blocks.
      if (current.pendingById.size() >= MAX_PENDING_COUNT
          || current.debitCount >= MAX_DEBIT_COUNT) {
        current = new TableSet(randomIds.getAsLong());
      }
      if (height < minSnapshotHeight || (tableSet != null && tableSet != current)) {
        throw new RequestFailure(
            Failure.Code.BEHIND, "the reservations at height " + height + " have been dropped");
      }
      return current;
    }
  }

  private final class QueueListener implements DebitQueue.Listener {
    @Override
    public void onTurn(Attempt attempt) {
      dueTurns.add(attempt);
    }

    @Override
    public void onAbandonedDebit(ReservationTable.Debit debit) {
      current.suspectedIds.add(debit.id());
    }

    @Override
    public void onPreemptedDebit(ReservationTable table, ReservationTable.Debit debit) {
      Objects.requireNonNull(lapsesByMemberId.get(debit.operation().organizationId()))
          .preemptedIds
          .put(table, debit.id());
    }

    @Override
    public void onUnusedTurn(int memberId) {
      var _ = chargeLapse(memberId);
    }
  }
}
