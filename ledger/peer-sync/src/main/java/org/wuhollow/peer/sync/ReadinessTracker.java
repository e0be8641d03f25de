package org.wuhollow.peer.sync;

import java.time.Duration;
import java.util.HashMap;
import java.util.HashSet;
import java.util.Map;
import java.util.Set;
import java.util.function.LongSupplier;

/**
 * Decides whether the peer is current. A peer cannot tell from its disk that the disk is old, so it
 * becomes ready only by committing the highest final header among a round of fresh answers from a
 * quorum of orderers. Thread-safe.
 *
 * <p>Transitions: collecting answers, then catching up once a quorum has answered, then ready.
 * Catching up returns to collecting if it took so long that the answers are stale, if another pass
 * would reduce the lag, or if it passed a configuration change. Ready returns to collecting if a
 * final block stays uncommitted too long.
 */
final class ReadinessTracker {
  static final Duration MAX_ANSWER_AGE = Duration.ofSeconds(5);
  static final Duration MAX_READY_LAG = Duration.ofSeconds(10);

  /** A pass leaves the peer behind by its duration, and its first clients would wait that long. */
  static final Duration MAX_INITIAL_LAG = Duration.ofMillis(300);

  private enum Phase {
    COLLECTING,
    CATCHING_UP,
    READY
  }

  private final LongSupplier nanoClock;
  private final Set<Integer> answeredOrdererIds = new HashSet<>();
  private final Map<Integer, Long> minAcceptedSequences = new HashMap<>();
  private Phase phase = Phase.COLLECTING;
  private long round;
  private long configurationNumber;
  private int quorumSize;

  /** The height to reach. While ready: a final height that was known at {@link #targetNanos}. */
  private long targetHeight;

  private long targetNanos;
  private long previousPassNanos = Long.MAX_VALUE;

  ReadinessTracker(LongSupplier nanoClock, long configurationNumber, int quorumSize) {
    this.nanoClock = nanoClock;
    this.configurationNumber = configurationNumber;
    this.quorumSize = quorumSize;
  }

  synchronized boolean isReady() {
    return phase == Phase.READY;
  }

  /** Returns the number that a request must carry for its answer to count. */
  synchronized long getRound() {
    return round;
  }

  synchronized boolean isWaitingFor(int ordererId) {
    return phase == Phase.COLLECTING && !answeredOrdererIds.contains(ordererId);
  }

  /** Starts a new round if the orderers that must answer may have changed. */
  synchronized void setConfiguration(long newConfigurationNumber, int newQuorumSize) {
    if (newConfigurationNumber != configurationNumber) {
      configurationNumber = newConfigurationNumber;
      quorumSize = newQuorumSize;
      // Its signers may be retired now. The next answers or known height set it again.
      targetHeight = 0;
      if (phase != Phase.READY) {
        startRound();
      }
    }
  }

  /**
   * Returns whether an answer's head covers all that the orderer had accepted at some moment of
   * this round. Until then, a higher block can be final, and committed by peers, outside the
   * quorum.
   */
  synchronized boolean isSettled(
      long answerRound, int ordererId, long acceptedSequence, long finalSequence) {
    return answerRound == round
        && finalSequence >= minAcceptedSequences.merge(ordererId, acceptedSequence, Math::min);
  }

  /**
   * Records a nonce-bound answer of a current orderer, and a {@code height} that is proven final.
   */
  synchronized void recordAnswer(long answerRound, int ordererId, long height) {
    if (phase == Phase.COLLECTING && answerRound == round) {
      answeredOrdererIds.add(ordererId);
      targetHeight = Math.max(targetHeight, height);
      if (answeredOrdererIds.size() >= quorumSize) {
        phase = Phase.CATCHING_UP;
        targetNanos = nanoClock.getAsLong();
      }
    }
  }

  /** Returns whether the peer is ready, given the highest height that is proven final. */
  synchronized boolean updateProgress(long committedHeight, long knownHeight) {
    long nowNanos = nanoClock.getAsLong();
    if (phase != Phase.READY && knownHeight < targetHeight) {
      // A vouch has given up the target, so the answers that named it are outdated too.
      targetHeight = 0;
      startRound();
    }
    long ageNanos = nowNanos - targetNanos;
    boolean isTargetReached = committedHeight >= targetHeight;
    if (phase == Phase.CATCHING_UP && isTargetReached) {
      boolean isConverging = ageNanos > MAX_INITIAL_LAG.toNanos() && ageNanos < previousPassNanos;
      if (ageNanos <= MAX_ANSWER_AGE.toNanos() && !isConverging) {
        phase = Phase.READY;
        previousPassNanos = Long.MAX_VALUE;
      } else {
        previousPassNanos = ageNanos;
        startRound();
      }
    }
    if (phase == Phase.READY && isTargetReached) {
      targetHeight = knownHeight;
      targetNanos = nowNanos;
    } else if (phase == Phase.READY && ageNanos > MAX_READY_LAG.toNanos()) {
      startRound();
    }
    return phase == Phase.READY;
  }

  private void startRound() {
    round++;
    phase = Phase.COLLECTING;
    answeredOrdererIds.clear();
    minAcceptedSequences.clear();
  }
}
