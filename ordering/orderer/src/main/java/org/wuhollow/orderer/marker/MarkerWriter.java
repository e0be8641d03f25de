package org.wuhollow.orderer.marker;

import java.util.ArrayDeque;
import java.util.Comparator;
import java.util.Deque;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;

/**
 * Keeps the holders' markers at the latest state. The fastest write quorum gets each state at once,
 * and the other holders that votes can wait for get it with {@link #repeatWrites}.
 */
final class MarkerWriter {
  /** Well above a peer's fsync, and well below the timeouts of the plugins. */
  static final long SLOW_WRITE_MS = 400;

  /** The distance to {@link #SLOW_WRITE_MS} keeps markers from alternating with suspensions. */
  private static final long HEALTHY_WRITE_MS = SLOW_WRITE_MS / 2;

  /** Restores the marker of a peer that has lost it. */
  private static final long REFRESH_INTERVAL_MS = 2_000;

  /** A vote does not wait for the round trip of an earlier state. */
  private static final int MAX_CALLS_PER_PEER = 4;

  /** While a call to the fastest holders is pending, others can replace them this often. */
  private static final long RANKING_INTERVAL_MS = 10;

  /** The weight of a call in its holder's mean response time. */
  private static final double RESPONSE_TIME_WEIGHT = 0.25;

  private static final long MIN_HEALTHY_MS = 500;
  private static final long NEVER = Long.MAX_VALUE;

  private static final class Peer {
    final Deque<Long> pendingCallTimesMs = new ArrayDeque<>();
    @Nullable VoteMarker sent;
    @Nullable VoteMarker acknowledged;
    boolean hasFailed;
    long lastCallTimeMs;
    long healthySinceMs = NEVER;
    double meanResponseMs;

    /** A pending call is expected to last twice its present age. */
    double estimateResponseMs(long nowMs) {
      return pendingCallTimesMs.isEmpty()
          ? meanResponseMs
          : Math.max(meanResponseMs, 2.0 * (nowMs - pendingCallTimesMs.getFirst()));
    }
  }

  private final Scheduler scheduler;
  private final MarkerClient client;
  private final OrdererMetrics metrics;
  private final MarkerQuorums quorums;
  private final Set<Integer> foreignMemberPeerIds;
  private final Runnable onAcknowledged;
  private final Map<Integer, Peer> peers = new TreeMap<>();
  private @Nullable VoteMarker state;
  private final Map<Integer, OptionalMarker> lastResponses = new HashMap<>();
  private VoteMarker learnedState = VoteMarker.getDefaultInstance();
  private boolean needsFallbackMarkers;
  private Scheduler.@Nullable Timer rankingTimer;

  MarkerWriter(
      EpochContext context, MarkerClient client, MarkerQuorums quorums, Runnable onAcknowledged) {
    this.scheduler = context.getScheduler();
    this.metrics = context.getMetrics();
    this.client = client;
    this.quorums = quorums;
    foreignMemberPeerIds = Set.copyOf(quorums.foreignMembers().listPeerIds());
    this.onAcknowledged = onAcknowledged;
    quorums.listHolderIds().forEach(id -> peers.put(id, new Peer()));
  }

  /** Returns whether the holders, as they last answered, would confirm the disk at a start. */
  boolean canConfirmDisk() {
    return state != null && new DiskCheck(quorums, state, lastResponses).isDiskCurrent();
  }

  void setLearnedState(VoteMarker newLearnedState) {
    learnedState = newLearnedState;
  }

  void raiseState(VoteMarker newState) {
    if (state == null || !VoteMarkers.covers(state, newState)) {
      state = state == null ? newState : VoteMarkers.merge(state, newState);
      writeToFastestQuorum();
    }
  }

  /** A holder that votes do not wait for gets only the periodic refresh. */
  void setNeedsFallbackMarkers(boolean isNeeded) {
    needsFallbackMarkers = isNeeded;
    writeToFastestQuorum();
  }

  boolean hasAcknowledged(int peerId, VoteMarker marker) {
    VoteMarker acknowledged = Objects.requireNonNull(peers.get(peerId)).acknowledged;
    return acknowledged != null && VoteMarkers.covers(acknowledged, marker);
  }

  boolean isAnswering(int peerId) {
    return lastResponses.containsKey(peerId)
        && !Objects.requireNonNull(peers.get(peerId)).hasFailed;
  }

  /** Returns whether the peer has answered in time for a while. */
  boolean isHealthy(int peerId) {
    Peer peer = Objects.requireNonNull(peers.get(peerId));
    long nowMs = scheduler.getMonotonicTimeMs();
    return peer.healthySinceMs <= nowMs - MIN_HEALTHY_MS
        && (peer.pendingCallTimesMs.isEmpty()
            || nowMs - peer.pendingCallTimesMs.getFirst() < HEALTHY_WRITE_MS);
  }

  void repeatWrites() {
    peers.forEach(
        (id, peer) -> {
          boolean isDue =
              peer.healthySinceMs == NEVER
                  || !hasConfirmedMarker(id)
                  || (isWrittenAtEachTick(id) && !Objects.equals(peer.sent, state))
                  || scheduler.getMonotonicTimeMs() - peer.lastCallTimeMs >= REFRESH_INTERVAL_MS;
          if (isDue && peer.pendingCallTimesMs.isEmpty()) {
            writeState(id, peer);
          }
        });
  }

