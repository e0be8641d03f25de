package org.wuhollow.peer.endorse;

import java.math.BigInteger;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Iterator;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.endorse.KeyQueue.OperationId;
import org.wuhollow.peer.endorse.ReservationTable.Debit;

/**
 * The debits that wait for one account's reserved funds, in the order of their arrival. A later
 * debit gets only what the earlier ones leave, unless it arrives just after them, so small debits
 * cannot starve a large one.
 *
 * <p>The queue is advisory. It changes its table only by a discard, which is always safe. Not
 * thread-safe.
 */
final class DebitQueue {
  private static final long WAITER_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();
  private static final long TURN_TIMEOUT_NANOS = Duration.ofMillis(500).toNanos();

  /** Without blocks, requests cause the scans that find expired turns and abandoned debits. */
  private static final long SCAN_INTERVAL_NANOS = Duration.ofMillis(50).toNanos();

  private static final long OVERTAKING_NANOS = Duration.ofMillis(100).toNanos();

  /** For this long, a debit whose funds the earlier ones have taken can wait for credits. */
  private static final long CREDIT_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();

  private static final int MAX_WAITERS_PER_MEMBER = 8_192;

  /** Receives the effects of a scan. */
  interface Listener {
    void onTurn(Reservations.Attempt attempt);

    /** A debit of a non-guard has caused a discard, at the expense of another member. */
    void onAbandonedDebit(Debit debit);

    /** A discard of {@code table} has dropped a preemptible debit. */
    void onPreemptedDebit(ReservationTable table, Debit debit);

    /**
     * A non-guard has not used its turn while blocks flowed, for which another member has waited.
     */
    void onUnusedTurn(int memberId);
  }

  /** The answer to a request for a turn. */
  enum Decision {
    GRANTED,
    WAITING,
    /** Earlier debits have spent its funds, and the credits since then do not reach it. */
    FUNDS_UNAVAILABLE
  }

  private enum State {
    WAITING,
    /** Its funds are set aside until it returns. */
    GRANTED,
    /** It exceeds the settled balance, so its repeat is rejected unless a credit has arrived. */
    UNCOVERED
  }

  private static final class Waiter {
    final long arrivalNanos;

    /** Once the table's total of valid debits exceeds this, only later credits can cover it. */
    final BigInteger maxValidUnits;

    Reservations.Attempt attempt;
    Reservations.Outflow outflow;
    State state = State.WAITING;
    boolean exceedsLimit;
    long expiryNanos;
    long turnFlowNanos;

    Waiter(
        Reservations.Attempt attempt,
        Reservations.Outflow outflow,
        ReservationTable table,
        long nowNanos) {
      maxValidUnits =
          table.getTotalValidUnits().add(table.getSettledBalance()).subtract(outflow.units());
      this.attempt = attempt;
      this.outflow = outflow;
      arrivalNanos = nowNanos;
    }

    int getMemberId() {
      return attempt.operation().organizationId();
    }
  }

  private final ReservationTable table;
  private final AbandonmentTimeout abandonment;
  private final Listener listener;
  private final SequencedMap<OperationId, Waiter> waiters = new LinkedHashMap<>();

  // What the waiters up to the last one leave or take. Each scan computes these anew.
  private BigInteger freeUnits = BigInteger.ZERO;
  private final Map<Integer, BigInteger> foreignUnitsByMemberId = new HashMap<>();
  private final Map<Integer, Integer> waiterCountsByMemberId = new HashMap<>();
  private long scanNanos;

  DebitQueue(
      ReservationTable table, AbandonmentTimeout abandonment, Listener listener, long nowNanos) {
    this.table = table;
    this.abandonment = abandonment;
    this.listener = listener;
    scanWaiters(nowNanos);
  }

  boolean isEmpty() {
    return waiters.isEmpty();
  }

  /** An {@code attempt} that is {@code WAITING} keeps its position. */
  Decision requestTurn(
      Reservations.Attempt attempt,
      Reservations.Outflow outflow,
      boolean hasNewBalance,
      long nowNanos) {
    Waiter waiter = waiters.get(attempt.operation());
    if (waiter != null && !waiter.outflow.units().equals(outflow.units())) {
      waiters.remove(attempt.operation());
      waiter = null;
    }
    boolean isNew = waiter == null;
    if (waiter == null) {
      waiter = new Waiter(attempt, outflow, table, nowNanos);
      waiters.put(attempt.operation(), waiter);
    }
    waiter.attempt = attempt;
    waiter.outflow = outflow;
    boolean hadTurn = waiter.state != State.WAITING;
    if (waiter.state != State.GRANTED || !table.isCovered(attempt.id(), outflow.units())) {
      waiter.state = State.WAITING;
      waiter.expiryNanos = nowNanos + WAITER_TIMEOUT_NANOS;
    }
    // The last scan has not compared a waiter that had a turn with the credits since that turn.
    if (hasNewBalance
        || waiters.size() == 1
        || nowNanos - scanNanos > SCAN_INTERVAL_NANOS
        || (hadTurn && lacksFunds(waiter, nowNanos))) {
      scanWaiters(attempt.id(), nowNanos);
    } else if (isNew) {
      evaluateWaiter(waiter, attempt.id(), nowNanos);
    }
    if (isNew
        && waiterCountsByMemberId.getOrDefault(waiter.getMemberId(), 0) > MAX_WAITERS_PER_MEMBER) {
      waiters.remove(attempt.operation());
    }
    if (lacksFunds(waiter, nowNanos)) {
      waiters.remove(attempt.operation());
      return Decision.FUNDS_UNAVAILABLE;
    }
    return waiter.state == State.GRANTED ? Decision.GRANTED : Decision.WAITING;
  }

