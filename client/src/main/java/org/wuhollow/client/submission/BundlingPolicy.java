package org.wuhollow.client.submission;

import org.wuhollow.client.routing.Peer;
import org.wuhollow.protocol.SessionResponse;

/** Chooses the interval between two bundles, from the client's load and its own peers' advice. */
final class BundlingPolicy implements Peer.Listener {
  static final long MAX_UNADVISED_WINDOW_MS = 20;

  private static final long MAX_ADVISED_WINDOW_MS = 300;
  private static final int OPERATIONS_PER_WINDOW_MS = 2;

  /** At a latency of 0.5 s, a window that yields 64 operations. Larger bundles save little. */
  private static final long MAX_WINDOW_MS_TIMES_IN_FLIGHT = 32_000;

  private long advisedWindowMs;

  @Override
  public void onMessage(SessionResponse response) {
    if (response.hasLoad()) {
      advisedWindowMs =
          Math.clamp(response.getLoad().getBundlingWindowMs(), 0, MAX_ADVISED_WINDOW_MS);
    }
  }

  /** Returns 0 for a caller that waits for each result, since no other operation would join. */
  long computeWindowMs(int inFlightCount) {
    if (inFlightCount <= 1) {
      return 0;
    }
    return Math.max(
        Math.min(MAX_UNADVISED_WINDOW_MS, inFlightCount / OPERATIONS_PER_WINDOW_MS),
        Math.min(advisedWindowMs, MAX_WINDOW_MS_TIMES_IN_FLIGHT / inFlightCount));
  }
}
