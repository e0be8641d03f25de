package org.wuhollow.gateway.server;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.InputStream;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.time.Duration;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BooleanSupplier;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.EnumSource;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.gateway.http.RequestBodies;
import org.wuhollow.gateway.http.Responder;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.http.Router;

class HttpServerTest {
  private static final int MAX_BODY_BYTES = 200_000;
  private static final String CLOSE = "Host: h\r\nConnection: close\r\n\r\n";

  private final MemoryBudget requestMemory = new MemoryBudget(8 << 20);
  private final BlockingQueue<Responder> openRequests = new LinkedBlockingQueue<>();
  private final HttpClient client = HttpClient.newHttpClient();
  private HttpServer server;

  @BeforeEach
  void startServer() throws IOException {
    Router router = new Router();
    router.addRoute(
        "GET",
        "/text/{value}",
        request ->
            Endpoint.Admission.ofResponse(
                Response.ofText("text/plain", request.getPathParameter("value"))));
    router.addRoute("GET", "/open", _ -> Endpoint.Admission.withoutBody(openRequests::add));
    router.addRoute(
        "POST",
        "/echo",
        request -> {
          RequestBodies.checkMediaType(request);
          return new Endpoint.Admission(
              MAX_BODY_BYTES,
              (body, responder) ->
                  responder.sendResponse(Response.ofJson(RequestBodies.parseArguments(body))));
        });
    server =
        new HttpServer(
            new InetSocketAddress(InetAddress.getLoopbackAddress(), 0),
            null,
            router,
            new ServerLimits(100, requestMemory, 4 << 20, Duration.ofSeconds(3)),
            _ -> {});
  }

  @AfterEach
  void stopServer() {
    client.shutdownNow();
    server.close();
    assertThat(requestMemory.getUsedBytes()).isZero();
  }

  @ParameterizedTest
  @CsvSource(
      delimiter = '|',
      textBlock =
          """
      GET /text/a HTTP/1.1         |                                               | 200 | date:
      GET http://h/text/a HTTP/1.1 |                                               | 200 | content-length: 1
      POST /text/a HTTP/1.1        |                                               | 405 | allow: GET, HEAD, OPTIONS
      HEAD /echo HTTP/1.1          |                                               | 405 | allow: POST, OPTIONS
      TRACE /echo HTTP/1.1         |                                               | 405 | allow: POST, OPTIONS
      OPTIONS /echo HTTP/1.1       |                                               | 200 | allow: POST, OPTIONS
      OPTIONS * HTTP/1.1           |                                               | 200 | allow: GET, HEAD, POST
      BREW /echo HTTP/1.1          |                                               | 501 | not_implemented
      HEAD /missing HTTP/1.1       |                                               | 404 | problem+json
      GET /text/a HTTP/1.1         | If-Match: *                                   | 200 | content-length: 1
      GET /text/a HTTP/1.1         | If-None-Match: *                              | 304 | cache-control
      HEAD /text/a HTTP/1.1        | If-None-Match: *                              | 304 | cache-control
      GET /text/a HTTP/1.1         | If-None-Match: "x"                            | 200 | content-length: 1
      GET /missing HTTP/1.1        | If-None-Match: *                              | 404 | not_found
      GET /text/a HTTP/1.1         | If-Match: "x"                                 | 412 | no entity tag
      POST /echo HTTP/1.1          | Content-Type: application/json,If-Match: *    | 412 | no entity tag
      POST /echo HTTP/1.1          | Content-Type: application/json;;charset=utf-8 | 400 | JSON object
      GET /text/%ff HTTP/1.1       |                                               | 400 | UTF-8
      GET /text/a HTTP/3.0         |                                               | 505 | HTTP/3.0
      POST /echo HTTP/1.1          | Content-Type: application/json; charset=bogus | 415 | accept: application/json
      POST /echo HTTP/1.1          | Content-Type: application/json,Content-Encoding: gzip | 415 | accept-encoding: identity
      POST /echo HTTP/1.1          | Content-Type: application/json,Content-Type: text/csv | 400 | more than once
      POST /echo HTTP/1.1          | Content-Length: -1                            | 400 | not valid HTTP
      POST /echo HTTP/1.1          | Content-Type: application/json,Content-Length: 200001,Expect: 100-continue | 413 | 200000
      """)
  void statusAndHeadersFollowRfc9110(
      String requestLine, String headers, int expectedStatus, String expectedText)
      throws IOException {
    String head = headers == null ? "" : headers.replace(",", "\r\n") + "\r\n";
    assertThat(sendRaw(requestLine + "\r\n" + head + CLOSE))
        .startsWith("HTTP/1.1 " + expectedStatus)
        .contains(expectedText);
  }

