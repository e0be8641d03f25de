package org.wuhollow.gateway;

import io.javalin.Javalin;
import io.javalin.compression.CompressionStrategy;
import io.javalin.config.JavalinConfig;
import io.javalin.http.staticfiles.Location;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetSocketAddress;
import java.net.StandardSocketOptions;
import java.net.URI;
import java.nio.channels.ServerSocketChannel;
import java.time.Duration;
import java.util.Locale;
import java.util.Map;
import org.eclipse.jetty.server.HttpConfiguration;
import org.eclipse.jetty.server.HttpConnectionFactory;
import org.eclipse.jetty.server.NetworkConnectionLimit;
import org.eclipse.jetty.server.SecureRequestCustomizer;
import org.eclipse.jetty.server.Server;
import org.eclipse.jetty.server.ServerConnector;
import org.eclipse.jetty.util.ssl.SslContextFactory;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.gateway.api.ApiRoutes;
import org.wuhollow.gateway.http.ProblemResponses;
import org.wuhollow.transport.OrganizationDirectory;

/** A running gateway. All callers share one SDK client, and so its bundles and signatures. */
public final class Gateway implements AutoCloseable {
  private static final int MAX_CONNECTION_COUNT = 8_192;
  private static final int COPY_BUFFER_BYTES = 1_024;
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(30);
  private static final String CONTENT_SECURITY_POLICY =
      "default-src 'none'; script-src 'self'; style-src 'self'; img-src 'self'; connect-src 'self';"
          + " base-uri 'none'; form-action 'none'; frame-ancestors 'none';"
          + " require-trusted-types-for 'script'; trusted-types 'none'";

  private final LedgerClient client;
  private final LedgerReader reader;
  private final Javalin server;
  private final URI uri;

  private Gateway(LedgerClient client, LedgerReader reader, Javalin server, URI uri) {
    this.client = client;
    this.reader = reader;
    this.server = server;
    this.uri = uri;
  }

  /** Returns once the gateway accepts requests. The network need not be running. */
  public static Gateway start(OrganizationDirectory organization, GatewaySettings settings)
      throws IOException {
    TlsFiles tls = settings.tls();
    SslContextFactory.Server tlsFactory = tls == null ? null : tls.createContextFactory();
    LedgerClient client = LedgerClient.open(organization.getPath());
    LedgerReader reader = null;
    try {
      reader = LedgerReader.open(organization.getPath());
      ApiRoutes routes = new ApiRoutes(organization, client, reader);
      ServerSocketChannel channel = bindChannel(settings);
      Javalin server =
          Javalin.start(
              config -> {
                configureServer(config);
                config.jetty.addConnector(
                    (jetty, http) -> createConnector(jetty, http, channel, tlsFactory));
                routes.registerRoutes(config.routes);
              });
      String host = settings.address().getHostAddress();
      URI uri =
          URI.create(
              String.format(
                  Locale.ROOT,
                  "%s://%s:%d",
                  tls == null ? "http" : "https",
                  host.contains(":") ? "[" + host + "]" : host,
                  server.port()));
      return new Gateway(client, reader, server, uri);
    } catch (IOException | RuntimeException e) {
      if (reader != null) {
        reader.close();
      }
      client.close();
      throw e;
    }
  }

  public URI getUri() {
    return uri;
  }

  /** The SDK closes first, so that open requests still get their outcomes. */
  @Override
  public void close() {
    client.close();
    reader.close();
    server.stop();
  }

  private static ServerSocketChannel bindChannel(GatewaySettings settings) throws IOException {
    ServerSocketChannel channel = ServerSocketChannel.open();
    try {
      channel.setOption(StandardSocketOptions.SO_REUSEADDR, true);
      return channel.bind(
          new InetSocketAddress(settings.address(), settings.port()), MAX_CONNECTION_COUNT);
    } catch (IOException e) {
      channel.close();
      throw new IOException(
          String.format(
              Locale.ROOT,
              "cannot listen on %s port %d: %s; choose another --port or --host",
              settings.address().getHostAddress(),
              settings.port(),
              e.getMessage()),
          e);
    }
  }

  private static void configureServer(JavalinConfig config) {
    config.startup.showJavalinBanner = false;
    config.startup.showOldJavalinVersionWarning = false;
    config.startup.startupWatcherEnabled = false;
    config.concurrency.useVirtualThreads = true;
    // Javalin allocates a buffer of this size for every response: 32 KiB by default.
    config.http.responseBufferSize = COPY_BUFFER_BYTES;
    config.http.prefer405over404 = true;
    config.http.compressionStrategy = CompressionStrategy.NONE;
    config.jetty.modifyServer(
        jetty -> {
          jetty.addBean(new NetworkConnectionLimit(MAX_CONNECTION_COUNT, jetty));
          jetty.setErrorHandler(ProblemResponses::handleProtocolError);
        });
    config.staticFiles.add(
        files -> {
          files.directory = "/console";
          files.location = Location.CLASSPATH;
          files.headers = Map.of("Cache-Control", "no-cache");
        });
    config.routes.before(
        context ->
            context
                .header("Content-Security-Policy", CONTENT_SECURITY_POLICY)
                .header("X-Content-Type-Options", "nosniff"));
    ProblemResponses.registerHandlers(config.routes);
  }

  private static ServerConnector createConnector(
      Server jetty,
      HttpConfiguration http,
      ServerSocketChannel channel,
      SslContextFactory.@Nullable Server tlsFactory) {
    // Jetty's cache of header fields would take about 100 KiB for each connection.
    http.setHeaderCacheSize(0);
    if (tlsFactory != null) {
      // There is one certificate, and the client checks it against the host name.
      http.addCustomizer(new SecureRequestCustomizer(false));
    }
    ServerConnector connector =
        new ServerConnector(jetty, tlsFactory, new HttpConnectionFactory(http));
    connector.setIdleTimeout(IDLE_TIMEOUT.toMillis());
    try {
      connector.open(channel);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return connector;
  }
}
