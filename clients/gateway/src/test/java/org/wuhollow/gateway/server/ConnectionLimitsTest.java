package org.wuhollow.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.http.Router;

class ConnectionLimitsTest {
  private static final Duration LONG_TIMEOUT = Duration.ofMinutes(10);
  private static final Duration SHORT_TIMEOUT = Duration.ofSeconds(6);
  private static final int LARGE_RESPONSE_BYTES = 1 << 20;
  private static final String DELAYED_REQUEST = "GET /delayed HTTP/1.1\r\nHost: h\r\n\r\n";

  private final MemoryBudget requestMemory = new MemoryBudget(8 << 20);

  @ParameterizedTest
  @ValueSource(strings = {"/missing", "/small"})
  void unfinishedRequestsWithoutATokenHoldNeitherStreamsNorTheBudget(String path)
      throws IOException {
    try (HttpServer server = startServer(LONG_TIMEOUT, 64 << 20);
        var client = new RawHttp2Client(server.getAddress())) {
      client.sendWindowUpdate(0, 1 << 30);
      int openCount = 0;
      for (int round = 0; round < 40; round++) {
        for (int index = 0; index < 100; index++, openCount++) {
          client.sendGet(path, false);
        }
        int probeId = client.sendGet("/small", true);
        RawHttp2Client.Frame frame;
        do {
          frame = client.readFrame();
          openCount -= frame.type() == RawHttp2Client.RST_STREAM ? 1 : 0;
        } while (frame.streamId() != probeId);
      }
      assertThat(openCount).isLessThan(1_500);
      assertThat(requestMemory.getUsedBytes()).isLessThan(100_000);
    }
  }

  @Test
  void unfinishedRequestTimesOutOnABusyConnection() throws Exception {
    try (HttpServer server = startServer(SHORT_TIMEOUT, 64 << 20);
        var client = new RawHttp2Client(server.getAddress())) {
      int heldId = client.sendGet("/private", false);
      long deadlineNanos = System.nanoTime() + SHORT_TIMEOUT.multipliedBy(5).toNanos();
      RawHttp2Client.Frame frame;
      do {
        assertThat(System.nanoTime()).as("the time of the reset").isLessThan(deadlineNanos);
        Thread.sleep(100);
        client.sendGet("/small", true);
        frame = client.readUntil(next -> next.endsResponse() || next.streamId() == heldId);
      } while (frame.streamId() != heldId);
      assertThat(frame.type()).isEqualTo(RawHttp2Client.RST_STREAM);
    }
    assertThat(requestMemory.getUsedBytes()).isZero();
  }

  @Test
  void slowReaderGetsAResponseOfMostOfTheUnsentLimit() throws Exception {
    try (HttpServer server = startServer(SHORT_TIMEOUT, LARGE_RESPONSE_BYTES * 3L / 2);
        var client = new RawHttp2Client(server.getAddress())) {
      client.sendWindowUpdate(0, 1 << 30);
      int streamId = client.sendGet("/large", true);
      int receivedBytes = 0;
      RawHttp2Client.Frame frame;
      do {
        frame = client.readUntil(next -> next.type() == RawHttp2Client.DATA);
        receivedBytes += frame.payloadBytes();
        Thread.sleep(
            SHORT_TIMEOUT
                .multipliedBy(3L * frame.payloadBytes())
                .dividedBy(2L * LARGE_RESPONSE_BYTES));
        client.sendWindowUpdate(streamId, Math.max(1, frame.payloadBytes()));
      } while (!frame.endsResponse());
      assertThat(receivedBytes).isEqualTo(LARGE_RESPONSE_BYTES);
    }
  }

  @Test
  void cancelledDownloadsLeaveTheConnectionOpen() throws IOException {
    try (HttpServer server = startServer(LONG_TIMEOUT, 64 << 20);
        var client = new RawHttp2Client(server.getAddress())) {
      for (int index = 0; index < 400; index++) {
        int streamId = client.sendGet("/large", true);
        client.readUntil(frame -> frame.streamId() == streamId);
        client.sendFrame(RawHttp2Client.RST_STREAM, 0, streamId, new byte[] {0, 0, 0, 8});
      }
      client.sendWindowUpdate(0, 1 << 20);
      int streamId = client.sendGet("/small", true);
      assertThat(client.readUntil(RawHttp2Client.Frame::endsResponse).streamId())
          .isEqualTo(streamId);
    }
  }

  @Test
  void thousandPipelinedRequestsAreAnswered() throws IOException {
    String head = "GET /small HTTP/1.1\r\nHost: h\r\n";
    try (HttpServer server = startServer(LONG_TIMEOUT, 64 << 20);
        var socket = new Socket(server.getAddress().getAddress(), server.getAddress().getPort())) {
      socket
          .getOutputStream()
          .write(
              ((head + "\r\n").repeat(999) + head + "Connection: close\r\n\r\n").getBytes(UTF_8));
      assertThat(
              new String(socket.getInputStream().readAllBytes(), UTF_8)
                      .split("HTTP/1.1 200", -1)
                      .length
                  - 1)
          .isEqualTo(1_000);
    }
  }

