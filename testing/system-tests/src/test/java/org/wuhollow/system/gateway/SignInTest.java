package org.wuhollow.system.gateway;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.Main;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.node.generator.FreePorts;
import org.wuhollow.system.JavaProcesses;
import org.wuhollow.system.TestCluster;

/** Two gateway processes of bank1 on separate copies of its directory, behind one proxy. */
class SignInTest {
  private static final String QUERY =
      "/v1/contracts/grain/queries/get_account?bank=bank1&owner=trader1&account=";
  private static final String MARKER = "7310594826.41";

  private record GatewayProcess(Process process, String url, Path directory) {}

  @TempDir Path directory;
  private final List<Process> processes = new ArrayList<>();

  @AfterEach
  void stopGateways() {
    processes.forEach(process -> process.destroyForcibly().onExit().join());
  }

  @Test
  void signsInThroughAProviderAndRevokesAtEveryGateway() throws Exception {
    NodeTests.assumeInstalled();
    String issuer = "http://127.0.0.1:" + FreePorts.findRange(1);
    Files.writeString(
        directory.resolve("oidc.yaml"),
        """
      issuer: %s
      client_id: console
      client_secret_file: secret.txt
      audience: urn:ledger
      rules:
        - {claim: groups, value: traders, access: transact}
        - {claim: groups, value: auditors, identity: clerk}
        - {claim: client_id, value: console, identity: clerk, access: transact}
      """
            .formatted(issuer));
    Files.writeString(directory.resolve("secret.txt"), "a secret: with+symbols\n");
    try (var cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster("--orgs", "3").assertSuccess();
      cluster.runCommand("identity enroll clerk --roles bank --as bank1").assertSuccess();
      JsonNode token =
          cluster.runCommand("token create clerk --json --as bank1").assertSuccess().parseJson();
      String text = token.path("token").asText();
      Files.writeString(
          cluster.getDirectory().getOrganizationPath("bank1").resolve("identities/faulty.key"),
          "pkcs11:token=absent?module-path=" + directory.resolve("absent.so"));
      GatewayProcess first = startGateway(copyMember(cluster, "first"));
      GatewayProcess second = startGateway(copyMember(cluster, "second"));

      runBrowserTests(cluster, issuer, first, second);
      depositMarker(first, text);
      assertThat(Curl.sendRequest("--oauth2-bearer", text, second.url() + "/v1/blocks").status())
          .isEqualTo(200);

      cluster.runCommand("token revoke --as bank1", token.path("id").asText()).assertSuccess();
      waitForStatus(second.url() + "/v1/blocks", text, 401);
      drainGateway(first);
      String restartedUrl = startGateway(first.directory()).url();
      Curl.sendRequest(
              "--oauth2-bearer",
              text,
              "--header",
              "Timeout-Seconds: 200",
              restartedUrl + QUERY + "by-clerk")
          .assertProblem(401, "unauthenticated", "revoked");

      assertAccessLog(first, second, token);
      cluster.assertConsistent();
    }
  }

  private void runBrowserTests(
      TestCluster cluster, String issuer, GatewayProcess first, GatewayProcess second)
      throws Exception {
    String upstream =
        "upstream gateways { server %s; server %s; }"
            .formatted(
                URI.create(first.url()).getAuthority(), URI.create(second.url()).getAuthority());
    String location =
        "location /ledger/ { proxy_pass http://gateways/; proxy_set_header X-Forwarded-For 192.0.2.7; }";
    try (var proxy =
            new TlsProxy(
                NodeTests.requireProgram("nginx"),
                directory.resolve("proxy"),
                upstream,
                Map.of("bank1", location));
        var typeSource = new TestGateway(cluster, "bank1", new AtomicLong())) {
      Map<String, Object> urls =
          Map.of(
              "issuer",
              issuer,
              "console",
              proxy.getUrlsByName().get("bank1") + "/ledger/",
              "gateways",
              List.of(first.url(), second.url()));
      NodeTests.runScript(
          "test:sign-in",
          cluster,
          Map.of("bank1", typeSource),
          Map.of(
              "WUHOLLOW_SIGN_IN_URLS", Json.MAPPER.writeValueAsString(urls),
              "WUHOLLOW_CHROMIUM",
                  Objects.requireNonNullElseGet(
                      System.getenv("WUHOLLOW_CHROMIUM"),
                      () -> NodeTests.requireProgram("chromium"))));
    }
  }

