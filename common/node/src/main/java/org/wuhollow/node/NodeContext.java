package org.wuhollow.node;

import io.grpc.BindableService;
import io.micrometer.core.instrument.FunctionCounter;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.binder.jvm.JvmGcMetrics;
import io.micrometer.core.instrument.binder.jvm.JvmMemoryMetrics;
import io.micrometer.core.instrument.binder.system.DiskSpaceMetrics;
import io.micrometer.core.instrument.binder.system.FileDescriptorMetrics;
import io.micrometer.core.instrument.binder.system.ProcessorMetrics;
import io.micrometer.core.instrument.binder.system.UptimeMetrics;
import io.micrometer.prometheusmetrics.PrometheusConfig;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.ServerSocket;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.time.Clock;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicReference;
import java.util.concurrent.atomic.LongAdder;
import java.util.function.BooleanSupplier;
import java.util.function.Supplier;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.Release;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.storage.DiskErrors;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.RpcServer;
import org.wuhollow.transport.TrafficCounters;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.UpdatesFile;

/**
 * Everything that a peer or orderer takes from its process and directory. An open context holds the
 * directory's lock and serves the monitoring port. Close the node first, then its context.
 */
public final class NodeContext implements AutoCloseable {
  private final NodeDirectory directory;
  private final NodeSettings settings;
  private final NetworkConfiguration genesisConfiguration;
  private final SigningKey signingKey;
  private final EncryptionKeyStore encryptionKeys;
  private final Clock clock;
  private final FileSystem fileSystem;
  private final FatalErrorHandler fatalErrorHandler;
  private final Transport transport;
  private final PrometheusMeterRegistry registry =
      new PrometheusMeterRegistry(PrometheusConfig.DEFAULT);
  private final ResourceStack resources = new ResourceStack();
  private final AtomicReference<Throwable> firstFailure = new AtomicReference<>();
  private final AtomicReference<NetworkConfiguration> configuration;
  private volatile boolean isWarmingUp;
  private volatile Supplier<NodeStatus> statusSupplier = () -> NodeStatus.STARTING;
  private volatile BooleanSupplier servingCheck = () -> false;

  private NodeContext(
      NodeDirectory directory,
      Clock clock,
      FileSystem fileSystem,
      FatalErrorHandler fatalErrorHandler)
      throws IOException {
    this.directory = directory;
    this.clock = clock;
    this.fileSystem = fileSystem;
    this.fatalErrorHandler = fatalErrorHandler;
    this.settings = directory.loadSettings();
    this.genesisConfiguration = directory.loadGenesisConfiguration();
    this.signingKey = directory.loadSigningKey();
    this.encryptionKeys = new EncryptionKeyStore(directory.path());
    this.configuration =
        new AtomicReference<>(directory.loadApprovedConfiguration(genesisConfiguration));
    // Native TLS callbacks retain the supplier for good, so it must not refer to this context.
    this.transport = new Transport(directory.getCredentialFile(), configuration::get, clock);
  }

  /** Opens a context with the system clock, in which a fatal error halts the process. */
  public static NodeContext open(NodeDirectory directory) throws IOException {
    return open(directory, Clock.systemUTC(), FatalErrorHandler.HALT);
  }

  public static NodeContext open(
      NodeDirectory directory, Clock clock, FatalErrorHandler fatalErrorHandler)
      throws IOException {
    return open(directory, clock, LocalFileSystem.INSTANCE, fatalErrorHandler);
  }

  public static NodeContext open(
      NodeDirectory directory,
      Clock clock,
      FileSystem fileSystem,
      FatalErrorHandler fatalErrorHandler)
      throws IOException {
    var context = new NodeContext(directory, clock, fileSystem, fatalErrorHandler);
    try {
      context.acquireResources();
    } catch (IOException | RuntimeException e) {
      context.close();
      throw e;
    }
    return context;
  }

