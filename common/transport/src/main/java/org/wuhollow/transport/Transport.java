package org.wuhollow.transport;

import com.google.common.net.HostAndPort;
import io.grpc.BindableService;
import io.grpc.CallOptions;
import io.grpc.ManagedChannel;
import io.grpc.netty.GrpcSslContexts;
import io.netty.handler.ssl.ClientAuth;
import io.netty.handler.ssl.OpenSslSessionContext;
import io.netty.handler.ssl.SslContext;
import io.netty.handler.ssl.SslContextBuilder;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.nio.file.Path;
import java.security.cert.CertificateException;
import java.time.Clock;
import java.time.Duration;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicReference;
import java.util.function.Consumer;
import java.util.function.Supplier;
import javax.net.ssl.SSLException;
import javax.net.ssl.SSLHandshakeException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedHeader;

/**
 * The servers and channels of one node or client, all with mutual TLS 1.3. Thread-safe.
 *
 * <p>Handlers and response callbacks run on event loops that the whole process shares, and must not
 * block.
 */
public final class Transport implements AutoCloseable {
  public static final Duration EXPIRY_WARNING_PERIOD = Duration.ofDays(60);

  /**
   * Marks a stream that stays open while its caller expects nothing. Its server is probed only
   * after a request, so the caller needs its own timeouts.
   */
  public static final CallOptions.Key<Boolean> IS_IDLE_BETWEEN_REQUESTS =
      CallOptions.Key.createWithDefault("is-idle-between-requests", false);

  /**
   * Marks a stream whose requests would be repeated after a disconnection, although a paused server
   * still executes them. Its connection outlasts a longer silence.
   */
  public static final CallOptions.Key<Boolean> TOLERATES_SERVER_PAUSE =
      CallOptions.Key.createWithDefault("tolerates-server-pause", false);

  private final TrafficCounters counters = new TrafficCounters();
  private final TrafficTracing tracing = new TrafficTracing(counters);
  private final AddressOverrides addressOverrides = AddressOverrides.readEnvironment();
  private final TrustHistory trustHistory = new TrustHistory();
  private final Clock clock;
  private final CertificateVerifier verifier;
  private final ReloadingKeyManager keyManager;
  private final Map<Integer, NodeChannel> sharedChannels = new HashMap<>();
  private final Set<NodeChannel> openChannels = ConcurrentHashMap.newKeySet();
  private final List<RpcServer> servers = new ArrayList<>();

  /** Native TLS callbacks retain this reference for good, so {@link #close} resets it. */
  private final AtomicReference<Consumer<List<SignedHeader>>> headerListener =
      new AtomicReference<>(ignored -> {});

  private volatile boolean isClosed;

  /**
   * Creates a transport without connections.
   *
   * @param credentialFile a {@link TlsCredential}, read again at every handshake
   * @param configurationSupplier returns the current configuration; called for every message
   * @param clock decides whether a certificate has expired
   */
  public Transport(
      Path credentialFile, Supplier<NetworkConfiguration> configurationSupplier, Clock clock)
      throws IOException {
    this.clock = clock;
    this.keyManager = new ReloadingKeyManager(credentialFile);
    this.verifier = new CertificateVerifier(configurationSupplier, clock);
  }

  /** Queues {@code task} once on each event loop of the process. */
  public static void runOnEventLoops(Runnable task) {
    EventLoops.GROUP.forEach(eventLoop -> eventLoop.execute(task));
  }

  /** Runs {@code task}, which must not block, on one event loop. */
  public static void runOnAnyEventLoop(Runnable task) {
    EventLoops.GROUP.iterator().next().execute(task);
  }

  public RpcServer startServer(String host, int port, List<? extends BindableService> services)
      throws IOException {
    return startServer(new InetSocketAddress(host, port), services, ServerLimits.forProcess());
  }

  /** Other methods are {@code UNAVAILABLE} until {@link RpcServer#completeServices}. */
  public RpcServer startPartialServer(
      String host, int port, List<? extends BindableService> services) throws IOException {
    return startServer(
        new InetSocketAddress(host, port), services, false, ServerLimits.forProcess());
  }

  RpcServer startServer(
      InetSocketAddress address, List<? extends BindableService> services, ServerLimits limits)
      throws IOException {
    return startServer(address, services, true, limits);
  }

  private synchronized RpcServer startServer(
      InetSocketAddress address,
      List<? extends BindableService> services,
      boolean isComplete,
      ServerLimits limits)
      throws IOException {
    SslContext sslContext =
        buildSslContext(SslContextBuilder.forServer(keyManager).clientAuth(ClientAuth.REQUIRE), 0);
    var server =
        new RpcServer(
            address,
            sslContext,
            verifier,
            tracing,
            new ConnectionAcceptor(limits, counters),
            new DiagnosticService(verifier, keyManager, clock),
            services,
            isComplete);
    servers.add(server);
    return server;
  }

  /**
   * Returns the channel to {@code nodeId} that all callers share. Ask again for each new call or
   * stream: the channel is replaced when the node's address changes, or it refuses the certificate.
   *
   * @throws IllegalArgumentException if the current configuration has no such node
   */
  public ManagedChannel getChannel(int nodeId) {
    NodeDefinition node = getNode(nodeId);
    NodeChannel replaced;
    NodeChannel channel;
    synchronized (this) {
      replaced = sharedChannels.get(nodeId);
      if (replaced != null
          && replaced.hasAddressOf(node)
          && !replaced.isShutdown()
          && !replaced.isCertificateRefused()) {
        return replaced;
      }
      channel = openChannel(node, TransportLimits.FLOW_CONTROL_WINDOW_BYTES);
      sharedChannels.put(nodeId, channel);
    }
    if (replaced != null) {
      replaced.shutdownNow();
    }
    return channel;
  }

