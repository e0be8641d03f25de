package org.wuhollow.peer.endorse;

import java.util.ArrayList;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.SequencedMap;
import java.util.SequencedSet;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.state.StateKey;

/**
 * The claims on one key and the operations that wait for it: a phase-fair lock that deltas share
 * and that an exact read holds alone. Exact reads take turns by organization. Guarded by the lock
 * of {@link KeyClaims}.
 */
final class KeyQueue {
  private static final int MAX_READERS_PER_DRAIN = 6;

  /** Equal for all attempts of one operation. */
  record OperationId(int organizationId, int hash) {}

  /** What an operation gets when its turn comes. */
  enum Mode {
    EXCLUSIVE,
    DELTA,
    /** Only a notification, together with the deltas. */
    UNCLAIMED
  }

  /** The hold of an endorsed transaction, or of a waiter whose turn has come. */
  static final class Claim {
    final KeyQueue key;
    final OperationId operation;
    final long deadlineNanos;

    /** From then on, a new delta is ordered after the exclusive claim's transaction. */
    final long deltaReleaseNanos;

    private @Nullable Claim previous;
    private @Nullable Claim next;

    Claim(KeyQueue key, OperationId operation, long deadlineNanos, long deltaReleaseNanos) {
      this.key = key;
      this.operation = operation;
      this.deadlineNanos = deadlineNanos;
      this.deltaReleaseNanos = deltaReleaseNanos;
    }

    boolean isLive(long nowNanos) {
      return deadlineNanos - nowNanos > 0;
    }
  }

  /**
   * Stops new claims on all keys of one operation, until those in flight have ended. Turns that are
   * taken key by key would never coincide while two of the keys stay busy.
   */
  static final class Barrier {
    final OperationId operation;
    final List<KeyQueue> keys;
    long deadlineNanos;
    boolean isAnnounced;

    Barrier(OperationId operation, List<KeyQueue> keys, long deadlineNanos) {
      this.operation = operation;
      this.keys = keys;
      this.deadlineNanos = deadlineNanos;
    }

    boolean isLive(long nowNanos) {
      return deadlineNanos - nowNanos > 0;
    }

    boolean isDrained(long nowNanos) {
      return keys.stream().noneMatch(key -> key.hasLiveClaim(nowNanos));
    }
  }

  /** An operation that got KEY_BUSY. */
  static final class Waiter {
    final KeyQueue key;
    final OperationId operation;
    final Mode mode;
    Requester requester;
    Hash transactionId;
    long expiryNanos;

    /** From then on, an exact read directly follows the one before it. */
    long overdueNanos;

    @Nullable Claim turn;

    /** If it is not null, the waiter is in no key's lists. */
    @Nullable Barrier barrier;

    Waiter(
        KeyQueue key, OperationId operation, Mode mode, Requester requester, Hash transactionId) {
      this.key = key;
      this.operation = operation;
      this.mode = mode;
      this.requester = requester;
      this.transactionId = transactionId;
    }
  }

  /** {@code organizationIds} are those of all present and past waiters. */
  private record WaitLists(
      Set<Integer> organizationIds,
      SequencedSet<Waiter> shared,
      SequencedMap<Integer, SequencedSet<Waiter>> exclusive) {}

  final StateKey stateKey;
  private @Nullable Claim exclusiveClaim;
  private @Nullable Claim newestDelta;
  private @Nullable Barrier barrier;

  // A barrier overtakes the waiters, so each kind of them gets a turn before the next barrier.
  private boolean isSharedTurnDue;
  private boolean isExclusiveTurnDue;

  /** Null until the first waiter, which most keys never have. */
  private @Nullable WaitLists waitLists;

  private boolean isSharedPhaseNext;
  private int consecutiveReaderCount;
  private boolean hasSeenDelta;
  private boolean hasSeenForeignClaim;
  private long decidedHeight;

  KeyQueue(StateKey stateKey) {
    this.stateKey = stateKey;
  }

  boolean hasSeenDelta() {
    return hasSeenDelta;
  }

  /** Returns whether deltas, or other members' updates, could starve a read without a change. */
  boolean canStarveRead(boolean isOwnRead) {
    return hasSeenDelta || (isOwnRead && hasSeenForeignClaim);
  }

  void recordForeignClaim() {
    hasSeenForeignClaim = true;
  }

  boolean hasWaiters() {
    return hasExclusiveWaiters() || (waitLists != null && !waitLists.shared().isEmpty());
  }

  boolean isUnused() {
    return exclusiveClaim == null && newestDelta == null && barrier == null && !hasWaiters();
  }

  boolean admitsDelta(OperationId operation, long nowNanos) {
    return findExclusiveClaim(operation, nowNanos) != null
        || (!excludesDeltas(nowNanos) && !hasExclusiveWaiters() && !hasLiveBarrier(nowNanos));
  }

  /** A request that began before the key's last decision was published has read a stale value. */
  boolean admitsRead(OperationId operation, Mode mode, long snapshotHeight, long nowNanos) {
    return snapshotHeight >= decidedHeight
        && !hasLiveDelta(nowNanos)
        && (findExclusiveClaim(operation, nowNanos) != null
            || (isNext(operation, mode, nowNanos) && !hasLiveClaim(nowNanos)));
  }

  private boolean isNext(OperationId operation, Mode mode, long nowNanos) {
    if (mode == Mode.UNCLAIMED) {
      return true;
    }
    return (barrier != null && barrier.isLive(nowNanos))
        ? barrier.operation.equals(operation)
        : !hasWaiters();
  }

  boolean admitsBarrier() {
    return barrier == null
        && !(isExclusiveTurnDue && hasExclusiveWaiters())
        && !(isSharedTurnDue && waitLists != null && !waitLists.shared().isEmpty());
  }