  private void acquireResources() throws IOException {
    resources.push(DirectoryLock.acquire(directory.path()));
    checkListenPort();
    directory.createPrivateDataDirectory();
    resources.push(registry::close);
    registerMetrics();
    if (settings.role() == NodeRole.PEER) {
      resources.push(encryptionKeys.startReloading());
    }
    var certificateMonitor = new CertificateMonitor(transport);
    resources.push(certificateMonitor);
    certificateMonitor.start();
    resources.push(
        new MonitoringServer(
            settings,
            registry,
            () -> certificateMonitor.addDetails(getStatus()),
            () -> getConfiguration().getRulesVersion()));
    resources.push(transport);
  }

  /** The node opens this port only after its recovery, which can take minutes. */
  private void checkListenPort() throws IOException {
    try (ServerSocket socket = new ServerSocket()) {
      socket.bind(new InetSocketAddress(settings.listenHost(), settings.listenPort()));
    } catch (IOException e) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "cannot listen on %s:%d (%s); stop the process that uses the port, or correct listen_host and listen_port in node.yaml",
              settings.listenHost(),
              settings.listenPort(),
              e.getMessage()),
          e);
    }
  }

  private void registerMetrics() {
    JvmGcMetrics gcMetrics = new JvmGcMetrics();
    resources.push(gcMetrics);
    List.of(
            gcMetrics,
            new JvmMemoryMetrics(),
            new ProcessorMetrics(),
            new UptimeMetrics(),
            new FileDescriptorMetrics(),
            new DiskSpaceMetrics(directory.getDataDirectory().toFile()))
        .forEach(binder -> binder.bindTo(registry));
    Path archiveDirectory = directory.getDataDirectory().resolve("archive");
    if (Files.exists(archiveDirectory, LinkOption.NOFOLLOW_LINKS)) {
      new DiskSpaceMetrics(archiveDirectory.toFile()).bindTo(registry);
    }
    Gauge.builder("wuhollow.node.ready", () -> getStatus().isReady() ? 1 : 0).register(registry);
    Gauge.builder(
            "wuhollow.node.height",
            () -> {
              NodeStatus status = getStatus();
              return status.hasHeight() ? (double) status.height() : Double.NaN;
            })
        .register(registry);
    Gauge.builder(
            "wuhollow.tls.certificate.expiry.seconds",
            () -> transport.getCertificateExpiry().getEpochSecond())
        .description("Unix time at which the node's TLS certificate expires")
        .register(registry);
    Gauge.builder("wuhollow.node.rules.version", () -> getConfiguration().getRulesVersion())
        .description("The rules version in force")
        .register(registry);
    Gauge.builder("wuhollow.node.supported.rules.version", Release.CURRENT::maxRulesVersion)
        .description("The highest rules version that the node's release implements")
        .tag("release", Release.CURRENT.name())
        .register(registry);
    TrafficCounters traffic = transport.getCounters();
    Gauge.builder("wuhollow.transport.connections", traffic::getConnectionCount).register(registry);
    registerTraffic("handshakes", traffic.openedConnections());
    registerTraffic("evictions", traffic.evictedConnections());
    Map.of("sent", traffic.sent(), "received", traffic.received())
        .forEach(
            (name, direction) -> {
              registerTraffic("messages", direction.messages(), "direction", name);
              registerTraffic("bytes", direction.bytes(), "direction", name);
            });
  }

  private void registerTraffic(String name, LongAdder total, String... tags) {
    FunctionCounter.builder("wuhollow.transport." + name, total, LongAdder::doubleValue)
        .tags(tags)
        .register(registry);
  }

  public int getNodeId() {
    return settings.nodeId();
  }

  public NodeDirectory getDirectory() {
    return directory;
  }

  public Path getDataDirectory() {
    return directory.getDataDirectory();
  }

  public NodeSettings getSettings() {
    return settings;
  }

  public NetworkConfiguration getGenesisConfiguration() {
    return genesisConfiguration;
  }

  public SigningKey getSigningKey() {
    return signingKey;
  }

  /** Returns the keys of a peer's organization. The keyring follows the peer's key files. */
  public Keyring getKeyring(int organizationId) {
    return encryptionKeys.getKeyring(organizationId);
  }

  public EncryptionKeyStore getEncryptionKeys() {
    return encryptionKeys;
  }

  public Clock getClock() {
    return clock;
  }

  public FileSystem getFileSystem() {
    return fileSystem;
  }

  public MeterRegistry getMeterRegistry() {
    return registry;
  }

  public Transport getTransport() {
    return transport;
  }

  /** Returns the latest known configuration. While the node catches up, its ledger is behind it. */
  public NetworkConfiguration getConfiguration() {
    return Objects.requireNonNull(configuration.get());
  }

  /** Changes whom the transport trusts and where it finds nodes, unless a later one is known. */
  public synchronized void setConfiguration(NetworkConfiguration ordered) {
    if (ordered.getNumber() >= getConfiguration().getNumber()) {
      configuration.set(ordered);
      UpdatesFile.recordUpdates(directory.path(), ordered);
    }
  }

  /** Opens the node's gRPC port. */
  public RpcServer startServer(List<? extends BindableService> services) throws IOException {
    return transport.startServer(
        settings.listenHost(), settings.listenPort(), addReadiness(services));
  }

  /** Opens the node's gRPC port for the services that precede {@link #completeServer}. */
  public RpcServer startPartialServer(List<? extends BindableService> services) throws IOException {
    return transport.startPartialServer(
        settings.listenHost(), settings.listenPort(), addReadiness(services));
  }

  public void completeServer(RpcServer server, List<? extends BindableService> services) {
    server.completeServices(addReadiness(services));
  }

  private List<BindableService> addReadiness(List<? extends BindableService> services) {
    var readiness =
        new ReadinessInterceptor(
            this::isServing, () -> isWarmingUp, () -> getConfiguration().getNumber());
    return services.stream().map(readiness::interceptService).toList();
  }

  public NodeStatus getStatus() {
    NodeStatus status = statusSupplier.get();
    if (!isWarmingUp || !status.isReady()) {
      return status;
    }
    Map<String, Object> details = new LinkedHashMap<>(status.details());
    details.put("phase", "warming_up");
    return new NodeStatus(false, status.height(), status.commitHash(), status.isLeader(), details);
  }

  /** Returns whether the node is ready, apart from its warm-up. */
  public boolean isServing() {
    return servingCheck.getAsBoolean();
  }

  /** While this is true, the node serves, but its status is not ready. */
  public void setWarmingUp(boolean isWarmingUp) {
    this.isWarmingUp = isWarmingUp;
  }

  /** Sets the source of the status. It is called from monitoring threads. */
  public void setStatusSupplier(Supplier<NodeStatus> statusSupplier) {
    setStatusSupplier(statusSupplier, () -> statusSupplier.get().isReady());
  }

  /**
   * {@code servingCheck} returns the status's readiness alone. It runs for each {@code GetHead}.
   */
  public void setStatusSupplier(Supplier<NodeStatus> statusSupplier, BooleanSupplier servingCheck) {
    this.servingCheck = servingCheck;
    this.statusSupplier = statusSupplier;
  }

  /**
   * Closes a partly started node, for a caller that then throws {@code failure}. No error of the
   * cleanup or of the node's threads replaces {@code failure} as the reported cause.
   */
  public void abortStart(AutoCloseable node, Throwable failure) {
    firstFailure.compareAndSet(null, failure);
    try {
      node.close();
    } catch (Exception e) {
      LoggerFactory.getLogger(NodeContext.class).warn("Cannot close the partly started node", e);
    }
  }

  /**
   * Stops the node and reports its first failure, because later ones are usually consequences.
   * Returns only if a test has replaced the handler.
   */
  public void reportFatalError(Throwable failure) {
    Throwable cause =
        Objects.requireNonNullElse(firstFailure.compareAndExchange(null, failure), failure);
    // The JVM reports a failed read of a memory-mapped file (SIGBUS) as this error.
    boolean isMappedReadError =
        FailureText.listCauses(cause)
            .anyMatch(
                e -> e instanceof InternalError && e.toString().contains("unsafe memory access"));
    fatalErrorHandler.handleFatalError(
        isMappedReadError ? DiskErrors.attachPath(getDataDirectory(), cause) : cause);
  }

  @Override
  public void close() {
    resources.close();
  }
}
