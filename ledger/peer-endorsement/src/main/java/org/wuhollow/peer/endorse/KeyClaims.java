package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedMap;
import java.util.Set;
import java.util.function.IntFunction;
import java.util.function.LongSupplier;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.GuardRules;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.endorse.KeyQueue.Barrier;
import org.wuhollow.peer.endorse.KeyQueue.Claim;
import org.wuhollow.peer.endorse.KeyQueue.Mode;
import org.wuhollow.peer.endorse.KeyQueue.OperationId;
import org.wuhollow.peer.endorse.KeyQueue.Waiter;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.state.StateKey;
import org.wuhollow.protocol.Failure;
import org.wuhollow.transport.BatchingWindow;
import org.wuhollow.transport.TimeBudget;

/**
 * Advisory claims on keys by endorsed transactions that have no verdict yet. An operation that
 * would conflict is queued, and its client is told when its turn comes. Validity never depends on
 * claims. An organization whose claims repeatedly lapse while others wait gets none for a while.
 *
 * <p>Every change of a key passes all of its derived guards, so the one that its rule names first
 * arbitrates alone. Thread-safe.
 */
public final class KeyClaims {
  private static final long MAX_CLAIM_COUNT = Runtime.getRuntime().maxMemory() / 8_192;
  private static final int MAX_WAITERS_PER_ORGANIZATION = 2_048;
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(300).toNanos();
  private static final long MAX_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long SWEEP_INTERVAL_NANOS = Duration.ofMillis(10).toNanos();
  private static final long EXACT_READER_MEMORY_NANOS = Duration.ofMinutes(1).toNanos();

  /** Outlasts the second after which the SDK repeats a queued operation by itself. */
  private static final long WAITER_TIMEOUT_NANOS = Duration.ofSeconds(2).toNanos();

  /** Together, these allow three lapses at once and then one a minute. */
  private static final long LAPSE_COST_NANOS = Duration.ofMillis(150).toNanos();

  private static final double LAPSE_SHARE = 0.15 / 60;

  /** One execution of an operation at {@code snapshotHeight}. */
  record Attempt(
      Hash transactionId,
      Proposal proposal,
      int operationNumber,
      Requester requester,
      long snapshotHeight) {}

  private record ClaimedTransaction(List<Claim> claims, long startNanos) {}

  private record Access(StateKey stateKey, KeyEntry entry) {}

  private static final class Member {
    final TimeBudget lapses;
    int waiterCount;

    Member(long nowNanos) {
      lapses = new TimeBudget(LAPSE_SHARE, nowNanos);
    }
  }

  private final int organizationId;
  private final ConflictSketch conflicts;
  private final LongSupplier nanoTime;
  private final BatchingWindow.Scheduler scheduler;
  private volatile long rootWindowNanos;
  private final Map<StateKey, KeyQueue> keys = new HashMap<>();
  private final SequencedMap<Hash, ClaimedTransaction> transactions = new LinkedHashMap<>();

  /** In the order of their last attempt. */
  private final SequencedMap<OperationId, Waiter> waiters = new LinkedHashMap<>();

  private final Set<KeyQueue> contendedKeys = new LinkedHashSet<>();
  private final Set<Waiter> barrierWaiters = new LinkedHashSet<>();
  private final Map<Integer, Member> members = new HashMap<>();

  /** Kept for one more block, so that a read from an older snapshot is recognized as stale. */
  private final List<KeyQueue> drainedKeys = new ArrayList<>();

  private final RecentChanges recentChanges = new RecentChanges();
  private long claimCount;
  private long meanCommitNanos = MIN_TIMEOUT_NANOS;
  private long lastBlockNanos;
  private boolean isSweepScheduled;
  private volatile long exactReaderEndNanos;

  public KeyClaims(
      int organizationId,
      ConflictSketch conflicts,
      LongSupplier nanoTime,
      BatchingWindow.Scheduler scheduler) {
    this.conflicts = conflicts;
    this.organizationId = organizationId;
    this.nanoTime = nanoTime;
    this.scheduler = scheduler;
    exactReaderEndNanos = nanoTime.getAsLong();
    lastBlockNanos = exactReaderEndNanos;
  }

  /** Returns whether a transaction has lately read a key that had deltas. */
  public boolean hasExactReaders() {
    return exactReaderEndNanos - nanoTime.getAsLong() > 0;
  }

  /**
   * Claims all arbitrated keys that the attempt needs a turn for, or queues it and throws KEY_BUSY.
   */
  void claimKeys(Attempt attempt, List<KeyEntry> entries, IntFunction<GuardRules> rules) {
    List<Access> accesses =
        claimArbitratedKeys(attempt, entries, rules, /* holdsUntilVerdict= */ false);
    if (!accesses.isEmpty()) {
      recordChanges(accesses);
    }
  }

