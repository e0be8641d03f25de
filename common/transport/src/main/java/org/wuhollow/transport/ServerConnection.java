package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.buffer.ByteBuf;
import io.netty.buffer.ByteBufHolder;
import io.netty.channel.Channel;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOutboundHandlerAdapter;
import io.netty.channel.ChannelPromise;
import java.time.Duration;
import java.util.ArrayDeque;
import java.util.Objects;
import java.util.Queue;
import org.jspecify.annotations.Nullable;

/**
 * The first handler of an accepted socket. It measures the event-loop time of each read, which
 * includes TLS, decoding and the service's handler, and stops reading while the account is in debt
 * or the memory budget is overcommitted. Confined to the socket's event loop, except for {@link
 * #abort}.
 */
final class ServerConnection extends ChannelDuplexHandler {
  /** The TLS engine and the HTTP/2 state of an idle connection. */
  private static final int CONNECTION_BYTES = 32 << 10;

  private static final int FRAME_OVERHEAD_BYTES = 512;

  /** A longer read is a collector pause or class loading, which is not the caller's doing. */
  private static final long MAX_CHARGED_NANOS = Duration.ofMillis(50).toNanos();

  /** A connection yields the event loop after this much time, at the next slice of its input. */
  private static final long QUANTUM_NANOS = Duration.ofMillis(1).toNanos();

  private static final int SLICE_BYTES = 32 << 10;

  private record DeferredRead(ByteBuf buffer, Budget.@Nullable Lease lease) {}

  private final Channel socket;
  private final Queue<DeferredRead> deferredReads = new ArrayDeque<>(1);
  private TimeBudget timeBudget;
  private long quantumUsedNanos;
  private long readByteCount;
  private boolean isPaused;
  private Budget.@Nullable Lease memory;

  ServerConnection(Channel socket, TimeBudget timeBudget) {
    this.socket = socket;
    this.timeBudget = timeBudget;
  }

  void assignBudgets(Budget.Lease slot, Budget.Lease memoryLease, TimeBudget memberTimeBudget) {
    memory = memoryLease;
    timeBudget = memberTimeBudget;
    socket.pipeline().addLast(new ResponseMeter(memoryLease));
    var unused = socket.closeFuture().addListener(ignored -> slot.close());
    slot.acquire(1);
    memoryLease.acquire(CONNECTION_BYTES);
  }

  Channel getSocket() {
    return socket;
  }

  long getReadByteCount() {
    return readByteCount;
  }

  /** While {@code isPaused}, input stays in the socket. */
  void setPaused(boolean isPaused) {
    this.isPaused = isPaused;
    updateAutoRead();
  }

  Budget.Lease getMemoryLease() {
    return Objects.requireNonNull(memory);
  }

  /** Closes the socket below HTTP/2 and TLS, which would first wait for unsent responses. */
  void abort() {
    socket
        .eventLoop()
        .execute(
            () -> {
              ChannelHandlerContext context = socket.pipeline().context(this);
              if (context != null) {
                var unused = context.close();
              }
            });
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    ByteBuf buffer = (ByteBuf) message;
    readByteCount += buffer.readableBytes();
    if (deferredReads.isEmpty() && processRead(context, buffer)) {
      return;
    }
    deferredReads.add(new DeferredRead(buffer, memory));
    if (memory != null) {
      memory.acquire(buffer.capacity());
    }
    if (deferredReads.size() == 1) {
      updateAutoRead();
      scheduleResumption(context);
    }
  }

  /** TLS and HTTP/2 request reads by themselves when automatic reading is off. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (acceptsReads()) {
      context.read();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    quantumUsedNanos = 0;
    context.fireChannelReadComplete();
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    deferredReads.forEach(read -> read.buffer().release());
    deferredReads.clear();
    context.fireChannelInactive();
  }

  /** Netty removes this handler last, after TLS and HTTP/2 have freed their buffers. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    if (memory != null) {
      memory.close();
    }
  }

  private boolean acceptsReads() {
    return deferredReads.isEmpty() && !isPaused;
  }

  private void updateAutoRead() {
    socket.config().setAutoRead(acceptsReads());
  }

  private long getDelayNanos(long nowNanos) {
    boolean lacksMemory = memory != null && (memory.isClosed() || memory.isBudgetOvercommitted());
    return Math.max(
        timeBudget.getDelayNanos(nowNanos),
        lacksMemory ? TransportLimits.MEMORY_POLL_INTERVAL.toNanos() : 0);
  }

  private void scheduleResumption(ChannelHandlerContext context) {
    long delayNanos = getDelayNanos(System.nanoTime());
    var unused = context.executor().schedule(() -> resumeReading(context), delayNanos, NANOSECONDS);
  }

  private void resumeReading(ChannelHandlerContext context) {
    while (!deferredReads.isEmpty()) {
      DeferredRead read = deferredReads.element();
      int sizeBytes = read.buffer().capacity();
      if (!processRead(context, read.buffer())) {
        break;
      }
      deferredReads.remove();
      if (read.lease() != null) {
        read.lease().release(sizeBytes);
      }
    }
    channelReadComplete(context);
    if (deferredReads.isEmpty()) {
      updateAutoRead();
    } else {
      scheduleResumption(context);
    }
  }

  /** Returns true, and releases {@code buffer}, if the budget and the quantum covered all of it. */
  private boolean processRead(ChannelHandlerContext context, ByteBuf buffer) {
    while (buffer.isReadable()) {
      long startNanos = System.nanoTime();
      if (quantumUsedNanos > QUANTUM_NANOS || getDelayNanos(startNanos) > 0) {
        return false;
      }
      context.fireChannelRead(
          buffer.readRetainedSlice(Math.min(SLICE_BYTES, buffer.readableBytes())));
      long endNanos = System.nanoTime();
      quantumUsedNanos += endNanos - startNanos;
      timeBudget.chargeWork(Math.min(endNanos - startNanos, MAX_CHARGED_NANOS), endNanos);
    }
    buffer.release();
    return true;
  }

  /** Charges each frame from gRPC until the socket takes it, which flow control can delay. */
  private static final class ResponseMeter extends ChannelOutboundHandlerAdapter {
    private final Budget.Lease memory;

    ResponseMeter(Budget.Lease memory) {
      this.memory = memory;
    }

    @Override
    public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
      if (message instanceof ByteBufHolder frame) {
        long sizeBytes = (long) frame.content().capacity() + FRAME_OVERHEAD_BYTES;
        memory.acquire(sizeBytes);
        var unused = promise.addListener(ignored -> memory.release(sizeBytes));
      }
      var unused = context.write(message, promise);
    }
  }
}
