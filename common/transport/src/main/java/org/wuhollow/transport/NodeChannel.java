package org.wuhollow.transport;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import com.google.common.net.HostAndPort;
import com.google.protobuf.Empty;
import io.grpc.CallOptions;
import io.grpc.ClientCall;
import io.grpc.ClientStreamTracer;
import io.grpc.ConnectivityState;
import io.grpc.ForwardingClientCall.SimpleForwardingClientCall;
import io.grpc.ForwardingClientCallListener.SimpleForwardingClientCallListener;
import io.grpc.ManagedChannel;
import io.grpc.Metadata;
import io.grpc.MethodDescriptor;
import io.grpc.Status;
import io.grpc.netty.NettyChannelBuilder;
import io.grpc.protobuf.ProtoUtils;
import io.grpc.stub.ClientCalls;
import io.netty.channel.ChannelHandlerContext;
import io.netty.channel.ChannelOption;
import io.netty.channel.socket.SocketChannel;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.timeout.IdleStateEvent;
import io.netty.handler.timeout.IdleStateHandler;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.NodeDefinition;

/**
 * A connection to one node. It detects failure and reconnects faster than gRPC's settings allow:
 * gRPC pings at most every 10 s and backs off for up to 2 minutes.
 */
final class NodeChannel extends ManagedChannel {
  /** No server implements this method; its UNIMPLEMENTED response shows that the server runs. */
  private static final MethodDescriptor<Empty, Empty> PROBE =
      MethodDescriptor.newBuilder(
              ProtoUtils.marshaller(Empty.getDefaultInstance()),
              ProtoUtils.marshaller(Empty.getDefaultInstance()))
          .setType(MethodDescriptor.MethodType.UNARY)
          .setFullMethodName("wuhollow.Transport/Probe")
          .build();

  private static final Pattern PIPELINE_NAMES = Pattern.compile("\nChannel Pipeline: .*");

  private final NodeDefinition node;
  private final CertificateVerifier verifier;
  private final ManagedChannel delegate;
  private final Consumer<NodeChannel> onShutdown;
  private final ClientStreamTracer.Factory tracerFactory;
  private final PartialResponseMeter responseMeter;

  /** The open calls without {@link Transport#IS_IDLE_BETWEEN_REQUESTS}. */
  private final AtomicInteger waitingCallCount = new AtomicInteger();

  /**
   * Counts the calls that are still starting, plus 1 until {@link #shutdownNow}. gRPC's forced
   * shutdown cancels a call that waited for the name resolution, also before its start. The start
   * then throws IllegalStateException, or the call never ends. So that shutdown waits for 0.
   */
  private final AtomicInteger shutdownBlockerCount = new AtomicInteger(1);

  private final AtomicBoolean isShutdownForced = new AtomicBoolean();

  private volatile boolean hasSentSinceLastRead;
  private volatile boolean isCertificateRefused;
  private volatile int maxUnansweredProbeCount = 1;

  NodeChannel(
      NodeDefinition node,
      AddressOverrides overrides,
      int windowBytes,
      SslContext sslContext,
      CertificateVerifier verifier,
      TrafficTracing tracing,
      Consumer<NodeChannel> onShutdown) {
    this.node = node;
    this.verifier = verifier;
    this.onShutdown = onShutdown;
    this.tracerFactory = tracing.createClientTracerFactory();
    this.responseMeter = new PartialResponseMeter(node.getName());
    this.delegate =
        createBuilder(node, overrides)
            .proxyDetector(address -> null)
            .disableServiceConfigLookUp()
            .sslContext(sslContext)
            .eventLoopGroup(EventLoops.GROUP)
            .channelFactory(this::createSocketChannel)
            .withOption(
                ChannelOption.CONNECT_TIMEOUT_MILLIS,
                (int) TransportLimits.CONNECT_TIMEOUT.toMillis())
            .withOption(ChannelOption.WRITE_BUFFER_WATER_MARK, TransportLimits.WRITE_WATER_MARK)
            .withOption(ChannelOption.ALLOCATOR, TransportLimits.BUFFER_ALLOCATOR)
            .withOption(ChannelOption.RECVBUF_ALLOCATOR, TransportLimits.READ_BUFFER_ALLOCATOR)
            .addTransportFilter(tracing.createClientFilter())
            .directExecutor()
            .decompressorRegistry(TransportLimits.DECOMPRESSORS)
            .disableRetry()
            .flowControlWindow(windowBytes)
            .maxInboundMessageSize(TransportLimits.MAX_RESPONSE_BYTES)
            .build();
    watchState(TransportLimits.MIN_RECONNECT_DELAY.toMillis());
  }

