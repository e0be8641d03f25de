package org.wuhollow.client.routing;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.runtime.EventLoop;

/**
 * The peers of one organization, by ascending node ID. Every client uses that order, so holds on
 * hot keys meet at one peer and few peers sign Merkle roots.
 */
public final class PeerGroup {
  private static final long OUTAGE_PROBE_INTERVAL_MS = 250;
  // Above any round trip between sites.
  private static final long SLOW_MARGIN_MS = 150;

  // Two probe intervals and a round trip.
  private static final long SILENCE_MS = 650;

  private static final long PIN_DURATION_MS = 10_000;

  private final EventLoop loop;
  private final String name;
  private final List<Peer> peers;
  private final Consumer<Peer> prober;
  private final LatencyEstimator endorsementLatency = new LatencyEstimator();
  private final LoadSpreader spreader;
  private long outageProbeTimeMs;
  private long pinnedUntilMs;

  PeerGroup(EventLoop loop, String name, List<Peer> peers, Consumer<Peer> prober) {
    this.loop = loop;
    this.name = name;
    this.peers = peers;
    this.prober = prober;
    this.spreader = new LoadSpreader(peers.size());
  }

  public String getName() {
    return name;
  }

  public LatencyEstimator getEndorsementLatency() {
    return endorsementLatency;
  }

  public boolean isMuchSlowerThan(PeerGroup other) {
    return endorsementLatency.getSmoothedMs()
        > SLOW_MARGIN_MS + 2 * other.endorsementLatency.getSmoothedMs();
  }

  /** Returns the route of an endorsement. One that {@code needsClaims} starts at the first peer. */
  public PeerCall.Route createEndorsementRoute(boolean needsClaims, boolean allowsFailover) {
    boolean isPinned = needsClaims || loop.getTimeMs() < pinnedUntilMs;
    return new PeerCall.Route(
        this, endorsementLatency, isPinned ? 0 : spreader.selectIndex(), allowsFailover);
  }

  /** Sends all endorsements to the first peer for a while. */
  public void pinFirstPeer() {
    pinnedUntilMs = loop.getTimeMs() + PIN_DURATION_MS;
  }

  void recordLoad(Peer peer, int loadPercent) {
    spreader.recordLoad(peers.indexOf(peer), loadPercent);
  }

  /** Returns the site of the most preferred peer, or "" if there is no peer. */
  public String getSite() {
    return peers.isEmpty() ? "" : peers.getFirst().getDefinition().getSite();
  }

  /** Returns whether some peer is not suspended. If none is, probes them all at a bounded rate. */
  public boolean checkAvailability() {
    for (Peer peer : peers) {
      if (!peer.isSuspended()) {
        return true;
      }
    }
    if (loop.getTimeMs() >= outageProbeTimeMs) {
      outageProbeTimeMs = loop.getTimeMs() + OUTAGE_PROBE_INTERVAL_MS;
      peers.forEach(prober);
    }
    return false;
  }

  /** Returns whether no peer has sent anything lately. An overloaded peer still answers. */
  public boolean isSilent() {
    long sinceMs = loop.getTimeMs() - SILENCE_MS;
    return peers.stream().allMatch(peer -> peer.getLastMessageTimeMs() < sinceMs);
  }

  /** Returns the first healthy peer from {@code startIndex} on, and probes those that it skips. */
  @Nullable Peer selectHealthyPeer(int startIndex, Collection<Peer> excludedPeers) {
    for (int offset = 0; offset < peers.size(); offset++) {
      Peer peer = peers.get(Math.floorMod((long) startIndex + offset, peers.size()));
      if (peer.getHealth().tryStartProbe(loop.getTimeMs())) {
        prober.accept(peer);
      }
      if (!peer.isSuspended() && !excludedPeers.contains(peer)) {
        return peer;
      }
    }
    return null;
  }

  /**
   * Falls back on the suspended peer that was heard from last, which is slow rather than dead. Null
   * only if there is no peer.
   */
  @Nullable Peer selectPeer(int startIndex) {
    return checkAvailability()
        ? selectHealthyPeer(startIndex, List.of())
        : peers.stream().max(Comparator.comparingLong(Peer::getLastMessageTimeMs)).orElse(null);
  }
}
