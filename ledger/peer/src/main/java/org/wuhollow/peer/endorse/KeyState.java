package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import org.jspecify.annotations.Nullable;

/**
 * The claims on one key, and the turns of its deltas and exact readers.
 *
 * <p>A refused reader keeps new deltas out, so that those in flight drain. The waiting readers then
 * run in arrival order, and share that one drain. Deltas get a turn when no reader is left, or when
 * they have been refused for too long. Guarded by the lock of {@link KeyClaims}.
 */
final class KeyState {
  /** Outlasts the SDK's retry delay, so that every waiting transaction uses its turn. */
  private static final long TURN_NANOS = Duration.ofMillis(200).toNanos();

  /** A reader that has not retried for this long has left. */
  private static final long READER_TIMEOUT_NANOS = 2 * TURN_NANOS;

  private static final long MAX_DELTA_WAIT_NANOS = Duration.ofMillis(2_500).toNanos();
  private static final int MAX_WAITING_READERS = 64;

  /**
   * One transaction's claim on the key.
   *
   * @param operationHash equal for all attempts of one operation
   */
  record Claim(KeyState key, int operationHash, boolean isDelta, long deadlineNanos) {}

  private final ByteString stateKey;
  private final List<Claim> claims = new ArrayList<>(2);

  /** The time of each operation's last attempt, in arrival order. Null until the first delta. */
  private @Nullable LinkedHashMap<Integer, Long> waitingReaders;

  private long deltaTurnEndNanos;
  private long retentionEndNanos;
  private long firstDeltaRefusalNanos;
  private boolean hasRefusedDelta;
  private long decidedHeight;

  KeyState(ByteString stateKey, long nowNanos) {
    this.stateKey = stateKey;
    deltaTurnEndNanos = nowNanos;
    retentionEndNanos = nowNanos;
  }

  ByteString getStateKey() {
    return stateKey;
  }

  boolean hasSeenDelta() {
    return waitingReaders != null;
  }

  boolean hasClaims() {
    return !claims.isEmpty();
  }

  /** Returns whether the key's turns or its last decision still matter without a claim. */
  boolean isRetained(long nowNanos) {
    return waitingReaders != null && retentionEndNanos - nowNanos > 0;
  }

  boolean admitDelta(int operationHash, long nowNanos) {
    enableReaderQueue();
    boolean isAdmitted =
        !hasOtherClaim(false, operationHash, nowNanos)
            && (isDeltaTurn(nowNanos) || !hasWaitingReaders(nowNanos));
    if (!isAdmitted && !hasRefusedDelta) {
      firstDeltaRefusalNanos = nowNanos;
    }
    hasRefusedDelta = !isAdmitted;
    return isAdmitted;
  }

  boolean admitRead(int operationHash, long snapshotHeight, long nowNanos) {
    boolean isFree =
        snapshotHeight >= decidedHeight
            && !isDeltaTurn(nowNanos)
            && !hasOtherClaim(false, operationHash, nowNanos)
            && !hasOtherClaim(true, operationHash, nowNanos);
    // Without deltas the first retry wins: a queue would idle the key until its head retries.
    if (waitingReaders == null) {
      return isFree;
    }
    if (isFree
        && (!hasWaitingReaders(nowNanos)
            || waitingReaders.firstEntry().getKey() == operationHash
            || (hasClaims() && claims.getFirst().operationHash() == operationHash))) {
      waitingReaders.remove(operationHash);
      return true;
    }
    if (waitingReaders.size() < MAX_WAITING_READERS || waitingReaders.containsKey(operationHash)) {
      waitingReaders.put(operationHash, nowNanos);
      retentionEndNanos = nowNanos + READER_TIMEOUT_NANOS;
    }
    return false;
  }

  Claim addClaim(int operationHash, boolean isDelta, long deadlineNanos) {
    long claimDeadlineNanos = deadlineNanos;
    if (isDelta) {
      enableReaderQueue();
    } else {
      // A retry replaces its abandoned attempt. It keeps the deadline, or two operations that each
      // lack the other's key would extend their claims forever.
      for (Claim earlier : claims) {
        if (earlier.operationHash() == operationHash) {
          claimDeadlineNanos = earlier.deadlineNanos();
        }
      }
      claims.clear();
    }
    Claim claim = new Claim(this, operationHash, isDelta, claimDeadlineNanos);
    claims.add(claim);
    return claim;
  }

  /** A request that began before the block at {@code height} was published read a stale value. */
  void recordDecision(long height, long nowNanos) {
    decidedHeight = height;
    retentionEndNanos = nowNanos + READER_TIMEOUT_NANOS;
  }

  /** Returns false if another claim has replaced {@code claim}. */
  boolean removeClaim(Claim claim, long nowNanos) {
    if (!claims.remove(claim)) {
      return false;
    }
    if (!claim.isDelta()
        && hasRefusedDelta
        && (!hasWaitingReaders(nowNanos)
            || nowNanos - firstDeltaRefusalNanos > MAX_DELTA_WAIT_NANOS)) {
      hasRefusedDelta = false;
      deltaTurnEndNanos = nowNanos + TURN_NANOS;
    }
    return true;
  }

  private void enableReaderQueue() {
    if (waitingReaders == null) {
      waitingReaders = new LinkedHashMap<>();
    }
  }

  private boolean isDeltaTurn(long nowNanos) {
    return deltaTurnEndNanos - nowNanos > 0;
  }

  private boolean hasWaitingReaders(long nowNanos) {
    if (waitingReaders == null || waitingReaders.isEmpty()) {
      return false;
    }
    waitingReaders.values().removeIf(timeNanos -> nowNanos - timeNanos > READER_TIMEOUT_NANOS);
    return !waitingReaders.isEmpty();
  }

  private boolean hasOtherClaim(boolean isDelta, int operationHash, long nowNanos) {
    for (Claim claim : claims) {
      if (claim.isDelta() == isDelta
          && claim.deadlineNanos() - nowNanos > 0
          && claim.operationHash() != operationHash) {
        return true;
      }
      // A write clears all earlier claims, so only the first claim can be one.
      if (!isDelta) {
        return false;
      }
    }
    return false;
  }
}
