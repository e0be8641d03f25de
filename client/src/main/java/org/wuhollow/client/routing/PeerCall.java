package org.wuhollow.client.routing;

import java.util.ArrayList;
import java.util.Collection;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.runtime.EventLoop;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/**
 * One request to an organization. It goes to the next healthy peer when a peer fails or is slow,
 * and the first valid response wins. Such peers are suspended, so when all are slow, hedging stops
 * and adds no load. A request that only waits in the queue of a working peer is copied only to a
 * peer without a queue.
 */
public final class PeerCall {
  private static final long MIN_HEDGE_DELAY_MS = 250;
  private static final long MAX_HEDGE_DELAY_MS = 2_000;
  // The first request to a peer takes four round trips. Counts from the start of the call.
  private static final long HANDSHAKE_HEDGE_DELAY_MS = 750;
  // A call of an installed contract is slow by its own doing as long as the peer answers pings.
  // The connection's request timeout bounds that wait.
  private static final long PING_INTERVAL_MS = 1_000;
  private static final long MAX_SILENCE_MS = 2_500;

  /** Gets one call of onSuccess or onFailure, unless the call is cancelled. */
  public interface Listener {
    /** A response that is not valid counts as a failure of its peer. */
    default boolean isValid(Peer peer, SessionResponse response) {
      return true;
    }

    void onSuccess(Peer peer, SessionResponse response);

    /** The failure is that of the last peer, and its message names that peer. */
    void onFailure(Failure failure);

    /** A hedge delay has passed, and no other peer may be asked or the organization is silent. */
    default void onSlow() {}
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

    public Route(
        PeerGroup group, LatencyEstimator latency, int startIndex, boolean allowsFailover) {
      this(group, latency, startIndex, Affinity.NONE, allowsFailover, false);
    }

    public Route withInstalledContract(boolean isInstalled) {
      return new Route(group, latency, startIndex, affinity, allowsFailover, isInstalled);
    }
  }

  private final EventLoop loop;
  private final Route route;
  private final SessionRequest request;
  private final Listener listener;
  private final long startTimeMs;
  private final Set<Peer> askedPeers = new HashSet<>();
  private final List<Peer> awaitedPeers = new ArrayList<>(2);
  private EventLoop.Timer hedgeTimer = EventLoop.Timer.NONE;
  private String firstPeerName = "";
  private int sendCount;
  private long lastSendTimeMs;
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
    return firstPeerName;
  }

  public int getHedgeCount() {
    return Math.max(0, sendCount - 1);
  }

  private void sendTo(Peer peer) {
    askedPeers.add(peer);
    awaitedPeers.add(peer);
    long sendTimeMs = loop.getTimeMs();
    lastSendTimeMs = sendTimeMs;
    peer.sendRequest(
        request,
        !route.callsInstalledContract(),
        response -> onResponse(peer, sendTimeMs, response));
    if (sendCount++ == 0) {
      firstPeerName = peer.getDefinition().getName();
    }
    scheduleHedge();
  }

  private long computeHedgeDelayMs() {
    LatencyEstimator latency = route.latency();
    long delayMs = Math.clamp(latency.getUpperBoundMs(), MIN_HEDGE_DELAY_MS, MAX_HEDGE_DELAY_MS);
    return latency.hasSample() && awaitedPeers.getLast().isConnected()
        ? delayMs
        : Math.max(delayMs, startTimeMs + HANDSHAKE_HEDGE_DELAY_MS - loop.getTimeMs());
  }

  private void scheduleHedge() {
    hedgeTimer.cancel();
    hedgeTimer =
        loop.schedule(
            route.callsInstalledContract() ? PING_INTERVAL_MS : computeHedgeDelayMs(),
            this::onHedgeDelay);
  }

  private void onHedgeDelay() {
    Peer slowPeer = awaitedPeers.getLast();
    long nowMs = loop.getTimeMs();
    if (route.callsInstalledContract()
        && nowMs - Math.max(lastSendTimeMs, slowPeer.getLastMessageTimeMs()) < MAX_SILENCE_MS) {
      slowPeer.requestHeight(0, Long.MAX_VALUE, _ -> {});
      scheduleHedge();
      return;
    }
    if (nowMs - lastSendTimeMs < MAX_HEDGE_DELAY_MS
        && slowPeer.isMakingProgress(nowMs - MIN_HEDGE_DELAY_MS)) {
      bypassQueue(slowPeer);
      return;
    }
    slowPeer.suspend();
    // A peer that failed earlier, for example while it was behind, can have recovered by now.
    Peer nextPeer = selectNextPeer(awaitedPeers);
    if (nextPeer != null) {
      sendTo(nextPeer);
    } else {
      scheduleHedge();
    }
    if (nextPeer == null || route.group().isSilent()) {
      listener.onSlow();
    }
  }

  /** A copy to another busy peer would take capacity just when it is short. */
  private void bypassQueue(Peer busyPeer) {
    // Without failover the listener starts a new call, which would skip an unconnected peer.
    Peer promptPeer =
        route.allowsFailover()
            ? route.group().findPromptPeer(awaitedPeers)
            : route.group().findConnectedPromptPeer(awaitedPeers);
    if (promptPeer == null) {
      hedgeTimer = loop.schedule(MIN_HEDGE_DELAY_MS, this::onHedgeDelay);
      return;
    }
    if (route.affinity() == Affinity.PINNED) {
      // Only a suspension moves pinned requests.
      busyPeer.suspend();
    }
    if (route.allowsFailover()) {
      sendTo(promptPeer);
    } else {
      scheduleHedge();
      listener.onSlow();
    }
  }

  private void onResponse(Peer peer, long sendTimeMs, SessionResponse response) {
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
      peer.getHealth().recordSuccess();
      if (!route.callsInstalledContract()) {
        route.group().recordResponse(peer, response);
        route.latency().recordSample(loop.getTimeMs() - sendTimeMs);
      }
      listener.onSuccess(peer, response);
    }
  }

  private void onPeerFailure(Peer peer, Failure failure) {
    Peer nextPeer;
    if (failure.getCode() == Failure.Code.OVERLOADED && route.affinity() == Affinity.NONE) {
      // A suspension would move all load to the other peers, and overload them in turn.
      peer.recordOverload();
      nextPeer = route.allowsFailover() ? route.group().findPromptPeer(askedPeers) : null;
    } else {
      peer.suspend();
      nextPeer = selectNextPeer(askedPeers);
    }
    if (nextPeer != null) {
      sendTo(nextPeer);
    } else if (awaitedPeers.isEmpty()) {
      String message = "peer " + peer.getDefinition().getName() + ": " + failure.getMessage();
      fail(failure.toBuilder().setMessage(message).build());
    }
  }

  private @Nullable Peer selectNextPeer(Collection<Peer> excludedPeers) {
    return route.allowsFailover() && route.group().checkAvailability()
        ? route.group().selectHealthyPeer(route.startIndex(), excludedPeers)
        : null;
  }

  private void fail(Failure failure) {
    if (!isDone) {
      cancel();
      listener.onFailure(failure);
    }
  }

  private static Failure createUnavailable(String message) {
    return Failure.newBuilder().setCode(Failure.Code.UNAVAILABLE).setMessage(message).build();
  }
}
