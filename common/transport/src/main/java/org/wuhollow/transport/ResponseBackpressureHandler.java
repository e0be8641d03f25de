package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;

/**
 * Stops a client's socket from reading while the budget of its lease is overcommitted, and closes
 * the lease once the socket's buffers are free. Confined to the socket's event loop.
 */
final class ResponseBackpressureHandler extends ChannelDuplexHandler {
  private final Budget.Lease memory;
  private boolean isPaused;

  ResponseBackpressureHandler(Budget.Lease memory) {
    this.memory = memory;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    context.fireChannelRead(message);
    if (!isPaused && memory.isBudgetOvercommitted()) {
      updateReading(context);
    }
  }

  /** TLS and HTTP/2 request reads by themselves when automatic reading is off. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (!isPaused) {
      context.read();
    }
  }

  /** Netty removes this handler after those of TLS and HTTP/2. */
  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    memory.close();
  }

  private void updateReading(ChannelHandlerContext context) {
    isPaused = !context.isRemoved() && memory.isBudgetOvercommitted();
    context.channel().config().setAutoRead(!isPaused);
    if (isPaused) {
      long delayNanos = TransportLimits.MEMORY_POLL_INTERVAL.toNanos();
      var unused =
          context.executor().schedule(() -> updateReading(context), delayNanos, NANOSECONDS);
    }
  }
}