  /**
   * Like {@link #claimKeys}, but holds alone, as an update does, each key of {@code reads} that
   * passes {@code filter}.
   */
  void claimRejectionKeys(
      Attempt attempt,
      List<KeyEntry> reads,
      Predicate<ByteString> filter,
      IntFunction<GuardRules> rules) {
    List<KeyEntry> updates =
        reads.stream()
            .filter(read -> filter.test(read.stateKey()))
            .map(read -> new KeyEntry(read.stateKey(), read.readVersion(), new Change.Delete()))
            .toList();
    // Deltas that resumed while the record waits for its turn at another arbiter would outdate it.
    boolean hasOtherArbiter =
        reads.stream()
            .map(read -> findArbiter(read, rules))
            .anyMatch(id -> id != 0 && id != organizationId);
    var _ = claimArbitratedKeys(attempt, updates, rules, /* holdsUntilVerdict= */ hasOtherArbiter);
  }

  private synchronized void recordChanges(List<Access> accesses) {
    for (Access access : accesses) {
      if (access.entry().change() != null) {
        recentChanges.recordChange(access.stateKey(), nanoTime.getAsLong());
      }
    }
  }

  private static int findArbiter(KeyEntry entry, IntFunction<GuardRules> rules) {
    return rules.apply(StateKeys.getContractId(entry.stateKey())).findArbiter(entry.stateKey());
  }

  private List<Access> claimArbitratedKeys(
      Attempt attempt,
      List<KeyEntry> entries,
      IntFunction<GuardRules> rules,
      boolean holdsUntilVerdict) {
    List<Access> accesses = new ArrayList<>(2);
    for (KeyEntry entry : entries) {
      if (findArbiter(entry, rules) == organizationId) {
        accesses.add(new Access(new StateKey(entry.stateKey()), entry));
      }
    }
    if (!accesses.isEmpty()) {
      claimAccesses(
          attempt,
          identifyOperation(attempt.proposal(), attempt.operationNumber()),
          accesses,
          holdsUntilVerdict);
    }
    return accesses;
  }

  /** Ends the wait or the turn of an operation that will not be endorsed. */
  void withdrawOperation(Proposal proposal, int operationNumber) {
    OperationId operation = identifyOperation(proposal, operationNumber);
    synchronized (this) {
      removeWaiter(waiters.get(operation));
    }
  }

  /** Releases the claims of the block's transactions, and announces the turns that follow. */
  public void releaseClaims(CommittedBlock block) {
    removeDecided(block);
    announceTurns();
  }

  public void setRootWindow(Duration window) {
    rootWindowNanos = window.toNanos();
  }

  synchronized boolean hasRecentChange(ByteString stateKey) {
    return recentChanges.containsKey(new StateKey(stateKey), nanoTime.getAsLong());
  }

  public synchronized int getKeyCount() {
    return keys.size();
  }

  static OperationId identifyOperation(Proposal proposal, int operationNumber) {
    return new OperationId(
        proposal.organizationId(),
        proposal.reference().isEmpty()
            ? Objects.hash(
                proposal.identity(),
                proposal.functionId(),
                // Each attempt has other commitments.
                proposal.arguments().stream()
                    .map(argument -> argument.filter(bytes -> !SecretValue.isSecretArgument(bytes)))
                    .toList(),
                operationNumber)
            : proposal.reference().hashCode());
  }

  private synchronized void claimAccesses(
      Attempt attempt, OperationId operation, List<Access> accesses, boolean holdsUntilVerdict) {
    long nowNanos = nanoTime.getAsLong();
    evictExpired(nowNanos);
    if (transactions.containsKey(attempt.transactionId())) {
      return;
    }
    Waiter waiter = waiters.get(operation);
    for (Access access : accesses) {
      KeyQueue key = keys.get(access.stateKey());
      if (key == null) {
        continue;
      }
      boolean isRead = access.entry().isRead();
      if (isRead && key.hasSeenDelta()) {
        exactReaderEndNanos = nowNanos + EXACT_READER_MEMORY_NANOS;
      }
      Mode mode = selectMode(access.entry(), key, operation);
      if (isRead
          ? !key.admitsRead(operation, mode, attempt.snapshotHeight(), nowNanos)
          : !key.admitsDelta(operation, nowNanos) && !hasTurn(waiter, key, nowNanos)) {
        if (waiter == null
            || mode != Mode.EXCLUSIVE
            || !tryAwaitBarrier(attempt, waiter, key, accesses, nowNanos)) {
          enqueueOperation(
              attempt,
              operation,
              key,
              mayHoldClaims(operation, nowNanos) ? mode : Mode.UNCLAIMED,
              nowNanos);
        }
        conflicts.recordBusy(access.entry().stateKey());
        throw new RequestFailure(
            Failure.Code.KEY_BUSY,
            "another transaction in flight uses key "
                + StateKeys.getContractKey(access.entry().stateKey()).toStringUtf8());
      }
    }
    // Removing the waiter can discard its key, on whose history the mode depends.
    accesses.removeIf(
        access ->
            selectMode(access.entry(), keys.get(access.stateKey()), operation) == Mode.UNCLAIMED);
    removeWaiter(waiter);
    if (mayHoldClaims(operation, nowNanos)) {
      addClaims(attempt.transactionId(), operation, accesses, holdsUntilVerdict, nowNanos);
    }
  }

