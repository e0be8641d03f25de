package org.wuhollow.system.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterAll;
import org.junit.jupiter.api.BeforeAll;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.TestInstance;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.Main;
import org.wuhollow.system.JavaProcesses;
import org.wuhollow.system.TestCluster;

/** The gateway as curl, generated clients and a browser use it. */
@TestInstance(TestInstance.Lifecycle.PER_CLASS)
class WebClientsTest {
  private static final String OPEN_ACCOUNT = "/v1/contracts/grain/transactions/open_account";

  private final Map<String, TestGateway> gateways = new LinkedHashMap<>();
  private Path directory;
  private TestCluster cluster;
  private String bankUrl;
  private String bankToken;

  @BeforeAll
  void startNetwork(@TempDir Path temporaryDirectory) throws IOException {
    directory = temporaryDirectory;
    cluster = new TestCluster(directory.resolve("cluster"));
    cluster.startCluster().assertSuccess();
    for (String name : List.of("warehouse1", "trader1", "bank1", "shipper1")) {
      gateways.put(name, new TestGateway(cluster, name, new AtomicLong()));
    }
    bankUrl = gateways.get("bank1").getUrl();
    bankToken = gateways.get("bank1").getToken();
  }

  @AfterAll
  void auditAndStopNetwork() throws IOException, InterruptedException {
    try (var _ = cluster) {
      gateways.values().forEach(TestGateway::close);
      cluster.assertConsistent();
    }
  }

  @Test
  void everyDocumentedOperationNeedsAToken() throws IOException {
    JsonNode paths = Curl.sendRequest(bankUrl + "/openapi.json").assertSuccess().path("paths");
    assertThat(paths.size()).isGreaterThan(60);
    for (Map.Entry<String, JsonNode> path : paths.properties()) {
      Curl.sendRequest(
              "--request",
              path.getValue().has("post") ? "POST" : "GET",
              bankUrl + path.getKey().replaceAll("\\{\\w+}", "1"))
          .assertProblem(401, "unauthenticated", "Bearer");
    }
  }

  @Test
  void accessEndsWithTheTokenOrItsIdentity() throws IOException {
    cluster.runCommand("identity enroll teller --roles trader --as bank1").assertSuccess();
    JsonNode created =
        cluster.runCommand("token create teller --json --as bank1").assertSuccess().parseJson();
    String token = created.path("token").asText();
    String readOnlyToken =
        cluster
            .runCommand("token create teller --read-only --as bank1")
            .assertSuccess()
            .output()
            .strip();
    String body = "{\"owner\":\"trader1\",\"account\":\"denied\"}";
    assertThat(sendToBank(token, "/v1/session").assertSuccess().path("roles").toString())
        .isEqualTo("[\"trader\"]");
    postToBank(token, body)
        .assertProblem(422, "rejected", "identity teller of bank1 does not have the role bank");
    postToBank(readOnlyToken, body).assertProblem(403, "forbidden", "read-only");
    sendToBank(gateways.get("trader1").getToken(), "/v1/session")
        .assertProblem(401, "unauthenticated", "unknown");

    Process stream =
        Curl.startCurl("--no-buffer", "--oauth2-bearer", token, bankUrl + "/v1/events");
    assertThat(stream.inputReader().readLine()).isEqualTo("event: checkpoint");
    cluster.runCommand("token revoke --as bank1", created.path("id").asText()).assertSuccess();
    sendToBank(token, "/v1/session").assertProblem(401, "unauthenticated", "revoked");
    assertThat(stream.inputReader().lines()).contains("event: problem");

    stream =
        Curl.startCurl("--no-buffer", "--oauth2-bearer", readOnlyToken, bankUrl + "/v1/events");
    assertThat(stream.inputReader().readLine()).isEqualTo("event: checkpoint");
    // As from another copy of the organization's directory: the tokens here stay.
    cluster.runCommand("invoke --as bank1 identity revoke name=teller").assertSuccess();
    assertThat(stream.inputReader().lines()).contains("event: problem");
    for (String path :
        List.of(
            "blocks",
            "blocks/1",
            "session",
            "network",
            "metrics",
            "events",
            "references?key=k",
            "contracts/grain/reports/holdings",
            "contracts/identity/queries/list_identities")) {
      sendToBank(readOnlyToken, "/v1/" + path).assertProblem(403, "forbidden", "revoked");
    }
    cluster.runCommand("identity revoke teller --as bank1").assertSuccess();
    Files.delete(
        cluster.getDirectory().getOrganizationPath("bank1").resolve("identities/teller.key"));
    cluster.runCommand("identity enroll teller --roles trader --as bank1").assertSuccess();
    sendToBank(readOnlyToken, "/v1/blocks").assertProblem(401, "unauthenticated", "revoked");
    cluster.runCommand("token create nobody --as bank1").assertFailure("identity enroll");
  }

