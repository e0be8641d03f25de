package org.wuhollow.peer.recovery;

import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.TimeUnit;

/** The present rate of a replay, from samples of the committed height. */
final class ReplayRate {
  /** A shorter measurement mostly measures the JIT compiler, or one stall. */
  private static final long WINDOW_NANOS = TimeUnit.SECONDS.toNanos(15);

  private static final long SAMPLE_INTERVAL_NANOS = TimeUnit.SECONDS.toNanos(2);

  private record Sample(long nanos, long height) {
    double computeRateTo(Sample later) {
      return (later.height - height) * 1e9 / (later.nanos - nanos);
    }
  }

  private final List<Sample> samples = new ArrayList<>();

  void clear() {
    samples.clear();
  }

  void recordHeight(long nowNanos, long height) {
    if (samples.isEmpty() || nowNanos - samples.getLast().nanos() >= SAMPLE_INTERVAL_NANOS) {
      samples.add(new Sample(nowNanos, height));
      while (samples.size() > 2 && nowNanos - samples.get(1).nanos() >= WINDOW_NANOS) {
        samples.removeFirst();
      }
    }
  }

  /** Returns whether the samples span enough time to show that the replay is slow. */
  boolean isSettled() {
    return !samples.isEmpty()
        && samples.getLast().nanos() - samples.getFirst().nanos() >= WINDOW_NANOS;
  }

  /** Follows a recovery within one sample, and a slowdown within the window. */
  double getBlocksPerSecond() {
    if (samples.size() < 2) {
      return 0;
    }
    Sample last = samples.getLast();
    return Math.max(
        samples.getFirst().computeRateTo(last),
        samples.get(samples.size() - 2).computeRateTo(last));
  }
}