  /** Reads without a change need no turn, unless they could starve. */
  private Mode selectMode(KeyEntry entry, @Nullable KeyQueue key, OperationId operation) {
    if (!entry.isRead()) {
      return Mode.DELTA;
    }
    return entry.change() != null
            || (key != null && key.canStarveRead(operation.organizationId() == organizationId))
        ? Mode.EXCLUSIVE
        : Mode.UNCLAIMED;
  }

  private static boolean hasTurn(@Nullable Waiter waiter, KeyQueue key, long nowNanos) {
    return waiter != null
        && waiter.key.equals(key)
        && waiter.turn != null
        && waiter.turn.isLive(nowNanos);
  }

  private void addClaims(
      Hash id,
      OperationId operation,
      List<Access> accesses,
      boolean holdsUntilVerdict,
      long nowNanos) {
    List<Claim> claims = new ArrayList<>(accesses.size());
    for (Access access : accesses) {

      KeyQueue key = keys.computeIfAbsent(access.stateKey(), KeyQueue::new);
      if (access.entry().isRead() && !key.isUnused()) {
        chargeLapses(key, nowNanos);
      }
      // A retry keeps the deadline of its abandoned attempt, or it could hold the key forever.
      Claim earlier = key.findExclusiveClaim(operation, nowNanos);
      claims.add(
          earlier == null
              ? new Claim(
                  key,
                  operation,
                  nowNanos + computeTimeoutNanos(id),
                  nowNanos
                      + (holdsUntilVerdict ? computeTimeoutNanos(id) : computeDeltaDelayNanos()))
              : new Claim(key, operation, earlier.deadlineNanos, earlier.deltaReleaseNanos));
      key.addClaim(claims.getLast(), access.entry().isRead());
      if (operation.organizationId() != organizationId) {
        key.recordForeignClaim();
      }
    }
    if (!claims.isEmpty()) {
      claimCount += claims.size();
      transactions.put(id, new ClaimedTransaction(claims, nowNanos));
    }
  }

  /** A delta whose roots are due at once must not overtake a read that still waits for its own. */
  private long computeDeltaDelayNanos() {
    return Math.max(meanCommitNanos / 2, rootWindowNanos * 3 / 2);
  }

  /** The jitter lets one of two operations win that each hold a key that the other needs. */
  private long computeTimeoutNanos(Hash transactionId) {
    long timeoutNanos = Math.clamp(3 * meanCommitNanos, MIN_TIMEOUT_NANOS, MAX_TIMEOUT_NANOS);
    return timeoutNanos + timeoutNanos * (transactionId.hashCode() >>> 24) / 512;
  }

  private void enqueueOperation(
      Attempt attempt, OperationId operation, KeyQueue key, Mode mode, long nowNanos) {
    Waiter waiter = waiters.get(operation);
    if (waiter == null
        || !waiter.key.equals(key)
        || waiter.mode != mode
        || waiter.turn != null
        || waiter.barrier != null) {
      Member member =
          members.computeIfAbsent(operation.organizationId(), _ -> new Member(nowNanos));
      if (waiter == null && member.waiterCount >= MAX_WAITERS_PER_ORGANIZATION) {
        return;
      }
      Waiter replaced = waiter;
      waiter = new Waiter(key, operation, mode, attempt.requester(), attempt.transactionId());
      waiter.overdueNanos =
          nowNanos
              + (operation.organizationId() == organizationId
                  ? 2 * meanCommitNanos
                  : MAX_TIMEOUT_NANOS);
      key.addWaiter(waiter);
      member.waiterCount++;
      removeWaiter(replaced);
    }
    contendedKeys.add(key);
    renewWaiter(waiter, attempt, nowNanos);
  }

