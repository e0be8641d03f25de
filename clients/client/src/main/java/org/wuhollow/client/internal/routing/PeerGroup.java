package org.wuhollow.client.internal.routing;

import java.util.Collection;
import java.util.Comparator;
import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.admission.GradientLimit;
import org.wuhollow.client.internal.admission.OverloadThrottle;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/**
 * The peers of one organization, by ascending node ID. Every client uses that order, so claims on
 * hot keys meet at one peer and few peers sign Merkle roots.
 */
public final class PeerGroup {
  private static final long MIN_OUTAGE_PROBE_INTERVAL_MS = 250;
  private static final long MAX_OUTAGE_PROBE_INTERVAL_MS = 10_000;

  /**
   * From one client of each probing organization, together. A thousand a second would take the CPU
   * time that a lagging peer needs to catch up.
   */
  private static final long OUTAGE_PROBES_PER_SECOND = 60;

  private static final long PREFERENCE_DURATION_MS = 10_000;
  private static final long MIN_TOLERANCE_MS = 100;
  private static final int MIN_REQUESTS_BEFORE_SECOND_CONNECTION = 256;
  private static final double MAX_REFUSED_FRACTION = 0.1;
  private static final long REFUSAL_MEMORY_MS = 10_000;
  public static final long MAX_DEFERRED_AGE_MS = 10_000;

  private final EventLoop loop;
  private final String name;
  private final List<Peer> peers;
  private final NodeSelector<Peer> selector;
  private final Consumer<Peer> prober;
  private final long maxOutageProbeIntervalMs;
  private final DebitRouter debitRouter;
  private final HedgeBudget hedgeBudget = new HedgeBudget();
  private final LatencyEstimator endorsementLatency = new LatencyEstimator();
  private final GradientLimit endorsementLimit;
  private final QueueReport endorsementQueue = new QueueReport();
  private final QueueReport validationQueue = new QueueReport();
  private final OverloadThrottle throttle;
  private final DecayingRate proposalRate = new DecayingRate(REFUSAL_MEMORY_MS);
  private final DecayingRate refusalRate = new DecayingRate(REFUSAL_MEMORY_MS);
  private long requestsBeforeSecondConnection;
  private long outageProbeTimeMs;
  private long preferenceEndMs;
  private long stallRecoveryEndMs;
  private long awaitedResultBytes;
  private boolean hasExactReaders;

  PeerGroup(
      EventLoop loop,
      String name,
      List<Peer> peers,
      int clientMemberId,
      int probingOrganizationCount,
      long rootWindowMs,
      RandomGenerator random,
      Consumer<Peer> prober) {
    this.loop = loop;
    this.name = name;
    this.peers = peers;
    // The wait for a root is no sign of a queue.
    this.selector = new NodeSelector<>(peers, Math.max(MIN_TOLERANCE_MS, 2 * rootWindowMs), random);
    this.prober = prober;
    this.maxOutageProbeIntervalMs =
        Math.clamp(
            1_000L * probingOrganizationCount / OUTAGE_PROBES_PER_SECOND,
            MIN_OUTAGE_PROBE_INTERVAL_MS,
            MAX_OUTAGE_PROBE_INTERVAL_MS);
    this.debitRouter = new DebitRouter(loop, selector, clientMemberId, prober);
    this.endorsementLimit = new GradientLimit(loop, this::getEndorsementQueueMs);
    this.throttle = new OverloadThrottle(random);
    this.requestsBeforeSecondConnection =
        MIN_REQUESTS_BEFORE_SECOND_CONNECTION
            + random.nextLong(MIN_REQUESTS_BEFORE_SECOND_CONNECTION);
  }

  public String getName() {
    return name;
  }

  /** Returns the site of the first peer, or "" if there is no peer. */
  public String getSite() {
    return peers.isEmpty() ? "" : peers.getFirst().getDefinition().getSite();
  }

  public LatencyEstimator getEndorsementLatency() {
    return endorsementLatency;
  }

  /** Returns the limit on the proposals that a client of another organization has open here. */
  public GradientLimit getEndorsementLimit() {
    return endorsementLimit;
  }

  /** Returns the memory of the results that wait for this organization's endorsement. */
  public long getAwaitedResultBytes() {
    return awaitedResultBytes;
  }

  public void addAwaitedResultBytes(long byteCount) {
    awaitedResultBytes += byteCount;
  }

  /** Returns the time that the peers report for their queues of requests and of blocks. */
  long getReportedQueueMs() {
    return getEndorsementQueueMs() + validationQueue.getQueueTimeMs(loop.getTimeMs());
  }