  @Test
  void requestWithoutHostOrWithOversizedHeadIsRefused() throws IOException {
    assertThat(sendRaw("GET /text/a HTTP/1.1\r\n\r\n")).startsWith("HTTP/1.1 400");
    assertThat(sendRaw("GET /text/" + "a".repeat(9_000) + " HTTP/1.1\r\n" + CLOSE))
        .startsWith("HTTP/1.1 414");
    assertThat(sendRaw("GET /text/a HTTP/1.1\r\nA: " + "a".repeat(33_000) + "\r\n" + CLOSE))
        .startsWith("HTTP/1.1 431");
    assertThat(sendRaw("GET /text/a HTTP/1.1\r\nA: " + "a".repeat(32_000) + "\r\n" + CLOSE))
        .startsWith("HTTP/1.1 200");
  }

  @ParameterizedTest
  @CsvSource({"a b, 400", "user@h, 400", "h/path, 400", "[::1]:80, 200", "a-b.example:80, 200"})
  void hostMustHaveOnlyUriCharacters(String host, int expectedStatus) throws IOException {
    assertThat(sendRaw("GET /text/a HTTP/1.1\r\n" + CLOSE.replace("Host: h", "Host: " + host)))
        .startsWith("HTTP/1.1 " + expectedStatus);
  }

  @ParameterizedTest
  @CsvSource({"/missing", "/echo"})
  void refusedHeadHasTheContentLengthOfGet(String path) throws IOException {
    String request = " " + path + " HTTP/1.1\r\n" + CLOSE;
    String content = sendRaw("GET" + request).split("\r\n\r\n", 2)[1];
    assertThat(sendRaw("HEAD" + request)).contains("content-length: " + content.length() + "\r\n");
  }

  @Test
  void pipelinedRequestsAreAnsweredInOrderAndHeadHasNoContent() throws IOException {
    String responses =
        sendRaw(
            "GET /text/first HTTP/1.1\r\nHost: h\r\n\r\nHEAD /text/omitted HTTP/1.1\r\nHost: h\r\n\r\nGET /text/last HTTP/1.1\r\n"
                + CLOSE);
    assertThat(responses)
        .containsSubsequence("first", "content-length: 7", "last")
        .doesNotContain("omitted");
  }

  @Test
  void oneHttp2ConnectionCarriesThousandsOfOpenRequests() throws Exception {
    assertThat(sendGet("/text/upgrade").join().version()).isEqualTo(HttpClient.Version.HTTP_2);
    var responses = Stream.generate(() -> sendGet("/open")).limit(2_000).toList();
    waitUntil(() -> openRequests.size() == responses.size());
    assertThat(server.getConnectionCount()).isOne();
    openRequests.forEach(responder -> responder.sendResponse(Response.ofJson("done")));
    assertThat(responses).allMatch(response -> response.join().body().equals("\"done\""));
  }

  @ParameterizedTest
  @EnumSource(HttpClient.Version.class)
  void largeBodyArrivesAfter100Continue(HttpClient.Version version) throws Exception {
    sendGet("/text/upgrade").join();
    String body = "{\"a\":\"" + "é".repeat(90_000) + "\"}";
    var response =
        client.send(
            createRequest("/echo")
                .version(version)
                .expectContinue(true)
                .header("Content-Type", "application/json; charset=UTF-8")
                .POST(HttpRequest.BodyPublishers.ofString(body))
                .build(),
            HttpResponse.BodyHandlers.ofString());
    assertThat(response.version()).isEqualTo(version);
    assertThat(response.body()).isEqualTo(body);
  }

  @ParameterizedTest
  @EnumSource(HttpClient.Version.class)
  void streamDeliversChunksAtOnceAndNoticesADisconnect(HttpClient.Version version)
      throws Exception {
    var response =
        client.sendAsync(
            createRequest("/open").version(version).build(),
            HttpResponse.BodyHandlers.ofInputStream());
    Responder responder = openRequests.take();
    responder.startStream("text/plain");
    responder.writeChunk(ByteString.copyFromUtf8("a"));
    try (InputStream body = response.join().body()) {
      assertThat(body.read()).isEqualTo('a');
    }
    assertThatThrownBy(
            () -> {
              while (true) {
                responder.writeChunk(ByteString.copyFromUtf8("b"));
                responder.awaitWrites();
              }
            })
        .isInstanceOf(IOException.class);
    responder.endStream();
  }

