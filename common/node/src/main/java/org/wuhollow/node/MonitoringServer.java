package org.wuhollow.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.sun.net.httpserver.HttpExchange;
import com.sun.net.httpserver.HttpServer;
import io.micrometer.prometheusmetrics.PrometheusMeterRegistry;
import java.io.IOException;
import java.net.InetSocketAddress;
import java.util.Locale;
import java.util.Map;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Executors;
import java.util.function.IntSupplier;
import java.util.function.Supplier;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.Release;

/** Serves {@code /metrics}, {@code /health/live}, {@code /health/ready} and {@code /status}. */
final class MonitoringServer implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MonitoringServer.class);
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final String TEXT = "text/plain; charset=utf-8";

  static {
    // The JDK's server takes its limits from system properties only. Times are in seconds.
    Map.of(
            "jdk.httpserver.maxConnections", "128",
            "sun.net.httpserver.maxReqTime", "30",
            "sun.net.httpserver.maxRspTime", "60",
            "sun.net.httpserver.maxReqHeaderSize", "16384",
            "sun.net.httpserver.nodelay", "true")
        .forEach(System.getProperties()::putIfAbsent);
  }

  private final NodeSettings settings;
  private final PrometheusMeterRegistry registry;
  private final Supplier<NodeStatus> statusSupplier;
  private final IntSupplier rulesVersion;
  private final HttpServer server;

  /** A thread per request, so that a stalled client delays no other. */
  private final ExecutorService executor = Executors.newVirtualThreadPerTaskExecutor();

  MonitoringServer(
      NodeSettings settings,
      PrometheusMeterRegistry registry,
      Supplier<NodeStatus> statusSupplier,
      IntSupplier rulesVersion)
      throws IOException {
    this.settings = settings;
    this.registry = registry;
    this.rulesVersion = rulesVersion;
    this.statusSupplier = statusSupplier;
    try {
      server =
          HttpServer.create(
              new InetSocketAddress(settings.monitoringHost(), settings.monitoringPort()), 0);
    } catch (IOException e) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "cannot listen on %s:%d (%s); stop the process that uses the port, or change monitoring_port in node.yaml",
              settings.monitoringHost(),
              settings.monitoringPort(),
              e.getMessage()),
          e);
    }
    server.setExecutor(executor);
    server.createContext("/", this::handleRequest);
    server.start();
  }

  private void handleRequest(HttpExchange exchange) throws IOException {
    try (exchange) {
      if (!exchange.getRequestMethod().equals("GET")) {
        exchange.getResponseHeaders().set("Allow", "GET");
        exchange.sendResponseHeaders(405, -1);
        return;
      }
      switch (exchange.getRequestURI().getPath()) {
        case "/metrics" ->
            sendResponse(
                exchange, 200, "text/plain; version=0.0.4; charset=utf-8", registry.scrape());
        case "/health/live" -> sendResponse(exchange, 200, TEXT, "live\n");
        case "/health/ready" -> {
          NodeStatus status = statusSupplier.get();
          sendResponse(exchange, status.isReady() ? 200 : 503, TEXT, getState(status) + "\n");
        }
        case "/status" -> sendResponse(exchange, 200, "application/json", formatStatus());
        default ->
            sendResponse(
                exchange,
                404,
                TEXT,
                "the paths are /metrics, /health/live, /health/ready, /status\n");
      }
    } catch (RuntimeException e) {
      LOG.warn("A monitoring request failed", e);
    }
  }

  private String formatStatus() {
    NodeStatus status = statusSupplier.get();
    ObjectNode document =
        JSON.createObjectNode()
            .put("name", settings.name())
            .put("role", settings.role().toString())
            .put("state", getState(status))
            .put("pid", ProcessHandle.current().pid())
            .put("height", status.hasHeight() ? Long.valueOf(status.height()) : null)
            .put("commit_hash", status.commitHash())
            .put("leader", status.isLeader())
            .put("release", Release.CURRENT.name())
            .put("min_rules_version", Release.CURRENT.minRulesVersion())
            .put("max_rules_version", Release.CURRENT.maxRulesVersion())
            .put("rules_version", rulesVersion.getAsInt());
    document.set("details", JSON.valueToTree(status.details()));
    return document + "\n";
  }

  private static String getState(NodeStatus status) {
    return status.isReady() ? "ready" : "recovering";
  }

  private static void sendResponse(HttpExchange exchange, int code, String contentType, String body)
      throws IOException {
    byte[] bytes = body.getBytes(UTF_8);
    exchange.getResponseHeaders().set("Content-Type", contentType);
    exchange.sendResponseHeaders(code, bytes.length);
    exchange.getResponseBody().write(bytes);
  }

  @Override
  public void close() {
    server.stop(0);
    executor.shutdownNow();
  }
}
