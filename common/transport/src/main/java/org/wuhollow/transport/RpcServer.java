package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.SECONDS;

import io.grpc.BindableService;
import io.grpc.Metadata;
import io.grpc.Server;
import io.grpc.ServerStreamTracer;
import io.grpc.Status;
import io.grpc.netty.NettyServerBuilder;
import io.netty.channel.ChannelOption;
import io.netty.channel.ServerChannel;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import java.util.Objects;

/** A listening gRPC port. Handlers run on the event loops and must not block. */
public final class RpcServer implements AutoCloseable {
  /** The answer of a partial server to a call that it cannot serve yet. */
  public static final Status STARTING = Status.UNAVAILABLE.withDescription("the node is starting");

  private static final int TIMEOUT_SECONDS = 10;

  private final Server server;
  private final ConnectionAcceptor acceptor;
  private final BindableService diagnostics;
  private final ServiceRegistry registry = new ServiceRegistry();

  RpcServer(
      InetSocketAddress address,
      SslContext sslContext,
      CertificateVerifier verifier,
      TrafficTracing tracing,
      ConnectionAcceptor acceptor,
      BindableService diagnostics,
      List<? extends BindableService> services,
      boolean isComplete)
      throws IOException {
    this.acceptor = acceptor;
    this.diagnostics = diagnostics;
    setServices(services, isComplete);
    var authentication = new AuthenticationInterceptor(verifier, acceptor);
    NettyServerBuilder builder =
        NettyServerBuilder.forAddress(address)
            .sslContext(sslContext)
            .channelFactory(this::createListener)
            .bossEventLoopGroup(EventLoops.GROUP)
            .workerEventLoopGroup(EventLoops.GROUP)
            .withOption(ChannelOption.SO_REUSEADDR, true)
            .withChildOption(
                ChannelOption.WRITE_BUFFER_WATER_MARK, TransportLimits.WRITE_WATER_MARK)
            .withChildOption(ChannelOption.ALLOCATOR, TransportLimits.BUFFER_ALLOCATOR)
            .withChildOption(ChannelOption.RECVBUF_ALLOCATOR, TransportLimits.READ_BUFFER_ALLOCATOR)
            .directExecutor()
            .decompressorRegistry(TransportLimits.DECOMPRESSORS)
            .handshakeTimeout(TIMEOUT_SECONDS, SECONDS)
            .flowControlWindow(TransportLimits.FLOW_CONTROL_WINDOW_BYTES)
            .maxInboundMessageSize(TransportLimits.MAX_REQUEST_BYTES)
            .maxConcurrentCallsPerConnection(TransportLimits.MAX_STREAMS_PER_CONNECTION)
            .keepAliveTime(TransportLimits.PING_INTERVAL.toMillis(), MILLISECONDS)
            .keepAliveTimeout(TransportLimits.PING_TIMEOUT.toMillis(), MILLISECONDS)
            .addStreamTracerFactory(
                new ServerStreamTracer.Factory() {
                  @Override
                  public ServerStreamTracer newServerStreamTracer(String method, Metadata headers) {
                    return new CallMeter();
                  }
                })
            .addTransportFilter(authentication)
            .intercept(authentication);
    tracing.instrumentServer(builder);
    server = builder.fallbackHandlerRegistry(registry).build();
    try {
      server.start();
    } catch (IOException e) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "cannot listen on %s:%d (%s); stop the process that uses the port, or choose another port",
              address.getHostString(),
              address.getPort(),
              Objects.requireNonNullElse(e.getCause(), e).getMessage()),
          e);
    }
  }

  private ServerChannel createListener() {
    ServerChannel listener = EventLoops.createServerChannel();
    listener.pipeline().addFirst(acceptor);
    return listener;
  }

  /** Replaces the services of a partial server. Connections and open calls continue. */
  public void completeServices(List<? extends BindableService> services) {
    setServices(services, true);
  }

  private void setServices(List<? extends BindableService> services, boolean isComplete) {
    List<BindableService> allServices = new ArrayList<>(services);
    allServices.add(diagnostics);
    registry.setServices(allServices, isComplete);
  }

  /** Returns the bytes that are charged to all connections. */
  long getMemoryBytes() {
    return acceptor.getMemoryBytes();
  }

  public int getPort() {
    return server.getPort();
  }

  /** Cancels all calls and releases the port. Must not be called on an event loop. */
  @Override
  public void close() {
    try {
      server.shutdownNow().awaitTermination(TIMEOUT_SECONDS, SECONDS);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }
}
