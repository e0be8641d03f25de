package org.wuhollow.gateway.api;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.protobuf.ByteString;
import io.netty.buffer.Unpooled;
import io.netty.handler.codec.http.DefaultFullHttpRequest;
import io.netty.handler.codec.http.FullHttpRequest;
import io.netty.handler.codec.http.HttpMethod;
import io.netty.handler.codec.http.HttpVersion;
import io.netty.handler.ssl.SslContext;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Duration;
import java.time.InstantSource;
import java.util.Collections;
import java.util.List;
import java.util.UUID;
import java.util.concurrent.CompletableFuture;
import java.util.function.Supplier;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.QueryResult;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.TokenStore;
import org.wuhollow.gateway.http.Router;
import org.wuhollow.gateway.log.AccessLog;
import org.wuhollow.gateway.metrics.GatewayMetrics;
import org.wuhollow.gateway.server.HttpServer;
import org.wuhollow.gateway.server.LoopbackClient;
import org.wuhollow.gateway.server.ServerLimits;

/**
 * Runs the request path until the JIT compiler has compiled it. It uses a temporary loopback server
 * with a temporary token and a stub of the SDK, so nothing reaches the ledger or the metrics.
 */
public final class WarmUp {
  private static final int HTTP1_REQUEST_COUNT = 3_000;
  private static final int HTTP2_REQUEST_COUNT = 15_000;
  private static final int BATCH_SIZE = 50;
  private static final int QUERY_INTERVAL = 4;
  private static final String ARGUMENTS =
      "{\"warehouse\":\"warehouse1\",\"serial\":\"4321\",\"price\":\"22362.50\",\"account\":\"main\"}";

  /** Compiled code belongs to the JVM, and not to one gateway. */
  private static boolean hasRun;

  private WarmUp() {}

  public static synchronized void warmRequestPath(@Nullable Supplier<SslContext> tls) {
    if (hasRun) {
      return;
    }
    hasRun = true;
    try (GatewayMetrics metrics = new GatewayMetrics(InstantSource.system())) {
      Path directory = Files.createTempDirectory("wuhollow-warm-up");
      try {
        sendRequests(tls, new TokenStore(directory, InstantSource.system()), metrics);
      } finally {
        try (Stream<Path> paths = Files.walk(directory)) {
          for (Path path : paths.toList().reversed()) {
            Files.delete(path);
          }
        }
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void sendRequests(
      @Nullable Supplier<SslContext> tls, TokenStore store, GatewayMetrics metrics)
      throws IOException {
    var identity = new ClientIdentity("warm-up", SigningKey.generate());
    String token = store.createToken(identity, false, Duration.ofHours(1)).text();
    Authenticator authenticator = new Authenticator(store, _ -> identity, InstantSource.system());
    ServerLimits limits = ServerLimits.createDefaults();
    Router router = new Router();
    var log = new AccessLog(_ -> {});
    new ContractCalls(createStubClient(), (_, _) -> List.of(), _ -> false, authenticator, metrics)
        .addRoutes(new TokenRouter(router, authenticator, log), limits.requestMemory());
    try (log;
        HttpServer server =
            new HttpServer(
                new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
                tls,
                router,
                limits,
                metrics::recordResponse)) {
      LoopbackClient.sendRequests(
          server, false, HTTP1_REQUEST_COUNT, index -> createRequest(index, token));
      LoopbackClient.sendRequests(
          server, true, HTTP2_REQUEST_COUNT, index -> createRequest(index, token));
    }
  }

  private static FullHttpRequest createRequest(int index, String token) {
    String key = new UUID(index, index).toString();
    FullHttpRequest request;
    if (index % BATCH_SIZE == 0) {
      String item =
          "{\"contract\":\"c\",\"transaction\":\"t\",\"idempotency_key\":\"%s\",\"arguments\":%s,\"token\":\"%s\"}"
              .formatted(key, ARGUMENTS, token);
      request = createPost("/v1/batch", Collections.nCopies(BATCH_SIZE, item).toString());
    } else if (index % QUERY_INTERVAL == 0) {
      request =
          new DefaultFullHttpRequest(
              HttpVersion.HTTP_1_1,
              HttpMethod.GET,
              "/v1/contracts/c/queries/q?warehouse=w&serial=" + index);
    } else {
      request = createPost("/v1/contracts/c/transactions/t", ARGUMENTS);
      request.headers().add("idempotency-key", key);
    }
    request.headers().add("host", "localhost").add("authorization", "Bearer " + token);
    return request;
  }

  private static FullHttpRequest createPost(String path, String body) {
    FullHttpRequest request =
        new DefaultFullHttpRequest(
            HttpVersion.HTTP_1_1,
            HttpMethod.POST,
            path,
            Unpooled.wrappedBuffer(body.getBytes(UTF_8)));
    request
        .headers()
        .add("content-type", "application/json")
        .addInt("content-length", request.content().readableBytes());
    return request;
  }

  private static LedgerClient createStubClient() {
    Outcome outcome =
        new Outcome.Committed(
            Hash.fromBytes(ByteString.copyFrom(new byte[Hash.BYTES])), 1, 0, ByteString.EMPTY, 1);
    QueryResult result = new QueryResult(ByteString.copyFromUtf8(ARGUMENTS), 1);
    return (LedgerClient)
        Proxy.newProxyInstance(
            WarmUp.class.getClassLoader(),
            new Class<?>[] {LedgerClient.class},
            (_, method, _) ->
                switch (method.getName()) {
                  case "submit" -> CompletableFuture.supplyAsync(() -> outcome);
                  case "evaluate" -> CompletableFuture.supplyAsync(() -> result);
                  default -> throw new UnsupportedOperationException(method.getName());
                });
  }
}
