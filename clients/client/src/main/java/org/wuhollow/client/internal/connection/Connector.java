package org.wuhollow.client.internal.connection;

import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;

/** The client's only access to the network. No method blocks. */
public interface Connector {
  /** The sending half of a stream. */
  interface RequestStream<Q> {
    /** Returns false, and sends nothing, if the stream's buffer is full. */
    boolean trySend(Q request);

    void close();
  }

  /** The receiving half of a stream. Called from any thread. */
  interface StreamListener<R> {
    void onResponse(R response);

    /** The stream delivers its next response only after {@code nextRequester} has run. */
    default void onResponse(R response, Runnable nextRequester) {
      onResponse(response);
      nextRequester.run();
    }

    void onClose(String reason);
  }

  /** {@link Connector#openSession} or {@link Connector#openQuerySession}. */
  interface SessionFactory {
    RequestStream<SessionRequest> openSession(
        NodeDefinition peer, StreamListener<SessionResponse> listener);
  }

  RequestStream<SessionRequest> openSession(
      NodeDefinition peer, StreamListener<SessionResponse> listener);

  /** Opens a session on a connection of its own, whose responses delay no other stream. */
  RequestStream<SessionRequest> openQuerySession(
      NodeDefinition peer, StreamListener<SessionResponse> listener);

  RequestStream<SubmitRequest> openSubmitStream(
      NodeDefinition orderer, StreamListener<SubmitResponse> listener);

  /** Fails with a {@code LedgerException}: {@code REJECTED} if the orderer refused the update. */
  CompletableFuture<Long> submitConfigurationUpdate(
      NodeDefinition orderer, SignedConfigurationUpdate update, long timeoutMs);

  /** Authenticates nodes against {@code configuration} from now on. */
  void updateConfiguration(NetworkConfiguration configuration);

  /**
   * Returns the configuration in the client's directory, if it is a later one than {@code known}.
   */
  default Optional<NetworkConfiguration> findStoredConfiguration(NetworkConfiguration known) {
    return Optional.empty();
  }

  /** Closes all connections. */
  void close();
}
