package org.wuhollow.peer.sync;

import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;

/** Chooses the most preferred source of blocks that is not penalized for a failure. Thread-safe. */
final class SourceSelector {
  /** A source that has not failed for this long after its penalty starts again at the minimum. */
  private static final Duration PENALTY_RESET_INTERVAL = Duration.ofSeconds(30);

  /** Why a source was abandoned. A penalty doubles with each repetition, between its bounds. */
  enum Failure {
    /** It is down, refused the request, or served history slowly. Probing it costs nothing. */
    UNAVAILABLE(Duration.ofSeconds(2), Duration.ofSeconds(30)),
    /** A standby had its blocks earlier. A return risks only the time until the next comparison. */
    BEHIND_STANDBY(Duration.ofSeconds(2), Duration.ofSeconds(60)),
    /** It delayed live blocks, and no standby had them. Each return risks another long stall. */
    LAGGING(Duration.ofSeconds(15), Duration.ofMinutes(30)),
    /** It proved to be ahead and then delayed live blocks, so its head is no reason to switch. */
    LAGGING_STANDBY(Duration.ofSeconds(15), Duration.ofMinutes(30)),
    INVALID_BLOCK(Duration.ofMinutes(30), Duration.ofMinutes(30));

    private final long minPenaltyNanos;
    private final long maxPenaltyNanos;

    Failure(Duration minPenalty, Duration maxPenalty) {
      this.minPenaltyNanos = minPenalty.toNanos();
      this.maxPenaltyNanos = maxPenalty.toNanos();
    }
  }

  private record Penalty(Failure failure, long startNanos, long durationNanos) {}

  private final LongSupplier nanoClock;
  private final Map<Integer, Penalty> penaltyByNodeId = new HashMap<>();
  private List<Integer> sourceIds = List.of();

  SourceSelector(LongSupplier nanoClock) {
    this.nanoClock = nanoClock;
  }

  /** Replaces the candidates, which are in order of preference and not empty. */
  synchronized void setSources(List<Integer> sourceIds) {
    this.sourceIds = List.copyOf(sourceIds);
    penaltyByNodeId.keySet().retainAll(sourceIds);
  }

  /** If all sources are penalized, returns the one that failed least recently. */
  synchronized int selectSource() {
    long nowNanos = nanoClock.getAsLong();
    int oldestId = sourceIds.getFirst();
    long oldestAgeNanos = -1;
    for (int sourceId : sourceIds) {
      Penalty penalty = findActivePenalty(sourceId, nowNanos);
      if (penalty == null) {
        return sourceId;
      }
      if (nowNanos - penalty.startNanos() > oldestAgeNanos) {
        oldestAgeNanos = nowNanos - penalty.startNanos();
        oldestId = sourceId;
      }
    }
    return oldestId;
  }

  /** Returns a source without a penalty that is preferred over {@code currentId}. */
  synchronized Optional<Integer> findPreferredSource(int currentId) {
    long nowNanos = nanoClock.getAsLong();
    return sourceIds.stream()
        .takeWhile(sourceId -> sourceId != currentId)
        .filter(sourceId -> findActivePenalty(sourceId, nowNanos) == null)
        .findFirst();
  }

  /** A proven head overrides a penalty, unless that is for an invalid block or a standby's lag. */
  synchronized boolean isUsableStandby(int nodeId) {
    Penalty penalty = findActivePenalty(nodeId, nanoClock.getAsLong());
    return sourceIds.contains(nodeId)
        && (penalty == null
            || (penalty.failure() != Failure.INVALID_BLOCK
                && penalty.failure() != Failure.LAGGING_STANDBY));
  }

  synchronized void penalize(int sourceId, Failure failure) {
    long nowNanos = nanoClock.getAsLong();
    Penalty previous = penaltyByNodeId.get(sourceId);
    long doubledNanos = 0;
    if (previous != null
        && nowNanos - previous.startNanos() - previous.durationNanos()
            < PENALTY_RESET_INTERVAL.toNanos()) {
      doubledNanos = 2 * previous.durationNanos();
    }
    long durationNanos = Math.clamp(doubledNanos, failure.minPenaltyNanos, failure.maxPenaltyNanos);
    penaltyByNodeId.put(sourceId, new Penalty(failure, nowNanos, durationNanos));
  }

  private @Nullable Penalty findActivePenalty(int nodeId, long nowNanos) {
    Penalty penalty = penaltyByNodeId.get(nodeId);
    return penalty != null && nowNanos - penalty.startNanos() < penalty.durationNanos()
        ? penalty
        : null;
  }
}
