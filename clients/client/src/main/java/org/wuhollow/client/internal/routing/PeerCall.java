package org.wuhollow.client.internal.routing;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.internal.connection.PeerConnection;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/**
 * One request to an organization. It fails over from a peer that fails, is hedged to a faster peer
 * when one is slow or overloaded, and ends with the first valid response.
 */
public final class PeerCall {
  private static final long MIN_HEDGE_DELAY_MS = 250;
  private static final long MAX_HEDGE_DELAY_MS = 2_000;
  private static final long OVERLOAD_CHECK_INTERVAL_MS = 125;
  // The first request to a peer takes four round trips. Counts from the start of the call.
  private static final long HANDSHAKE_HEDGE_DELAY_MS = 750;
  private static final long PING_INTERVAL_MS = 125;
  private static final long MAX_SILENCE_MS = 2_500;

  /** Gets one call of onSuccess or onFailure, unless the call is cancelled. */
  public interface Listener {
    /** A response that is not valid counts as a failure of its peer. */
    default boolean isValid(Peer peer, SessionResponse response) {
      return true;
    }

    /** Receives early results. The call stays open, and can still fail or be rerouted. */
    default void onPartialResponse(Peer peer, SessionResponse response) {}

    void onSuccess(Peer peer, SessionResponse response);

    /** The failure is that of the last peer, and its message names that peer. */
    void onFailure(Failure failure);

    /** A hedge delay has passed without a response, or a shorter time at an overloaded group. */
    default void onSlow() {}

    /**
     * Replaces onFailure on a route without failover, if another peer should get a new request.
     *
     * @param peerIndex the index of that peer in its group
     */
    default void onReroute(Failure failure, int peerIndex) {
      onFailure(failure);
    }
  }

  /**
   * Which peers to ask.
   *
   * @param latency the history of this kind of request, which sets the hedge delay
   * @param startIndex where to start in the group's order; taken modulo the peer count
   * @param allowsFailover false confines the request to one peer
   * @param callsInstalledContract true if the latency depends on the contract more than on the peer
   */
  public record Route(
      PeerGroup group,
      LatencyEstimator latency,
      int startIndex,
      Affinity affinity,
      boolean allowsFailover,
      boolean callsInstalledContract) {

    public Route(PeerGroup group, LatencyEstimator latency, int startIndex) {
      this(group, latency, startIndex, Affinity.PREFERRED, true, false);
    }

    public Route withInstalledContract(boolean isInstalled) {
      return new Route(group, latency, startIndex, affinity, allowsFailover, isInstalled);
    }

    public Route withStartIndex(int index) {
      return new Route(group, latency, index, affinity, allowsFailover, callsInstalledContract);
    }
  }

  private final EventLoop loop;
  private final Route route;
  private final SessionRequest request;
  private final Listener listener;
  private final long startTimeMs;
  private final List<Peer> askedPeers = new ArrayList<>(2);
  private final List<Peer> awaitedPeers = new ArrayList<>(2);
  private EventLoop.Timer hedgeTimer = EventLoop.Timer.NONE;
  private long lastSendTimeMs;
  private long hedgeDelayMs;
  private long hedgeTimeMs;

  /** Of the last request. Null once its latency says more of the contract than of the peer. */
  private NodeScore.@Nullable Measurement measurement;

  private boolean isDone;

  private PeerCall(EventLoop loop, Route route, SessionRequest request, Listener listener) {
    this.loop = loop;
    this.route = route;
    this.request = request;
    this.listener = listener;
    this.startTimeMs = loop.getTimeMs();
  }

  /** Never calls {@code listener} before it returns. */
  public static PeerCall start(
      EventLoop loop, Route route, SessionRequest request, Listener listener) {
    PeerCall call = new PeerCall(loop, route, request, listener);
    Peer peer = route.group().selectPeer(route.startIndex(), route.affinity());
    if (peer == null) {
      loop.execute(() -> call.fail(createUnavailable("the configuration lists no peer of it")));
    } else {
      call.sendTo(peer);
    }
    return call;
  }

  public void cancel() {
    isDone = true;
    hedgeTimer.cancel();
  }

  /** Returns "" if the organization has no peer. */
  public String getFirstPeerName() {
    return askedPeers.isEmpty() ? "" : askedPeers.getFirst().getDefinition().getName();
  }

  public int getHedgeCount() {
    return Math.max(0, askedPeers.size() - 1);
  }

  private void sendTo(Peer peer) {
    askedPeers.add(peer);
    awaitedPeers.add(peer);
    long sendTimeMs = loop.getTimeMs();
    lastSendTimeMs = sendTimeMs;
    measurement = peer.sendMeasured(request, response -> onResponse(peer, sendTimeMs, response));
    LatencyEstimator latency = route.latency();
    hedgeDelayMs = Math.clamp(latency.getUpperBoundMs(), MIN_HEDGE_DELAY_MS, MAX_HEDGE_DELAY_MS);
    hedgeTimeMs =
        latency.hasSample() && peer.score.hasSample()
            ? sendTimeMs + hedgeDelayMs
            : Math.max(sendTimeMs + hedgeDelayMs, startTimeMs + HANDSHAKE_HEDGE_DELAY_MS);
    scheduleCheck();
  }

  /** Overload can begin before the hedge is due, and the listener must then learn of the wait. */
  private void scheduleCheck() {
    long intervalMs =
        route.group().isOverloaded() ? OVERLOAD_CHECK_INTERVAL_MS : MIN_HEDGE_DELAY_MS;
    if (route.callsInstalledContract()) {
      intervalMs = Math.min(intervalMs, PING_INTERVAL_MS);
    }
    scheduleHedge(Math.min(intervalMs, hedgeTimeMs - loop.getTimeMs()));
  }

