package org.wuhollow.client.internal.submission;

import org.wuhollow.client.internal.admission.GradientLimit;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.LoadReport;
import org.wuhollow.protocol.SessionResponse;

/** Derives the bundling window and the target delay from the reports of the client's own peers. */
final class LoadAdvice implements Peer.Listener {
  private static final long MAX_UNADVISED_WINDOW_MS = 20;
  private static final long MAX_WINDOW_MS = 300;
  private static final int OPERATIONS_PER_WINDOW_MS = 2;

  /** At a latency of 0.5 s, a window that yields 64 operations. More do not repay a long wait. */
  private static final long MAX_WINDOW_MS_TIMES_IN_FLIGHT = 32_000;

  /** Even the busiest client follows advice up to this length. A full bundle leaves earlier. */
  private static final long MAX_SHORT_WINDOW_MS = 50;

  private final boolean isCollector;
  private LoadReport report = LoadReport.getDefaultInstance();

  LoadAdvice(boolean isCollector) {
    this.isCollector = isCollector;
  }

  @Override
  public void onMessage(Peer peer, SessionResponse response) {
    if (response.hasLoad()) {
      report = response.getLoad();
    }
  }

  /** Returns 0 for a caller that waits for each result, since no other operation would join. */
  long computeWindowMs(int activeCount) {
    if (activeCount <= 1) {
      return 0;
    }
    long maxAdvisedMs =
        Math.clamp(MAX_WINDOW_MS_TIMES_IN_FLIGHT / activeCount, MAX_SHORT_WINDOW_MS, MAX_WINDOW_MS);
    return Math.max(
        Math.min(MAX_UNADVISED_WINDOW_MS, activeCount / OPERATIONS_PER_WINDOW_MS),
        Math.min(report.getBundlingWindowMs(), maxAdvisedMs));
  }

  int getClientCount() {
    return isCollector ? 1 : report.getSessionCount();
  }

  int getNetworkRate() {
    return report.getTransactionsPerSecond();
  }

  void updateTarget(
      GradientLimit limit, long windowMs, NetworkConfiguration configuration, PeerGroup ownGroup) {
    limit.setPeerState(ownGroup.isOverloaded(), ownGroup.defersRefusal(0));
    limit.setClientCount(getClientCount());
    limit.setShareDeficit(report.getEqualShareDeficitPercent());
    limit.setBatchingMs(windowMs + configuration.getLimits().getBlockTimeoutMs());
  }
}