  /**
   * Each credit stays in the balance until the debit that it covers has committed. So an account
   * whose debits exceed its credits never shows a balance that would justify a rejection.
   */
  private boolean lacksFunds(Waiter waiter, long nowNanos) {
    return waiter.state == State.WAITING
        && !waiter.exceedsLimit
        && nowNanos - waiter.arrivalNanos > CREDIT_TIMEOUT_NANOS
        && table.getTotalValidUnits().compareTo(waiter.maxValidUnits) > 0;
  }

  /** Ends the turn of an operation whose debit the table now holds. */
  void removeWaiter(OperationId operation) {
    waiters.remove(operation);
  }

  /** Drops expired waiters, discards abandoned debits that block one, and announces turns. */
  void scanWaiters(long nowNanos) {
    scanWaiters(null, nowNanos);
  }

  private void scanWaiters(@Nullable Hash requestedId, long nowNanos) {
    scanNanos = nowNanos;
    removeExpiredWaiters(nowNanos);
    evaluateWaiters(requestedId, nowNanos);
    if (discardBlockingDebits(nowNanos)) {
      evaluateWaiters(requestedId, nowNanos);
    }
  }

  private void removeExpiredWaiters(long nowNanos) {
    Set<Integer> lapsedMemberIds = new HashSet<>();
    for (Iterator<Waiter> remaining = waiters.values().iterator(); remaining.hasNext(); ) {
      Waiter waiter = remaining.next();
      if (nowNanos - waiter.expiryNanos > 0) {
        remaining.remove();
        if (waiter.state == State.GRANTED
            && waiter.outflow.foreignLimit() != null
            && abandonment.getFlowNanos() - waiter.turnFlowNanos > TURN_TIMEOUT_NANOS / 2) {
          lapsedMemberIds.add(waiter.getMemberId());
        }
      }
    }
    lapsedMemberIds.stream().filter(this::hasWaiterOutside).forEach(listener::onUnusedTurn);
  }

  private boolean hasWaiterOutside(int memberId) {
    return waiters.values().stream().anyMatch(waiter -> waiter.getMemberId() != memberId);
  }

  private void evaluateWaiters(@Nullable Hash requestedId, long nowNanos) {
    freeUnits = table.getUnreservedUnits();
    foreignUnitsByMemberId.clear();
    waiterCountsByMemberId.clear();
    // A member could otherwise place any number of debits ahead of the other members' debits.
    List.copyOf(waiters.values()).stream()
        .filter(waiter -> waiter.exceedsLimit)
        .forEach(waiter -> waiters.putLast(waiter.attempt.operation(), waiter));
    waiters.values().forEach(waiter -> evaluateWaiter(waiter, requestedId, nowNanos));
  }

  /** Must follow the evaluation of all earlier waiters. */
  private void evaluateWaiter(Waiter waiter, @Nullable Hash requestedId, long nowNanos) {
    BigInteger units = waiter.outflow.units();
    waiterCountsByMemberId.merge(waiter.getMemberId(), 1, Integer::sum);
    // Beyond its member's limit, neither its effect nor its turn may depend on the balance.
    waiter.exceedsLimit = !tryChargeLimit(waiter);
    if (waiter.exceedsLimit) {
      return;
    }
    if (waiter.state == State.WAITING && units.compareTo(table.getSettledBalance()) > 0) {
      startTurn(waiter, State.UNCOVERED, nowNanos);
      listener.onTurn(waiter.attempt);
    }
    if (canBeOvertaken(waiter, nowNanos)) {
      return;
    }
    // A client need not repeat an uncovered debit here, so a non-guard could hold funds without a
    // lapse.
    if (waiter.state != State.UNCOVERED
        || (waiter.outflow.foreignLimit() == null && units.compareTo(table.getBalance()) <= 0)) {
      freeUnits = freeUnits.subtract(units);
    }
    if (waiter.state == State.WAITING && freeUnits.signum() >= 0) {
      startTurn(waiter, State.GRANTED, nowNanos);
      if (!waiter.attempt.id().equals(requestedId)) {
        listener.onTurn(waiter.attempt);
      }
    }
  }

