package org.wuhollow.gateway.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpHeaderValues;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpServerUpgradeHandler;
import io.netty.handler.codec.http2.AbstractHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.DefaultHttp2Headers;
import io.netty.handler.codec.http2.Http2CodecUtil;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.Http2ConnectionDecoder;
import io.netty.handler.codec.http2.Http2ConnectionEncoder;
import io.netty.handler.codec.http2.Http2ConnectionHandler;
import io.netty.handler.codec.http2.Http2Error;
import io.netty.handler.codec.http2.Http2EventAdapter;
import io.netty.handler.codec.http2.Http2Exception;
import io.netty.handler.codec.http2.Http2Headers;
import io.netty.handler.codec.http2.Http2LocalFlowController;
import io.netty.handler.codec.http2.Http2Settings;
import io.netty.handler.codec.http2.Http2Stream;
import java.io.IOException;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.Request;

/** Serves an HTTP/2 connection. It handles frames directly, without a Netty channel per stream. */
final class Http2Handler extends Http2ConnectionHandler {
  /** Lets a batch arrive in one round trip. The request budget bounds what is buffered. */
  private static final int WINDOW_BYTES = 4 << 20;

  private static final int RESET_WINDOW_SECONDS = 10;

  private static final class Builder
      extends AbstractHttp2ConnectionHandlerBuilder<Http2Handler, Builder> {
    private final Connection connection;

    Builder(Connection connection) {
      this.connection = connection;
    }

    Http2Handler buildHandler() {
      return initialSettings(
              new Http2Settings()
                  .maxConcurrentStreams(ServerLimits.MAX_STREAM_COUNT)
                  .maxHeaderListSize(ServerLimits.MAX_HEADER_BYTES)
                  .initialWindowSize(WINDOW_BYTES))
          // In an outage, a correct client times out all its streams at once.
          .decoderEnforceMaxRstFramesPerWindow(
              2 * ServerLimits.MAX_STREAM_COUNT, RESET_WINDOW_SECONDS)
          // Netty answers the cancellation of an unsent response with a reset of its own.
          .encoderEnforceMaxRstFramesPerWindow(Integer.MAX_VALUE, RESET_WINDOW_SECONDS)
          .gracefulShutdownTimeoutMillis(0)
          .build();
    }

    @Override
    protected Http2Handler build(
        Http2ConnectionDecoder decoder, Http2ConnectionEncoder encoder, Http2Settings settings) {
      return new Http2Handler(connection, decoder, encoder, settings);
    }
  }

  private final class FrameListener extends Http2EventAdapter {
    @Override
    public void onSettingsRead(ChannelHandlerContext context, Http2Settings settings)
        throws Http2Exception {
      Http2LocalFlowController controller = decoder().flowController();
      Http2Stream stream = connection().connectionStream();
      controller.incrementWindowSize(stream, WINDOW_BYTES - controller.initialWindowSize(stream));
    }

    @Override
    public void onHeadersRead(
        ChannelHandlerContext context,
        int streamId,
        Http2Headers headers,
        int streamDependency,
        short weight,
        boolean isExclusive,
        int padding,
        boolean isLast) {
      Exchange exchange = findExchange(streamId);
      if (exchange == null) {
        exchange = openExchange(context, streamId);
        receiveHead(context, streamId, exchange, headers);
      }
      if (isLast) {
        exchange.receiveEnd();
      }
    }

    @Override
    public int onDataRead(
        ChannelHandlerContext context, int streamId, ByteBuf data, int padding, boolean isLast) {
      Exchange exchange = findExchange(streamId);
      if (exchange != null) {
        exchange.receiveContent(data);
        if (isLast) {
          exchange.receiveEnd();
        }
      }
      return data.readableBytes() + padding;
    }

    @Override
    public void onStreamClosed(Http2Stream stream) {
      StreamFraming framing = stream.getProperty(framingKey);
      if (framing != null) {
        framing.handleClose();
      }
    }
  }

  private final class StreamFraming implements Exchange.Framing {
    private final ChannelHandlerContext context;
    private final Http2Stream stream;
    private final Exchange exchange = new Exchange(connection, this);
    private final long openedNanos = System.nanoTime();
    private boolean isDraining;

    StreamFraming(ChannelHandlerContext context, Http2Stream stream) {
      this.context = context;
      this.stream = stream;
    }

    @Override
    public void writeHead(int status, Map<String, String> headers, int contentBytes) {
      if (isWritable()) {
        Http2Headers head =
            new DefaultHttp2Headers(false).status(HttpResponseStatus.valueOf(status).codeAsText());
        connection.getLoop().encodeHeaders(headers).forEach(head::add);
        head.add(HttpHeaderNames.DATE, connection.getLoop().getDate());
        if (contentBytes >= 0) {
          head.addInt(HttpHeaderNames.CONTENT_LENGTH, contentBytes);
        }
        var _ = encoder().writeHeaders(context, stream.id(), head, 0, false, context.newPromise());
      }
    }

