package org.wuhollow.peer.sync;

import com.google.common.primitives.Longs;
import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.LongSupplier;
import java.util.function.ToLongFunction;
import java.util.stream.Stream;

/**
 * Decides whether the peer has committed every block that its organization's clients had seen
 * {@link #DURATION_MS} ago, and so every revocation that was confirmed by then. Either of two sets
 * of heads shows that, and neither needs a new block:
 *
 * <ul>
 *   <li>Those of all other peers of the organization, since a client learns verdicts only there.
 *   <li>Those of so many orderers that the others are no quorum.
 * </ul>
 *
 * <p>A head counts from the time of its request, once this peer has committed it. The head of one
 * such peer, a sibling, also passes on the rest of that peer's lease. Thread-safe.
 */
final class ReadLease {
  static final long DURATION_MS = 5_000;

  private static final long NO_TIME_MS = Long.MIN_VALUE;

  /** The nodes whose heads renew the lease: all siblings, or {@code ordererCount} orderers. */
  record Grantors(
      boolean isMember, List<Integer> siblingIds, List<Integer> ordererIds, int ordererCount) {}

  private record Answer(long requestTimeMs, long height, long remainingLeaseMs) {}

  private final LongSupplier clockMs;
  private final LongSupplier committedHeight;

  /** Each node's answers to the requests of the last {@link #DURATION_MS}. */
  private final Map<Integer, Deque<Answer>> answersByNodeId = new HashMap<>();

  private Grantors grantors;
  private volatile long endTimeMs = NO_TIME_MS;

  ReadLease(LongSupplier clockMs, LongSupplier committedHeight, Grantors grantors) {
    this.clockMs = clockMs;
    this.committedHeight = committedHeight;
    this.grantors = grantors;
  }

  synchronized void setGrantors(Grantors newGrantors) {
    updateEndTime();
    grantors = newGrantors;
  }

  synchronized void recordAnswer(
      int nodeId, long requestTimeMs, long height, long remainingLeaseMs) {
    Deque<Answer> answers = answersByNodeId.computeIfAbsent(nodeId, _ -> new ArrayDeque<>());
    long minTimeMs = clockMs.getAsLong() - DURATION_MS;
    answers.removeIf(answer -> answer.requestTimeMs() <= minTimeMs);
    answers.add(new Answer(requestTimeMs, height, Math.min(remainingLeaseMs, DURATION_MS)));
  }

  /** Reads the clock at each call, so that a peer that resumes after a pause has no lease. */
  boolean isValid() {
    long nowMs = clockMs.getAsLong();
    return nowMs < endTimeMs || nowMs < updateEndTime();
  }

  long getRemainingMs() {
    long endMs = updateEndTime();
    long nowMs = clockMs.getAsLong();
    return endMs > nowMs ? endMs - nowMs : 0;
  }

  synchronized boolean hasAnswerSince(int nodeId, long minTimeMs) {
    return findAnswerTimeMs(nodeId, Long.MAX_VALUE) >= minTimeMs;
  }

  /** Returns whether answers, committed or not, could renew the lease as of {@code minTimeMs}. */
  synchronized boolean isRenewableSince(long minTimeMs) {
    return findRenewalTimeMs(Long.MAX_VALUE) >= minTimeMs;
  }

  /** Returns as many orderers as a renewal needs, preferring those that have answered last. */
  synchronized List<Integer> listResponsiveOrdererIds() {
    return grantors.ordererIds().stream()
        .sorted(
            Comparator.<Integer>comparingLong(id -> findAnswerTimeMs(id, Long.MAX_VALUE))
                .reversed())
        .limit(grantors.ordererCount())
        .toList();
  }

  private synchronized long updateEndTime() {
    endTimeMs = Math.max(endTimeMs, findRenewalTimeMs(committedHeight.getAsLong()) + DURATION_MS);
    return endTimeMs;
  }

  private long findRenewalTimeMs(long maxHeight) {
    // A removed peer has no siblings in the configuration, but is not its organization's only peer.
    if (!grantors.isMember()) {
      return NO_TIME_MS;
    }
    ToLongFunction<Integer> answerTimeMs = nodeId -> findAnswerTimeMs(nodeId, maxHeight);
    long[] ordererTimesMs =
        grantors.ordererIds().stream().mapToLong(answerTimeMs).sorted().toArray();
    long inheritedTimeMs =
        grantors.siblingIds().stream()
            .flatMap(siblingId -> streamAnswers(siblingId, maxHeight))
            .mapToLong(answer -> answer.requestTimeMs() + answer.remainingLeaseMs() - DURATION_MS)
            .max()
            .orElse(NO_TIME_MS);
    return Longs.max(
        grantors.siblingIds().stream().mapToLong(answerTimeMs).min().orElseGet(clockMs),
        ordererTimesMs[ordererTimesMs.length - grantors.ordererCount()],
        inheritedTimeMs);
  }

  private long findAnswerTimeMs(int nodeId, long maxHeight) {
    return streamAnswers(nodeId, maxHeight)
        .mapToLong(Answer::requestTimeMs)
        .max()
        .orElse(NO_TIME_MS);
  }

  private Stream<Answer> streamAnswers(int nodeId, long maxHeight) {
    return Stream.ofNullable(answersByNodeId.get(nodeId))
        .flatMap(Deque::stream)
        .filter(answer -> answer.height() <= maxHeight);
  }
}
