package org.wuhollow.client.internal.routing;

import java.util.function.Consumer;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.connection.PeerConnection;
import org.wuhollow.client.internal.runtime.Backoff;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/** A peer's connection and condition. */
public final class Peer extends Node {
  private static final Backoff PROBE_BACKOFF = new Backoff(250, 1_000);
  // Each further endorser adds signatures for all peers to verify, so load spreads only above this.
  static final double SPILLOVER_UTILIZATION_PERCENT = 15;
  // Validation falls behind before requests queue. An older backlog counts as utilization.
  private static final long NORMAL_BACKLOG_AGE_MS = 100;
  private static final long BACKLOG_MS_PER_PERCENT = 3;
  // Otherwise one high value keeps a client with few requests at another signer for minutes.
  private static final long UTILIZATION_LIFETIME_MS = 5_000;
  private static final long MIN_SILENCE_BEFORE_PING_MS = 50;
  // Longer than a peer's own transition, after which it can refuse what is still queued.
  private static final long TRANSITION_DURATION_MS = 15_000;

  /** Observes everything that a peer sends, and the loss of its session. */
  public interface Listener {
    void onMessage(Peer peer, SessionResponse response);

    default void onDisconnect(Peer peer) {}
  }

  private final PeerConnection connection;
  private long lastMessageTimeMs = -1;
  private int utilizationPercent;
  private long utilizationTimeMs;
  private boolean isProbeOpen;
  private boolean isPingOpen;
  private boolean isBehind;
  private boolean isConnected;
  private boolean isInOutage;
  private long configurationNumber = -1;
  private long transitionEndMs = Long.MIN_VALUE;

  Peer(
      EventLoop loop,
      Connector.SessionFactory sessionFactory,
      NodeDefinition definition,
      Listener listener) {
    super(loop, definition, PROBE_BACKOFF);
    this.connection =
        new PeerConnection(
            loop,
            sessionFactory,
            definition,
            response -> {
              lastMessageTimeMs = loop.getTimeMs();
              isConnected = true;
              detectTransition(response);
              if (response.hasEndorse() || response.hasQuery()) {
                recordUtilization(response);
              }
              listener.onMessage(this, response);
            },
            () -> {
              if (isConnected && !isInOutage) {
                startTransition();
              }
              isConnected = false;
              isInOutage = true;
              recordFailure();
              score.clearSamples();
              listener.onDisconnect(this);
            });
  }

  @Override
  boolean isProbeCheap() {
    return true;
  }

  @Override
  double getShare() {
    if (loop.getTimeMs() - utilizationTimeMs > UTILIZATION_LIFETIME_MS) {
      return super.getShare();
    }
    double ratio = SPILLOVER_UTILIZATION_PERCENT / Math.max(1, utilizationPercent);
    return super.getShare() * Math.min(1, ratio * ratio);
  }

  /** Returns whether the peer's last report was above the utilization at which load spreads. */
  boolean isBusy() {
    return hasCurrentUtilization() && utilizationPercent > SPILLOVER_UTILIZATION_PERCENT;
  }

  boolean hasCurrentUtilization() {
    return !breaker.isOpen()
        && score.hasSample()
        && loop.getTimeMs() - utilizationTimeMs <= UTILIZATION_LIFETIME_MS;
  }

  int getUtilizationPercent() {
    return utilizationPercent;
  }

  /** Sends a request whose latency counts towards the peer's score. */
  NodeScore.Measurement sendMeasured(SessionRequest request, Consumer<SessionResponse> handler) {
    NodeScore.Measurement measurement = score.startMeasurement(loop.getTimeMs());
    connection.send(
        request,
        response -> {
          if (PeerConnection.isPartialResponse(request, response)) {
            handler.accept(response);
            return;
          }
          if (!response.hasFailure()) {
            measurement.finish(loop.getTimeMs());
          } else if (response.getFailure().getCode() == Failure.Code.OVERLOADED) {
            score.recordSample(NodeSelector.FULL_QUEUE_MS, loop.getTimeMs());
          }
          isBehind = response.getFailure().getCode() == Failure.Code.BEHIND;
          measurement.discard();
          handler.accept(response);
        });
    return measurement;
  }

