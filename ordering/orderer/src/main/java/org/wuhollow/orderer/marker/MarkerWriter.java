package org.wuhollow.orderer.marker;

import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;

/** Keeps the peers' markers at the latest state, with one call in flight to each. */
final class MarkerWriter {
  /** Well above a peer's fsync, and well below the timeouts of the plugins. */
  static final long SLOW_WRITE_MS = 400;

  /** Restores the marker of a peer that has lost it. */
  private static final long REFRESH_INTERVAL_MS = 2_000;

  private static final long MIN_HEALTHY_MS = 500;
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Peer {
    @Nullable VoteMarker acknowledged;
    boolean isCalling;
    boolean hasFailed;
    long callTimeMs;
    long healthySinceMs = NEVER;
  }

  private final Scheduler scheduler;
  private final MarkerClient client;
  private final OrdererMetrics metrics;
  private final MarkerQuorums quorums;
  private final Runnable onAcknowledged;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private @Nullable VoteMarker state;

  MarkerWriter(
      EpochContext context, MarkerClient client, MarkerQuorums quorums, Runnable onAcknowledged) {
    this.scheduler = context.getScheduler();
    this.metrics = context.getMetrics();
    this.client = client;
    this.quorums = quorums;
    this.onAcknowledged = onAcknowledged;
    quorums.peerIds().forEach(id -> peers.put(id, new Peer()));
  }

  /** Returns null until the plugin takes part in the epoch. */
  @Nullable VoteMarker getState() {
    return state;
  }

  void raiseState(VoteMarker newState) {
    if (state == null || !VoteMarkers.covers(state, newState)) {
      state = state == null ? newState : VoteMarkers.merge(state, newState);
      peers.forEach(
          (id, peer) -> {
            if (!peer.hasFailed) {
              writeState(id, peer);
            }
          });
    }
  }

  boolean isRecorded(VoteMarker marker) {
    return peers.values().stream()
            .filter(
                peer -> peer.acknowledged != null && VoteMarkers.covers(peer.acknowledged, marker))
            .count()
        >= quorums.getPeerWriteCount();
  }

  /** Returns whether enough peers have answered in time for a while. */
  boolean isHealthy() {
    long nowMs = scheduler.getMonotonicTimeMs();
    return peers.values().stream()
            .filter(peer -> peer.healthySinceMs <= nowMs - MIN_HEALTHY_MS)
            .filter(peer -> !peer.isCalling || nowMs - peer.callTimeMs < SLOW_WRITE_MS / 2)
            .count()
        >= quorums.getPeerWriteCount();
  }

  void repeatWrites() {
    peers.forEach(
        (id, peer) -> {
          if (peer.healthySinceMs == NEVER
              || scheduler.getMonotonicTimeMs() - peer.callTimeMs >= REFRESH_INTERVAL_MS) {
            writeState(id, peer);
          }
        });
  }

  private void writeState(int peerId, Peer peer) {
    VoteMarker written = state;
    if (written != null && !peer.isCalling) {
      peer.isCalling = true;
      peer.callTimeMs = scheduler.getMonotonicTimeMs();
      client.exchangeMarker(
          peerId,
          OptionalMarker.newBuilder().setMarker(written).build(),
          response -> finishWrite(peerId, peer, response == null ? null : written));
    }
  }

  private void finishWrite(int peerId, Peer peer, @Nullable VoteMarker acknowledged) {
    long nowMs = scheduler.getMonotonicTimeMs();
    peer.isCalling = false;
    peer.hasFailed = acknowledged == null;
    // A vote can wait for two calls in a row.
    boolean isSlow = nowMs - peer.callTimeMs >= SLOW_WRITE_MS / 2;
    peer.healthySinceMs = (peer.hasFailed || isSlow) ? NEVER : Math.min(peer.healthySinceMs, nowMs);
    if (acknowledged != null) {
      metrics.recordStage(OrdererMetrics.Stage.MARKER, nowMs - peer.callTimeMs);
      peer.acknowledged = acknowledged;
      if (!acknowledged.equals(state)) {
        writeState(peerId, peer);
      }
      onAcknowledged.run();
    }
  }
}
