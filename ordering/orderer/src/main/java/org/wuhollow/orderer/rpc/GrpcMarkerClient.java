package org.wuhollow.orderer.rpc;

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
    new PeerCalls(transport, scheduler)
        .<OptionalMarker>startCall(
            peerId,
            (channel, observer) ->
                MarkerServiceGrpc.newStub(channel)
                    .withDeadlineAfter(TIMEOUT_MS, TimeUnit.MILLISECONDS)
                    .exchangeMarker(request, observer),
            callback);
  }
}
