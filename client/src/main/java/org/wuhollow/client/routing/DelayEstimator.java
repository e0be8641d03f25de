package org.wuhollow.client.routing;

import com.google.common.collect.LinkedHashMultiset;
import com.google.common.collect.Multiset;

/**
 * Estimates how long a request waits at one peer: its latency above the lowest one seen, which is
 * about the round trip. Open requests count too, so a stall shows before any response does.
 */
final class DelayEstimator {
  private static final double GAIN = 0.25;
  // The predicted wait at which a peer refuses requests.
  private static final double OVERLOAD_DELAY_MS = 500;

  // In ascending order, since time is monotonic.
  private final Multiset<Long> openSendTimesMs = LinkedHashMultiset.create();
  private long minLatencyMs = Long.MAX_VALUE;
  private double smoothedDelayMs;

  void recordSend(long nowMs) {
    openSendTimesMs.add(nowMs);
  }

  void recordAnswer(long sendTimeMs, long nowMs) {
    openSendTimesMs.remove(sendTimeMs);
    long latencyMs = nowMs - sendTimeMs;
    minLatencyMs = Math.min(minLatencyMs, latencyMs);
    smoothedDelayMs += GAIN * (latencyMs - minLatencyMs - smoothedDelayMs);
  }

  /** A failure is no sample, because the connection itself makes some without any round trip. */
  void recordFailure(long sendTimeMs) {
    openSendTimesMs.remove(sendTimeMs);
  }

  void recordOverload() {
    smoothedDelayMs = Math.max(smoothedDelayMs, OVERLOAD_DELAY_MS);
  }

  /** Returns 0 before the first answer. */
  long getDelayMs(long nowMs) {
    return Math.max(Math.round(smoothedDelayMs), getOldestRequestAgeMs(nowMs) - minLatencyMs);
  }

  /** Returns 0 if no request is open. */
  long getOldestRequestAgeMs(long nowMs) {
    return openSendTimesMs.isEmpty() ? 0 : nowMs - openSendTimesMs.iterator().next();
  }
}
