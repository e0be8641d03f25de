package org.wuhollow.consensus.bft;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.consensus.bft.message.Message.Equivocation;

/** Decides when this replica suspects the leader. A suspicion only leads to a wish. */
final class LeaderMonitor {
  /** A correct leader may have to fetch a forwarded batch, and then needs two round trips. */
  private static final int EXPECTED_ROUND_TRIPS = 3;

  private static final long EXPECTED_PROCESSING_MS = 100;

  /** A leader may be slower than expected for one tick in this many. */
  private static final int SLOWNESS_DECAY_DIVISOR = 100;

  /** Why the leader should be replaced. */
  enum Suspicion {
    EQUIVOCATED,
    DOWN_OR_REJOINING,
    TIMED_OUT_BEFORE,
    VIEW_NOT_STARTED,
    WORK_NOT_DECIDED,
    PERSISTENTLY_SLOW,
    SLOW_OR_FLOODING
  }

  private final Environment environment;
  private final Heartbeats heartbeats;
  private final TimedOutLeaders timedOutLeaders;

  /** Outlives the view, so that a slow leader gains nothing by becoming the leader again. */
  private final Map<Integer, Long> slownessMsByLeader = new TreeMap<>();

  /** Recent views in which a timeout expired. More than f show that the timeouts are too short. */
  private int timedOutViewCount;

  private int doublingCount;
  private long viewStartSequence;
  private long healthyMs;
  private boolean hasTimedOut;
  private boolean isViewSkipped;
  private long viewAgeMs;
  private long undecidedMs;
  private long lastDecidedSequence;

  LeaderMonitor(Environment environment, Heartbeats heartbeats) {
    this.environment = environment;
    this.heartbeats = heartbeats;
    this.timedOutLeaders = new TimedOutLeaders(environment.membership().getMaxFaultyCount());
  }

  void onViewEntered(int previousLeaderId, int leaderId) {
    long decidedSequence = environment.chain().getDecidedSequence();
    if (hasTimedOut
        && decidedSequence == viewStartSequence
        && getLinearFactor() == Timeouts.MAX_BACKOFF_FACTOR) {
      doublingCount = Math.min(doublingCount + 1, Timeouts.MAX_DOUBLING_COUNT);
    }
    viewStartSequence = decidedSequence;
    if (hasTimedOut) {
      timedOutViewCount++;
      timedOutLeaders.addLeader(previousLeaderId);
    }
    isViewSkipped = timedOutLeaders.trySkip(leaderId);
    hasTimedOut = false;
    viewAgeMs = 0;
    undecidedMs = 0;
    // A total from a time of backoff must not count against a leader for many minutes.
    slownessMsByLeader.replaceAll((_, totalMs) -> Math.min(totalMs, Timeouts.PROGRESS_TIMEOUT_MS));
  }

  /** Returns a suspicion that needs no waiting, so that a known bad leader costs no timeout. */
  @Nullable Suspicion findKnownFault(ViewState viewState) {
    Map<Integer, Equivocation> proofs = environment.store().getEquivocations();
    Equivocation proof = proofs.get(viewState.getLeaderId());
    // Beyond f proofs, excluding all of those orderers for good could leave no leader.
    if (proof != null
        && (proofs.size() <= environment.membership().getMaxFaultyCount()
            || proof.first().statement().view() == viewState.getView())) {
      return Suspicion.EQUIVOCATED;
    }
    if (isViewSkipped) {
      return Suspicion.TIMED_OUT_BEFORE;
    }
    // Without a quorum the wish would take effect only when a paused leader has returned.
    return heartbeats.isUnableToLead(viewState.getLeaderId()) && heartbeats.isQuorumRunning()
        ? Suspicion.DOWN_OR_REJOINING
        : null;
  }

  /** Advances the timeouts by one tick, and returns the one that has expired, if any. */
  @Nullable Suspicion checkTimeouts(ViewState viewState) {
    timedOutLeaders.onTick();
    viewAgeMs += Timeouts.TICK_MS;
    slownessMsByLeader.replaceAll(
        (_, slownessMs) -> Math.max(0, slownessMs - Timeouts.TICK_MS / SLOWNESS_DECAY_DIVISOR));
    if (!heartbeats.isQuorumVoting()) {
      // A timeout would discard a correct leader, and later skip it, just as the quorum returns.
      viewAgeMs = 0;
      undecidedMs = 0;
      return null;
    }
    Suspicion suspicion = isFarBehind() ? null : findExpiredTimeout(viewState);
    hasTimedOut |= suspicion != null;
    healthyMs =
        suspicion == null && !needsDoubledTimeout(viewState) ? healthyMs + Timeouts.TICK_MS : 0;
    if (healthyMs >= Timeouts.STABLE_VIEW_MS) {
      timedOutViewCount = 0;
      doublingCount = 0;
      hasTimedOut = false;
    }
    return suspicion;
  }