    @Override
    public ChannelFuture writeContent(ByteBuf content, boolean isLast) {
      if (!isWritable()) {
        content.release();
        return context.newFailedFuture(new IOException("stream " + stream.id() + " is closed"));
      }
      ChannelFuture write =
          encoder().writeData(context, stream.id(), content, 0, isLast, context.newPromise());
      return isLast && isReceiving()
          ? write.addListener(_ -> connection.getLoop().enqueueWrite(this::drainRequest))
          : write;
    }

    void checkTimeout() {
      if (isReceiving()
          && System.nanoTime() - openedNanos
              > connection.getLoop().getLimits().idleTimeout().toNanos()) {
        if (isDraining) {
          resetStream(Http2Error.NO_ERROR);
        } else if (exchange.isReceivingBody()) {
          exchange.handleDisconnect();
          resetStream(Http2Error.CANCEL);
        }
      }
    }

    void handleClose() {
      exchange.handleDisconnect();
      if (isDraining) {
        connection.getLoop().removeDrainingStream();
      }
    }

    /** Some clients lose an early response if a reset follows it, so a few streams can finish. */
    private void drainRequest() {
      if (isReceiving()) {
        isDraining = connection.getLoop().tryAddDrainingStream();
        if (!isDraining) {
          resetStream(Http2Error.NO_ERROR);
        }
      }
    }

    private void resetStream(Http2Error error) {
      connection.trackWrite(
          encoder().writeRstStream(context, stream.id(), error.code(), context.newPromise()), 0);
    }

    private boolean isReceiving() {
      return stream.state().remoteSideOpen() && !stream.isResetSent();
    }

    private boolean isWritable() {
      return stream.state().localSideOpen() && !stream.isResetSent();
    }
  }

  private final Connection connection;
  private final Http2Connection.PropertyKey framingKey = connection().newKey();

  private Http2Handler(
      Connection connection,
      Http2ConnectionDecoder decoder,
      Http2ConnectionEncoder encoder,
      Http2Settings settings) {
    super(decoder, encoder, settings);
    this.connection = connection;
    FrameListener listener = new FrameListener();
    decoder.frameListener(listener);
    connection().addListener(listener);
  }

  static Http2Handler create(Connection connection) {
    return new Builder(connection).buildHandler();
  }

  /** The HTTP/1.1 request that asked for the upgrade is answered on stream 1. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof HttpServerUpgradeHandler.UpgradeEvent upgrade) {
      FullHttpRequest request = upgrade.upgradeRequest();
      Exchange exchange = openExchange(context, Http2CodecUtil.HTTP_UPGRADE_STREAM_ID);
      exchange.receiveHead(
          new Request(request.method().name(), request.uri(), request.headers()::getAll),
          request.headers());
      exchange.receiveEnd();
    }
    context.fireUserEventTriggered(event);
  }

  private void receiveHead(
      ChannelHandlerContext context, int streamId, Exchange exchange, Http2Headers headers) {
    if (headers.method() == null || headers.path() == null) {
      exchange.refuseRequest(Problem.ofInvalidRequest("the request lacks :method or :path"));
    } else if (exchange.receiveHead(
            new Request(headers.method().toString(), headers.path().toString(), headers::getAll),
            headers)
        && headers.contains(HttpHeaderNames.EXPECT, HttpHeaderValues.CONTINUE, true)) {
      Http2Headers head =
          new DefaultHttp2Headers().status(HttpResponseStatus.CONTINUE.codeAsText());
      var _ = encoder().writeHeaders(context, streamId, head, 0, false, context.newPromise());
    }
  }

  private Exchange openExchange(ChannelHandlerContext context, int streamId) {
    // Without TLS, a connection has an unused second handler.
    connection.setStreamTimeoutChecker(this::checkStreamTimeouts);
    Http2Stream stream = connection().stream(streamId);
    var framing = new StreamFraming(context, stream);
    stream.setProperty(framingKey, framing);
    return framing.exchange;
  }

  private @Nullable Exchange findExchange(int streamId) {
    Http2Stream stream = connection().stream(streamId);
    StreamFraming framing = stream == null ? null : stream.getProperty(framingKey);
    return framing == null ? null : framing.exchange;
  }

  private void checkStreamTimeouts() {
    try {
      connection()
          .forEachActiveStream(
              stream -> {
                StreamFraming framing = stream.getProperty(framingKey);
                if (framing != null && framing.isReceiving()) {
                  connection.getLoop().enqueueWrite(framing::checkTimeout);
                }
                return true;
              });
    } catch (Http2Exception e) {
      throw new IllegalStateException("the visitor throws no Http2Exception", e);
    }
  }
}
