package org.wuhollow.orderer.rpc;

import io.grpc.stub.ClientCallStreamObserver;
import io.grpc.stub.ClientResponseObserver;
import java.time.Duration;
import java.util.Objects;
import java.util.function.Consumer;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.orderer.catchup.PeerLedgerClient;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.ConfigurationRequest;
import org.wuhollow.protocol.ConfigurationResponse;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.InspectionServiceGrpc;
import org.wuhollow.transport.Transport;

/** Reads the peers' ledgers over the node's transport. */
public record GrpcPeerLedgerClient(Transport transport, Scheduler scheduler)
    implements PeerLedgerClient {
  private static final Duration TIMEOUT = Duration.ofSeconds(10);

  @Override
  public void fetchHead(int peerId, Consumer<@Nullable HeadResponse> callback) {
    HeadRequest request = HeadRequest.newBuilder().setNeedsReceivedHead(true).build();
    new PeerCalls(transport, scheduler)
        .<HeadResponse>startCall(
            peerId,
            (channel, observer) ->
                DeliveryServiceGrpc.newStub(channel)
                    .withDeadlineAfter(TIMEOUT)
                    .getHead(request, observer),
            callback);
  }

  @Override
  public void fetchUpdates(
      int peerId, long knownNumber, Consumer<@Nullable ConfigurationResponse> callback) {
    var request = ConfigurationRequest.newBuilder().setKnownNumber(knownNumber).build();
    new PeerCalls(transport, scheduler)
        .<ConfigurationResponse>startCall(
            peerId,
            (channel, observer) ->
                InspectionServiceGrpc.newStub(channel)
                    .withDeadlineAfter(TIMEOUT)
                    .listConfigurationUpdates(request, observer),
            callback);
  }

  @Override
  public void fetchBlocks(
      int peerId, DeliverRequest range, Predicate<Block> onBlock, Runnable onEnd) {
    var observer = new BlockObserver(scheduler, onBlock, onEnd);
    try {
      DeliveryServiceGrpc.newStub(transport.getChannel(peerId))
          .withDeadlineAfter(TIMEOUT)
          .deliver(range, observer);
    } catch (IllegalArgumentException e) {
      observer.onError(e); // The peer has left the configuration.
    }
  }

  /** Requests each block once the event loop has taken the previous one. */
  private static final class BlockObserver
      implements ClientResponseObserver<DeliverRequest, Block> {
    private final Scheduler scheduler;
    private final Predicate<Block> onBlock;
    private final Runnable onEnd;
    private @Nullable ClientCallStreamObserver<DeliverRequest> call;

    BlockObserver(Scheduler scheduler, Predicate<Block> onBlock, Runnable onEnd) {
      this.scheduler = scheduler;
      this.onBlock = onBlock;
      this.onEnd = onEnd;
    }

    @Override
    public void beforeStart(ClientCallStreamObserver<DeliverRequest> startedCall) {
      call = startedCall;
      startedCall.disableAutoRequestWithInitial(1);
    }

    @Override
    public void onNext(Block block) {
      ClientCallStreamObserver<DeliverRequest> startedCall = Objects.requireNonNull(call);
      scheduler.execute(
          () -> {
            if (onBlock.test(block)) {
              startedCall.request(1);
            } else {
              startedCall.cancel("the orderer takes no further block", null);
            }
          });
    }

    @Override
    public void onError(Throwable cause) {
      onCompleted();
    }

    @Override
    public void onCompleted() {
      scheduler.execute(onEnd);
    }
  }
}