  private static void depositMarker(GatewayProcess gateway, String token) throws Exception {
    String batch =
        """
        [{"contract": "grain", "transaction": "deposit_cash", "idempotency_key": "wire-1", "arguments": {"owner": "trader1", "account": "by-clerk", "amount": "%s"}},
         {"contract": "grain", "query": "no\\nsuch"}]"""
            .formatted(MARKER);
    assertThat(
            Curl.startCurl(
                    "--oauth2-bearer",
                    token,
                    "--header",
                    "Timeout-Seconds: 200",
                    "--json",
                    batch,
                    gateway.url() + "/v1/batch")
                .inputReader(UTF_8)
                .lines())
        .anyMatch(line -> line.contains("transaction_id"));
    Curl.sendRequest("--oauth2-bearer", token, gateway.url() + QUERY + "by-clerk").assertSuccess();
    Curl.sendRequest(
            "--oauth2-bearer",
            token.substring(0, token.length() - 8) + "00000000",
            gateway.url() + "/v1/session")
        .assertProblem(401, "unauthenticated", "unknown");
  }

  /** While its readiness check fails, the gateway must still accept connections. */
  private static void drainGateway(GatewayProcess gateway) throws Exception {
    gateway.process().toHandle().destroy();
    waitForStatus(gateway.url() + "/readyz", "", 503);
    Curl.sendRequest(gateway.url() + "/openapi.json").assertSuccess();
    assertThat(gateway.process().waitFor(TestCluster.TIMEOUT)).isTrue();
  }

  private static void assertAccessLog(GatewayProcess first, GatewayProcess second, JsonNode token)
      throws IOException {
    String log =
        Files.readString(first.directory().resolve("logs/access-0.log.0"))
            + Files.readString(second.directory().resolve("logs/access-0.log.0"));
    List<String> entries =
        log.lines()
            .map(TestGateway::parseJson)
            .map(
                entry ->
                    String.join(
                        " ",
                        Stream.of("client", "user", "identity", "path", "status", "code")
                            .map(name -> entry.path(name).asText("-"))
                            .toList()))
            .toList();
    assertThat(entries)
        .contains(
            "127.0.0.1 clerk clerk /v1/contracts/grain/transactions/open_account 200 -",
            "127.0.0.1 reader clerk /v1/contracts/grain/transactions/open_account 403 forbidden",
            "127.0.0.1 - clerk /v1/contracts/grain/transactions/deposit_cash 200 -",
            "127.0.0.1 - clerk /v1/contracts/grain/queries/no\nsuch 400 invalid_request",
            "192.0.2.7 clerk - /sign-in/token 200 -",
            "192.0.2.7 outsider - /sign-in/token 403 forbidden",
            "192.0.2.7 unenrolled - /v1/session 403 forbidden",
            "127.0.0.1 - - /v1/session 401 unauthenticated")
        .anyMatch(entry -> entry.startsWith("192.0.2.7 clerk clerk "));
    assertThat(log)
        .contains(token.path("id").asText(), "\"idempotency_key\":\"wire-1\",\"transaction_id\"")
        .doesNotContain(MARKER, "whl_", "eyJ");
  }

  private static void waitForStatus(String url, String token, int status) throws Exception {
    long deadlineNanos = System.nanoTime() + TestCluster.TIMEOUT.toNanos();
    while (Curl.sendRequest("--oauth2-bearer", token + " ", url).status() != status) {
      assertThat(System.nanoTime() - deadlineNanos).as("%s answers %s", url, status).isNegative();
      Thread.sleep(100);
    }
  }

  private Path copyMember(TestCluster cluster, String name) throws Exception {
    Path copy = directory.resolve(name);
    NodeTests.runProgram(
        directory,
        Map.of(),
        "cp",
        "-a",
        cluster.getDirectory().getOrganizationPath("bank1").toString(),
        copy.toString());
    return copy;
  }

  private GatewayProcess startGateway(Path member) throws IOException {
    Path log = Files.createTempFile(directory, "gateway", ".log");
    Process process =
        new ProcessBuilder(
                JavaProcesses.createCommand(
                    "-Xmx256m",
                    Main.class.getName(),
                    "gateway",
                    "--dir=" + member,
                    "--port=0",
                    "--warm-up-s=0",
                    "--drain-delay-s=10",
                    "--trusted-proxies=127.0.0.0/8",
                    "--oidc-config=" + directory.resolve("oidc.yaml")))
            .redirectError(log.toFile())
            .start();
    processes.add(process);
    String url = process.inputReader().readLine();
    assertThat(url).as(Files.readString(log)).isNotNull();
    return new GatewayProcess(process, url, member);
  }
}
