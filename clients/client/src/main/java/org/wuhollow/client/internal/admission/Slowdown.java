package org.wuhollow.client.internal.admission;

/**
 * The part of the delay that the network has caused, and not the load. More load builds a queue
 * while completions arrive at least at their usual rate. A network that becomes slower instead
 * completes fewer, and its delay grows by the time that it falls behind that rate.
 *
 * <p>A lasting loss of capacity looks the same at first. So the slowdown is bounded, and taken back
 * if the limit is reached while the network is behind.
 */
final class Slowdown {
  private static final double USUAL_RATE_TIME_CONSTANT_MS = 30_000;
  private static final double MIN_HISTORY_MS = 1_000;
  // Several gaps in a row add up.
  private static final double MAX_DEFICIT_PER_GAP = 4 / 3.0;
  private static final double MAX_GRADUAL_MS = 2_000;
  // After a longer stall, a queue of that length would only cause timeouts and copies.
  private static final double MAX_STALL_MS = 3_000;

  // Exponentially weighted sums, whose ratio is the usual time between completions.
  private double timeSumMs;
  private double completionCount;
  // How far the completions are behind their usual rate.
  private double deficitMs;
  private boolean isBehind;
  private double slowdownMs;

  double getSlowdownMs() {
    return slowdownMs;
  }

  /** Returns whether the network is behind its usual rate, and has not made that up yet. */
  boolean isBehind() {
    return isBehind;
  }

  void recordStall(long durationMs) {
    slowdownMs = Math.min(slowdownMs + durationMs, MAX_STALL_MS);
  }

  /**
   * Records {@code count} completions, {@code elapsedMs} after the last ones.
   *
   * @param extraDelayMs by how much the mean delay now exceeds the base delay
   * @param maxGapMs the longest gap between completions that arises by chance
   */
  void recordCompletions(int count, long elapsedMs, double extraDelayMs, long maxGapMs) {
    if (timeSumMs > Math.max(MIN_HISTORY_MS, (double) maxGapMs)) {
      deficitMs =
          Math.clamp(deficitMs + elapsedMs - count * timeSumMs / completionCount, 0, extraDelayMs);
      isBehind = deficitMs > (isBehind ? 0 : MAX_DEFICIT_PER_GAP * maxGapMs);
    }
    slowdownMs = Math.min(extraDelayMs, Math.max(slowdownMs, isBehind ? MAX_GRADUAL_MS : 0));
    double weight = elapsedMs == 0 ? 1 : Math.exp(-elapsedMs / USUAL_RATE_TIME_CONSTANT_MS);
    timeSumMs = completionCount == 0 ? 0 : weight * timeSumMs + elapsedMs;
    completionCount = weight * completionCount + count;
  }

  /**
   * Takes the slowdown back if the network is behind, or if the overload {@code followsStall}: the
   * load can have risen in the stall, and then its backlog is a standing queue.
   */
  void recordOverload(boolean followsStall) {
    if (followsStall || isBehind) {
      slowdownMs = 0;
    }
    deficitMs = 0;
    isBehind = false;
  }
}
