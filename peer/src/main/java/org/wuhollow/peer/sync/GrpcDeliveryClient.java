package org.wuhollow.peer.sync;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.transport.Transport;

/** Reaches delivery services over a node's transport. */
public final class GrpcDeliveryClient implements DeliveryClient {
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(5);

  private final Transport transport;

  public GrpcDeliveryClient(Transport transport) {
    this.transport = transport;
  }

  @Override
  public NetworkConfiguration getReachableConfiguration(NetworkConfiguration verified) {
    return transport.getConfiguration();
  }

  @Override
  public BlockStream openStream(int nodeId, long startHeight, BlockObserver observer) {
    // A connection of its own: head checks must not queue behind blocks.
    ManagedChannel channel = transport.createChannel(nodeId);
    ClientCall<DeliverRequest, Block> call =
        channel.newCall(DeliveryServiceGrpc.getDeliverMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(Block block) {
            observer.onBlock(block);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            observer.onEnd(status.getCode() + ": " + status.getDescription());
          }
        },
        new Metadata());
    call.sendMessage(DeliverRequest.newBuilder().setStartHeight(startHeight).build());
    call.halfClose();
    return new BlockStream() {
      @Override
      public void requestBlocks(int count) {
        call.request(count);
      }

      @Override
      public void close() {
        channel.shutdownNow();
      }
    };
  }

  @Override
  public CompletableFuture<HeadResponse> getHead(int nodeId, HeadRequest request) {
    CompletableFuture<HeadResponse> result = new CompletableFuture<>();
    try {
      DeliveryServiceGrpc.newStub(transport.getChannel(nodeId))
          .withDeadlineAfter(HEAD_TIMEOUT)
          .getHead(request, new CompletingObserver(result));
    } catch (IllegalArgumentException nodeWasRemoved) {
      result.completeExceptionally(nodeWasRemoved);
    }
    return result;
  }

  private record CompletingObserver(CompletableFuture<HeadResponse> result)
      implements StreamObserver<HeadResponse> {
    @Override
    public void onNext(HeadResponse response) {
      result.complete(response);
    }

    @Override
    public void onError(Throwable error) {
      result.completeExceptionally(error);
    }

    @Override
    public void onCompleted() {
      if (!result.isDone()) {
        result.completeExceptionally(Status.INTERNAL.withDescription("no response").asException());
      }
    }
  }
}