  /** Returns whether the holder's marker counts in every later epoch too. */
  private boolean hasConfirmedMarker(int peerId) {
    return VoteMarkers.isConfirmed(
        lastResponses.getOrDefault(peerId, OptionalMarker.getDefaultInstance()), Long.MAX_VALUE);
  }

  private boolean isAwaited(int peerId) {
    return isWrittenAtEachTick(peerId) || foreignMemberPeerIds.contains(peerId);
  }

  /** The foreign members have too many peers for that, so the slower ones get only the refresh. */
  private boolean isWrittenAtEachTick(int peerId) {
    return needsFallbackMarkers
        || (quorums.requiresForeignMarkers() && quorums.foreignPeers().peerIds().contains(peerId))
        || quorums.ownPeers().peerIds().contains(peerId);
  }

  /** Writes to all awaited holders during a suspension, or if those that answer are no quorum. */
  private void writeToFastestQuorum() {
    VoteMarker latest = state;
    if (latest == null
        || (!needsFallbackMarkers && quorums.hasWriteQuorum(id -> hasAcknowledged(id, latest)))) {
      cancelRanking();
      return;
    }
    long nowMs = scheduler.getMonotonicTimeMs();
    List<Integer> ranking =
        peers.entrySet().stream()
            .filter(entry -> isAwaited(entry.getKey()) && !entry.getValue().hasFailed)
            .sorted(Comparator.comparingDouble(entry -> entry.getValue().estimateResponseMs(nowMs)))
            .map(Map.Entry::getKey)
            .toList();
    List<Integer> selectedIds = needsFallbackMarkers ? ranking : selectWriteQuorum(ranking);
    for (int peerId : selectedIds) {
      Peer peer = Objects.requireNonNull(peers.get(peerId));
      if (!latest.equals(peer.sent)) {
        writeState(peerId, peer);
      }
    }
    if (selectedIds.size() < ranking.size() && rankingTimer == null) {
      rankingTimer = scheduler.schedule(RANKING_INTERVAL_MS, this::repeatRanking);
    }
  }

  /** Omits each holder of {@code ranking} that a write quorum can spare, the slowest first. */
  private List<Integer> selectWriteQuorum(List<Integer> ranking) {
    Set<Integer> selectedIds = new HashSet<>(ranking);
    for (int peerId : ranking.reversed()) {
      selectedIds.remove(peerId);
      if (!quorums.hasWriteQuorum(selectedIds::contains)) {
        selectedIds.add(peerId);
      }
    }
    return ranking.stream().filter(selectedIds::contains).toList();
  }

  private void repeatRanking() {
    rankingTimer = null;
    writeToFastestQuorum();
  }

  private void cancelRanking() {
    if (rankingTimer != null) {
      rankingTimer.cancel();
      rankingTimer = null;
    }
  }

  private void writeState(int peerId, Peer peer) {
    VoteMarker written = state;
    if (written != null && peer.pendingCallTimesMs.size() < MAX_CALLS_PER_PEER) {
      long callTimeMs = scheduler.getMonotonicTimeMs();
      peer.pendingCallTimesMs.add(callTimeMs);
      peer.lastCallTimeMs = callTimeMs;
      OptionalMarker.Builder request = OptionalMarker.newBuilder();
      // The refresh of an orderer that has a marker only checks for its loss, and costs no fsync.
      if (isAwaited(peerId)
          || !quorums.otherOrdererIds().contains(peerId)
          || !hasConfirmedMarker(peerId)) {
        peer.sent = written;
        request.setMarker(written).setInitialMarker(learnedState);
      }
      client.exchangeMarker(
          peerId,
          request.build(),
          response ->
              finishWrite(peerId, callTimeMs, request.hasMarker() ? written : null, response));
    }
  }

  private void finishWrite(
      int peerId,
      long callTimeMs,
      @Nullable VoteMarker written,
      @Nullable OptionalMarker response) {
    Peer peer = Objects.requireNonNull(peers.get(peerId));
    long nowMs = scheduler.getMonotonicTimeMs();
    peer.pendingCallTimesMs.remove(callTimeMs);
    peer.hasFailed = response == null;
    boolean isSlow = nowMs - callTimeMs >= HEALTHY_WRITE_MS;
    peer.healthySinceMs = (peer.hasFailed || isSlow) ? NEVER : Math.min(peer.healthySinceMs, nowMs);
    if (response != null) {
      lastResponses.put(peerId, response);
      peer.meanResponseMs += RESPONSE_TIME_WEIGHT * (nowMs - callTimeMs - peer.meanResponseMs);
      if (isAwaited(peerId)) {
        metrics.recordStage(OrdererMetrics.Stage.MARKER, nowMs - callTimeMs);
      }
      if (written != null && !hasAcknowledged(peerId, written)) {
        peer.acknowledged = written;
      }
      onAcknowledged.run();
    }
    writeToFastestQuorum();
  }
}