  @Test
  void eventStreamFollowsARotatedAdminKey() throws IOException {
    TestGateway gateway = gateways.get("shipper1");
    Process stream =
        Curl.startCurl(
            "--no-buffer", "--oauth2-bearer", gateway.getToken(), gateway.getUrl() + "/v1/events");
    try {
      assertThat(stream.inputReader().readLine()).isEqualTo("event: checkpoint");
      String file = directory.resolve("rotation").toString();
      cluster
          .runCommand("config propose rotate-keys --admin --as shipper1 --out", file)
          .assertSuccess();
      for (String name : List.of("shipper1", "bank1", "trader1")) {
        cluster.runCommand("config sign --as " + name, file).assertSuccess();
      }
      cluster.runCommand("config submit --as shipper1", file).assertSuccess();
      cluster
          .runCommand("identity enroll dispatcher --roles shipper --as shipper1")
          .assertSuccess();

      // Each checkpoint follows a check of the key, which can use an answer of the last 2 s.
      assertThat(
              stream
                  .inputReader()
                  .lines()
                  .dropWhile(line -> !line.contains("dispatcher"))
                  .filter("event: checkpoint"::equals)
                  .limit(3))
          .hasSize(3);
    } finally {
      stream.destroyForcibly();
    }
  }

  @Test
  void badRequestsGetProblemDetails() throws IOException {
    postToBank(bankToken, "{\"owner\":\"trader1\",\"account\":7}")
        .assertProblem(400, "invalid_request", "'account' must be a JSON string");
    postToBank(bankToken, "{\"ownr\":\"trader1\"}").assertProblem(400, "invalid_request", "ownr");
    postToBank(bankToken, "{}", "--header", "Idempotency-Key: " + "k".repeat(129))
        .assertProblem(400, "invalid_request", "128");
    postToBank(bankToken, "{}", "--header", "Min-Height: -1")
        .assertProblem(400, "invalid_request", "Min-Height");
    String largeBody =
        "@" + Files.writeString(directory.resolve("large.json"), " ".repeat(140_000));
    postToBank(bankToken, largeBody).assertProblem(413, "too_large", "131072");
    postToBank(bankToken, largeBody, "--header", "Transfer-Encoding: chunked")
        .assertProblem(413, "too_large", "131072");
    sendToBank(bankToken, OPEN_ACCOUNT, "--data", "{}")
        .assertProblem(415, "unsupported_media_type", "application/json");
    sendToBank(bankToken, OPEN_ACCOUNT).assertProblem(405, "method_not_allowed", "/openapi.json");
    sendToBank(bankToken, "/v1/nothing").assertProblem(404, "not_found", "/openapi.json");
    sendToBank(bankToken, "/v1/blocks/999999").assertProblem(404, "not_found", "999999");
    sendToBank(bankToken, "/v1/transactions/" + "0".repeat(64))
        .assertProblem(404, "not_found", "transaction");
    sendToBank(bankToken, "/v1/blocks?limt=1").assertProblem(400, "invalid_request", "limt");
    sendToBank(bankToken, "/v1/events?after=yesterday")
        .assertProblem(400, "invalid_request", "HEIGHT:INDEX");
    sendToBank(bankToken, "/v1/events?function=setle")
        .assertProblem(400, "invalid_request", "setle");
    sendToBank(bankToken, "/v1/contracts/grain/reports/holdings?holdr=bank1")
        .assertProblem(400, "invalid_request", "holdr");
    sendToBank(bankToken, "/v1/contracts/grain/queries/open_account?owner=bank1&account=x")
        .assertProblem(400, "invalid_request", "open_account");
    sendToBank(bankToken, "/v1/session", "--header", "Padding: " + "x".repeat(40_000))
        .assertProblem(431, "too_large", "Large");
  }

