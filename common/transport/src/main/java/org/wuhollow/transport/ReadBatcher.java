package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.grpc.Context;
import io.netty.buffer.ByteBuf;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import java.util.ArrayDeque;
import java.util.Queue;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.LongSupplier;

/**
 * Holds the small reads of server connections, still encrypted, until a common deadline. A message
 * that is handled alone finds the code and data of TLS, HTTP/2 and its service evicted from the
 * processor's caches, and costs twice as much as one in a batch. See journal/many-members.md.
 * Thread-safe.
 */
public final class ReadBatcher {
  static final Context.Key<Channel> SOCKET_KEY = Context.key("wuhollow-socket");

  /** Bounds the buffers that one connection holds. More input is a batch by itself. */
  static final int MAX_HELD_BYTES = 16 << 10;

  private final AtomicInteger holdingConnectionCount = new AtomicInteger();

  /**
   * Makes the connection of the RPC whose handler runs on this thread hold each read for {@code
   * delayNanos}, unless that is 0. The first call on a connection decides until it closes.
   */
  public void addCurrentConnection(LongSupplier delayNanos) {
    Channel socket = SOCKET_KEY.get();
    if (socket != null) {
      addConnection(socket, delayNanos);
    }
  }

  /** Returns whether a connection has input that its handlers have not seen. */
  public boolean hasHeldReads() {
    return holdingConnectionCount.get() > 0;
  }

  void addConnection(Channel socket, LongSupplier delayNanos) {
    if (socket.pipeline().get(HoldingHandler.class) == null) {
      socket.pipeline().addFirst(new HoldingHandler(delayNanos));
    }
  }

  /** Confined to its socket's event loop. */
  private final class HoldingHandler extends ChannelInboundHandlerAdapter {
    private final LongSupplier delayNanos;
    private final Queue<ByteBuf> heldReads = new ArrayDeque<>(2);
    private int heldBytes;
    private boolean isTimerPending;
    private boolean hasForwardedRead;

    HoldingHandler(LongSupplier delayNanos) {
      this.delayNanos = delayNanos;
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) {
      ByteBuf buffer = (ByteBuf) message;
      if (heldReads.isEmpty()) {
        holdingConnectionCount.incrementAndGet();
      }
      heldReads.add(buffer);
      heldBytes += buffer.capacity();

      long waitNanos = heldBytes > MAX_HELD_BYTES ? 0 : delayNanos.getAsLong();
      if (waitNanos <= 0) {
        forwardReads(context);
      } else if (!isTimerPending) {
        isTimerPending = true;
        var unused = context.executor().schedule(() -> finishWait(context), waitNanos, NANOSECONDS);
      }
    }

    @Override
    public void channelReadComplete(ChannelHandlerContext context) {
      if (hasForwardedRead || heldReads.isEmpty()) {
        hasForwardedRead = false;
        context.fireChannelReadComplete();
      }
    }

    @Override
    public void channelInactive(ChannelHandlerContext context) {
      if (!heldReads.isEmpty()) {
        heldReads.forEach(ByteBuf::release);
        heldReads.clear();
        holdingConnectionCount.decrementAndGet();
      }
      context.fireChannelInactive();
    }

    private void finishWait(ChannelHandlerContext context) {
      isTimerPending = false;
      if (!heldReads.isEmpty()) {
        forwardReads(context);
        channelReadComplete(context);
      }
    }

    private void forwardReads(ChannelHandlerContext context) {
      ByteBuf[] buffers = heldReads.toArray(ByteBuf[]::new);
      heldReads.clear();
      heldBytes = 0;
      hasForwardedRead = true;
      for (ByteBuf buffer : buffers) {
        context.fireChannelRead(buffer);
      }
      holdingConnectionCount.decrementAndGet();
    }
  }
}
