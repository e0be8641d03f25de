package org.wuhollow.client.reader;

import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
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

/**
 * The committed blocks of one peer, on a connection of their own. It receives them in batches: each
 * block's arrival requests the next until the batch is full, and the next batch starts once all are
 * polled. A batch has one memory lease.
 */
final class BlockSubscription implements AutoCloseable {
  private static final long HEAP_BYTES = Runtime.getRuntime().maxMemory();
  private static final BlockMemory PROCESS_MEMORY =
      new BlockMemory(HEAP_BYTES / 8, System::nanoTime);

  /** What a stream reads ahead, in direct memory, which the JVM limits to the size of the heap. */
  private static final int WINDOW_BYTES = Math.clamp(HEAP_BYTES / 1_024, 64 << 10, 8 << 20);

  /** The block that reaches this size is the last of its batch. */
  private static final int BATCH_BYTES = 128 << 10;

  /** A peer reveals a confined identity's secrets of at most this many blocks in one call. */
  private static final int MAX_BATCH_BLOCK_COUNT = 64;

  /** A block, or the end of the stream. */
  sealed interface Message {
    record OfBlock(StoredBlock block) implements Message {}

    record OfEnd(Status status) implements Message {}

    /** Other streams needed the memory. */
    record OfEviction() implements Message {}
  }

  private final NodeDefinition peer;
  private final ManagedChannel channel;
  private final ClientCall<DeliverRequest, StoredBlock> call;
  private final BlockingQueue<Message> messages = new LinkedBlockingQueue<>();
  private final BlockMemory.Lease memory = PROCESS_MEMORY.openLease(this::handleEviction);
  private boolean isBlockRequested;
  private long batchBytes;
  private int batchBlockCount;
  private boolean isClosed;

  BlockSubscription(PeerCaller caller, NodeDefinition peer, long startHeight) {
    this.peer = peer;
    channel = caller.createChannel(peer, WINDOW_BYTES);
    call =
        caller
            .attachCredential(channel)
            .newCall(
                DeliveryServiceGrpc.getDeliverCommittedMethod(),
                CallOptions.DEFAULT.withStreamTracerFactory(new MemoryMeter()));
    call.start(
        new ClientCall.Listener<>() {
          @Override
          public void onMessage(StoredBlock block) {
            memory.completeBlock();
            if (addBlock(block)) {
              call.request(1);
            }
          }

          @Override
          public void onClose(Status status, Metadata trailers) {
            addMessage(new Message.OfEnd(status));
          }
        },
        new Metadata());
    call.sendMessage(DeliverRequest.newBuilder().setStartHeight(startHeight).build());
    call.halfClose();
  }

  NodeDefinition getPeer() {
    return peer;
  }

  boolean hasQueuedBlock() {
    return messages.peek() instanceof Message.OfBlock;
  }

  /** After the last block of a batch, it ends the lease of that batch. */
  @Nullable Message pollMessage(long timeoutNanos) {
    if (tryStartBatch()) {
      memory.releaseBlock();
      call.request(1);
    }
    try {
      return messages.poll(timeoutNanos, TimeUnit.NANOSECONDS);
    } catch (InterruptedException e) {
      throw PeerCaller.handleInterrupt();
    }
  }

  @Override
  public void close() {
    closeWith(new Message.OfEnd(Status.CANCELLED));
  }

  private void handleEviction() {
    closeWith(new Message.OfEviction());
  }

  private void closeWith(Message lastMessage) {
    synchronized (this) {
      isClosed = true;
      messages.clear();
      messages.add(lastMessage);
    }
    memory.close();
    channel.shutdownNow();
  }

  private synchronized boolean tryStartBatch() {
    if (isBlockRequested || !messages.isEmpty()) {
      return false;
    }
    isBlockRequested = true;
    batchBytes = 0;
    batchBlockCount = 0;
    return true;
  }

  /** Returns whether the batch takes a further block. */
  private synchronized boolean addBlock(StoredBlock block) {
    addMessage(new Message.OfBlock(block));
    batchBytes += block.getSerializedSize();
    batchBlockCount++;
    isBlockRequested = batchBytes < BATCH_BYTES && batchBlockCount < MAX_BATCH_BLOCK_COUNT;
    return isBlockRequested;
  }

  private synchronized void addMessage(Message message) {
    if (!isClosed) {
      messages.add(message);
    }
  }

  /** Charges a block while it arrives, since its size is unknown before. */
  private final class MemoryMeter extends ClientStreamTracer.Factory {
    @Override
    public ClientStreamTracer newClientStreamTracer(
        ClientStreamTracer.StreamInfo info, Metadata headers) {
      return new ClientStreamTracer() {
        @Override
        public void inboundWireSize(long byteCount) {
          memory.addBytes(byteCount);
        }
      };
    }
  }
}
