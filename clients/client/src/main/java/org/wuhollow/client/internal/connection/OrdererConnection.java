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
  private final Connector connector;
  private final NodeDefinition orderer;
  private final Runnable disconnectListener;

  public OrdererConnection(
      EventLoop loop, Connector connector, NodeDefinition orderer, Runnable disconnectListener) {
    super(loop);
    this.connector = connector;
    this.orderer = orderer;
    this.disconnectListener = disconnectListener;
  }

  public void submitBundle(ByteString bundle, Consumer<SubmitResponse> handler) {
    sendRequest(
        requestId -> SubmitRequest.newBuilder().setRequestId(requestId).setBundle(bundle).build(),
        handler);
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
  void onDisconnect() {
    disconnectListener.run();
  }
}
