package org.wuhollow.transport;

import com.google.common.base.Throwables;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.handler.ssl.SslHandler;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/**
 * Closes the socket of a connection that cannot allocate direct memory, which frees its buffers.
 * HTTP/2 would try to report the error through TLS, fail to allocate again, and so recurse on an
 * event loop that other connections need.
 */
final class AllocationFailureHandler extends ChannelInboundHandlerAdapter {
  private static final Logger LOG = LoggerFactory.getLogger(AllocationFailureHandler.class);

  private AllocationFailureHandler() {}

  /** The handler belongs between TLS and HTTP/2, which gRPC adds only later. */
  static void installOn(Channel socket) {
    socket
        .pipeline()
        .addFirst(
            new ChannelInboundHandlerAdapter() {
              @Override
              public void channelRead(ChannelHandlerContext context, Object message) {
                ChannelHandlerContext tls = context.pipeline().context(SslHandler.class);
                if (tls != null) {
                  context
                      .pipeline()
                      .addAfter(tls.name(), null, new AllocationFailureHandler())
                      .remove(this);
                }
                context.fireChannelRead(message);
              }
            });
  }

  @Override
  public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
    if (!(Throwables.getRootCause(cause) instanceof OutOfMemoryError error)) {
      context.fireExceptionCaught(cause);
    } else if (context.channel().isOpen()) {
      LOG.warn(
          "Closing the connection with {}: {}",
          context.channel().remoteAddress(),
          error.toString());
      var unused = context.pipeline().firstContext().close();
    }
  }
}