  private void scheduleHedge(long delayMs) {
    hedgeTimer.cancel();
    hedgeTimer = loop.schedule(delayMs, this::onHedgeDelay);
  }

  private void onHedgeDelay() {
    Peer slowPeer = awaitedPeers.getLast();
    long nowMs = loop.getTimeMs();
    if (route.callsInstalledContract()) {
      postponeHedgeUntilSilence(slowPeer, nowMs);
    }
    if (nowMs < hedgeTimeMs) {
      scheduleCheck();
      if (route.group().isOverloaded()) {
        listener.onSlow();
      }
      return;
    }
    hedgeTimeMs = nowMs + MIN_HEDGE_DELAY_MS;
    scheduleCheck();
    // A peer that failed earlier, for example while it was behind, can have recovered by now.
    Peer nextPeer =
        route.group().selectHedge(awaitedPeers, (nowMs - startTimeMs) / 2, route.affinity());
    if (nextPeer != null) {
      continueAt(nextPeer, addPeerName(slowPeer, createUnavailable("no response yet")));
    } else {
      probeFailedPeers();
    }
    if (!isDone && (nextPeer == null || askedPeers.size() > 2 || route.group().isOverloaded())) {
      listener.onSlow();
    }
  }

  /**
   * Probes otherwise accompany new requests. A caller that waits for this one sends none, and would
   * learn that a peer has returned only once the silent peer's connection times out.
   */
  private void probeFailedPeers() {
    for (Peer peer : route.group().getPeers()) {
      if (peer.breaker.isOpen() && peer.tryStartProbe()) {
        peer.sendProbe(request.getMinHeight(), Long.MAX_VALUE);
      }
    }
  }

  /**
   * An installed contract can run for seconds, and would be as slow at any other peer. So its call
   * moves only from a peer that is silent despite pings. The connection's timeout bounds the wait.
   */
  private void postponeHedgeUntilSilence(Peer peer, long nowMs) {
    long aliveMs = peer.getLastMessageTimeMs() - lastSendTimeMs;
    if (aliveMs > 0) {
      // Moving a call wastes its time so far, so an older one tolerates a longer silence.
      long silenceMs = Math.clamp(aliveMs, hedgeDelayMs + PING_INTERVAL_MS, MAX_SILENCE_MS);
      hedgeTimeMs = Math.max(hedgeTimeMs, peer.getLastMessageTimeMs() + silenceMs);
    }
    peer.sendPing();
    if (measurement == null && nowMs >= hedgeTimeMs) {
      peer.recordFailure();
    } else if (measurement != null
        && aliveMs > 0
        && nowMs - lastSendTimeMs >= hedgeDelayMs
        && !route.group().isOverloaded()) {
      // Other contracts' requests must not avoid this peer.
      measurement.discard();
      measurement = null;
    }
  }

  private void onResponse(Peer peer, long sendTimeMs, SessionResponse response) {
    if (PeerConnection.isPartialResponse(request, response)) {
      if (!isDone) {
        listener.onPartialResponse(peer, response);
      }
      return;
    }
    awaitedPeers.remove(peer);
    if (isDone) {
      return;
    }
    if (response.hasFailure()) {
      onPeerFailure(peer, response.getFailure());
    } else if (!listener.isValid(peer, response)) {
      onPeerFailure(peer, createUnavailable("the response is malformed or wrongly signed"));
    } else {
      cancel();
      peer.breaker.recordSuccess(sendTimeMs, loop.getTimeMs());
      route.group().recordResponse(peer, response);
      if (measurement != null) {
        route.latency().recordSample(loop.getTimeMs() - sendTimeMs);
      }
      listener.onSuccess(peer, response);
    }
  }

  private void onPeerFailure(Peer peer, Failure failure) {
    PeerGroup group = route.group();
    boolean isOverload = failure.getCode() == Failure.Code.OVERLOADED;
    // An open breaker would move all load to the other peers, and overload them in turn.
    if (!isOverload) {
      peer.recordFailure();
    }
    Peer nextPeer = group.selectFailover(askedPeers, route.affinity());
    // A reroute signs the proposals again, which a client in overload has no CPU time for.
    long maxLatencyMs =
        route.allowsFailover() || !group.isOverloaded() ? NodeSelector.FULL_QUEUE_MS : 0;
    if (isOverload && nextPeer != null && nextPeer.getLatencyMs() >= maxLatencyMs) {
      nextPeer = null;
    }
    if (request.hasEndorse() && (isOverload || group.areAllPeersBehind())) {
      group.recordRefusal(nextPeer != null || !awaitedPeers.isEmpty());
    }
    if (nextPeer != null) {
      continueAt(nextPeer, addPeerName(peer, failure));
    } else if (awaitedPeers.isEmpty()) {
      fail(addPeerName(peer, failure));
    }
  }

  private void continueAt(Peer nextPeer, Failure cause) {
    if (route.allowsFailover()) {
      sendTo(nextPeer);
    } else {
      cancel();
      listener.onReroute(cause, route.group().getIndex(nextPeer));
    }
  }

  private void fail(Failure failure) {
    if (!isDone) {
      cancel();
      listener.onFailure(failure);
    }
  }

  private static Failure addPeerName(Peer peer, Failure failure) {
    String message = "peer " + peer.getDefinition().getName() + ": " + failure.getMessage();
    return failure.toBuilder().setMessage(message).build();
  }

  private static Failure createUnavailable(String message) {
    return Failure.newBuilder().setCode(Failure.Code.UNAVAILABLE).setMessage(message).build();
  }
}
