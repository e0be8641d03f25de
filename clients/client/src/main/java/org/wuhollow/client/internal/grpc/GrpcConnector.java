package org.wuhollow.client.internal.grpc;

import io.grpc.ManagedChannel;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Duration;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicReference;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.protocol.ConfigurationUpdateResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.OrderingServiceGrpc;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.SubmitRequest;
import org.wuhollow.protocol.SubmitResponse;
import org.wuhollow.transport.OrganizationDirectory;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.TransportLimits;
import org.wuhollow.transport.UpdatesFile;

/**
 * Reaches nodes over gRPC with mutual TLS. A query session and a submit stream own their
 * connections.
 */
final class GrpcConnector implements Connector {
  // Another organization sends no results. Its largest response is a page of configuration updates.
  private static final int MAX_FOREIGN_RESPONSE_BYTES = 6 << 20;
  private static final int MAX_ORDERER_RESPONSE_BYTES = 256 << 10;

  private final AtomicReference<NetworkConfiguration> configuration;
  private final String organizationName;
  private final Transport transport;
  private final Path directoryPath;

  GrpcConnector(OrganizationDirectory directory, NetworkConfiguration initial) throws IOException {
    this.configuration = new AtomicReference<>(initial);
    this.directoryPath = directory.getPath();
    this.organizationName = directory.getName();
    this.transport = directory.openTransport(configuration::get);
    transport.findExpiryWarning().ifPresent(LoggerFactory.getLogger(GrpcConnector.class)::warn);
  }

  @Override
  public RequestStream<SessionRequest> openSession(
      NodeDefinition peer, StreamListener<SessionResponse> listener) {
    boolean isOwn =
        transport
            .getConfiguration()
            .getOrganizationName(peer.getOrganizationId())
            .equals(organizationName);
    return startSession(
        transport.getChannel(peer.getId()),
        isOwn ? TransportLimits.MAX_RESPONSE_BYTES : MAX_FOREIGN_RESPONSE_BYTES,
        listener);
  }

  @Override
  public RequestStream<SessionRequest> openQuerySession(
      NodeDefinition peer, StreamListener<SessionResponse> listener) {
    ManagedChannel channel = transport.createChannel(peer.getId());
    return startSession(
        channel, TransportLimits.MAX_RESPONSE_BYTES, bindChannel(channel, listener));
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
    ManagedChannel channel = transport.createChannel(orderer.getId());
    var stream = new GrpcStream<SubmitRequest, SubmitResponse>(bindChannel(channel, listener));
    OrderingServiceGrpc.newStub(channel)
        .withOption(Transport.IS_IDLE_BETWEEN_REQUESTS, true)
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

  @Override
  public void updateConfiguration(NetworkConfiguration next) {
    if (configuration.getAndSet(next).getNumber() < next.getNumber()) {
      // The next start then finds the network even if all nodes known so far are replaced.
      UpdatesFile.recordUpdates(directoryPath, next);
    }
  }

  @Override
  public Optional<NetworkConfiguration> findStoredConfiguration(NetworkConfiguration known) {
    try {
      return Optional.of(UpdatesFile.applyUpdates(directoryPath, known.rewindTo(0)))
          .filter(
              stored ->
                  stored.getNumber() > known.getNumber()
                      && known.isReachedBy(stored.listUpdates()));
    } catch (IOException | UnsupportedVersionException e) {
      LoggerFactory.getLogger(GrpcConnector.class).warn(e.getMessage());
      return Optional.empty();
    }
  }

  @Override
  public void close() {
    transport.close();
  }

  private static LedgerException toLedgerException(Status status) {
    return status.getCode() == Status.Code.FAILED_PRECONDITION
        ? new LedgerException(ErrorCode.REJECTED, String.valueOf(status.getDescription()))
        : new LedgerException(ErrorCode.UNAVAILABLE, GrpcStream.describeStatus(status));
  }
}
