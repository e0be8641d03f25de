package org.wuhollow.peer.sync;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.HashMap;
import java.util.Map;
import java.util.OptionalLong;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.IntConsumer;
import java.util.function.LongSupplier;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.transport.Transport;

/** Reaches delivery services over a node's transport. */
public final class GrpcDeliveryClient implements DeliveryClient {
  private static final Duration HEAD_TIMEOUT = Duration.ofSeconds(5);
  private static final Duration DRAIN_TIMEOUT = Duration.ofMillis(250);

  /** Their minimum excludes a handshake and a brief queue. */
  private static final int ROUND_TRIP_SAMPLE_COUNT = 4;

  private final Map<Integer, Queue<Long>> roundTripsMsByNodeId = new HashMap<>();
  private final Transport transport;
  private final ChannelCache headChannels;

  /** Separate connections, because head checks must not queue behind blocks. */
  private final ChannelCache streamChannels;

  public GrpcDeliveryClient(Transport transport) {
    this.transport = transport;
    LongSupplier clockMs = () -> TimeUnit.NANOSECONDS.toMillis(System.nanoTime());
    headChannels = new ChannelCache(transport::createChannel, clockMs);
    streamChannels = new ChannelCache(transport::createChannel, clockMs);
  }

  @Override
  public NetworkConfiguration getReachableConfiguration(NetworkConfiguration verified) {
    return transport.getConfiguration();
  }

  @Override
  public boolean isOwnCertificateAccepted() {
    return transport.isOwnCertificateAccepted();
  }

  @Override
  public BlockStream openStream(int nodeId, long startHeight, BlockObserver observer) {
    NodeDefinition node;
    ManagedChannel channel;
    try {
      node = getNode(nodeId);
      channel = streamChannels.acquireChannel(node);
    } catch (IllegalArgumentException nodeWasRemoved) {
      observer.onEnd("node " + nodeId + " is not in the configuration");
      return new CallStream(_ -> {}, () -> {}, new ByteCounter());
    }
    var counter = new ByteCounter();
    var hasFailed = new AtomicBoolean();
    ClientCall<DeliverRequest, Block> call =
        channel.newCall(
            DeliveryServiceGrpc.getDeliverMethod(),
            CallOptions.DEFAULT.withStreamTracerFactory(counter));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(Block block) {
            observer.onBlock(block);
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            hasFailed.set(status.getCode() != Status.Code.RESOURCE_EXHAUSTED);
            observer.onEnd(status.getCode() + ": " + status.getDescription());
          }
        },
        new Metadata());
    call.sendMessage(DeliverRequest.newBuilder().setStartHeight(startHeight).build());
    call.halfClose();
    return new CallStream(
        call::request,
        () -> {
          if (hasFailed.get()) {
            channel.shutdownNow();
            return;
          }
          call.cancel("the peer has changed its source", null);
          if (channel.getState(false) == ConnectivityState.CONNECTING) {
            // The request was never sent, and the next stream needs this handshake.
            streamChannels.releaseChannel(node, channel);
          } else {
            releaseOnceDrained(node, channel);
          }
        },
        counter);
  }

  /**
   * After a cancellation, the source's socket still sends what it has buffered, which would fill a
   * slow link and delay a later stream. A prompt answer shows that the connection has none of that.
   */
  private void releaseOnceDrained(NodeDefinition node, ManagedChannel channel) {
    Duration timeout = DRAIN_TIMEOUT.plusMillis(findRoundTripMs(node.getId()).orElse(0));
    var _ =
        requestHead(channel, HeadRequest.newBuilder().setNeedsReceivedHead(true).build(), timeout)
            .whenComplete(
                (_, error) -> {
                  if (error == null) {
                    streamChannels.releaseChannel(node, channel);
                  } else {
                    channel.shutdownNow();
                  }
                });
  }

  private static CompletableFuture<HeadResponse> requestHead(
      ManagedChannel channel, HeadRequest request, Duration timeout) {
    CompletableFuture<HeadResponse> result = new CompletableFuture<>();
    DeliveryServiceGrpc.newStub(channel)
        .withDeadlineAfter(timeout)
        .getHead(request, new CompletingObserver(result));
    return result;
  }

  @Override
  public CompletableFuture<HeadResponse> getHead(int nodeId, HeadRequest request) {
    headChannels.closeIdleChannels();
    streamChannels.closeIdleChannels();
    NodeDefinition node;
    ManagedChannel channel;
    try {
      node = getNode(nodeId);
      channel = headChannels.acquireChannel(node);
    } catch (IllegalArgumentException nodeWasRemoved) {
      return CompletableFuture.failedFuture(nodeWasRemoved);
    }
    long startNanos = System.nanoTime();
    return requestHead(channel, request, HEAD_TIMEOUT)
        .whenComplete(
            (_, error) -> {
              if (error == null) {
                recordRoundTrip(
                    nodeId, TimeUnit.NANOSECONDS.toMillis(System.nanoTime() - startNanos));
              }
              // Only a new channel presents a renewed certificate.
              if (error != null
                  && Status.fromThrowable(error).getCode() == Status.Code.UNAUTHENTICATED) {
                channel.shutdownNow();
              } else {
                headChannels.releaseChannel(node, channel);
              }
            });
  }

  private synchronized void recordRoundTrip(int nodeId, long durationMs) {
    Queue<Long> samples = roundTripsMsByNodeId.computeIfAbsent(nodeId, _ -> new ArrayDeque<>());
    samples.add(durationMs);
    if (samples.size() > ROUND_TRIP_SAMPLE_COUNT) {
      samples.remove();
    }
  }

  @Override
  public synchronized OptionalLong findRoundTripMs(int nodeId) {
    return Stream.ofNullable(roundTripsMsByNodeId.get(nodeId))
        .flatMap(Queue::stream)
        .mapToLong(Long::longValue)
        .min();
  }

  @Override
  public void close() {
    headChannels.close();
    streamChannels.close();
  }

  private NodeDefinition getNode(int nodeId) {
    NetworkConfiguration configuration = transport.getConfiguration();
    NodeDefinition peer = configuration.findPeer(nodeId);
    NodeDefinition node = peer != null ? peer : configuration.findOrderer(nodeId);
    if (node == null) {
      throw new IllegalArgumentException("node " + nodeId + " is not in the configuration");
    }
    return node;
  }

  /** Counts the response bytes of one call as they arrive. */
  private static final class ByteCounter extends ClientStreamTracer.Factory {
    private final AtomicLong receivedBytes = new AtomicLong();
    private final AtomicLong partialBytes = new AtomicLong();

    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void inboundWireSize(long sizeBytes) {
          receivedBytes.addAndGet(sizeBytes);
          partialBytes.addAndGet(sizeBytes);
        }

        @Override
        public void inboundMessageRead(int sequence, long wireSize, long uncompressedSize) {
          partialBytes.set(0);
        }
      };
    }
  }

  private record CallStream(IntConsumer onRequest, Runnable onClose, ByteCounter counter)
      implements BlockStream {
    @Override
    public long getReceivedBytes() {
      return counter.receivedBytes.get();
    }

    @Override
    public long getPartialBytes() {
      return counter.partialBytes.get();
    }

    @Override
    public void requestBlocks(int count) {
      onRequest.accept(count);
    }

    @Override
    public void close() {
      onClose.run();
    }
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
