package org.wuhollow.system.gateway;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Map;
import org.wuhollow.gateway.http.Json;

/** Runs the Python test of the gateway module against running gateways. */
final class PythonTests {
  private static final Path TEST_FILE =
      Path.of("../../clients/gateway/src/test/python/test_client.py").toAbsolutePath();
  private static final Path GENERATOR_JAR =
      Path.of("target/dependency/openapi-generator-cli.jar").toAbsolutePath();

  private PythonTests() {}

  /** Generates a client in {@code directory}, checks the test's types against it, and runs that. */
  static void runClientTest(Path directory, Map<String, TestGateway> gateways)
      throws IOException, InterruptedException {
    String python = NodeTests.requireProgram("python3");
    String mypy = NodeTests.requireProgram("mypy");
    ObjectNode settings = Json.createObject();
    gateways.forEach(
        (name, gateway) ->
            settings.putObject(name).put("url", gateway.getUrl()).put("token", gateway.getToken()));
    Files.writeString(
        directory.resolve("openapi.json"),
        Curl.sendRequest(gateways.get("bank1").getUrl() + "/openapi.json")
            .assertSuccess()
            .toString());
    String java = Path.of(System.getProperty("java.home"), "bin", "java").toString();
    NodeTests.runProgram(
        directory,
        Map.of(),
        java,
        "-Xmx512m",
        "-jar",
        GENERATOR_JAR.toString(),
        "generate",
        "--generator-name=python",
        "--input-spec=openapi.json",
        "--output=python");
    Map<String, String> environment =
        Map.of("PYTHONPATH", "python", "WUHOLLOW_GATEWAYS", settings.toString());
    NodeTests.runProgram(
        directory,
        Map.of("MYPYPATH", "python"),
        mypy,
        "--strict",
        "--follow-imports=silent",
        "--python-executable=" + python,
        TEST_FILE.toString());
    NodeTests.runProgram(directory, environment, python, TEST_FILE.toString());
  }
}
