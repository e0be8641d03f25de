package org.wuhollow.peer;

import com.google.common.base.Ticker;
import io.grpc.StatusRuntimeException;
import java.time.Duration;
import java.util.List;
import org.wuhollow.core.config.HistoryKeepers;
import org.wuhollow.node.NodeContext;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;

/** Tells a peer without a history whether those that keep it by default are down. Thread-safe. */
final class KeeperMonitor {
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(1);

  /** A shorter absence, as when all peers start together, is not worth building a history. */
  private static final long MIN_ABSENCE_NANOS = Duration.ofSeconds(10).toNanos();

  /** Keepers can have returned between two probes that are further apart. */
  private static final long MAX_PROBE_GAP_NANOS = Duration.ofMinutes(2).toNanos();

  private final NodeContext context;
  private final int organizationId;
  private final Ticker ticker;
  private volatile boolean isFallbackActive;
  private boolean wereAbsent;
  private long absenceStartNanos;
  private long lastProbeNanos;

  KeeperMonitor(NodeContext context, int organizationId, Ticker ticker) {
    this.ticker = ticker;
    this.context = context;
    this.organizationId = organizationId;
  }

  /**
   * Probes the keepers. Returns true once no call has found one ready for some time, and from then
   * on until a ready one also serves current reports.
   */
  boolean areKeepersAbsent() {
    List<NodeDefinition> peers = context.getConfiguration().getPeers(organizationId);
    return recordProbe(
        peers.stream()
            .filter(peer -> HistoryKeepers.isDefaultKeeper(peers, peer.getId()))
            .noneMatch(this::isReady));
  }

  private synchronized boolean recordProbe(boolean areAbsent) {
    long nowNanos = ticker.read();
    if (!wereAbsent || nowNanos - lastProbeNanos > MAX_PROBE_GAP_NANOS) {
      absenceStartNanos = nowNanos;
    }
    wereAbsent = areAbsent;
    lastProbeNanos = nowNanos;
    isFallbackActive = areAbsent && nowNanos - absenceStartNanos >= MIN_ABSENCE_NANOS;
    return isFallbackActive;
  }

  private boolean isReady(NodeDefinition peer) {
    try {
      HeadResponse head =
          DeliveryServiceGrpc.newBlockingStub(context.getTransport().getChannel(peer.getId()))
              .withDeadlineAfter(HEAD_TIMEOUT)
              .getHead(HeadRequest.getDefaultInstance());
      return head.getIsCurrent() && !(isFallbackActive && head.getIsHistoryBehind());
    } catch (StatusRuntimeException _) {
      return false;
    }
  }
}
