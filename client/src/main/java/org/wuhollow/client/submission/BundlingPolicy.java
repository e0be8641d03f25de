package org.wuhollow.client.submission;

import org.wuhollow.client.routing.Peer;
import org.wuhollow.protocol.SessionResponse;

/** Chooses the interval between two bundles, from the client's load and its own peers' advice. */
final class BundlingPolicy implements Peer.Listener {
  static final long MAX_UNADVISED_WINDOW_MS = 20;

  private static final long MAX_WINDOW_MS = 300;
  private static final int OPERATIONS_PER_WINDOW_MS = 2;

  /** At a latency of 0.5 s, a window that yields 64 operations. Larger bundles save little. */
  private static final long MAX_WINDOW_MS_TIMES_IN_FLIGHT = 32_000;

  /** A longer execution round means that this process or its peer is short of CPU. */
  private static final long MAX_NORMAL_EXECUTION_MS = 500;

  private long advisedWindowMs;
  private long extensionMs;

  @Override
  public void onMessage(Peer peer, SessionResponse response) {
    if (response.hasLoad()) {
      advisedWindowMs = response.getLoad().getBundlingWindowMs();
    }
  }

  /**
   * Returns the next window. It is 0 for a caller that waits for each result, since no other
   * operation would join.
   *
   * @param executionLatencyMs the smoothed latency of the round at the client's own peer
   */
  long updateWindowMs(int inFlightCount, long executionLatencyMs) {
    long baseMs = Math.min(MAX_UNADVISED_WINDOW_MS, inFlightCount / OPERATIONS_PER_WINDOW_MS);
    long maxMs =
        inFlightCount <= 1
            ? 0
            : Math.min(MAX_WINDOW_MS, MAX_WINDOW_MS_TIMES_IN_FLIGHT / inFlightCount);
    long requestedMs = Math.max(advisedWindowMs, executionLatencyMs - MAX_NORMAL_EXECUTION_MS);
    extensionMs = Math.max(0, Math.min(requestedMs, maxMs) - baseMs);
    return baseMs + extensionMs;
  }

  /** Returns the delay that the last window added by intent, which is no sign of congestion. */
  long getExtensionMs() {
    return extensionMs;
  }
}
