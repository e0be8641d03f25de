package org.wuhollow.gateway.server;

import io.netty.bootstrap.ServerBootstrap;
import io.netty.channel.Channel;
import io.netty.channel.ChannelFuture;
import io.netty.channel.ChannelInitializer;
import io.netty.channel.ChannelOption;
import io.netty.channel.EventLoopGroup;
import io.netty.channel.MultiThreadIoEventLoopGroup;
import io.netty.channel.epoll.Epoll;
import io.netty.channel.epoll.EpollChannelOption;
import io.netty.channel.epoll.EpollServerSocketChannel;
import io.netty.channel.nio.NioIoHandler;
import io.netty.channel.socket.nio.NioServerSocketChannel;
import io.netty.handler.codec.http2.Http2SecurityUtil;
import io.netty.handler.ssl.ApplicationProtocolConfig;
import io.netty.handler.ssl.ApplicationProtocolNames;
import io.netty.handler.ssl.OpenSsl;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import io.netty.handler.ssl.SslProvider;
import io.netty.handler.ssl.SupportedCipherSuiteFilter;
import io.netty.util.concurrent.DefaultThreadFactory;
import io.netty.util.concurrent.EventExecutor;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.security.PrivateKey;
import java.security.cert.X509Certificate;
import java.time.Duration;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.LockSupport;
import java.util.function.IntConsumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import org.jspecify.annotations.Nullable;
import org.wuhollow.gateway.http.Endpoint;

/** Accepts HTTP/1.1 and HTTP/2 on one port. */
public final class HttpServer implements AutoCloseable {
  private static final int LOOP_COUNT =
      Math.clamp(Runtime.getRuntime().availableProcessors() / 4, 1, 4);

  /** Otherwise a slow reader makes no visible progress until it has taken megabytes. */
  private static final long MAX_KERNEL_UNSENT_BYTES = 256 << 10;

  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(3);
  private static final Duration DRAIN_POLL_INTERVAL = Duration.ofMillis(10);

  private final EventLoopGroup group =
      new MultiThreadIoEventLoopGroup(
          LOOP_COUNT,
          new DefaultThreadFactory("http", true),
          Epoll.isAvailable() ? HalfClosureIoHandler.createFactory() : NioIoHandler.newFactory());
  private final Map<EventExecutor, ServerLoop> loops = new HashMap<>();
  private final ServerLimits limits;
  private final SharedBudgets budgets;
  private final @Nullable Supplier<SslContext> tls;
  private final Channel listener;
  private int connectionCount;

  /**
   * Listens on {@code address}.
   *
   * @param statusListener gets the status of every response
   */
  public HttpServer(
      InetSocketAddress address,
      @Nullable Supplier<SslContext> tls,
      Endpoint endpoint,
      ServerLimits limits,
      IntConsumer statusListener)
      throws IOException {
    this.limits = limits;
    this.tls = tls;
    budgets = new SharedBudgets(limits);
    group.forEach(
        executor ->
            loops.put(
                executor, new ServerLoop(executor, budgets, endpoint, limits, statusListener)));
    loops.values().forEach(budgets::addLoop);
    ChannelFuture binding =
        new ServerBootstrap()
            .group(group)
            .channel(
                Epoll.isAvailable() ? EpollServerSocketChannel.class : NioServerSocketChannel.class)
            .option(ChannelOption.SO_REUSEADDR, true)
            .option(ChannelOption.SO_BACKLOG, limits.maxConnectionCount())
            .childOption(ChannelOption.ALLOW_HALF_CLOSURE, true)
            .childHandler(
                new ChannelInitializer<>() {
                  @Override
                  protected void initChannel(Channel channel) {
                    acceptConnection(channel);
                  }
                })
            .bind(address)
            .awaitUninterruptibly();
    if (!binding.isSuccess()) {
      var _ = group.shutdownGracefully(0, 0, TimeUnit.SECONDS);
      throw new IOException(
          "cannot listen on "
              + address.getHostString()
              + " port "
              + address.getPort()
              + ": "
              + binding.cause().getMessage()
              + "; choose another --port or --host",
          binding.cause());
    }
    listener = binding.channel();
  }

  /** Returns a server context that offers both versions of HTTP. */
  public static SslContext createTlsContext(PrivateKey key, List<X509Certificate> chain)
      throws SSLException {
    // Netty's binding of BoringSSL selects only RSA and EC keys.
    boolean isNative = OpenSsl.isAvailable() && Set.of("RSA", "EC").contains(key.getAlgorithm());
    return SslContextBuilder.forServer(key, chain)
        .sslProvider(isNative ? SslProvider.OPENSSL : SslProvider.JDK)
        .ciphers(Http2SecurityUtil.CIPHERS, SupportedCipherSuiteFilter.INSTANCE)
        .applicationProtocolConfig(
            createAlpn(ApplicationProtocolNames.HTTP_2, ApplicationProtocolNames.HTTP_1_1))
        .build();
  }

  static ApplicationProtocolConfig createAlpn(String... protocols) {
    return new ApplicationProtocolConfig(
        ApplicationProtocolConfig.Protocol.ALPN,
        ApplicationProtocolConfig.SelectorFailureBehavior.NO_ADVERTISE,
        ApplicationProtocolConfig.SelectedListenerFailureBehavior.ACCEPT,
        protocols);
  }

  EventLoopGroup getGroup() {
    return group;
  }

  boolean hasTls() {
    return tls != null;
  }

  public InetSocketAddress getAddress() {
    return (InetSocketAddress) listener.localAddress();
  }

  public synchronized int getConnectionCount() {
    return connectionCount;
  }

  /** Refuses new connections and requests, and waits until the admitted ones are answered. */
  public void drainRequests(Duration timeout) {
    listener.close().awaitUninterruptibly();
    // After these tasks, every admitted request has reserved its memory.
    loops.forEach((executor, loop) -> executor.submit(loop::stopAdmission).awaitUninterruptibly());
    long startNanos = System.nanoTime();
    // A request releases its memory when its last write is queued, not when that is sent.
    while ((limits.requestMemory().getUsedBytes() > 0 || budgets.hasUnsentBytes())
        && System.nanoTime() - startNanos < timeout.toNanos()) {
      LockSupport.parkNanos(DRAIN_POLL_INTERVAL.toNanos());
    }
  }

  /** Gives open requests up to {@link #DRAIN_TIMEOUT} to be answered. */
  @Override
  public void close() {
    if (group.isShuttingDown()) {
      return;
    }
    drainRequests(DRAIN_TIMEOUT);
    group
        .shutdownGracefully(0, DRAIN_TIMEOUT.toMillis(), TimeUnit.MILLISECONDS)
        .awaitUninterruptibly();
  }

  private void acceptConnection(Channel channel) {
    channel.config().setOption(EpollChannelOption.TCP_NOTSENT_LOWAT, MAX_KERNEL_UNSENT_BYTES);
    changeConnectionCount(channel.parent(), 1);
    var _ = channel.closeFuture().addListener(_ -> changeConnectionCount(channel.parent(), -1));
    ServerLoop loop = Objects.requireNonNull(loops.get(channel.eventLoop()));
    Pipelines.addHandlers(channel, loop.addConnection(channel), tls == null ? null : tls.get());
  }

  /** At the limit, further connections wait in the kernel's backlog. */
  private synchronized void changeConnectionCount(Channel serverChannel, int change) {
    connectionCount += change;
    serverChannel.config().setAutoRead(connectionCount < limits.maxConnectionCount());
  }
}
