package org.wuhollow.gateway.server;

import io.netty.bootstrap.Bootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelHandler;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.SimpleChannelInboundHandler;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollSocketChannel;
import io.netty.channel.socket.nio.NioSocketChannel;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.FullHttpResponse;
import io.netty.handler.codec.http.HttpClientCodec;
import io.netty.handler.codec.http.HttpObjectAggregator;
import io.netty.handler.codec.http.HttpResponseStatus;
import io.netty.handler.codec.http.HttpScheme;
import io.netty.handler.codec.http2.DefaultHttp2Connection;
import io.netty.handler.codec.http2.Http2Connection;
import io.netty.handler.codec.http2.HttpToHttp2ConnectionHandlerBuilder;
import io.netty.handler.codec.http2.InboundHttp2ToHttpAdapterBuilder;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.util.InsecureTrustManagerFactory;
import java.io.IOException;
import java.time.Duration;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.IntFunction;
import javax.net.ssl.SSLException;

/** Sends the warm-up's requests to a server of this process, on one connection. */
public final class LoopbackClient extends SimpleChannelInboundHandler<FullHttpResponse> {
  private static final int MAX_RESPONSE_BYTES = 1 << 20;
  private static final int OPEN_REQUEST_COUNT = 32;
  private static final Duration TIMEOUT = Duration.ofMinutes(1);

  private final IntFunction<FullHttpRequest> requestFactory;
  private final int requestCount;
  private int sentCount;
  private final AtomicInteger answeredCount = new AtomicInteger();

  private LoopbackClient(int requestCount, IntFunction<FullHttpRequest> requestFactory) {
    this.requestCount = requestCount;
    this.requestFactory = requestFactory;
  }

  /** Returns once all requests have the status 200. {@code requestFactory} gets their indexes. */
  public static void sendRequests(
      HttpServer server,
      boolean isHttp2,
      int requestCount,
      IntFunction<FullHttpRequest> requestFactory)
      throws IOException {
    LoopbackClient client = new LoopbackClient(requestCount, requestFactory);
    Channel channel =
        new Bootstrap()
            .group(server.getGroup())
            .channel(Epoll.isAvailable() ? EpollSocketChannel.class : NioSocketChannel.class)
            .handler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel created) throws SSLException {
                    if (server.hasTls()) {
                      created
                          .pipeline()
                          .addLast(createTlsContext(isHttp2).newHandler(created.alloc()));
                    }
                    created
                        .pipeline()
                        .addLast(
                            isHttp2 ? createHttp2Codec() : new HttpClientCodec(),
                            new HttpObjectAggregator(MAX_RESPONSE_BYTES),
                            client);
                  }
                })
            .connect(server.getAddress())
            .channel();
    channel.closeFuture().awaitUninterruptibly(TIMEOUT.toMillis());
    if (client.answeredCount.get() < requestCount) {
      throw new IOException(
          "only " + client.answeredCount + " of " + requestCount + " requests succeeded");
    }
  }

  @Override
  public void channelActive(ChannelHandlerContext context) {
    sendMore(context);
  }

  @Override
  protected void channelRead0(ChannelHandlerContext context, FullHttpResponse response) {
    if (!response.status().equals(HttpResponseStatus.OK)
        || answeredCount.incrementAndGet() == requestCount) {
      var _ = context.close();
    }
  }

  @Override
  public void channelReadComplete(ChannelHandlerContext context) {
    sendMore(context);
  }

  private void sendMore(ChannelHandlerContext context) {
    while (sentCount < Math.min(requestCount, answeredCount.get() + OPEN_REQUEST_COUNT)) {
      var _ = context.write(requestFactory.apply(sentCount++));
    }
    context.flush();
  }

  private static ChannelHandler createHttp2Codec() {
    Http2Connection connection = new DefaultHttp2Connection(false);
    return new HttpToHttp2ConnectionHandlerBuilder()
        .connection(connection)
        .httpScheme(HttpScheme.HTTPS)
        .gracefulShutdownTimeoutMillis(0)
        .frameListener(
            new InboundHttp2ToHttpAdapterBuilder(connection)
                .maxContentLength(MAX_RESPONSE_BYTES)
                .build())
        .build();
  }

  /** The server is this process's own, and no request holds a secret, so nothing is verified. */
  private static SslContext createTlsContext(boolean isHttp2) throws SSLException {
    return SslContextBuilder.forClient()
        .trustManager(InsecureTrustManagerFactory.INSTANCE)
        .endpointIdentificationAlgorithm(null)
        .applicationProtocolConfig(
            HttpServer.createAlpn(
                isHttp2 ? ApplicationProtocolNames.HTTP_2 : ApplicationProtocolNames.HTTP_1_1))
        .build();
  }
}
