package org.wuhollow.gateway.server;

import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.HttpDecoderConfig;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpServerCodec;
import io.netty.handler.codec.http.HttpServerUpgradeHandler;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http2.CleartextHttp2ServerUpgradeHandler;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2ServerUpgradeCodec;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.ApplicationProtocolNegotiationHandler;
import io.netty.handler.ssl.SslContext;
import io.netty.util.AsciiString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Selects a connection's protocol: by ALPN with TLS, and otherwise by its first bytes. */
final class Pipelines {
  private static final Logger LOGGER = LoggerFactory.getLogger(Pipelines.class);
  private static final String LAST_HANDLER = "failures";

  private static final class FailureHandler extends ChannelInboundHandlerAdapter {
    private final Connection connection;

    FailureHandler(Connection connection) {
      this.connection = connection;
    }

    @Override
    public void userEventTriggered(ChannelHandlerContext context, Object event) {
      if (event instanceof ChannelInputShutdownEvent) {
        connection.closeNow();
      }
      context.fireUserEventTriggered(event);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeFailedConnection(context, cause);
    }
  }

  private static final class ProtocolSelector extends ApplicationProtocolNegotiationHandler {
    private final Connection connection;

    ProtocolSelector(Connection connection) {
      super(ApplicationProtocolNames.HTTP_1_1);
      this.connection = connection;
    }

    @Override
    protected void configurePipeline(ChannelHandlerContext context, String protocol) {
      List<ChannelHandler> handlers =
          protocol.equals(ApplicationProtocolNames.HTTP_2)
              ? List.of(Http2Handler.create(connection))
              : List.of(createHttp1Codec(), new Http1Handler(connection));
      handlers.forEach(handler -> context.pipeline().addBefore(LAST_HANDLER, null, handler));
    }

    @Override
    protected void handshakeFailure(ChannelHandlerContext context, Throwable cause) {
      closeFailedConnection(context, cause);
    }

    @Override
    public void exceptionCaught(ChannelHandlerContext context, Throwable cause) {
      closeFailedConnection(context, cause);
    }
  }

  private static final class UpgradeHandler extends HttpServerUpgradeHandler {
    private final Http1Handler http1;

    UpgradeHandler(HttpServerCodec codec, Connection connection, Http1Handler http1) {
      super(
          codec,
          protocol ->
              AsciiString.contentEquals(Http2CodecUtil.HTTP_UPGRADE_PROTOCOL_NAME, protocol)
                  ? new Http2ServerUpgradeCodec(Http2Handler.create(connection))
                  : null);
      this.http1 = http1;
    }

    /**
     * A request with a body stays on HTTP/1.1, since an upgrade buffers it before authentication.
     * So does one behind an open request, whose response an upgrade would lose.
     */
    @Override
    protected boolean shouldHandleUpgradeRequest(HttpRequest request) {
      return http1.isIdle()
          && request.decoderResult().isSuccess()
          && HttpUtil.getContentLength(request, 0L) == 0
          && !request.headers().contains(HttpHeaderNames.TRANSFER_ENCODING);
    }
  }

  private Pipelines() {}

  static void addHandlers(Channel channel, Connection connection, @Nullable SslContext tls) {
    if (tls == null) {
      HttpServerCodec codec = createHttp1Codec();
      var http1 = new Http1Handler(connection);
      channel
          .pipeline()
          .addLast(
              new InputGate(connection),
              new CleartextHttp2ServerUpgradeHandler(
                  codec,
                  new UpgradeHandler(codec, connection, http1),
                  Http2Handler.create(connection)),
              http1);
    } else {
      channel
          .pipeline()
          .addLast(
              tls.newHandler(channel.alloc()),
              new InputGate(connection),
              new ProtocolSelector(connection));
    }
    channel.pipeline().addLast(LAST_HANDLER, new FailureHandler(connection));
  }

  private static HttpServerCodec createHttp1Codec() {
    return new HttpServerCodec(
        new HttpDecoderConfig()
            .setMaxInitialLineLength(ServerLimits.MAX_REQUEST_LINE_BYTES)
            .setMaxHeaderSize(ServerLimits.MAX_HEADER_BYTES));
  }

  private static void closeFailedConnection(ChannelHandlerContext context, Throwable cause) {
    LOGGER.debug("The connection from {} failed", context.channel().remoteAddress(), cause);
    var _ = context.close();
  }
}
