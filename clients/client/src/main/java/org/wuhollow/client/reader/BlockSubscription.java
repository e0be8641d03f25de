package org.wuhollow.client.reader;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.Status;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DeliveryServiceGrpc;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.StoredBlock;

/** The committed blocks of one peer, on a connection of their own. */
final class BlockSubscription implements AutoCloseable {
  /** Flow control bounds the queue to this many blocks. */
  private static final int PREFETCH_BLOCK_COUNT = 4;

  /** A block, or the end of the stream. */
  sealed interface Message {
    record OfBlock(StoredBlock block) implements Message {}

    record OfEnd(Status status) implements Message {}
  }

  private final NodeDefinition peer;
  private final ManagedChannel channel;
  private final ClientCall<DeliverRequest, StoredBlock> call;
  private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();

  BlockSubscription(PeerCaller caller, NodeDefinition peer, long startHeight) {
    this.peer = peer;
    channel = caller.createChannel(peer);
    call =
        caller
            .attachCredential(channel)
            .newCall(DeliveryServiceGrpc.getDeliverCommittedMethod(), CallOptions.DEFAULT);
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(StoredBlock block) {
            messages.add(new Message.OfBlock(block));
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            messages.add(new Message.OfEnd(status));
          }
        },
        new Metadata());
    call.sendMessage(DeliverRequest.newBuilder().setStartHeight(startHeight).build());
    call.halfClose();
    call.request(PREFETCH_BLOCK_COUNT);
  }

  NodeDefinition getPeer() {
    return peer;
  }

  @Nullable Message pollMessage(long timeoutNanos) {
    try {
      Message message = messages.poll(timeoutNanos, TimeUnit.NANOSECONDS);
      if (message instanceof Message.OfBlock) {
        call.request(1);
      }
      return message;
    } catch (InterruptedException e) {
      throw PeerCaller.handleInterrupt();
    }
  }

  @Override
  public void close() {
    channel.shutdownNow();
  }
}
