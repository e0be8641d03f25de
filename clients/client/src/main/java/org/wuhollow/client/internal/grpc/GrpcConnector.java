package org.wuhollow.client.internal.grpc;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.protocol.ConfigurationUpdateResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.TransportLimits;

/**
 * Reaches nodes over gRPC with mutual TLS. A query session and a submit stream own their
 * connections.
 */
abstract class GrpcConnector implements Connector {
  // Another organization sends no results. Its largest response is a page of configuration updates.
  private static final int MAX_FOREIGN_RESPONSE_BYTES = 6 << 20;
  private static final int MAX_ORDERER_RESPONSE_BYTES = 256 << 10;

  private final String organizationName;
  final Transport transport;

  GrpcConnector(Transport transport, String organizationName) {
    this.transport = transport;
    this.organizationName = organizationName;
  }

  @Override
  public RequestStream<SessionRequest> openSession(
      NodeDefinition peer, StreamListener<SessionResponse> listener) {
    return startSession(transport.getChannel(peer.getId()), getMaxResponseBytes(peer), listener);
  }

  int getMaxResponseBytes(NodeDefinition peer) {
    String peerOrganizationName =
        transport.getConfiguration().getOrganizationName(peer.getOrganizationId());
    return peerOrganizationName.equals(organizationName)
        ? TransportLimits.MAX_RESPONSE_BYTES
        : MAX_FOREIGN_RESPONSE_BYTES;
  }

  @Override
  public RequestStream<SessionRequest> openQuerySession(
      NodeDefinition peer, StreamListener<SessionResponse> listener) {
    ManagedChannel channel = createChannel(peer);
    return startSession(channel, getMaxResponseBytes(peer), bindChannel(channel, listener));
  }

  /** Returns a listener that also shuts {@code channel} down when its only stream ends. */
  private static <R> StreamListener<R> bindChannel(
      ManagedChannel channel, StreamListener<R> listener) {
    return new StreamListener<>() {
      @Override
      public void onResponse(R response) {
        listener.onResponse(response);
      }

      @Override
      public void onResponse(R response, Runnable nextRequester) {
        listener.onResponse(response, nextRequester);
      }

      @Override
      public void onClose(String reason) {
        channel.shutdownNow();
        listener.onClose(reason);
      }
    };
  }

  private static RequestStream<SessionRequest> startSession(
      ManagedChannel channel, int maxResponseBytes, StreamListener<SessionResponse> listener) {
    var stream = new GrpcStream<SessionRequest, SessionResponse>(listener);
    SessionServiceGrpc.newStub(channel)
        .withOption(Transport.IS_IDLE_BETWEEN_REQUESTS, true)
        .withMaxInboundMessageSize(maxResponseBytes)
        .openSession(stream);
    return stream;
  }

  @Override
  public RequestStream<SubmitRequest> openSubmitStream(
      NodeDefinition orderer, StreamListener<SubmitResponse> listener) {
    ManagedChannel channel = createChannel(orderer);
    var stream = new GrpcStream<SubmitRequest, SubmitResponse>(bindChannel(channel, listener));
    OrderingServiceGrpc.newStub(channel)
        .withOption(Transport.IS_IDLE_BETWEEN_REQUESTS, true)
        .withOption(Transport.TOLERATES_SERVER_PAUSE, true)
        .withMaxInboundMessageSize(MAX_ORDERER_RESPONSE_BYTES)
        .submit(stream);
    return stream;
  }

  @Override
  public CompletableFuture<Long> submitConfigurationUpdate(
      NodeDefinition orderer, SignedConfigurationUpdate update, long timeoutMs) {
    CompletableFuture<Long> height = new CompletableFuture<>();
    OrderingServiceGrpc.newStub(transport.getChannel(orderer.getId()))
        .withMaxInboundMessageSize(MAX_ORDERER_RESPONSE_BYTES)
        .withDeadlineAfter(Duration.ofMillis(timeoutMs))
        .submitConfigurationUpdate(
            update,
            new StreamObserver<>() {
              @Override
              public void onNext(ConfigurationUpdateResponse response) {
                height.complete(response.getHeight());
              }

              @Override
              public void onError(Throwable error) {
                height.completeExceptionally(toLedgerException(Status.fromThrowable(error)));
              }

              @Override
              public void onCompleted() {}
            });
    return height;
  }

  /** Opens a connection that the end of its only stream shuts down. */
  ManagedChannel createChannel(NodeDefinition node) {
    return transport.createChannel(node.getId());
  }

  private static LedgerException toLedgerException(Status status) {
    return status.getCode() == Status.Code.FAILED_PRECONDITION
        ? new LedgerException(ErrorCode.REJECTED, String.valueOf(status.getDescription()))
        : new LedgerException(ErrorCode.UNAVAILABLE, GrpcStream.describeStatus(status));
  }
}