  /**
   * Returns whether the peer has lately stopped, returned or installed a configuration. It or its
   * siblings then run code for the first time, and are slow until that is compiled.
   */
  boolean isInTransition() {
    return loop.getTimeMs() < transitionEndMs;
  }

  private void detectTransition(SessionResponse response) {
    // A restarted peer answers with this code until it has caught up. It takes no load meanwhile,
    // so it must not defer the refusals of its siblings.
    if (isInOutage && response.getFailure().getCode() == Failure.Code.UNAVAILABLE) {
      return;
    }
    if (isInOutage
        || (configurationNumber >= 0 && response.getConfigurationNumber() > configurationNumber)) {
      startTransition();
    }
    isInOutage = false;
    configurationNumber = Math.max(configurationNumber, response.getConfigurationNumber());
  }

  private void startTransition() {
    transitionEndMs = loop.getTimeMs() + TRANSITION_DURATION_MS;
  }

  /** Returns whether the peer has sent a message on the current stream. */
  public boolean isConnected() {
    return isConnected;
  }

  /** Sends a request that gets no response. Returns false if the stream is closed or full. */
  public boolean trySendOneWay(SessionRequest request) {
    Connector.RequestStream<SessionRequest> stream = connection.connect();
    return stream != null && stream.trySend(request);
  }

  /** Makes a live peer send a message, unless it has just sent one. */
  void sendPing() {
    if (!isPingOpen && loop.getTimeMs() - lastMessageTimeMs >= MIN_SILENCE_BEFORE_PING_MS) {
      isPingOpen = true;
      requestHeight(0, Long.MAX_VALUE, () -> isPingOpen = false);
    }
  }

  /** Returns whether the peer refused its last request for lack of a height. */
  boolean isBehind() {
    return isBehind;
  }

  long getLastMessageTimeMs() {
    return lastMessageTimeMs;
  }

  PeerConnection getConnection() {
    return connection;
  }

  /** Measures the peer, and closes its breaker if it is serving at {@code minHeight}. */
  void sendProbe(long minHeight, long configurationNumber) {
    if (isProbeOpen) {
      return;
    }
    isProbeOpen = true;
    long sendTimeMs = loop.getTimeMs();
    sendMeasured(
        createHeightRequest(minHeight, configurationNumber),
        response -> {
          isProbeOpen = false;
          if (!response.hasFailure()) {
            breaker.recordSuccess(sendTimeMs, loop.getTimeMs());
            recordUtilization(response);
          }
        });
  }

  /** Sends the cheapest request that makes the peer wait for {@code minHeight}. */
  void requestHeight(long minHeight, long configurationNumber) {
    requestHeight(minHeight, configurationNumber, () -> {});
  }

  /** Runs {@code callback} after the response or the failure. */
  void requestHeight(long minHeight, long configurationNumber, Runnable callback) {
    connection.send(
        createHeightRequest(minHeight, configurationNumber), response -> callback.run());
  }

  private void recordUtilization(SessionResponse response) {
    long excessMs = Math.max(0, response.getBacklogAgeMs() - NORMAL_BACKLOG_AGE_MS);
    utilizationPercent =
        Math.clamp(response.getUtilizationPercent() + excessMs / BACKLOG_MS_PER_PERCENT, 0, 100);
    utilizationTimeMs = loop.getTimeMs();
  }

  private static SessionRequest createHeightRequest(long minHeight, long configurationNumber) {
    return SessionRequest.newBuilder()
        .setMinHeight(minHeight)
        .setConfiguration(ConfigurationRequest.newBuilder().setKnownNumber(configurationNumber))
        .build();
  }
}
