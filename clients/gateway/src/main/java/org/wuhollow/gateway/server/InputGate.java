package org.wuhollow.gateway.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelDuplexHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelPromise;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import java.util.ArrayDeque;
import java.util.Queue;

/**
 * Passes input to the codecs in slices, and stops reading while earlier requests wait. One read can
 * hold thousands of requests, which would all be decoded before any limit applies.
 */
final class InputGate extends ChannelDuplexHandler {
  /** Holds fewer requests than the 128 that Netty's HTTP/1.1 codec lets a client pipeline. */
  private static final int SLICE_BYTES = 1_024;

  private final Connection connection;
  private final Queue<ByteBuf> waitingInput = new ArrayDeque<>(1);
  private boolean isDecoding;
  private boolean isResumptionQueued;
  private boolean hasInputEnded;
  private boolean isShutdownWaiting;

  InputGate(Connection connection) {
    this.connection = connection;
  }

  @Override
  public void handlerAdded(ChannelHandlerContext context) {
    connection.setInputResumer(() -> queueResumption(context));
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    waitingInput.add((ByteBuf) message);
    decodeInput(context);
  }

  /** The end of the input must not overtake the input that waits here. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent) {
      hasInputEnded = true;
      isShutdownWaiting = true;
      decodeInput(context);
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  /** The codecs request reads by themselves when automatic reading is off. */
  @Override
  public void read(ChannelHandlerContext context) {
    if (waitingInput.isEmpty() && !hasInputEnded) {
      context.read();
    }
  }

  /** Charges what a codec answers by itself, such as the acknowledgement of a PING. */
  @Override
  public void write(ChannelHandlerContext context, Object message, ChannelPromise promise) {
    if (isDecoding) {
      connection.trackWrite(context.write(message, promise.unvoid()), 0);
    } else {
      var _ = context.write(message, promise);
    }
  }

  @Override
  public void handlerRemoved(ChannelHandlerContext context) {
    waitingInput.forEach(ByteBuf::release);
    waitingInput.clear();
  }

  private void decodeInput(ChannelHandlerContext context) {
    while (!waitingInput.isEmpty() && connection.acceptsInput()) {
      if (connection.getLoop().hasWriteBacklog()) {
        queueResumption(context);
        break;
      }
      ByteBuf input = waitingInput.element();
      isDecoding = true;
      context.fireChannelRead(
          input.readableBytes() > SLICE_BYTES
              ? input.readRetainedSlice(SLICE_BYTES)
              : waitingInput.remove());
      isDecoding = false;
      connection.getLoop().enforceUnsentLimit();
    }
    context.channel().config().setAutoRead(waitingInput.isEmpty());
    if (isShutdownWaiting && waitingInput.isEmpty()) {
      isShutdownWaiting = false;
      context.fireUserEventTriggered(ChannelInputShutdownEvent.INSTANCE);
    }
  }

  private void queueResumption(ChannelHandlerContext context) {
    if (!isResumptionQueued && !waitingInput.isEmpty()) {
      isResumptionQueued = true;
      connection
          .getLoop()
          .enqueueWrite(
              () -> {
                isResumptionQueued = false;
                decodeInput(context);
                context.fireChannelReadComplete();
              });
    }
  }
}