  void addBarrier(Barrier newBarrier) {
    barrier = newBarrier;
    isSharedTurnDue = true;
    isExclusiveTurnDue = true;
  }

  void removeBarrier() {
    barrier = null;
  }

  @Nullable Claim findExclusiveClaim(OperationId operation, long nowNanos) {
    Claim claim = exclusiveClaim;
    return claim != null && claim.operation.equals(operation) && claim.isLive(nowNanos)
        ? claim
        : null;
  }

  void addClaim(Claim claim, boolean isExclusive) {
    if (isExclusive) {
      exclusiveClaim = claim;
      isSharedPhaseNext = true;
      return;
    }
    consecutiveReaderCount = 0;
    hasSeenDelta = true;
    claim.next = newestDelta;
    if (newestDelta != null) {
      newestDelta.previous = claim;
    }
    newestDelta = claim;
  }

  /** Does nothing for a claim that has been removed or replaced. */
  void removeClaim(Claim claim) {
    if (claim.equals(exclusiveClaim)) {
      exclusiveClaim = null;
    } else if (claim.equals(newestDelta)) {
      newestDelta = claim.next;
    }
    if (claim.previous != null) {
      claim.previous.next = claim.next;
    }
    if (claim.next != null) {
      claim.next.previous = claim.previous;
    }
    claim.previous = null;
    claim.next = null;
  }

  void recordDecision(long height) {
    decidedHeight = height;
  }

  /** Once no claim is live, removes and returns those that ended without a verdict. */
  List<Claim> removeLapsedClaims(long nowNanos) {
    List<Claim> lapsed = new ArrayList<>();
    if (!hasLiveClaim(nowNanos)) {
      for (Claim delta = newestDelta; delta != null; delta = delta.next) {
        lapsed.add(delta);
      }
      if (exclusiveClaim != null) {
        lapsed.add(exclusiveClaim);
      }
      lapsed.forEach(this::removeClaim);
    }
    return lapsed;
  }

  boolean hasHadWaiterOutside(int organizationId) {
    return getWaitLists().organizationIds().stream().anyMatch(id -> id != organizationId);
  }

  void addWaiter(Waiter waiter) {
    WaitLists lists = getWaitLists();
    lists.organizationIds().add(waiter.operation.organizationId());
    hasSeenDelta |= waiter.mode == Mode.DELTA;
    if (waiter.mode == Mode.EXCLUSIVE) {
      lists
          .exclusive()
          .computeIfAbsent(waiter.operation.organizationId(), _ -> new LinkedHashSet<>())
          .add(waiter);
    } else {
      lists.shared().add(waiter);
    }
  }

  void removeWaiter(Waiter waiter) {
    WaitLists lists = getWaitLists();
    lists.shared().remove(waiter);
    lists
        .exclusive()
        .computeIfPresent(
            waiter.operation.organizationId(),
            (_, waiters) -> waiters.remove(waiter) && waiters.isEmpty() ? null : waiters);
    if (waiter.turn != null) {
      removeClaim(waiter.turn);
    }
  }

  /** Removes and returns the waiters whose turn has come. */
  List<Waiter> pollTurns(long nowNanos) {
    WaitLists lists = getWaitLists();
    if (hasLiveBarrier(nowNanos)
        || (hasSeenDelta ? excludesDeltas(nowNanos) : hasLiveClaim(nowNanos))) {
      return List.of();
    }
    boolean isSharedPhase =
        !hasExclusiveWaiters() || (isSharedPhaseNext && !mayShareDrain(nowNanos));
    isSharedPhaseNext = false;
    if (isSharedPhase && !lists.shared().isEmpty()) {
      List<Waiter> turns = List.copyOf(lists.shared());
      lists.shared().clear();
      isSharedTurnDue = false;
      return turns;
    }
    if (!hasExclusiveWaiters() || hasLiveClaim(nowNanos)) {
      return List.of();
    }
    Map.Entry<Integer, SequencedSet<Waiter>> organization = lists.exclusive().pollFirstEntry();
    Waiter first = organization.getValue().removeFirst();
    if (!organization.getValue().isEmpty()) {
      lists.exclusive().putLast(organization.getKey(), organization.getValue());
    }
    consecutiveReaderCount++;
    isExclusiveTurnDue = false;
    return List.of(first);
  }

  /** With a drain of the deltas for each reader, a backlog of readers would hardly shrink. */
  private boolean mayShareDrain(long nowNanos) {
    Waiter next = getWaitLists().exclusive().firstEntry().getValue().getFirst();
    return consecutiveReaderCount < MAX_READERS_PER_DRAIN && nowNanos - next.overdueNanos > 0;
  }

  private boolean excludesDeltas(long nowNanos) {
    return exclusiveClaim != null
        && exclusiveClaim.isLive(nowNanos)
        && exclusiveClaim.deltaReleaseNanos - nowNanos > 0;
  }

  private boolean hasLiveBarrier(long nowNanos) {
    return barrier != null && barrier.isLive(nowNanos);
  }

  private boolean hasLiveClaim(long nowNanos) {
    return (exclusiveClaim != null && exclusiveClaim.isLive(nowNanos)) || hasLiveDelta(nowNanos);
  }

  /** The newest delta stands for all of them, since the others have had longer to commit. */
  private boolean hasLiveDelta(long nowNanos) {
    return newestDelta != null && newestDelta.isLive(nowNanos);
  }

  private boolean hasExclusiveWaiters() {
    return waitLists != null && !waitLists.exclusive().isEmpty();
  }

  private WaitLists getWaitLists() {
    if (waitLists == null) {
      waitLists = new WaitLists(new HashSet<>(), new LinkedHashSet<>(), new LinkedHashMap<>());
    }
    return waitLists;
  }
}