  /**
   * gRPC throws on an invalid host. No server can have port 0, so such a node is just unavailable.
   */
  private static NettyChannelBuilder createBuilder(
      NodeDefinition node, AddressOverrides overrides) {
    if (!HostNames.isValid(node.getHost())) {
      return NettyChannelBuilder.forAddress(
          new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    }
    HostAndPort address = overrides.resolveAddress(node.getHost(), node.getPort());
    return NettyChannelBuilder.forAddress(address.getHost(), address.getPort());
  }

  /**
   * A connection keeps the certificate of its handshake. Once the server refuses it, only a new
   * channel presents the renewed certificate.
   */
  boolean isCertificateRefused() {
    return isCertificateRefused;
  }

  boolean hasAddressOf(NodeDefinition other) {
    return node.getHost().equals(other.getHost()) && node.getPort() == other.getPort();
  }

  private void watchState(long reconnectDelayMs) {
    ConnectivityState state = delegate.getState(false);
    if (state == ConnectivityState.TRANSIENT_FAILURE) {
      long nextDelayMs =
          Math.min(2 * reconnectDelayMs, TransportLimits.MAX_RECONNECT_DELAY.toMillis());
      Runnable reconnect =
          () -> {
            delegate.resetConnectBackoff();
            watchState(nextDelayMs);
          };
      var unused = EventLoops.GROUP.schedule(reconnect, reconnectDelayMs, MILLISECONDS);
    } else if (state != ConnectivityState.SHUTDOWN) {
      long nextDelayMs =
          state == ConnectivityState.READY
              ? TransportLimits.MIN_RECONNECT_DELAY.toMillis()
              : reconnectDelayMs;
      delegate.notifyWhenStateChanged(state, () -> watchState(nextDelayMs));
    }
  }

  private SocketChannel createSocketChannel() {
    SocketChannel socket = EventLoops.createSocketChannel();
    AllocationFailureHandler.installOn(socket);
    responseMeter.addSocket(socket);
    socket
        .pipeline()
        .addFirst(new SilenceDetector(), new ServerCertificateHandler(verifier, node.getId()));
    return socket;
  }

  @Override
  public <I, O> ClientCall<I, O> newCall(MethodDescriptor<I, O> method, CallOptions options) {
    shutdownBlockerCount.incrementAndGet();
    if (options.getOption(Transport.TOLERATES_SERVER_PAUSE)) {
      maxUnansweredProbeCount = TransportLimits.PROBE_COUNT_DURING_PAUSE;
    }
    return new MonitoredCall<>(
        delegate.newCall(
            method.toBuilder(
                    method.getRequestMarshaller(),
                    BoundedMarshaller.wrap(method.getResponseMarshaller()))
                .build(),
            ResponseSizeLimits.applyLimit(method, options)
                .withOnReadyThreshold(TransportLimits.READY_THRESHOLD_BYTES)
                .withStreamTracerFactory(tracerFactory)
                .withStreamTracerFactory(responseMeter)),
        options.getOption(Transport.IS_IDLE_BETWEEN_REQUESTS),
        method.getType().clientSendsOneMessage());
  }

  private void removeShutdownBlocker() {
    if (shutdownBlockerCount.decrementAndGet() == 0) {
      delegate.shutdownNow();
    }
  }

  /**
   * After a failed handshake, gRPC lists its Netty handlers, which would end up in users' messages.
   */
  private static Status removePipelineNames(Status status) {
    String description = status.getDescription();
    return description == null
        ? status
        : status.withDescription(PIPELINE_NAMES.matcher(description).replaceFirst(""));
  }

  private final class MonitoredCall<I, O> extends SimpleForwardingClientCall<I, O> {
    private final boolean isIdleBetweenRequests;

    /** The start of such a call includes its request and its half-close. */
    private final boolean hasSingleRequest;

    private final AtomicBoolean isStarting = new AtomicBoolean(true);

    MonitoredCall(ClientCall<I, O> call, boolean isIdleBetweenRequests, boolean hasSingleRequest) {
      super(call);
      this.isIdleBetweenRequests = isIdleBetweenRequests;
      this.hasSingleRequest = hasSingleRequest;
    }

    @Override
    public void sendMessage(I message) {
      hasSentSinceLastRead = true;
      try {
        super.sendMessage(message);
      } catch (IllegalStateException e) {
        throwUnlessShutdownForced(e);
      }
    }

    @Override
    public void halfClose() {
      try {
        super.halfClose();
      } catch (IllegalStateException e) {
        throwUnlessShutdownForced(e);
      } finally {
        finishStart();
      }
    }

    @Override
    public void cancel(@Nullable String message, @Nullable Throwable cause) {
      super.cancel(message, cause);
      finishStart();
    }

    /** gRPC has then cancelled the stream itself, of which the listener learns. */
    private void throwUnlessShutdownForced(IllegalStateException failure) {
      if (!isShutdownForced.get()) {
        throw failure;
      }
    }

    private void finishStart() {
      if (isStarting.getAndSet(false)) {
        removeShutdownBlocker();
      }
    }

    @Override
    public void start(Listener<O> listener, Metadata headers) {
      CallerVersion.addOwnHeader(headers);
      if (!isIdleBetweenRequests) {
        waitingCallCount.incrementAndGet();
      }
      super.start(
          new SimpleForwardingClientCallListener<>(listener) {
            @Override
            public void onClose(Status status, Metadata trailers) {
              if (!isIdleBetweenRequests) {
                waitingCallCount.decrementAndGet();
              }
              if (status.getCode() == Status.Code.UNAUTHENTICATED) {
                isCertificateRefused = true;
              }
              super.onClose(removePipelineNames(status), trailers);
            }
          },
          headers);
      if (!hasSingleRequest) {
        finishStart();
      }
    }
  }

  @Override
  public String authority() {
    return delegate.authority();
  }

  @Override
  public ConnectivityState getState(boolean requestConnection) {
    return delegate.getState(requestConnection);
  }

  @Override
  public void notifyWhenStateChanged(ConnectivityState source, Runnable callback) {
    delegate.notifyWhenStateChanged(source, callback);
  }

  @Override
  public void resetConnectBackoff() {
    delegate.resetConnectBackoff();
  }

  @Override
  public ManagedChannel shutdown() {
    delegate.shutdown();
    onShutdown.accept(this);
    return this;
  }

  @Override
  public ManagedChannel shutdownNow() {
    shutdown();
    if (!isShutdownForced.getAndSet(true)) {
      removeShutdownBlocker();
    }
    return this;
  }

  @Override
  public boolean isShutdown() {
    return delegate.isShutdown();
  }

  @Override
  public boolean isTerminated() {
    return delegate.isTerminated();
  }

  @Override
  public boolean awaitTermination(long timeout, TimeUnit unit) throws InterruptedException {
    return delegate.awaitTermination(timeout, unit);
  }

  /** Probes a silent server while the client waits for it. An idle connection sends nothing. */
  private final class SilenceDetector extends IdleStateHandler {
    private int unansweredProbeCount;
    private boolean hasRead;

    SilenceDetector() {
      super(TransportLimits.PROBE_INTERVAL.toMillis(), 0, 0, MILLISECONDS);
    }

    @Override
    public void channelRead(ChannelHandlerContext context, Object message) throws Exception {
      hasSentSinceLastRead = false;
      unansweredProbeCount = 0;
      hasRead = true;
      super.channelRead(context, message);
    }

    @Override
    protected void channelIdle(ChannelHandlerContext context, IdleStateEvent event) {
      if (unansweredProbeCount >= (hasRead ? maxUnansweredProbeCount : 1)) {
        var unused = context.close();
      } else if (hasSentSinceLastRead
          || waitingCallCount.get() > 0
          || delegate.getState(false) != ConnectivityState.READY) {
        unansweredProbeCount++;
        CallOptions options = CallOptions.DEFAULT.withDeadlineAfter(TransportLimits.PROBE_INTERVAL);
        var unused =
            ClientCalls.futureUnaryCall(
                delegate.newCall(PROBE, options.withStreamTracerFactory(tracerFactory)),
                Empty.getDefaultInstance());
      }
    }
  }
}
