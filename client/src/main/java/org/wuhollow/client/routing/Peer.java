package org.wuhollow.client.routing;

import java.util.function.Consumer;
import org.wuhollow.client.connection.Connector;
import org.wuhollow.client.connection.PeerConnection;
import org.wuhollow.client.runtime.EventLoop;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/** A peer's connection and health. */
public final class Peer {
  /** Observes everything that a peer sends, and the loss of its session. */
  public interface Listener {
    void onMessage(Peer peer, SessionResponse response);

    default void onDisconnect(Peer peer) {}
  }

  private final EventLoop loop;
  private final NodeDefinition definition;
  private final NodeHealth health = new NodeHealth();
  private final DelayEstimator delay = new DelayEstimator();
  private final SlowStart slowStart = new SlowStart();
  private final PeerConnection connection;
  private long lastMessageTimeMs = -1;
  private long lastSuccessMs = -1;
  private boolean isProbeOpen;
  private boolean isConnected;

  Peer(EventLoop loop, Connector connector, NodeDefinition definition, Listener listener) {
    this.loop = loop;
    this.definition = definition;
    this.connection =
        new PeerConnection(
            loop,
            connector,
            definition,
            response -> {
              lastMessageTimeMs = loop.getTimeMs();
              isConnected = true;
              listener.onMessage(this, response);
            },
            () -> {
              isConnected = false;
              suspend();
              slowStart.recordDisconnect(loop.getTimeMs());
              listener.onDisconnect(this);
            });
  }

  public NodeDefinition getDefinition() {
    return definition;
  }

  /** Sends requests elsewhere until this peer answers a probe. */
  public void suspend() {
    health.recordFailure(loop.getTimeMs());
  }

  public boolean isSuspended() {
    return health.isSuspended();
  }

  /** Sends a request. Its latency counts as the peer's delay only if {@code isMeasured}. */
  void sendRequest(SessionRequest request, boolean isMeasured, Consumer<SessionResponse> handler) {
    long sendTimeMs = loop.getTimeMs();
    if (isMeasured) {
      delay.recordSend(sendTimeMs);
    }
    connection.send(
        request,
        response -> {
          if (!response.hasFailure()) {
            lastSuccessMs = loop.getTimeMs();
            slowStart.recordAnswer(lastSuccessMs);
          }
          if (isMeasured && response.hasFailure()) {
            delay.recordFailure(sendTimeMs);
          } else if (isMeasured) {
            delay.recordAnswer(sendTimeMs, loop.getTimeMs());
          }
          handler.accept(response);
        });
  }

  void recordOverload() {
    delay.recordOverload();
  }

  long getDelayMs() {
    return delay.getDelayMs(loop.getTimeMs());
  }

  /** Returns whether the peer has answered on the current stream. */
  boolean isConnected() {
    return isConnected;
  }

  long getOldestRequestAgeMs() {
    return delay.getOldestRequestAgeMs(loop.getTimeMs());
  }

  /** Returns whether the peer has answered a request successfully since {@code sinceMs}. */
  boolean isMakingProgress(long sinceMs) {
    return lastSuccessMs >= sinceMs;
  }

  long getLastMessageTimeMs() {
    return lastMessageTimeMs;
  }

  SlowStart getSlowStart() {
    return slowStart;
  }

  NodeHealth getHealth() {
    return health;
  }

  PeerConnection getConnection() {
    return connection;
  }

  /** Ends the suspension if the peer is serving at {@code minHeight}. */
  void sendProbe(long minHeight, long configurationNumber) {
    if (isProbeOpen) {
      return;
    }
    isProbeOpen = true;
    sendRequest(
        createHeightRequest(minHeight, configurationNumber),
        /* isMeasured= */ true,
        response -> {
          isProbeOpen = false;
          if (!response.hasFailure()) {
            health.recordSuccess();
          }
        });
  }

  /** Sends the cheapest request that makes the peer wait for {@code minHeight}. */
  void requestHeight(long minHeight, long configurationNumber, Consumer<SessionResponse> handler) {
    sendRequest(
        createHeightRequest(minHeight, configurationNumber), /* isMeasured= */ false, handler);
  }

  private static SessionRequest createHeightRequest(long minHeight, long configurationNumber) {
    return SessionRequest.newBuilder()
        .setMinHeight(minHeight)
        .setConfiguration(ConfigurationRequest.newBuilder().setKnownNumber(configurationNumber))
        .build();
  }
}
