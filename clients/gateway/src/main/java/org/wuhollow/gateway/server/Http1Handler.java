package org.wuhollow.gateway.server;

import io.netty.buffer.ByteBuf;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInboundHandlerAdapter;
import io.netty.channel.socket.ChannelInputShutdownEvent;
import io.netty.handler.codec.http.DefaultFullHttpResponse;
import io.netty.handler.codec.http.DefaultHttpContent;
import io.netty.handler.codec.http.DefaultHttpResponse;
import io.netty.handler.codec.http.DefaultLastHttpContent;
import io.netty.handler.codec.http.HttpContent;
import io.netty.handler.codec.http.HttpHeaderNames;
import io.netty.handler.codec.http.HttpObject;
import io.netty.handler.codec.http.HttpRequest;
import io.netty.handler.codec.http.HttpResponse;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpUtil;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.codec.http.LastHttpContent;
import io.netty.handler.codec.http.TooLongHttpHeaderException;
import io.netty.handler.codec.http.TooLongHttpLineException;
import io.netty.util.ReferenceCountUtil;
import io.netty.util.concurrent.Future;
import java.util.ArrayDeque;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Queue;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Request;

/** Serves an HTTP/1.1 connection, one request at a time. */
final class Http1Handler extends ChannelInboundHandlerAdapter {
  private static final Pattern HOST_CHARACTERS = Pattern.compile("[-\\w.~%!$&'()*+,;=:\\[\\]]*");

  private final Connection connection;

  /** The messages of pipelined requests. Reading stops while there are any. */
  private final Queue<HttpObject> waitingMessages = new ArrayDeque<>();

  private @Nullable CurrentRequest currentRequest;
  private boolean isClosing;
  private boolean hasInputEnded;

  /** The current request, until it is both received and answered. */
  private final class CurrentRequest implements Exchange.Framing {
    final ChannelHandlerContext context;
    final Exchange exchange = new Exchange(connection, this);
    final boolean isVersion10;
    boolean isKeepAlive;
    boolean isReceived;
    boolean isAnswered;

    CurrentRequest(ChannelHandlerContext context, HttpRequest head) {
      this.context = context;
      isVersion10 = head.protocolVersion().equals(HttpVersion.HTTP_1_0);
      isKeepAlive = !isVersion10 && HttpUtil.isKeepAlive(head);
    }

    @Override
    public void writeHead(int status, Map<String, String> headers, int contentBytes) {
      HttpResponse head =
          new DefaultHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.valueOf(status));
      connection.getLoop().encodeHeaders(headers).forEach(head.headers()::add);
      head.headers().add(HttpHeaderNames.DATE, connection.getLoop().getDate());
      if (contentBytes >= 0) {
        head.headers().addInt(HttpHeaderNames.CONTENT_LENGTH, contentBytes);
      } else if (!isVersion10 && status != 304) {
        HttpUtil.setTransferEncodingChunked(head, true);
      }
      isKeepAlive = isKeepAlive && !connection.getLoop().isStopping();
      HttpUtil.setKeepAlive(head, isKeepAlive);
      var _ = context.write(head);
    }

    @Override
    public ChannelFuture writeContent(ByteBuf content, boolean isLast) {
      if (!isLast) {
        return context.write(new DefaultHttpContent(content)).addListener(this::closeIfFailed);
      }
      return context
          .write(new DefaultLastHttpContent(content))
          .addListener(this::closeIfFailed)
          .addListener(
              _ -> {
                isAnswered = true;
                processMessages(context);
              });
    }

    /** Netty keeps the connection after a failed allocation, which would leave a gap in it. */
    private void closeIfFailed(Future<?> write) {
      if (!write.isSuccess()) {
        connection.closeNow();
      }
    }