  private void renewWaiter(Waiter waiter, Attempt attempt, long nowNanos) {
    waiter.requester = attempt.requester();
    waiter.transactionId = attempt.transactionId();
    waiter.expiryNanos = nowNanos + WAITER_TIMEOUT_NANOS;
    waiters.putLast(waiter.operation, waiter);
    scheduleSweep();
  }

  /**
   * Lets an operation whose turn has come at another key than {@code busyKey} wait for all its keys
   * at once. Returns false if it must queue at {@code busyKey} instead.
   */
  private boolean tryAwaitBarrier(
      Attempt attempt, Waiter waiter, KeyQueue busyKey, List<Access> accesses, long nowNanos) {
    Barrier barrier = waiter.barrier;
    if (barrier == null
        && waiter.mode == Mode.EXCLUSIVE
        && !waiter.key.equals(busyKey)
        && hasTurn(waiter, waiter.key, nowNanos)) {
      barrier = tryAddBarrier(attempt, waiter, accesses, nowNanos);
    }
    if (barrier == null || !barrier.isLive(nowNanos) || !barrier.keys.contains(busyKey)) {
      return false;
    }
    barrier.isAnnounced = false;
    renewWaiter(waiter, attempt, nowNanos);
    return true;
  }

  /** Takes all keys or none, so that two barriers never wait for each other. */
  private @Nullable Barrier tryAddBarrier(
      Attempt attempt, Waiter waiter, List<Access> accesses, long nowNanos) {
    List<KeyQueue> barredKeys = new ArrayList<>();
    for (Access access : accesses) {
      KeyQueue key = keys.get(access.stateKey());
      if (selectMode(access.entry(), key, waiter.operation) == Mode.EXCLUSIVE) {
        barredKeys.add(key == null ? new KeyQueue(access.stateKey()) : key);
      }
    }
    if (claimCount + barredKeys.size() >= MAX_CLAIM_COUNT
        || !barredKeys.stream().allMatch(KeyQueue::admitsBarrier)) {
      return null;
    }
    long timeoutNanos = computeTimeoutNanos(attempt.transactionId()) + computeTurnNanos();
    var barrier = new Barrier(waiter.operation, barredKeys, nowNanos + timeoutNanos);
    for (KeyQueue key : barredKeys) {
      keys.put(key.stateKey, key);
      key.addBarrier(barrier);
    }
    claimCount += barredKeys.size();
    waiter.key.removeWaiter(waiter);
    waiter.turn = null;
    waiter.barrier = barrier;
    barrierWaiters.add(waiter);
    return barrier;
  }

  /** Adds the waiters whose barriers have drained to {@code turns}, and ends the lapsed ones. */
  private void pollBarriers(Map<Requester, List<Hash>> turns, long nowNanos) {
    for (Waiter waiter : List.copyOf(barrierWaiters)) {
      Barrier barrier = Objects.requireNonNull(waiter.barrier);
      if (!barrier.isLive(nowNanos)) {
        int memberId = waiter.operation.organizationId();
        if (barrier.isAnnounced
            && areBlocksArriving(nowNanos)
            && barrier.keys.stream().anyMatch(key -> key.hasHadWaiterOutside(memberId))) {
          chargeLapse(memberId, nowNanos);
        }
        removeWaiter(waiter);
      } else if (!barrier.isAnnounced && barrier.isDrained(nowNanos)) {
        barrier.isAnnounced = true;
        barrier.deadlineNanos =
            nowNanos + Math.min(barrier.deadlineNanos - nowNanos, computeTurnNanos());
        turns.computeIfAbsent(waiter.requester, _ -> new ArrayList<>()).add(waiter.transactionId);
      }
    }
  }

  private long computeTurnNanos() {
    return Math.max(MIN_TIMEOUT_NANOS, meanCommitNanos);
  }

  private void removeWaiter(@Nullable Waiter waiter) {
    if (waiter != null) {
      waiters.remove(waiter.operation);
      Objects.requireNonNull(members.get(waiter.operation.organizationId())).waiterCount--;
      waiter.key.removeWaiter(waiter);
      if (waiter.barrier != null) {
        barrierWaiters.remove(waiter);
        claimCount -= waiter.barrier.keys.size();
        waiter.barrier.keys.forEach(KeyQueue::removeBarrier);
        waiter.barrier.keys.forEach(this::removeIfUnused);
      }
      removeIfUnused(waiter.key);
    }
  }

