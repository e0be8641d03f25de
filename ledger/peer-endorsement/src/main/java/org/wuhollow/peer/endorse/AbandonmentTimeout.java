package org.wuhollow.peer.endorse;

import java.time.Duration;
import java.util.HashMap;
import java.util.Map;

/**
 * The age from which a reservation without a verdict counts as abandoned. It follows the time to
 * commit, or debits that are still being ordered would be discarded, and conflict with the next.
 * Not thread-safe.
 */
final class AbandonmentTimeout {
  /** The SDK repeats a queued operation after a second, and then should find room. */
  private static final long MIN_TIMEOUT_NANOS = Duration.ofMillis(900).toNanos();

  private static final long MAX_MEASURED_TIMEOUT_NANOS = Duration.ofSeconds(5).toNanos();
  private static final long ORDERING_NANOS = Duration.ofMillis(500).toNanos();
  private static final long SAMPLE_LIFETIME_NANOS = Duration.ofSeconds(10).toNanos();

  /** A longer interval between two blocks can be a stall of the orderers, or of this peer. */
  private static final long MAX_FLOW_STEP_NANOS = Duration.ofMillis(100).toNanos();

  private record Sample(long commitNanos, long timeNanos) {}

  private final Map<Integer, Sample> samplesByMemberId = new HashMap<>();
  private long blockTimeoutNanos;
  private long measuredNanos;
  private long flowNanos;

  long getTimeoutNanos() {
    return Math.max(Math.max(MIN_TIMEOUT_NANOS, blockTimeoutNanos + ORDERING_NANOS), measuredNanos);
  }

  /**
   * Returns the total time for which blocks have flowed. A member's delays are measured in it, so
   * that no stall counts against the member.
   */
  long getFlowNanos() {
    return flowNanos;
  }

  void recordBlockInterval(long intervalNanos) {
    flowNanos += Math.min(intervalNanos, MAX_FLOW_STEP_NANOS);
  }

  void setBlockTimeout(Duration blockTimeout) {
    blockTimeoutNanos = blockTimeout.toNanos();
  }

  /** Records that a member's debit got its verdict {@code commitNanos} after its reservation. */
  void recordVerdict(int memberId, long commitNanos, long nowNanos) {
    Sample previous = samplesByMemberId.get(memberId);
    // A block's last debits did not wait for the cut, so they would understate the time.
    if (previous == null
        || previous.timeNanos() != nowNanos
        || previous.commitNanos() < commitNanos) {
      samplesByMemberId.put(memberId, new Sample(commitNanos, nowNanos));
    }
  }

  /** The fastest member counts, since one could submit late in order to hold funds for longer. */
  void updateTimeout(long nowNanos) {
    samplesByMemberId
        .values()
        .removeIf(sample -> nowNanos - sample.timeNanos() > SAMPLE_LIFETIME_NANOS);
    long commitNanos =
        samplesByMemberId.values().stream().mapToLong(Sample::commitNanos).min().orElse(0);
    measuredNanos = Math.min(MAX_MEASURED_TIMEOUT_NANOS, 2 * commitNanos);
  }
}
