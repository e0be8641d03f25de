package org.wuhollow.client.internal.connection;

import java.util.function.Consumer;
import org.wuhollow.client.internal.connection.Connector.RequestStream;
import org.wuhollow.client.internal.connection.Connector.StreamListener;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/** A session with one peer. */
public final class PeerConnection extends NodeConnection<SessionRequest, SessionResponse> {
  private final Connector.SessionFactory sessionFactory;
  private final NodeDefinition peer;
  private final Consumer<SessionResponse> messageListener;
  private final Runnable disconnectListener;

  public PeerConnection(
      EventLoop loop,
      Connector.SessionFactory sessionFactory,
      NodeDefinition peer,
      Consumer<SessionResponse> messageListener,
      Runnable disconnectListener) {
    super(loop);
    this.sessionFactory = sessionFactory;
    this.peer = peer;
    this.messageListener = messageListener;
    this.disconnectListener = disconnectListener;
  }

  /** Returns whether a final response follows. {@code is_partial} counts only on request. */
  public static boolean isPartialResponse(SessionRequest request, SessionResponse response) {
    return response.getIsPartial() && request.getEndorse().getAcceptsEarlyResults();
  }

  public void send(SessionRequest request, Consumer<SessionResponse> handler) {
    sendRequest(
        requestId -> request.toBuilder().setRequestId(requestId).build(),
        response -> isPartialResponse(request, response),
        handler);
  }

  @Override
  RequestStream<SessionRequest> openStream(StreamListener<SessionResponse> listener) {
    return sessionFactory.openSession(peer, listener);
  }

  @Override
  long getRequestId(SessionResponse response) {
    return response.getRequestId();
  }

  @Override
  SessionResponse createLocalFailure(boolean isOverload, String message) {
    Failure.Code code = isOverload ? Failure.Code.OVERLOADED : Failure.Code.UNAVAILABLE;
    return SessionResponse.newBuilder()
        .setFailure(Failure.newBuilder().setCode(code).setMessage(message))
        .build();
  }

  @Override
  SessionResponse truncateResponse(SessionResponse response) {
    return ResponseLimits.truncateResponse(response);
  }

  @Override
  void onMessage(SessionResponse response) {
    messageListener.accept(response);
  }

  @Override
  void onDisconnect() {
    disconnectListener.run();
  }
}