    /** The rest of the request cannot be delimited, or will not arrive. */
    void closeAfterResponse() {
      isKeepAlive = false;
      isReceived = true;
    }
  }

  Http1Handler(Connection connection) {
    this.connection = connection;
  }

  @Override
  public void channelRead(ChannelHandlerContext context, Object message) {
    if (message instanceof HttpObject httpObject && !isClosing) {
      waitingMessages.add(httpObject);
      processMessages(context);
    } else {
      ReferenceCountUtil.release(message);
    }
  }

  boolean isIdle() {
    return currentRequest == null;
  }

  /** A client that has closed only its output still expects its responses. */
  @Override
  public void userEventTriggered(ChannelHandlerContext context, Object event) {
    if (event instanceof ChannelInputShutdownEvent
        && !isIdle()
        && connection.getLoop().tryAddHalfClosed(connection)) {
      hasInputEnded = true;
      processMessages(context);
    } else {
      context.fireUserEventTriggered(event);
    }
  }

  @Override
  public void channelInactive(ChannelHandlerContext context) {
    isClosing = true;
    waitingMessages.forEach(ReferenceCountUtil::release);
    waitingMessages.clear();
    if (currentRequest != null) {
      currentRequest.exchange.handleDisconnect();
    }
  }

  private void processMessages(ChannelHandlerContext context) {
    while (!isClosing) {
      if (currentRequest != null && currentRequest.isReceived && currentRequest.isAnswered) {
        if (!currentRequest.isKeepAlive) {
          isClosing = true;
          var _ = context.close();
          return;
        }
        currentRequest = null;
      }
      boolean isAwaitingResponse = currentRequest != null && currentRequest.isReceived;
      if (waitingMessages.isEmpty() || isAwaitingResponse) {
        connection.setInputPaused(!waitingMessages.isEmpty());
        if (hasInputEnded && !isAwaitingResponse) {
          var _ = context.close();
        }
        return;
      }
      HttpObject message = waitingMessages.remove();
      try {
        processMessage(context, message);
      } finally {
        ReferenceCountUtil.release(message);
      }
    }
  }

  private void processMessage(ChannelHandlerContext context, HttpObject message) {
    if (message instanceof HttpRequest head) {
      currentRequest = new CurrentRequest(context, head);
    }
    CurrentRequest current =
        Objects.requireNonNull(currentRequest, "content precedes its request line");
    Problem problem = findProtocolProblem(message);
    if (problem != null) {
      current.closeAfterResponse();
      current.exchange.refuseRequest(problem);
      return;
    }
    if (message instanceof HttpRequest head) {
      boolean isAdmitted =
          current.exchange.receiveHead(
              new Request(head.method().name(), head.uri(), head.headers()::getAll),
              head.headers());
      if (HttpUtil.is100ContinueExpected(head)) {
        if (isAdmitted) {
          var _ =
              context.writeAndFlush(
                  new DefaultFullHttpResponse(HttpVersion.HTTP_1_1, HttpResponseStatus.CONTINUE));
        } else {
          current.closeAfterResponse();
        }
      }
    }
    if (message instanceof HttpContent content) {
      current.exchange.receiveContent(content.content());
    }
    if (message instanceof LastHttpContent) {
      current.isReceived = true;
      current.exchange.receiveEnd();
    }
  }

  private static @Nullable Problem findProtocolProblem(HttpObject message) {
    if (message.decoderResult().isFailure()) {
      return switch (message.decoderResult().cause()) {
        case TooLongHttpLineException _ ->
            new Problem(
                414,
                ProblemCode.TOO_LARGE,
                "URI Too Long: the limit is " + ServerLimits.MAX_REQUEST_LINE_BYTES + " bytes");
        case TooLongHttpHeaderException _ ->
            new Problem(
                431,
                ProblemCode.TOO_LARGE,
                "Request Header Fields Too Large: the limit is "
                    + ServerLimits.MAX_HEADER_BYTES
                    + " bytes");
        case Throwable cause ->
            Problem.ofInvalidRequest("the request is not valid HTTP: " + cause.getMessage());
      };
    }
    if (message instanceof HttpRequest head) {
      if (head.protocolVersion().majorVersion() != 1) {
        return new Problem(
            505,
            ProblemCode.NOT_IMPLEMENTED,
            head.protocolVersion() + " is not supported in a request line");
      }
      if (head.protocolVersion().minorVersion() > 0
          && head.headers().getAll(HttpHeaderNames.HOST).size() != 1) {
        return Problem.ofInvalidRequest("an HTTP/1.1 request needs exactly one Host header");
      }
      String host = head.headers().get(HttpHeaderNames.HOST, "");
      if (!HOST_CHARACTERS.matcher(host).matches()) {
        return Problem.ofInvalidRequest(
            "Host is '" + host + "', but must have the form HOST[:PORT]");
      }
      List<String> codings = head.headers().getAll(HttpHeaderNames.TRANSFER_ENCODING);
      if (!codings.isEmpty() && !String.join(",", codings).equalsIgnoreCase("chunked")) {
        return new Problem(
            ProblemCode.NOT_IMPLEMENTED,
            "Transfer-Encoding is " + codings + ", but must be chunked");
      }
    }
    return null;
  }
}
