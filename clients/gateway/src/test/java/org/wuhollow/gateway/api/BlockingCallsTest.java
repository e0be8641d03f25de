package org.wuhollow.gateway.api;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.util.concurrent.Uninterruptibles;
import java.lang.reflect.Proxy;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.Timeout;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.gateway.http.Responder;
import org.wuhollow.gateway.http.Router;
import org.wuhollow.gateway.server.HttpServer;
import org.wuhollow.gateway.server.ServerLimits;

class BlockingCallsTest {
  /** The router wraps the responder of a request with {@code If-None-Match: *}. */
  @ParameterizedTest
  @ValueSource(strings = {"*", "\"tag\""})
  @Timeout(120)
  void routeKeepsItsReservationAfterATimeoutUntilItEnds(String entityTag) throws Exception {
    var requestMemory = new MemoryBudget(1 << 20);
    // Like a call of the SDK, its join ignores an interrupt.
    var answer = new CompletableFuture<Void>();
    var router = new Router();
    router.addRoute(
        "GET",
        "/slow",
        _ ->
            Endpoint.Admission.withoutBody(
                responder ->
                    BlockingCalls.startTimedCall(_ -> answer.join(), responder, Duration.ZERO)));
    var address = new InetSocketAddress(InetAddress.getLoopbackAddress(), 0);
    var limits = new ServerLimits(10, requestMemory, 1 << 20, Duration.ofSeconds(60));
    try (var server = new HttpServer(address, null, router, limits, _ -> {});
        var client = HttpClient.newHttpClient()) {
      URI uri = URI.create("http://127.0.0.1:" + server.getAddress().getPort() + "/slow");
      HttpRequest request = HttpRequest.newBuilder(uri).header("If-None-Match", entityTag).build();

      assertThat(client.send(request, HttpResponse.BodyHandlers.discarding()).statusCode())
          .isEqualTo(503);
      assertThat(requestMemory.getUsedBytes()).isEqualTo(MemoryBudget.CALL_OVERHEAD_BYTES);

      answer.complete(null);
      while (requestMemory.getUsedBytes() != 0) {
        Thread.sleep(10);
      }
    }
  }

  @Test
  @Timeout(120)
  void laterStepGetsOnlyTheRestOfTheTimeout() {
    var remaining = new CompletableFuture<Duration>();
    Duration timeout = Duration.ofMinutes(1);
    Duration firstStep = Duration.ofMillis(20);
    Responder unused =
        (Responder)
            Proxy.newProxyInstance(
                getClass().getClassLoader(), new Class<?>[] {Responder.class}, (_, _, _) -> null);

    BlockingCalls.startTimedCall(
        _ -> {
          Uninterruptibles.sleepUninterruptibly(firstStep);
          remaining.complete(BlockingCalls.getRemainingTimeout());
        },
        unused,
        timeout);

    assertThat(remaining.join()).isLessThanOrEqualTo(timeout.minus(firstStep));
  }
}
