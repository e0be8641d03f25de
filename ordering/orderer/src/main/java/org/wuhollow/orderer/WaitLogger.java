package org.wuhollow.orderer;

import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;

/** Logs what an orderer waits for, once that has lasted a while, and then every minute. */
final class WaitLogger {
  private static final Logger LOG = LoggerFactory.getLogger(WaitLogger.class);
  private static final long FIRST_DELAY_MS = 10_000;
  private static final long INTERVAL_MS = 60_000;

  private OrdererWait.@Nullable Reason reason;
  private long logTimeMs;

  void logIfDue(OrdererStatus status, NetworkConfiguration configuration, long nowMs) {
    OrdererWait wait = status.currentWait();
    if (wait == null || wait.reason() != reason) {
      reason = wait == null ? null : wait.reason();
      logTimeMs = nowMs + FIRST_DELAY_MS;
    } else if (nowMs >= logTimeMs) {
      logTimeMs = nowMs + INTERVAL_MS;
      LOG.warn(
          "{} waiting_for: {}; waiting_for_peers: {}. If all these nodes were replaced or moved,"
              + " copy a current updates.bin into this node's directory and restart it.",
          wait.reason().getDescription(),
          status.listAwaitedOrdererNames(configuration),
          status.listAwaitedPeerNames(configuration));
    }
  }
}
