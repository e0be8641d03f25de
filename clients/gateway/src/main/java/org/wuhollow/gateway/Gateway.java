package org.wuhollow.gateway;

import com.google.common.util.concurrent.Uninterruptibles;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.net.URI;
import java.time.Duration;
import java.time.InstantSource;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.NodeHead;
import org.wuhollow.gateway.access.TokenStore;
import org.wuhollow.gateway.api.ApiRoutes;
import org.wuhollow.gateway.api.WarmUp;
import org.wuhollow.gateway.http.Router;
import org.wuhollow.gateway.log.AccessLog;
import org.wuhollow.gateway.metrics.GatewayMetrics;
import org.wuhollow.gateway.metrics.HealthMonitor;
import org.wuhollow.gateway.oidc.OpenIdProvider;
import org.wuhollow.gateway.server.HttpServer;
import org.wuhollow.gateway.server.ServerLimits;
import org.wuhollow.transport.OrganizationDirectory;

/** A running gateway. All callers share one SDK client, and so its bundles and signatures. */
public final class Gateway implements AutoCloseable {
  private static final Logger LOGGER = LoggerFactory.getLogger(Gateway.class);

  /** Below the 30 s after which Kubernetes sends SIGKILL by default. */
  private static final Duration DRAIN_TIMEOUT = Duration.ofSeconds(20);

  private final Deque<Runnable> closers = new ArrayDeque<>();
  private final AccessLog log;
  private final URI uri;

  private Gateway(
      OrganizationDirectory organization,
      GatewaySettings settings,
      Consumer<LongSupplier> sdkWarmUp)
      throws IOException {
    log = new AccessLog(settings.accessLog());
    try {
      CertificateReloader tls =
          settings.tls() == null ? null : new CertificateReloader(settings.tls());
      if (tls != null) {
        closers.push(tls::close);
      }
      OpenIdProvider provider =
          settings.oidc() == null ? null : new OpenIdProvider(settings.oidc());
      if (provider != null) {
        closers.push(provider::close);
      }
      bindOldTokens(organization);
      new TokenStore(organization.getPath(), InstantSource.system())
          .bindTokensToMembership(organization);
      // Callbacks only encode a response and queue it, so they need no thread of their own.
      LedgerClient client = LedgerClient.open(organization.getPath(), Runnable::run);
      closers.push(client::close);
      LedgerReader reader = LedgerReader.open(organization.getPath(), client);
      closers.push(reader::close);
      HealthMonitor health =
          new HealthMonitor(
              () -> reader.requireServingPeer() == NodeHead.State.READY,
              () -> client.connect().join());
      closers.push(health::close);
      GatewayMetrics metrics = new GatewayMetrics(InstantSource.system());
      closers.push(metrics::close);
      ServerLimits limits = ServerLimits.createDefaults();
      Router router =
          new ApiRoutes(organization, client, reader, health, metrics, log, provider)
              .createRouter(limits.requestMemory());
      HttpServer server =
          new HttpServer(
              new InetSocketAddress(settings.address(), settings.port()),
              tls,
              settings.proxies().guardEndpoint(router, tls != null),
              limits,
              metrics::recordResponse);
      closers.push(
          () -> {
            health.close();
            // A load balancer sends requests until it has seen the failing readiness check.
            Uninterruptibles.sleepUninterruptibly(settings.drainDelay());
            health.endService();
            server.drainRequests(DRAIN_TIMEOUT);
          });
      // The server closes after the SDK, so that requests which outlast the drain get an answer.
      closers.addLast(server::close);
      metrics.addGauge("ready", () -> health.findUnreadyReason().isEmpty() ? 1 : 0);
      metrics.addGauge("height", client::getHeight);
      metrics.addGauge("connections", server::getConnectionCount);
      metrics.addGauge("request.memory.bytes", limits.requestMemory()::getUsedBytes);
      metrics.addGauge("request.memory.limit.bytes", limits.requestMemory()::getMaxBytes);
      health.start(
          () -> {
            WarmUp.warmRequestPath(tls);
            sdkWarmUp.accept(metrics::countAnsweredCalls);
          });
      uri = formatUri(settings, server.getAddress().getPort());
    } catch (IOException | RuntimeException e) {
      close();
      throw e;
    }
  }

  /** Returns once the gateway accepts requests. The network need not be running. */
  public static Gateway start(OrganizationDirectory organization, GatewaySettings settings)
      throws IOException {
    return start(organization, settings, _ -> {});
  }

  /**
   * The gateway is not ready until {@code sdkWarmUp} has returned. Its argument counts the commits
   * and queries that the gateway has answered.
   */
  public static Gateway start(
      OrganizationDirectory organization,
      GatewaySettings settings,
      Consumer<LongSupplier> sdkWarmUp)
      throws IOException {
    return new Gateway(organization, settings, sdkWarmUp);
  }

  public URI getUri() {
    return uri;
  }

  @Override
  public synchronized void close() {
    while (!closers.isEmpty()) {
      closers.pop().run();
    }
    log.close();
  }

  /** A directory that is read-only, or has a damaged token, must not stop the other tokens. */
  private static void bindOldTokens(OrganizationDirectory organization) {
    try {
      new TokenStore(organization.getPath(), InstantSource.system()).bindTokensToKeys(organization);
    } catch (IOException | IllegalArgumentException e) {
      LOGGER.warn(
          "Cannot bind the tokens of an earlier release to their identities' keys; replace any such token: {}",
          e.toString());
    }
  }

  private static URI formatUri(GatewaySettings settings, int port) {
    String host = settings.address().getHostAddress();
    return URI.create(
        (settings.tls() == null ? "http://" : "https://")
            + (host.contains(":") ? "[" + host + "]" : host)
            + ":"
            + port);
  }
}