  @Test
  void commandServesTlsAndRefusesPlainHttpBeyondLoopback()
      throws IOException, InterruptedException {
    cluster
        .runCommand("gateway --as bank1 --host 0.0.0.0")
        .assertInvalidRequest("--tls-certificate");
    cluster
        .runCommand("gateway --as bank1 --port " + URI.create(bankUrl).getPort())
        .assertFailure("--port");
    for (String name : List.of("own", "other")) {
      NodeTests.createCertificate(directory, name);
    }
    String certificate = directory.resolve("own.pem").toString();
    cluster
        .runCommand(
            "gateway --as bank1 --tls-certificate",
            certificate,
            "--tls-key",
            directory.resolve("other.key").toString())
        .assertFailure("another certificate");

    Process gateway =
        new ProcessBuilder(
                JavaProcesses.createCommand(
                    "-Xmx256m",
                    Main.class.getName(),
                    "gateway",
                    "--warm-up-s=0",
                    "--dir",
                    cluster.getDirectory().path().toString(),
                    "--as",
                    "bank1",
                    "--port",
                    "0",
                    "--tls-certificate",
                    certificate,
                    "--tls-key",
                    directory.resolve("own.key").toString()))
            .redirectError(directory.resolve("gateway.log").toFile())
            .start();
    try {
      String url = gateway.inputReader().readLine();
      assertThat(url)
          .as(Files.readString(directory.resolve("gateway.log")))
          .startsWith("https://127.0.0.1:");
      JsonNode openApi =
          Curl.sendRequest("--cacert", certificate, url + "/openapi.json").assertSuccess();
      assertThat(openApi.path("openapi").asText()).isEqualTo("3.1.0");
      for (String version : List.of("1.1", "2")) {
        Process curl =
            Curl.startCurl(
                "--http" + version,
                "--cacert",
                certificate,
                "--write-out",
                "\n%{http_version} %{http_code}",
                "--retry",
                "200",
                "--retry-delay",
                "1",
                url + "/readyz");
        assertThat(curl.inputReader(UTF_8).lines().toList().getLast()).isEqualTo(version + " 200");
      }
      assertThat(
              Curl.startCurl("--cacert", certificate, url + "/metrics").inputReader(UTF_8).lines())
          .contains("wuhollow_gateway_ready 1.0");
      NodeTests.createCertificate(directory, "own");
      assertThat(
              Curl.startCurl(
                      "--cacert",
                      certificate,
                      "--retry",
                      "200",
                      "--retry-delay",
                      "1",
                      "--retry-all-errors",
                      url + "/healthz")
                  .inputReader(UTF_8)
                  .lines()
                  .toList()
                  .getLast())
          .as("the renewed certificate is served")
          .contains("live");
      gateway.destroy();
      assertThat(gateway.waitFor(TestCluster.TIMEOUT)).isTrue();
    } finally {
      gateway.destroyForcibly();
    }
  }

  @Test
  void generatedTypeScriptClientWorks() throws IOException, InterruptedException {
    NodeTests.runScript("test:client", cluster, gateways, Map.of());
  }

  @Test
  void generatedPythonClientWorks() throws IOException, InterruptedException {
    PythonTests.runClientTest(directory, gateways);
  }

  private TestGateway.Answer postToBank(String token, String body, String... options)
      throws IOException {
    return sendToBank(
        token,
        OPEN_ACCOUNT,
        Stream.concat(
                Stream.of("--header", "Content-Type: application/json", "--data-binary", body),
                Stream.of(options))
            .toArray(String[]::new));
  }

  private TestGateway.Answer sendToBank(String token, String path, String... options)
      throws IOException {
    return Curl.sendRequest(
        Stream.concat(Stream.of("--oauth2-bearer", token, bankUrl + path), Stream.of(options))
            .toArray(String[]::new));
  }
}
