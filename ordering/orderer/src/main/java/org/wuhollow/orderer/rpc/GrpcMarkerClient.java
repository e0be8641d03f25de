package org.wuhollow.orderer.rpc;

import io.grpc.stub.StreamObserver;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.marker.MarkerClient;
import org.wuhollow.protocol.replication.MarkerServiceGrpc;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.transport.Transport;

/** Reaches the peers over the node's transport. */
public record GrpcMarkerClient(Transport transport, Scheduler scheduler) implements MarkerClient {
  @Override
  public void exchangeMarker(
      int peerId, OptionalMarker request, Consumer<@Nullable OptionalMarker> callback) {
    var observer =
        new StreamObserver<OptionalMarker>() {
          private @Nullable OptionalMarker response;

          @Override
          public void onNext(OptionalMarker value) {
            response = value;
          }

          @Override
          public void onError(Throwable cause) {
            onCompleted();
          }

          @Override
          public void onCompleted() {
            scheduler.execute(() -> callback.accept(response));
          }
        };
    try {
      MarkerServiceGrpc.newStub(transport.getChannel(peerId))
          .withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS)
          .exchangeMarker(request, observer);
    } catch (IllegalArgumentException e) {
      observer.onError(e); // The peer has left the configuration.
    }
  }
}