  /** A peer that refuses requests reports no time for its full queue. */
  private long getEndorsementQueueMs() {
    return Math.max(
        endorsementQueue.getQueueTimeMs(loop.getTimeMs()),
        isOverloaded() ? NodeSelector.FULL_QUEUE_MS : 0);
  }

  /** Returns false if the organization is overloaded, and the next endorsement must be refused. */
  public boolean tryStartEndorsement() {
    return throttle.tryAcquire(loop.getTimeMs());
  }

  /**
   * Makes a client refuse by itself what its collector would refuse for this organization's load.
   */
  public void recordCollectedRound(boolean isRefused) {
    if (isRefused) {
      throttle.recordRefusal(loop.getTimeMs());
    } else {
      throttle.recordAcceptance(loop.getTimeMs());
    }
  }

  public boolean isOverloaded() {
    return throttle.isOverloaded(loop.getTimeMs());
  }

  /**
   * Returns whether a call of this age waits instead of being refused as overload, because a
   * {@linkplain Peer#isInTransition transition} or the backlog of a stall is the likely cause, and
   * ends within seconds.
   */
  public boolean defersRefusal(long ageMs) {
    return ageMs < MAX_DEFERRED_AGE_MS
        && (loop.getTimeMs() < stallRecoveryEndMs || peers.stream().anyMatch(Peer::isInTransition));
  }

  /** Saturated peers pause too. Their pauses must not keep deferring the refusals of overload. */
  void startStallRecovery(long durationMs) {
    if (!isOverloaded()) {
      stallRecoveryEndMs = Math.max(stallRecoveryEndMs, loop.getTimeMs() + durationMs);
    }
  }

  /** Records that a peer has refused an endorsement for load. One such peer is no overload. */
  void recordRefusal(boolean hasOtherPeer) {
    if (!hasOtherPeer) {
      throttle.recordRefusal(loop.getTimeMs());
    } else if (selector.findMinimum(Node::getLatencyMs, List.of())
        > NodeSelector.FULL_QUEUE_MS / 2) {
      throttle.recordOverload(loop.getTimeMs());
    }
  }

  public void recordEndorsements(int proposalCount, int refusalCount) {
    proposalRate.add(proposalCount, loop.getTimeMs());
    refusalRate.add(refusalCount, loop.getTimeMs());
  }

  /** Returns whether the organization has lately refused too much to serve as a mere witness. */
  public boolean isRefusing() {
    long nowMs = loop.getTimeMs();
    // The extra proposal per second ends this state for an organization that is no longer asked.
    return refusalRate.getPerSecond(nowMs)
        > MAX_REFUSED_FRACTION * (proposalRate.getPerSecond(nowMs) + 1);
  }

  /**
   * Returns the lowest utilization of a peer that can serve, in multiples of the one at which load
   * spreads. A peer that has not been asked lately counts as idle.
   */
  public int getLoadLevel() {
    int minPercent = 100;
    for (Peer peer : peers) {
      if (!peer.breaker.isOpen()) {
        minPercent =
            Math.min(minPercent, peer.hasCurrentUtilization() ? peer.getUtilizationPercent() : 0);
      }
    }
    return (int) (minPercent / Peer.SPILLOVER_UTILIZATION_PERCENT);
  }

  /** Returns the delay that is no sign of a fault. */
  public long getToleranceMs() {
    return selector.getToleranceMs();
  }

  public boolean isMuchSlowerThan(PeerGroup other) {
    return getLatencyMs() > 2 * (other.getLatencyMs() + getToleranceMs());
  }

  private long getLatencyMs() {
    return Math.max(
        endorsementLatency.getSmoothedMs(), selector.findMinimum(Node::getLatencyMs, List.of()));
  }

  /** Returns the route of an endorsement. One that {@code needsClaims} stays at the first peer. */
  public PeerCall.Route createEndorsementRoute(boolean needsClaims, boolean allowsFailover) {
    Affinity affinity = prefersFirstPeer() ? Affinity.PREFERRED : Affinity.NONE;
    return new PeerCall.Route(
        this,
        endorsementLatency,
        0,
        needsClaims ? Affinity.PINNED : affinity,
        allowsFailover,
        /* callsInstalledContract= */ false);
  }

  /** Returns the route of an endorsement with debits that this organization reserves. */
  public PeerCall.Route createDebitRoute(int proposalCount) {
    return new PeerCall.Route(
        this,
        endorsementLatency,
        debitRouter.selectIndex(proposalCount),
        Affinity.DEBIT,
        /* allowsFailover= */ true,
        /* callsInstalledContract= */ false);
  }

  public DebitRouter getDebitRouter() {
    return debitRouter;
  }

