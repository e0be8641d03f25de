package org.wuhollow.system.upgrade;

import java.io.IOException;
import java.net.ConnectException;
import java.net.URI;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Path;
import java.util.List;
import java.util.UUID;
import java.util.function.Function;
import org.wuhollow.node.generator.FreePorts;
import org.wuhollow.system.TestCluster;

/** The gateway of bank1, of either release. Responses are the status code, a space and the body. */
final class GatewayProcess implements AutoCloseable {
  private final HttpClient client =
      HttpClient.newBuilder()
          .proxy(HttpClient.Builder.NO_PROXY)
          .version(HttpClient.Version.HTTP_1_1)
          .build();
  private final int port = FreePorts.findRange(1);
  private final String token;
  private final BackgroundCommand command;

  GatewayProcess(Function<List<String>, ProcessBuilder> launcher, TestCluster cluster, Path logFile)
      throws IOException {
    token = cluster.runCommand("token create admin --as bank1").assertSuccess().output().strip();
    List<String> arguments =
        List.of(
            "gateway",
            "--as=bank1",
            "--warm-up-s=0",
            "--port=" + port,
            "--dir=" + cluster.getDirectory().path());
    command = new BackgroundCommand(launcher.apply(arguments), logFile);
  }

  void waitForReadinessCode(int expectedCode) throws Exception {
    command.waitUntil(
        "/readyz answers " + expectedCode,
        () -> {
          try {
            return fetchPath("/readyz").startsWith(expectedCode + " ");
          } catch (ConnectException _) {
            return false;
          }
        });
  }

  String fetchPath(String path) throws IOException, InterruptedException {
    return sendRequest(createRequest(path));
  }

  /** Opens an account of a random name. */
  String submitTransaction() throws IOException, InterruptedException {
    String key = UUID.randomUUID().toString();
    String body = "{\"owner\": \"trader1\", \"account\": \"a" + key.substring(0, 8) + "\"}";
    return sendRequest(
        createRequest("/v1/contracts/grain/transactions/open_account")
            .header("Idempotency-Key", key)
            .header("Content-Type", "application/json")
            .POST(HttpRequest.BodyPublishers.ofString(body)));
  }

  private HttpRequest.Builder createRequest(String path) {
    return HttpRequest.newBuilder(URI.create("http://127.0.0.1:" + port + path))
        .timeout(TestCluster.TIMEOUT)
        .header("Authorization", "Bearer " + token);
  }

  private String sendRequest(HttpRequest.Builder request) throws IOException, InterruptedException {
    HttpResponse<String> response =
        client.send(request.build(), HttpResponse.BodyHandlers.ofString());
    return response.statusCode() + " " + response.body();
  }

  @Override
  public void close() {
    command.close();
    client.shutdownNow();
  }
}
