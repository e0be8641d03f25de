package org.wuhollow.client.internal.connection;

import com.google.protobuf.ByteString;
import java.util.function.Consumer;
import org.wuhollow.client.internal.connection.Connector.RequestStream;
import org.wuhollow.client.internal.connection.Connector.StreamListener;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;

/** A submit stream to one orderer. */
public final class OrdererConnection extends NodeConnection<SubmitRequest, SubmitResponse> {
  private static final long IDLE_TIMEOUT_MS = 60_000;

  private final EventLoop loop;
  private final Connector connector;
  private final NodeDefinition orderer;
  private final Runnable disconnectListener;
  private long lastSubmissionMs;

  public OrdererConnection(
      EventLoop loop, Connector connector, NodeDefinition orderer, Runnable disconnectListener) {
    super(loop);
    this.loop = loop;
    this.connector = connector;
    this.orderer = orderer;
    this.disconnectListener = disconnectListener;
  }

  public void submitBundle(
      ByteString bundle, long configurationNumber, Consumer<SubmitResponse> handler) {
    lastSubmissionMs = loop.getTimeMs();
    sendRequest(
        requestId ->
            SubmitRequest.newBuilder()
                .setRequestId(requestId)
                .setBundle(bundle)
                .setConfigurationNumber(configurationNumber)
                .build(),
        handler);
  }

  /** Without this, every client would in time hold a connection to every orderer. */
  public void releaseIfIdle() {
    if (loop.getTimeMs() - lastSubmissionMs > IDLE_TIMEOUT_MS) {
      releaseStream();
    }
  }

  @Override
  RequestStream<SubmitRequest> openStream(StreamListener<SubmitResponse> listener) {
    return connector.openSubmitStream(orderer, listener);
  }

  @Override
  long getRequestId(SubmitResponse response) {
    return response.getRequestId();
  }

  @Override
  SubmitResponse createLocalFailure(boolean isOverload, String message) {
    return SubmitResponse.newBuilder()
        .setStatus(
            isOverload ? SubmitResponse.Status.OVERLOADED : SubmitResponse.Status.UNAVAILABLE)
        .setMessage(message)
        .build();
  }

  @Override
  SubmitResponse truncateResponse(SubmitResponse response) {
    return response.toBuilder()
        .setMessage(ResponseLimits.truncateMessage(response.getMessage()))
        .build();
  }

  @Override
  void onDisconnect() {
    disconnectListener.run();
  }
}
