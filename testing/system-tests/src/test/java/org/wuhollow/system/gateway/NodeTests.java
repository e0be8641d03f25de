package org.wuhollow.system.gateway;

import static org.assertj.core.api.Assertions.assertThat;
import static org.junit.jupiter.api.Assumptions.assumeTrue;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.File;
import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.system.TestCluster;

/** Runs the TypeScript tests of the gateway module against running gateways. */
final class NodeTests {
  private static final Path PACKAGE_DIRECTORY = Path.of("../../clients/gateway").toAbsolutePath();

  private NodeTests() {}

  /** Skips the test unless {@code isAvailable}, or fails it if all checks are required. */
  static void checkPrerequisite(boolean isAvailable, String message) {
    if (!System.getenv().getOrDefault("WUHOLLOW_REQUIRE_ALL_CHECKS", "").isEmpty()) {
      assertThat(isAvailable).as(message).isTrue();
    }
    assumeTrue(isAvailable, message);
  }

  static void assumeInstalled() {
    checkPrerequisite(
        Files.isDirectory(PACKAGE_DIRECTORY.resolve("node_modules")),
        "run clients/gateway/check-web first");
  }

  /**
   * Checks the types of the console and the tests against the OpenAPI document, then runs {@code
   * script}.
   */
  static void runScript(
      String script,
      TestCluster cluster,
      Map<String, TestGateway> gateways,
      Map<String, String> environment)
      throws IOException, InterruptedException {
    assumeInstalled();
    String bankUrl = gateways.get("bank1").getUrl();
    ObjectNode settings = Json.createObject();
    gateways.forEach(
        (name, gateway) ->
            settings
                .putObject(name)
                .put("url", gateway.getUrl())
                .put("token", gateway.getToken())
                .put(
                    "governanceToken",
                    TestGateway.createToken(
                        cluster, "--governance --as " + gateway.getOrganization())));
    String readOnlyToken = TestGateway.createToken(cluster, "--read-only --as bank1");
    settings.putObject("auditor").put("url", bankUrl).put("token", readOnlyToken);
    // Test classes in other JVMs compile to the same files.
    try (FileChannel lockFile =
            FileChannel.open(
                PACKAGE_DIRECTORY.resolve("target/compile.lock"),
                StandardOpenOption.CREATE,
                StandardOpenOption.WRITE);
        var _ = lockFile.lock()) {
      Files.writeString(
          PACKAGE_DIRECTORY.resolve("target/openapi.json"),
          Curl.sendRequest(bankUrl + "/openapi.json").assertSuccess().toString());
      runProgram(PACKAGE_DIRECTORY, Map.of(), "npm", "run", "compile");
    }
    Map<String, String> variables = new HashMap<>(environment);
    variables.put("WUHOLLOW_GATEWAYS", settings.toString());
    runProgram(PACKAGE_DIRECTORY, variables, "npm", "run", script);
  }

  /** Returns the path of the program {@code name}, without which the test is skipped. */
  static String requireProgram(String name) {
    Optional<Path> program =
        Stream.of(System.getenv("PATH").split(File.pathSeparator, -1))
            .map(entry -> Path.of(entry, name))
            .filter(Files::isExecutable)
            .findFirst();
    checkPrerequisite(program.isPresent(), name + " is not installed");
    return program.orElseThrow().toString();
  }

  /** Writes the self-signed certificate {@code name}.pem of 127.0.0.1, and {@code name}.key. */
  static void createCertificate(Path directory, String name)
      throws IOException, InterruptedException {
    runProgram(
        directory,
        Map.of(),
        ("openssl req -x509 -newkey ec -pkeyopt ec_paramgen_curve:P-256 -nodes -subj /CN=gateway"
                + " -addext subjectAltName=IP:127.0.0.1 -keyout %s.key -out %s.pem"
                    .formatted(name, name))
            .split(" ", -1));
  }

  static void runProgram(Path workingDirectory, Map<String, String> environment, String... command)
      throws IOException, InterruptedException {
    Path log = Files.createTempFile("wuhollow-program", ".log");
    ProcessBuilder builder =
        new ProcessBuilder(command)
            .directory(workingDirectory.toFile())
            .redirectErrorStream(true)
            .redirectOutput(log.toFile());
    builder.environment().putAll(environment);
    Process process = builder.start();
    try {
      boolean hasSucceeded =
          process.waitFor(TestCluster.TIMEOUT.multipliedBy(2)) && process.exitValue() == 0;
      assertThat(hasSucceeded)
          .as("%s printed:%n%s", List.of(command), Files.readString(log))
          .isTrue();
    } finally {
      process.descendants().forEach(ProcessHandle::destroyForcibly);
      process.destroyForcibly();
      Files.delete(log);
    }
  }
}