  private synchronized void removeDecided(CommittedBlock block) {
    lastBlockNanos = nanoTime.getAsLong();
    drainedKeys.forEach(this::removeIfUnused);
    drainedKeys.clear();
    long maxAgeNanos = 0;
    for (int i = 0; i < block.transactions().size() && !transactions.isEmpty(); i++) {
      ClaimedTransaction transaction = transactions.remove(block.transactions().get(i).id());
      if (transaction != null) {
        maxAgeNanos = Math.max(maxAgeNanos, lastBlockNanos - transaction.startNanos());
        transaction.claims().forEach(claim -> releaseDecided(claim, block.height()));
      }
    }
    // A block's last transactions did not wait for the cut, so they would understate the latency.
    if (maxAgeNanos > 0) {
      meanCommitNanos += (Math.min(maxAgeNanos, 2 * meanCommitNanos) - meanCommitNanos) / 4;
    }
  }

  private void releaseDecided(Claim claim, long height) {
    claimCount--;
    claim.key.removeClaim(claim);
    claim.key.recordDecision(height);
    if (claim.key.hasSeenDelta()) {
      drainedKeys.add(claim.key);
    } else {
      removeIfUnused(claim.key);
    }
  }

  private void announceTurns() {
    grantTurns().forEach(Requester::sendKeyTurns);
  }

  private synchronized Map<Requester, List<Hash>> grantTurns() {
    long nowNanos = nanoTime.getAsLong();
    evictExpired(nowNanos);
    Map<Requester, List<Hash>> turns = new HashMap<>();
    pollBarriers(turns, nowNanos);
    for (KeyQueue key : contendedKeys) {
      chargeLapses(key, nowNanos);
      for (Waiter waiter : key.pollTurns(nowNanos)) {
        boolean isHeld = waiter.mode != Mode.UNCLAIMED && mayHoldClaims(waiter.operation, nowNanos);
        long endNanos = nowNanos + (isHeld ? computeTurnNanos() : 0);
        waiter.turn = new Claim(key, waiter.operation, endNanos, endNanos);
        if (isHeld) {
          key.addClaim(waiter.turn, waiter.mode == Mode.EXCLUSIVE);
        }
        turns.computeIfAbsent(waiter.requester, _ -> new ArrayList<>()).add(waiter.transactionId);
      }
      removeIfUnused(key);
    }
    contendedKeys.removeIf(key -> !key.hasWaiters());
    scheduleSweep();
    return turns;
  }

  private void chargeLapses(KeyQueue key, long nowNanos) {
    List<Claim> lapsed = key.removeLapsedClaims(nowNanos);
    if (!lapsed.isEmpty() && areBlocksArriving(nowNanos)) {
      lapsed.stream()
          .map(claim -> claim.operation.organizationId())
          .distinct()
          .filter(key::hasHadWaiterOutside)
          .forEach(id -> chargeLapse(id, nowNanos));
    }
  }

  /** While no blocks arrive, claims lapse without their holders' fault. */
  private boolean areBlocksArriving(long nowNanos) {
    return nowNanos - lastBlockNanos < MIN_TIMEOUT_NANOS;
  }

  private void chargeLapse(int memberId, long nowNanos) {
    members
        .computeIfAbsent(memberId, _ -> new Member(nowNanos))
        .lapses
        .chargeWork(LAPSE_COST_NANOS, nowNanos);
  }

  private boolean mayHoldClaims(OperationId operation, long nowNanos) {
    Member member = members.get(operation.organizationId());
    return member == null
        || operation.organizationId() == organizationId
        || member.lapses.getDelayNanos(nowNanos) == 0;
  }

  private void scheduleSweep() {
    if (!isSweepScheduled && !(contendedKeys.isEmpty() && barrierWaiters.isEmpty())) {
      isSweepScheduled = true;
      scheduler.schedule(this::sweepKeys, SWEEP_INTERVAL_NANOS);
    }
  }

  private void sweepKeys() {
    synchronized (this) {
      isSweepScheduled = false;
    }
    announceTurns();
  }

  private void evictExpired(long nowNanos) {
    while (!transactions.isEmpty()
        && (claimCount >= MAX_CLAIM_COUNT
            || nowNanos - transactions.firstEntry().getValue().startNanos() > MAX_TIMEOUT_NANOS)) {
      for (Claim claim : transactions.pollFirstEntry().getValue().claims()) {
        claimCount--;
        claim.key.removeClaim(claim);
        removeIfUnused(claim.key);
      }
    }
    while (!waiters.isEmpty() && nowNanos - waiters.firstEntry().getValue().expiryNanos > 0) {
      removeWaiter(waiters.firstEntry().getValue());
    }
  }

  private void removeIfUnused(KeyQueue key) {
    if (key.isUnused()) {
      keys.remove(key.stateKey, key);
    }
  }
}