  private boolean needsDoubledTimeout(ViewState viewState) {
    long waitMs = Math.max(undecidedMs, environment.application().getOldestPendingAgeMs());
    return doublingCount > 0 && (!viewState.isOpen() || waitMs > Timeouts.PROGRESS_TIMEOUT_MS);
  }

  /** A replica that is catching up cannot judge the leader. */
  private boolean isFarBehind() {
    Chain chain = environment.chain();
    return environment.application().isFarBehind()
        || chain.getHighestCommit().getSequence() - chain.getDecidedSequence()
            > environment.settings().getBufferedSequenceCount();
  }

  private @Nullable Suspicion findExpiredTimeout(ViewState viewState) {
    // No other leader would be faster than the quorum's round trips allow.
    long timeoutMs =
        Math.max(
            Timeouts.PROGRESS_TIMEOUT_MS * getBackoffFactor(),
            Math.min(
                2 * getExpectedWaitMs(),
                Timeouts.PROGRESS_TIMEOUT_MS * Timeouts.MAX_BACKOFF_FACTOR));
    if (!viewState.isOpen()) {
      // A view starts in twice the message delays of a decision.
      boolean isSlow = recordWait(viewState, viewAgeMs / 2, timeoutMs);
      return viewAgeMs > timeoutMs || isSlow ? Suspicion.VIEW_NOT_STARTED : null;
    }
    long decidedSequence = environment.chain().getDecidedSequence();
    boolean isWaiting =
        decidedSequence == lastDecidedSequence && viewState.getTipId().sequence() > decidedSequence;
    lastDecidedSequence = decidedSequence;
    undecidedMs = isWaiting ? undecidedMs + Timeouts.TICK_MS : 0;
    long pendingMs = Math.min(environment.application().getOldestPendingAgeMs(), viewAgeMs);
    boolean isSlow = recordWait(viewState, pendingMs, timeoutMs);
    // A new leader first has to order its predecessor's backlog.
    long forwardingTimeoutMs =
        getBackoffFactor() > 1 || viewAgeMs <= 2 * timeoutMs
            ? timeoutMs
            : Math.clamp(2 * getExpectedWaitMs(), Timeouts.MIN_FORWARDING_TIMEOUT_MS, timeoutMs);
    if (pendingMs > forwardingTimeoutMs || undecidedMs > timeoutMs) {
      return Suspicion.WORK_NOT_DECIDED;
    }
    if (isSlow) {
      return Suspicion.PERSISTENTLY_SLOW;
    }
    return environment.application().isLeaderUnfit() && !heartbeats.isCold()
        ? Suspicion.SLOW_OR_FLOODING
        : null;
  }

  /** Returns whether the leader is slow now, and has been for over {@code timeoutMs} in total. */
  private boolean recordWait(ViewState viewState, long waitMs, long timeoutMs) {
    if (waitMs <= getExpectedWaitMs() * getBackoffFactor()) {
      return false;
    }
    long slownessMs =
        slownessMsByLeader.getOrDefault(viewState.getLeaderId(), 0L) + Timeouts.TICK_MS;
    slownessMsByLeader.put(viewState.getLeaderId(), Math.min(slownessMs, 2 * timeoutMs));
    return slownessMs > timeoutMs;
  }

  private long getExpectedWaitMs() {
    return EXPECTED_PROCESSING_MS + EXPECTED_ROUND_TRIPS * heartbeats.getQuorumRoundTripMs();
  }

  private int getBackoffFactor() {
    return (heartbeats.isCold() ? Timeouts.MAX_BACKOFF_FACTOR : getLinearFactor()) << doublingCount;
  }

  private int getLinearFactor() {
    int excessCount = timedOutViewCount - environment.membership().getMaxFaultyCount();
    return Math.clamp(1L + excessCount, 1, Timeouts.MAX_BACKOFF_FACTOR);
  }
}