  /**
   * When a busy account runs empty, the first blocked debit leaves a remainder. If it held that,
   * every smaller waiter would be neither covered nor rejected by the next block, and wait another.
   */
  private boolean canBeOvertaken(Waiter waiter, long nowNanos) {
    BigInteger units = waiter.outflow.units();
    return waiter.state == State.WAITING
        && nowNanos - waiter.arrivalNanos < OVERTAKING_NANOS
        && units.compareTo(freeUnits) > 0
        && units.compareTo(table.getPendingUnits()) <= 0;
  }

  private void startTurn(Waiter waiter, State state, long nowNanos) {
    waiter.turnFlowNanos = abandonment.getFlowNanos();
    waiter.state = state;
    waiter.expiryNanos = nowNanos + TURN_TIMEOUT_NANOS;
  }

  private boolean tryChargeLimit(Waiter waiter) {
    BigInteger limit = waiter.outflow.foreignLimit();
    return limit == null
        || foreignUnitsByMemberId
                .merge(waiter.getMemberId(), waiter.outflow.units(), BigInteger::add)
                .add(table.getForeignUnits(waiter.getMemberId()))
                .compareTo(limit)
            <= 0;
  }

  /**
   * A discard makes the debits of the next commit latency conflict with those in flight. It is
   * therefore put off while their verdicts can still decide the first blocked waiter.
   */
  private boolean discardBlockingDebits(long nowNanos) {
    Waiter first =
        waiters.values().stream()
            .filter(waiter -> waiter.state == State.WAITING)
            .findFirst()
            .orElse(null);
    if (first == null) {
      return false;
    }
    if (isBlockedByEarlierAttempt(first) || isBlockedByPreemptibleDebits(first)) {
      discardDebits();
      return true;
    }
    List<Debit> abandoned = new ArrayList<>();
    BigInteger abandonedUnits = BigInteger.ZERO;
    for (Debit debit : table.getPendingDebits()) {
      boolean isSuperseded =
          table.getPendingDebits().size() == 1
              && debit.operation().equals(first.attempt.operation());
      if (nowNanos - debit.startNanos() <= abandonment.getTimeoutNanos() && !isSuperseded) {
        break;
      }
      abandoned.add(debit);
      abandonedUnits = abandonedUnits.add(debit.units());
    }
    boolean isDue =
        abandoned.size() == table.getPendingDebits().size()
            || nowNanos - first.arrivalNanos > abandonment.getTimeoutNanos()
            || abandonedUnits.add(first.outflow.units()).compareTo(table.getSettledBalance()) > 0;
    if (abandoned.isEmpty() || !isDue) {
      return false;
    }
    Set<Integer> memberIds = new HashSet<>(waiterCountsByMemberId.keySet());
    table.getPendingDebits().forEach(debit -> memberIds.add(debit.operation().organizationId()));
    discardDebits();
    if (memberIds.size() > 1) {
      Set<Integer> chargedIds = new HashSet<>();
      for (Debit debit : abandoned) {
        if (debit.isForeign() && chargedIds.add(debit.operation().organizationId())) {
          listener.onAbandonedDebit(debit);
        }
      }
    }
    return true;
  }

  private void discardDebits() {
    for (Debit debit : table.getPendingDebits()) {
      if (debit.isPreemptible()) {
        listener.onPreemptedDebit(table, debit);
      }
    }
    table.discardDebits();
  }

  /** Other pending debits must have their verdicts first, since a discard makes them conflict. */
  private boolean isBlockedByPreemptibleDebits(Waiter waiter) {
    return !waiter.exceedsLimit
        && !table.getPendingDebits().isEmpty()
        && table.getPendingDebits().stream().allMatch(Debit::isPreemptible);
  }

  /**
   * A client repeats an operation only after it has dropped the last attempt, whose reservation is
   * thus known to be abandoned. A discard for that costs no other member anything. Waiting instead
   * would abandon the reservations that the new attempt has at other banks.
   */
  private boolean isBlockedByEarlierAttempt(Waiter waiter) {
    if (waiter.outflow.foreignLimit() != null) {
      return false;
    }
    BigInteger availableUnits = table.getUnreservedUnits();
    boolean hasEarlierAttempt = false;
    for (Debit debit : table.getPendingDebits()) {
      if (debit.operation().organizationId() != waiter.getMemberId()) {
        return false;
      }
      if (debit.operation().equals(waiter.attempt.operation())) {
        hasEarlierAttempt = true;
        availableUnits = availableUnits.add(debit.units());
      }
    }
    return hasEarlierAttempt && waiter.outflow.units().compareTo(availableUnits) <= 0;
  }
}
