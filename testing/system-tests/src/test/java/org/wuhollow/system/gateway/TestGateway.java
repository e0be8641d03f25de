package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.net.InetAddress;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.util.Arrays;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.atomic.AtomicLong;
import org.wuhollow.gateway.Gateway;
import org.wuhollow.gateway.GatewaySettings;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.system.TestCluster;

/** A gateway in the test's process, with an admin token. */
final class TestGateway implements AutoCloseable {
  private static final HttpClient HTTP =
      HttpClient.newBuilder().version(HttpClient.Version.HTTP_1_1).build();
  private static final String GRAIN_PATH = "/v1/contracts/grain/";

  record Answer(int status, JsonNode body) {
    JsonNode assertSuccess() {
      assertThat(status).as("%s", body).isEqualTo(200);
      return body;
    }

    void assertProblem(int expectedStatus, String expectedCode, String expectedDetail) {
      assertThat(status).as("%s", body).isEqualTo(expectedStatus);
      assertThat(body.path("code").asText()).isEqualTo(expectedCode);
      assertThat(body.path("detail").asText()).contains(expectedDetail);
    }
  }

  private final Gateway gateway;
  private final String organization;
  private final String token;
  private final AtomicLong maxHeight;

  /** Gateways that share {@code maxHeight} see each other's commits. */
  TestGateway(TestCluster cluster, String organization, AtomicLong maxHeight) throws IOException {
    this.organization = organization;
    this.maxHeight = maxHeight;
    token = createToken(cluster, "--as " + organization);
    gateway =
        Gateway.start(
            cluster.getDirectory().loadOrganization(organization),
            new GatewaySettings(InetAddress.getLoopbackAddress(), 0, null));
  }

  private TestGateway(TestGateway other, String token) {
    this.gateway = other.gateway;
    this.organization = other.organization;
    this.maxHeight = other.maxHeight;
    this.token = token;
  }

  /** Returns a view that sends {@code otherToken}, and needs no closing. */
  TestGateway withToken(String otherToken) {
    return new TestGateway(this, otherToken);
  }

  static String createToken(TestCluster cluster, String options) {
    return cluster.runCommand("token create admin " + options).assertSuccess().output().strip();
  }

  String getOrganization() {
    return organization;
  }

  String getUrl() {
    return gateway.getUri().toString();
  }

  String getToken() {
    return token;
  }

  /** {@code call} is a function name and {@code name=value} pairs, separated by spaces. */
  CompletableFuture<Answer> submitCall(String call, String... headerNamesAndValues) {
    return postCall("transactions/", call, headerNamesAndValues);
  }

  Answer previewCall(String call) {
    return postCall("previews/", call).join();
  }

  private CompletableFuture<Answer> postCall(
      String kind, String call, String... headerNamesAndValues) {
    String[] words = call.split(" ", -1);
    ObjectNode body = Json.createObject();
    Arrays.stream(words)
        .skip(1)
        .map(word -> word.split("=", 2))
        .forEach(pair -> body.put(pair[0], pair[1]));
    HttpRequest.Builder request =
        createRequest(GRAIN_PATH + kind + words[0])
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    for (int i = 0; i < headerNamesAndValues.length; i += 2) {
      request.setHeader(headerNamesAndValues[i], headerNamesAndValues[i + 1]);
    }
    return sendRequest(request);
  }

  Answer postJson(String path, JsonNode body, String bearerToken, String... headerNamesAndValues) {
    HttpRequest.Builder request =
        createRequest(path)
            .setHeader("Authorization", "Bearer " + bearerToken)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body.toString()));
    return sendRequest(
            headerNamesAndValues.length == 0 ? request : request.headers(headerNamesAndValues))
        .join();
  }

  JsonNode commitCall(String call) {
    return submitCall(call).join().assertSuccess();
  }

  /** {@code path} is relative to the grain contract. */
  JsonNode readGrain(String path) {
    return readPath(GRAIN_PATH + path);
  }

  JsonNode readPath(String path) {
    return requestPath(path).assertSuccess();
  }

  Answer requestPath(String path) {
    return sendRequest(createRequest(path)).join();
  }

  @Override
  public void close() {
    gateway.close();
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(gateway.getUri().resolve(path))
        .header("Authorization", "Bearer " + token)
        .header("Min-Height", maxHeight.toString())
        .header("Timeout-Seconds", Long.toString(TestCluster.TIMEOUT.toSeconds()));
  }

  private CompletableFuture<Answer> sendRequest(HttpRequest.Builder request) {
    return HTTP.sendAsync(request.build(), HttpResponse.BodyHandlers.ofString())
        .thenApply(
            response -> {
              JsonNode body = parseJson(response.body());
              maxHeight.accumulateAndGet(body.path("height").asLong(), Math::max);
              return new Answer(response.statusCode(), body);
            });
  }

  static JsonNode parseJson(String text) {
    try {
      return Json.MAPPER.readTree(text);
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