  @Test
  void fullBudgetRefusesRequests() {
    requestMemory.reserveBytes(requestMemory.getMaxBytes());
    var response = sendGet("/open").join();
    requestMemory.releaseBytes(requestMemory.getMaxBytes());
    assertThat(response.statusCode()).isEqualTo(503);
    assertThat(response.headers().firstValue("retry-after")).contains("1");
  }

  @Test
  void incompleteRequestTimesOutAndFreesItsMemory() throws Exception {
    assertThat(
            sendRaw(
                "POST /echo HTTP/1.1\r\nContent-Type: application/json\r\nContent-Length: 9\r\n"
                    + CLOSE
                    + "{"))
        .isEmpty();
    waitUntil(() -> requestMemory.getUsedBytes() == 0);
  }

  @Test
  void connectionThatReadsNothingIsClosedAtTheLimit() throws Exception {
    try (var _ = openSocket("GET /open HTTP/1.1\r\n" + CLOSE)) {
      Responder responder = openRequests.take();
      responder.startStream("text/plain");
      responder.writeChunk(ByteString.copyFrom(new byte[32 << 20]));
      assertThatThrownBy(responder::awaitWrites).isInstanceOf(IOException.class);
      waitUntil(() -> server.getConnectionCount() == 0);
      responder.endStream();
    }
  }

  @Test
  void drainAnswersAdmittedRequestsAndRefusesNewOnes() throws Exception {
    String request = "GET /open HTTP/1.1\r\nHost: h\r\n\r\n";
    try (Socket admitted = openSocket(request);
        Socket idle = openSocket("")) {
      Responder responder = openRequests.take();
      waitUntil(() -> server.getConnectionCount() == 2);
      server.drainRequests(Duration.ZERO);
      Thread drain = Thread.startVirtualThread(() -> server.drainRequests(Duration.ofMinutes(1)));
      idle.getOutputStream().write(request.getBytes(UTF_8));
      assertThat(idle.getInputStream())
          .asString(UTF_8)
          .contains(" 503 ", "connection: close", "is stopping");
      assertThat(drain.isAlive()).isTrue();
      responder.sendResponse(Response.ofText("text/plain", "committed"));
      assertThat(admitted.getInputStream()).asString(UTF_8).contains(" 200 ", "committed");
      drain.join();
    }
  }

  @Test
  void stopSendsTheWholeResponseToASlowReader() throws Exception {
    try (Socket socket = openSocket("GET /open HTTP/1.1\r\n" + CLOSE)) {
      socket.setReceiveBufferSize(1 << 16);
      openRequests.take().sendResponse(Response.ofText("text/plain", "a".repeat(3 << 20) + "end"));
      waitUntil(() -> requestMemory.getUsedBytes() == 0);
      Thread stop =
          Thread.startVirtualThread(
              () -> {
                server.drainRequests(Duration.ofMinutes(1));
                server.close();
              });

      assertThat(stop.join(Duration.ofMillis(300))).isFalse();
      assertThat(new String(socket.getInputStream().readAllBytes(), UTF_8).endsWith("end"))
          .isTrue();
      stop.join();
    }
  }

  @Test
  void streamDisablesTheBufferOfAProxy() throws Exception {
    try (Socket socket = openSocket("GET /open HTTP/1.0\r\n\r\n")) {
      Responder responder = openRequests.take();
      responder.startStream("text/event-stream");
      responder.endStream();
      assertThat(socket.getInputStream()).asString(UTF_8).contains("x-accel-buffering: no");
    }
  }

  private static void waitUntil(BooleanSupplier condition) throws InterruptedException {
    for (int attempt = 0; !condition.getAsBoolean(); attempt++) {
      assertThat(attempt).as("attempts of 10 ms").isLessThan(6_000);
      Thread.sleep(10);
    }
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(
        URI.create("http://127.0.0.1:" + server.getAddress().getPort() + path));
  }

  private CompletableFuture<HttpResponse<String>> sendGet(String path) {
    return client.sendAsync(createRequest(path).build(), HttpResponse.BodyHandlers.ofString());
  }

  private Socket openSocket(String request) throws IOException {
    Socket socket = new Socket(server.getAddress().getAddress(), server.getAddress().getPort());
    socket.setSoTimeout(60_000);
    socket.getOutputStream().write(request.getBytes(UTF_8));
    return socket;
  }

  private String sendRaw(String request) throws IOException {
    try (Socket socket = openSocket(request)) {
      return new String(socket.getInputStream().readAllBytes(), UTF_8);
    }
  }
}
