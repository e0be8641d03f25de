package org.wuhollow.client.routing;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.Objects;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.runtime.EventLoop;
import org.wuhollow.protocol.SessionResponse;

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

  private static final long PREFERENCE_DURATION_MS = 10_000;
  private static final long MIN_BUSY_DELAY_MS = 100;
  // From this wait on, a request opens a connection itself.
  private static final long HANDSHAKE_COST_MS = 500;
  private static final long DELAY_PROBE_INTERVAL_MS = 200;

  private final EventLoop loop;
  private final String name;
  private final List<Peer> peers;
  private final Consumer<Peer> prober;
  private final LatencyEstimator endorsementLatency = new LatencyEstimator();
  private final LoadSpreader spreader;
  private final HandshakePacer handshakePacer;
  private final long maxPromptDelayMs;
  private long outageProbeTimeMs;
  private long preferenceEndMs;
  private boolean hasExactReaders;

  PeerGroup(
      EventLoop loop,
      String name,
      List<Peer> peers,
      long rootWindowMs,
      HandshakePacer handshakePacer,
      Consumer<Peer> prober) {
    // The wait for a root is no sign of a queue, and each further endorser adds roots.
    this.maxPromptDelayMs = Math.max(MIN_BUSY_DELAY_MS, 2 * rootWindowMs);
    this.loop = loop;
    this.name = name;
    this.peers = peers;
    this.handshakePacer = handshakePacer;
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
    return isSilent()
        || endorsementLatency.getSmoothedMs()
            > SLOW_MARGIN_MS + 2 * other.endorsementLatency.getSmoothedMs();
  }

  /** Returns the route of an endorsement. One that {@code needsClaims} starts at the first peer. */
  public PeerCall.Route createEndorsementRoute(boolean needsClaims, boolean allowsFailover) {
    Affinity affinity = Affinity.NONE;
    if (needsClaims) {
      affinity = Affinity.PINNED;
    } else if (prefersFirstPeer()) {
      affinity = Affinity.PREFERRED;
    }
    connectStandby();
    return new PeerCall.Route(
        this,
        endorsementLatency,
        affinity == Affinity.NONE ? selectEndorserIndex() : 0,
        affinity,
        allowsFailover,
        /* callsInstalledContract= */ false);
  }

  private int selectEndorserIndex() {
    int index = spreader.selectIndex();
    if (index > 0 && isUnconnected(peers.get(index))) {
      requestConnection(peers.get(index));
      return index - 1;
    }
    return peers.isEmpty() || peers.get(index).getSlowStart().admitRequest(loop.getTimeMs())
        ? index
        : index + 1;
  }

  /** A hedge over a new connection would take four round trips. */
  private void connectStandby() {
    int connectedCount = 0;
    for (Peer peer : peers) {
      connectedCount += peer.isConnected() && !peer.isSuspended() ? 1 : 0;
    }
    Peer standby = connectedCount == 1 ? findUnconnectedPeer(List.of()) : null;
    if (standby != null && handshakePacer.tryStartStandbyHandshake(loop.getTimeMs())) {
      prober.accept(standby);
    }
  }

  private void requestConnection(Peer peer) {
    if (handshakePacer.tryStartHandshake()) {
      prober.accept(peer);
    }
  }

  /** Stops spreading endorsements for a while, so that their key claims meet at the first peer. */
  public void preferFirstPeer() {
    preferenceEndMs = loop.getTimeMs() + PREFERENCE_DURATION_MS;
  }

  public boolean prefersFirstPeer() {
    return loop.getTimeMs() < preferenceEndMs;
  }

  /** Returns the wait above which a peer counts as busy. */
  public long getMaxPromptDelayMs() {
    return maxPromptDelayMs;
  }

  /** Returns whether deltas must pass the first peer, so that it can give exact reads a turn. */
  public boolean hasExactReaders() {
    return hasExactReaders;
  }

  void recordResponse(Peer peer, SessionResponse response) {
    int index = peers.indexOf(peer);
    spreader.recordLoad(index, response.getUtilizationPercent(), hasExactReaders, loop.getTimeMs());
    // A later peer holds the claims only while the first one is away.
    if (index == 0 || response.getHasExactReaders()) {
      hasExactReaders = response.getHasExactReaders();
    }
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

  /**
   * Returns whether requests wait while no peer sends anything. An overloaded peer still answers.
   */
  public boolean isSilent() {
    long sinceMs = loop.getTimeMs() - SILENCE_MS;
    return peers.stream().allMatch(peer -> peer.getLastMessageTimeMs() < sinceMs)
        && peers.stream().anyMatch(peer -> peer.getOldestRequestAgeMs() >= SILENCE_MS);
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
  @Nullable Peer selectPeer(int startIndex, Affinity affinity) {
    if (!checkAvailability()) {
      return peers.stream().max(Comparator.comparingLong(Peer::getLastMessageTimeMs)).orElse(null);
    }
    Peer peer = selectHealthyPeer(startIndex, List.of());
    if (peer == null || affinity == Affinity.PINNED || isPrompt(peer)) {
      return peer;
    }
    Peer replacement = replaceBusyPeer(peer);
    return affinity == Affinity.NONE || isPrompt(replacement) ? replacement : peer;
  }

  public boolean hasPromptPeer() {
    return findPromptPeer(List.of()) != null;
  }

  /** Returns a healthy peer at which requests hardly wait, else an unconnected one, or null. */
  @Nullable Peer findPromptPeer(Collection<Peer> excludedPeers) {
    Peer peer = findConnectedPromptPeer(excludedPeers);
    return peer != null ? peer : findUnconnectedPeer(excludedPeers);
  }

  @Nullable Peer findConnectedPromptPeer(Collection<Peer> excludedPeers) {
    Peer peer = findFastestPeer(excludedPeers);
    return peer != null && isPrompt(peer) ? peer : null;
  }

  /** Returns the index of a connected peer without a queue, other than {@code peer}, or -1. */
  public int findAlternativeIndex(Peer peer) {
    Peer alternative = findConnectedPromptPeer(List.of(peer));
    return alternative == null ? -1 : peers.indexOf(alternative);
  }

  private boolean isPrompt(Peer peer) {
    return peer.getDelayMs() <= maxPromptDelayMs;
  }

  private static boolean isUnconnected(Peer peer) {
    return !peer.isConnected() && !peer.isSuspended();
  }

  private @Nullable Peer findUnconnectedPeer(Collection<Peer> excludedPeers) {
    for (Peer peer : peers) {
      if (isUnconnected(peer) && !excludedPeers.contains(peer)) {
        return peer;
      }
    }
    return null;
  }

  private Peer replaceBusyPeer(Peer busyPeer) {
    // A peer that gets no requests would keep its last delay.
    long staleTimeMs = loop.getTimeMs() - DELAY_PROBE_INTERVAL_MS;
    for (Peer peer : peers) {
      if (!peer.isSuspended() && !isPrompt(peer) && peer.getLastMessageTimeMs() < staleTimeMs) {
        prober.accept(peer);
      }
    }
    Peer fastestPeer = Objects.requireNonNullElse(findFastestPeer(List.of()), busyPeer);
    Peer unconnectedPeer = findUnconnectedPeer(List.of());
    if (unconnectedPeer != null
        && (!isPrompt(fastestPeer) || spreader.isRelay(peers.indexOf(fastestPeer)))) {
      if (fastestPeer.getDelayMs() >= HANDSHAKE_COST_MS) {
        return unconnectedPeer;
      }
      requestConnection(unconnectedPeer);
    }
    return fastestPeer;
  }

  private @Nullable Peer findFastestPeer(Collection<Peer> excludedPeers) {
    Peer fastestPeer = null;
    long minDelayMs = Long.MAX_VALUE;
    for (int index = 0; index < peers.size(); index++) {
      Peer peer = peers.get(index);
      // A queue at the relay would also delay the blocks of other peers.
      long delayMs =
          spreader.isRelay(index) ? maxPromptDelayMs + 4 * peer.getDelayMs() : peer.getDelayMs();
      if (delayMs < minDelayMs
          && peer.isConnected()
          && !peer.isSuspended()
          && !excludedPeers.contains(peer)) {
        fastestPeer = peer;
        minDelayMs = delayMs;
      }
    }
    return fastestPeer;
  }
}