  /** Stops spreading endorsements for a while, so that their key claims meet at the first peer. */
  public void preferFirstPeer() {
    preferenceEndMs = loop.getTimeMs() + PREFERENCE_DURATION_MS;
  }

  public boolean prefersFirstPeer() {
    return loop.getTimeMs() < preferenceEndMs;
  }

  /** Returns whether deltas must pass the first peer, so that it can give exact reads a turn. */
  public boolean hasExactReaders() {
    return hasExactReaders;
  }

  public boolean areAllPeersBehind() {
    return peers.stream().allMatch(Peer::isBehind);
  }

  void recordResponse(Peer peer, SessionResponse response) {
    if (response.hasEndorse()) {
      endorsementQueue.recordQueueTime(
          Integer.toUnsignedLong(response.getQueueTimeMs()), loop.getTimeMs());
      validationQueue.recordQueueTime(
          Integer.toUnsignedLong(response.getBacklogAgeMs()), loop.getTimeMs());
      throttle.recordAcceptance(loop.getTimeMs());
    }
    // A later peer holds the claims only while the first one is away.
    if (peer == peers.getFirst() || response.getHasExactReaders()) {
      hasExactReaders = response.getHasExactReaders();
    }
  }

  /** Returns whether some peer's breaker is closed. If none is, probes all at a bounded rate. */
  public boolean checkAvailability() {
    for (Peer peer : peers) {
      if (!peer.breaker.isOpen()) {
        return true;
      }
    }
    if (loop.getTimeMs() >= outageProbeTimeMs) {
      long outageMs =
          peers.stream()
              .mapToLong(peer -> peer.breaker.getOpenMs(loop.getTimeMs()))
              .min()
              .orElse(0);
      outageProbeTimeMs =
          loop.getTimeMs()
              + Math.clamp(outageMs / 2, MIN_OUTAGE_PROBE_INTERVAL_MS, maxOutageProbeIntervalMs);
      peers.forEach(prober);
    }
    return false;
  }

  /**
   * Selects the peer for a new request. If all breakers are open, that is the peer that was heard
   * from last. Null only if there is no peer.
   */
  @Nullable Peer selectPeer(int startIndex, Affinity affinity) {
    hedgeBudget.recordRequest();
    Peer peer = checkAvailability() ? selector.selectNode(startIndex, affinity, List.of()) : null;
    if (peer == null) {
      return peers.stream().max(Comparator.comparingLong(Peer::getLastMessageTimeMs)).orElse(null);
    }
    // A hedge over a new connection would take four round trips.
    Peer probedPeer =
        --requestsBeforeSecondConnection == 0
            ? selectFailover(List.of(peer), Affinity.PREFERRED)
            : selector.selectProbe(peer);
    if (probedPeer != null) {
      prober.accept(probedPeer);
    }
    return peer;
  }

  /** Returns the peer to ask after {@code failedPeers}, or null. */
  @Nullable Peer selectFailover(Collection<Peer> failedPeers, Affinity affinity) {
    int startIndex = affinity == Affinity.DEBIT ? debitRouter.getIndex() : 0;
    return selector.selectNode(startIndex, Affinity.PREFERRED, failedPeers);
  }

  /**
   * Returns a peer other than {@code slowPeers} whose score is under {@code maxLatencyMs}, and
   * charges the hedge budget. Null if there is no such peer or no budget.
   */
  public @Nullable Peer selectHedge(
      Collection<Peer> slowPeers, long maxLatencyMs, Affinity affinity) {
    Peer peer = selectFailover(slowPeers, affinity);
    return peer != null && peer.getLatencyMs() < maxLatencyMs && hedgeBudget.tryAcquire()
        ? peer
        : null;
  }

  public List<Peer> getPeers() {
    return peers;
  }

  /**
   * Sends {@code request} once to each other peer, and returns their count. Each gets one response.
   */
  public int sendToOthers(
      Peer excludedPeer, SessionRequest request, Consumer<SessionResponse> handler) {
    List<Peer> others = peers.stream().filter(peer -> !peer.equals(excludedPeer)).toList();
    others.forEach(peer -> peer.getConnection().send(request, handler));
    return others.size();
  }

  /** Returns the peers at the first peer's site, in the group's order. */
  public List<Peer> listPeersAtSite() {
    return peers.stream().filter(peer -> peer.getDefinition().getSite().equals(getSite())).toList();
  }

  public void probePeer(Peer peer) {
    prober.accept(peer);
  }

  public int getPeerCount() {
    return peers.size();
  }

  public int getIndex(Peer peer) {
    return peers.indexOf(peer);
  }
}