  @Test
  void largeHeadersAreChargedToTheBudget() throws IOException {
    try (HttpServer server = startServer(LONG_TIMEOUT, 64 << 20);
        var socket = new Socket(server.getAddress().getAddress(), server.getAddress().getPort())) {
      socket
          .getOutputStream()
          .write(("GET /private HTTP/1.0\r\n" + "a: b\r\n".repeat(1_000) + "\r\n").getBytes(UTF_8));
      String response = new String(socket.getInputStream().readAllBytes(), UTF_8);
      assertThat(Long.parseLong(response.split("\r\n\r\n", 2)[1])).isGreaterThan(50_000);
    }
  }

  @Test
  void readyResponseNeedsNoRequestMemory() throws IOException {
    try (HttpServer server = startServer(LONG_TIMEOUT, 64 << 20);
        Socket socket = sendRequests(server, "")) {
      requestMemory.reserveBytes(requestMemory.getMaxBytes());
      socket.getOutputStream().write("GET /small HTTP/1.0\r\n\r\n".getBytes(UTF_8));

      assertThat(readResponses(socket)).startsWith("HTTP/1.1 200");
      requestMemory.releaseBytes(requestMemory.getMaxBytes());
    }
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 1, 200})
  void halfClosedClientGetsItsResponses(int requestCount) throws IOException {
    try (HttpServer server = startServer(LONG_TIMEOUT, 64 << 20);
        Socket socket = sendRequests(server, DELAYED_REQUEST.repeat(requestCount))) {
      socket.shutdownOutput();

      assertThat(readResponses(socket).split("HTTP/1.1 200", -1)).hasSize(requestCount + 1);
    }
  }

  @Test
  void halfClosedClientGetsResponsesThatExceedTheSocketBuffers() throws IOException {
    String requests =
        DELAYED_REQUEST.repeat(20) + "GET /large HTTP/1.1\r\nHost: h\r\n\r\n".repeat(4);
    try (HttpServer server = startServer(LONG_TIMEOUT, 64 << 20);
        var socket = new Socket()) {
      socket.setReceiveBufferSize(8_192);
      socket.connect(server.getAddress());
      socket.getOutputStream().write(requests.getBytes(UTF_8));
      socket.shutdownOutput();

      assertThat(readResponses(socket).length()).isGreaterThan(4 * LARGE_RESPONSE_BYTES);
    }
  }

  @Test
  void departedClientsDoNotTakeAllConnections() throws IOException {
    try (HttpServer server = startServer(LONG_TIMEOUT, 64 << 20)) {
      for (int index = 0; index < 200; index++) {
        sendRequests(server, "GET /unanswered HTTP/1.1\r\nHost: h\r\n\r\n").close();
      }
      try (Socket socket = sendRequests(server, "GET /small HTTP/1.0\r\n\r\n")) {
        assertThat(readResponses(socket)).startsWith("HTTP/1.1 200");
      }
    }
  }

  @Test
  void upgradeBehindAnOpenRequestIsIgnored() throws IOException {
    String upgrade =
        """
        GET /small HTTP/1.1\r
        Host: h\r
        Connection: Upgrade, HTTP2-Settings\r
        Upgrade: h2c\r
        HTTP2-Settings: AAMAAABk\r
        \r
        """;
    try (HttpServer server = startServer(LONG_TIMEOUT, 64 << 20);
        Socket socket = sendRequests(server, DELAYED_REQUEST + upgrade)) {
      assertThat(new String(socket.getInputStream().readNBytes(12), UTF_8))
          .isEqualTo("HTTP/1.1 200");
      socket.shutdownOutput();
      assertThat(readResponses(socket)).containsOnlyOnce("HTTP/1.1 200");
    }
  }

  private static Socket sendRequests(HttpServer server, String requests) throws IOException {
    var socket = new Socket(server.getAddress().getAddress(), server.getAddress().getPort());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(requests.getBytes(UTF_8));
    return socket;
  }

  private static String readResponses(Socket socket) throws IOException {
    return new String(socket.getInputStream().readAllBytes(), UTF_8);
  }

  private HttpServer startServer(Duration idleTimeout, long maxUnsentBytes) throws IOException {
    Router router = new Router();
    Response large = Response.ofText("text/plain", "a".repeat(LARGE_RESPONSE_BYTES));
    router.addRoute("GET", "/large", _ -> Endpoint.Admission.ofResponse(large));
    router.addRoute("GET", "/small", _ -> Endpoint.Admission.ofResponse(Response.ofJson(1)));
    router.addRoute(
        "GET",
        "/private",
        _ ->
            Endpoint.Admission.withoutBody(
                responder ->
                    responder.sendResponse(Response.ofJson(requestMemory.getUsedBytes()))));
    router.addRoute("GET", "/unanswered", _ -> Endpoint.Admission.withoutBody(_ -> {}));
    Executor delayed = CompletableFuture.delayedExecutor(5, TimeUnit.MILLISECONDS);
    router.addRoute(
        "GET",
        "/delayed",
        _ ->
            Endpoint.Admission.withoutBody(
                responder -> delayed.execute(() -> responder.sendResponse(Response.ofJson(1)))));
    return new HttpServer(
        new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
        null,
        router,
        new ServerLimits(100, requestMemory, maxUnsentBytes, idleTimeout),
        _ -> {});
  }
}