  /** Opens a separate connection, for traffic that must not queue behind the shared channel's. */
  public ManagedChannel createChannel(int nodeId) {
    return createChannel(nodeId, TransportLimits.FLOW_CONTROL_WINDOW_BYTES);
  }

  /**
   * {@code windowBytes} bounds what the connection buffers of responses that no call has requested.
   */
  public ManagedChannel createChannel(int nodeId, int windowBytes) {
    return openChannel(getNode(nodeId), windowBytes);
  }

  /**
   * Shows {@code headers} to a node that cannot connect, and blocks until it has them. A restored
   * node can have a certificate that only an earlier configuration accepts, which suffices here.
   */
  public void presentHeaders(int nodeId, List<SignedHeader> headers) throws IOException {
    HostAndPort address = resolveAddress(getNode(nodeId));
    try {
      HeaderCertificate.presentHeaders(
          address, createTrustManager(nodeId), headers, clock.instant());
    } catch (SSLHandshakeException refusal) {
      for (NetworkConfiguration earlier :
          trustHistory.listTrustChanges(getConfiguration(), nodeId).reversed()) {
        var trustManager =
            new MemberTrustManager(
                new CertificateVerifier(() -> earlier, clock), nodeId, headerListener::get);
        try {
          HeaderCertificate.presentHeaders(address, trustManager, headers, clock.instant());
          return;
        } catch (SSLHandshakeException e) {
          refusal.addSuppressed(e);
        }
      }
      throw refusal;
    }
  }

  /** {@code listener} gets what any caller of {@link #presentHeaders} sends, on an event loop. */
  public void setHeaderListener(Consumer<List<SignedHeader>> listener) {
    headerListener.set(listener);
  }

  HostAndPort resolveAddress(NodeDefinition node) {
    return addressOverrides.resolveAddress(node.getHost(), node.getPort());
  }

  /** Returns the configuration that decides whom this transport trusts and can reach. */
  public NetworkConfiguration getConfiguration() {
    return verifier.getConfiguration();
  }

  public TrafficCounters getCounters() {
    return counters;
  }

  /** Returns a warning if the own certificate has expired or will soon. */
  public Optional<String> findExpiryWarning() {
    Instant expiry = getCertificateExpiry();
    Instant now = clock.instant();
    return now.plus(EXPIRY_WARNING_PERIOD).isBefore(expiry)
        ? Optional.empty()
        : Optional.of(
            "the TLS certificate %s at %s; run 'wuhollow member renew'"
                .formatted(now.isAfter(expiry) ? "expired" : "expires", expiry));
  }

  public boolean isOwnCertificateAccepted() {
    try {
      var unused = verifier.verifyCertificate(keyManager.reloadCredential().getChain());
      return true;
    } catch (CertificateException e) {
      return false;
    }
  }

  public Instant getCertificateExpiry() {
    return keyManager.reloadCredential().certificate().getNotAfter().toInstant();
  }

  /** Closes all servers and channels. Calls on channels that are opened later fail. */
  @Override
  public void close() {
    List<RpcServer> startedServers;
    synchronized (this) {
      isClosed = true;
      startedServers = List.copyOf(servers);
    }
    headerListener.set(ignored -> {});
    openChannels.forEach(NodeChannel::shutdownNow);
    startedServers.forEach(RpcServer::close);
  }

  private NodeDefinition getNode(int nodeId) {
    NetworkConfiguration configuration = verifier.getConfiguration();
    NodeDefinition peer = configuration.findPeer(nodeId);
    NodeDefinition node = peer != null ? peer : configuration.findOrderer(nodeId);
    if (node == null) {
      throw new IllegalArgumentException("the configuration has no node " + nodeId);
    }
    return node;
  }

  private NodeChannel openChannel(NodeDefinition node, int windowBytes) {
    SslContext sslContext =
        buildSslContext(SslContextBuilder.forClient().keyManager(keyManager), node.getId());
    // A resumed session would skip the verification of the server's certificate.
    if (sslContext.sessionContext() instanceof OpenSslSessionContext sessions) {
      sessions.setSessionCacheEnabled(false);
    }
    var channel =
        new NodeChannel(
            node,
            addressOverrides,
            windowBytes,
            sslContext,
            verifier,
            tracing,
            openChannels::remove);
    openChannels.add(channel);
    if (isClosed) {
      channel.shutdownNow();
    }
    return channel;
  }

  private MemberTrustManager createTrustManager(int expectedServerId) {
    return new MemberTrustManager(verifier, expectedServerId, headerListener::get);
  }

  private SslContext buildSslContext(SslContextBuilder builder, int expectedServerId) {
    try {
      return GrpcSslContexts.configure(builder)
          .protocols("TLSv1.3")
          .trustManager(createTrustManager(expectedServerId))
          .build();
    } catch (SSLException e) {
      throw new UncheckedIOException("cannot initialize TLS", e);
    }
  }
}
