package org.wuhollow.client.internal.submission;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.function.IntConsumer;
import java.util.random.RandomGenerator;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.core.rate.DecayingRate;
import org.wuhollow.protocol.SessionResponse;

/**
 * Decides whether a client sends its operations through a collector, and through which. It does so
 * while it is small and a peer of its organization advises it, which takes many clients.
 */
final class CollectorRouter implements Peer.Listener {
  // A faster client has 20 operations in each of its own bundles.
  private static final double MAX_OPERATIONS_PER_SECOND = 1_000;
  private static final double RATE_TIME_CONSTANT_MS = 2_000;

  private final RoundContext context;
  private final Topology topology;
  private final BundleSubmitter submitter;
  private final IntConsumer creditConsumer;
  private final RandomGenerator random;
  private final DecayingRate operationRate = new DecayingRate(RATE_TIME_CONSTANT_MS);
  private final Map<Peer, CollectorConnection> connections = new LinkedHashMap<>();
  private final Set<Peer> advisingPeers = new HashSet<>();
  // From 0 to 1. Divides the organization's clients among its collectors.
  private double rank = -1;
  private int collectorPercent;
  private long windowMs;
  private @Nullable CollectorConnection current;

  /** {@code creditConsumer} gets 0 when the client stops using collectors. */
  CollectorRouter(
      RoundContext context,
      BundleSubmitter submitter,
      RandomGenerator random,
      IntConsumer creditConsumer) {
    this.context = context;
    this.topology = context.topology();
    this.submitter = submitter;
    this.creditConsumer = creditConsumer;
    this.random = random;
  }

  void recordOperation() {
    operationRate.add(1, topology.getLoop().getTimeMs());
  }

  boolean isInUse() {
    return current != null;
  }

  long getWindowMs() {
    return windowMs;
  }

  /** Returns null for the direct path. */
  @Nullable CollectorConnection selectCollector() {
    boolean isAdvised =
        !advisingPeers.isEmpty()
            && operationRate.getPerSecond(topology.getLoop().getTimeMs())
                < MAX_OPERATIONS_PER_SECOND;
    CollectorConnection previous = current;
    current = isAdvised ? findCollector() : null;
    if (current == null && previous != null) {
      creditConsumer.accept(0);
    }
    return current;
  }

  /** The first peer, to which every client is connected, stands in until a later one is warm. */
  private @Nullable CollectorConnection findCollector() {
    List<CollectorConnection> candidates = listCandidates();
    if (candidates.isEmpty()) {
      return null;
    }
    getConnection(topology.getOwnGroup().getPeers().getFirst()).warmUp();
    for (CollectorConnection candidate : candidates) {
      if (candidate.isWarm()) {
        return candidate;
      }
      candidate.warmUp();
      if (candidate.isStarting()) {
        break;
      }
    }
    return Stream.concat(
            candidates.stream().filter(CollectorConnection::isWarm),
            candidates.stream().filter(CollectorConnection::isUsable))
        .findFirst()
        .orElse(null);
  }

  /**
   * The last peers come first, since clients send endorsements to the first ones. Those at another
   * site than the first peer would add two round trips to each operation.
   */
  private List<CollectorConnection> listCandidates() {
    PeerGroup group = topology.getOwnGroup();
    List<Peer> nearPeers = group.listPeersAtSite();
    if (nearPeers.isEmpty()) {
      return List.of();
    }
    List<Peer> peers = new ArrayList<>(nearPeers.reversed());
    Peer firstPeer = peers.removeLast();
    if (rank < 0) {
      rank = random.nextDouble();
    }
    double collectorCount = Math.min(peers.size(), collectorPercent / 100.0);
    Collections.rotate(peers, -(int) (rank * collectorCount));
    peers.add(firstPeer);

    group.getPeers().reversed().stream()
        .filter(peer -> !nearPeers.contains(peer))
        .forEach(peers::add);
    return peers.stream().map(this::getConnection).toList();
  }

  private CollectorConnection getConnection(Peer peer) {
    return connections.computeIfAbsent(
        peer, unused -> new CollectorConnection(peer, context, submitter));
  }

  @Override
  public void onMessage(Peer peer, SessionResponse response) {
    if (response.getLoad().getCollectorPercent() > 0) {
      collectorPercent = response.getLoad().getCollectorPercent();
      advisingPeers.add(peer);
    } else if (response.hasLoad()) {
      advisingPeers.remove(peer);
    }
    CollectorConnection connection = connections.get(peer);
    if (connection == null) {
      return;
    }
    if (response.hasCollector()) {
      connection.handleUpdate(response);
      if (connection.equals(current)) {
        windowMs = response.getCollector().getWindowMs();
        creditConsumer.accept(response.getCollector().getCredit());
      }
    } else if (response.getRequestId() == 0 && response.hasFailure()) {
      connection.handleFailure(response.getFailure().getMessage());
    }
  }

  @Override
  public void onDisconnect(Peer peer) {
    CollectorConnection connection = connections.get(peer);
    if (connection != null) {
      connection.handleFailure("the connection was lost");
    }
    if (!topology.getOwnGroup().getPeers().contains(peer)) {
      connections.remove(peer);
      advisingPeers.remove(peer);
    }
  }
}
