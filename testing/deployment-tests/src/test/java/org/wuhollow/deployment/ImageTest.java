package org.wuhollow.deployment;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.deployment.Commands.CHECKOUT;
import static org.wuhollow.deployment.Commands.runProgram;
import static org.wuhollow.deployment.Commands.runWuhollow;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.net.http.HttpClient;
import java.net.http.HttpRequest;
import java.net.http.HttpResponse;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.stream.Stream;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.node.generator.FreePorts;
import org.wuhollow.testsupport.InstalledPrograms;

/** Runs three members from the image, with the chart's variables, volumes and probes. */
class ImageTest {
  private static final String VERSION = System.getProperty("wuhollow.version");
  private static final List<String> MEMBERS = List.of("trader1", "warehouse1", "bank1");
  private static final String GATEWAY = "trader1-gateway";

  @TempDir Path root;
  private final HttpClient client = HttpClient.newHttpClient();
  private final Map<String, Container> containers = new LinkedHashMap<>();
  private UnpackedImage image;
  private int basePort;

  @BeforeEach
  void requirePrograms() throws Exception {
    List.of("umoci", "bwrap", "helm", "apt-get").forEach(InstalledPrograms::requireProgram);
    InstalledPrograms.requireCondition(
        new ProcessBuilder(Commands.formatCommand("bwrap --unshare-user --ro-bind / / true"))
                .start()
                .waitFor()
            == 0,
        "bubblewrap cannot create a user namespace");
    Files.setAttribute(root, "unix:mode", 0755);
  }

  @AfterEach
  void stopContainers() {
    containers.values().forEach(Container::close);
    client.close();
  }

  @Test
  void networkRunsFromTheReproducibleImage() throws Exception {
    String reference = buildImage("first");
    buildImage("second");
    assertThat(root.resolve("second/index.json"))
        .hasSameBinaryContentAs(root.resolve("first/index.json"));
    image = new UnpackedImage(reference, root.resolve("bundle"));
    createNetwork();
    for (Container container : containers.values()) {
      container.start();
    }
    for (Container container : containers.values()) {
      container.waitUntilProbesPass(client);
    }

    installContract();
    String token = runWuhollow("token create admin --dir %s/cluster --as trader1", root);
    exportMember("trader1");
    assertThat(addNote(token, "1").statusCode()).isEqualTo(200);

    for (String name : List.of("trader1-orderer1", "trader1-trader1-peer1")) {
      assertThat(containers.get(name).terminate()).contains("\"Stopped\"").doesNotContain("ACCP");
      containers.get(name).start();
    }
    for (Container container : containers.values()) {
      container.waitUntilProbesPass(client);
    }
    assertThat(addNote(token, "2").statusCode()).isEqualTo(200);
    assertThat(containers.get(GATEWAY).runCommand("query notes get_note author=trader1 id=1"))
        .contains("Bin 4 is full");
    containers.get("trader1-trader1-peer1").runCommand("backup --to /tmp/backup");
    assertThat(containers.get(GATEWAY).terminate()).contains("add_note").doesNotContain(token);
  }

  private String buildImage(String name) throws Exception {
    runProgram(
        "%s/deploy/image/build %s/distribution/target/wuhollow-%s.tar.gz %s/.toolchain/image-packages %s",
        CHECKOUT, CHECKOUT, VERSION, CHECKOUT, root.resolve(name));
    return root.resolve(name) + ":" + VERSION;
  }

  /** Nothing listens on the configured host, so each connection needs an address override. */
  private void createNetwork() throws Exception {
    basePort = FreePorts.findRange(9);
    Path hosts = Files.writeString(root.resolve("hosts"), "127.0.0.9:" + basePort + "\n");
    runWuhollow("cluster init --dir %s/cluster --hosts %s --orgs 3 --orderers 1", root, hosts);
    for (String member : MEMBERS) {
      runWuhollow(
          "member kubernetes --dir %s/cluster --as %s --out %s/%s --with-admin-key",
          root, member, root, member);
    }
    for (String member : MEMBERS) {
      exportMember(member);
    }
    image.resolveToLoopback(List.copyOf(containers.keySet()));
  }

  /** Creates the member's containers, or updates their secrets. */
  private void exportMember(String member) throws Exception {
    Path directory = root.resolve(member);
    runWuhollow(
        "member kubernetes --dir %s/cluster --as %s --out %s --with-admin-key",
        root, member, directory);
    JsonNode secrets = new ObjectMapper().readTree(directory.resolve("secrets.json").toFile());
    for (JsonNode object : renderChart(member)) {
      JsonNode pod = object.at("/spec/template/spec");
      String name = object.at("/metadata/name").asText();
      if (pod.isMissingNode()) {
        continue;
      }
      if (containers.containsKey(name)) {
        containers.get(name).updateSecrets(pod, secrets);
      } else {
        containers.put(name, new Container(image, pod, secrets, root.resolve(name)));
      }
    }
  }

  private List<JsonNode> renderChart(String member) throws Exception {
    Path values = root.resolve("values.yaml");
    Files.writeString(
        values,
        """
        image: {repository: wuhollow}
        addressOverrides: %s
        peer: &node
          env: &env
            WUHOLLOW_JAVA_OPTIONS: -Xmx384m -XX:+UseSerialGC -XX:TieredStopAtLevel=1 -XX:ActiveProcessorCount=2
            WUHOLLOW_MEMORY_BUDGET_MIB: 768
            WUHOLLOW_WARM_UP_S: 0
            WUHOLLOW_LISTEN_HOST: 127.0.0.1
            WUHOLLOW_MONITORING_HOST: 127.0.0.1
            WUHOLLOW_HOST: 127.0.0.1
        orderer: *node
        gateway: {env: *env, replicas: %s, port: %s, trustedProxies: [127.0.0.1]}
        """
            .formatted(
                listForeignOverrides(member), member.equals("trader1") ? 1 : 0, basePort + 8));
    return new YAMLMapper()
        .readerFor(JsonNode.class)
        .<JsonNode>readValues(
            runProgram(
                "helm template %s %s --values %s/%s/values.yaml --values %s",
                member, ChartTest.CHART, root, member, values))
        .readAll();
  }

  /** Returns a YAML list for the nodes of all members but {@code member}. */
  private String listForeignOverrides(String member) throws IOException {
    List<String> overrides = new ArrayList<>();
    for (String other : MEMBERS) {
      if (!other.equals(member)) {
        for (JsonNode node :
            new YAMLMapper()
                .readTree(root.resolve(other + "/values.yaml").toFile())
                .path("nodes")) {
          overrides.add(node.path("address").asText() + "=127.0.0.1:" + node.path("port"));
        }
      }
    }
    return new ObjectMapper().writeValueAsString(overrides);
  }

  /** Installs the example contract, whose code runs in the sandbox inside each peer's container. */
  private void installContract() throws Exception {
    Path jarFile = buildContract();
    for (String member : MEMBERS) {
      Container peer = containers.get(member + "-" + member + "-peer1");
      Files.copy(jarFile, peer.getVolume("temporary").resolve("notes.jar"));
      peer.runCommand("contract install /tmp/notes.jar");
    }
    Container gateway = containers.get(GATEWAY);
    Path directory = gateway.getVolume("temporary");
    Files.copy(jarFile, directory.resolve("notes.jar"));
    gateway.runCommand("config propose contract /tmp/notes.jar --out /tmp/change");
    for (String member : MEMBERS) {
      runWuhollow("config sign %s/change --dir %s/cluster --as %s", directory, root, member);
    }
    gateway.runCommand("config submit /tmp/change");
  }

  private Path buildContract() throws Exception {
    Path source = CHECKOUT.resolve("examples/notes/src/main");
    Path tools = Path.of(System.getProperty("java.home"), "bin");
    List<String> command =
        new ArrayList<>(
            Commands.formatCommand(
                "%s/javac -d %s/classes -cp %s/*", tools, root, image.getFile("opt/wuhollow/lib")));
    try (Stream<Path> files = Files.walk(source.resolve("java"))) {
      files.filter(Files::isRegularFile).map(Path::toString).forEach(command::add);
    }
    runProgram(command);
    runProgram(
        "%s/jar cf %s/notes.jar -C %s/classes . -C %s/resources .", tools, root, root, source);
    return root.resolve("notes.jar");
  }

  /** Repeats the request while the gateway lacks the contract, or a node is still connecting. */
  private HttpResponse<String> addNote(String token, String id) throws Exception {
    HttpRequest request =
        HttpRequest.newBuilder(
                containers
                    .get(GATEWAY)
                    .getUri()
                    .resolve("/v1/contracts/notes/transactions/add_note"))
            .header("Authorization", "Bearer " + token)
            .header("Idempotency-Key", "note-" + id)
            .header("Content-Type", "application/json")
            .POST(
                HttpRequest.BodyPublishers.ofString(
                    "{\"id\": \"%s\", \"text\": \"Bin 4 is full\"}".formatted(id)))
            .build();
    return Commands.retryUntilSuccess(
        () -> {
          HttpResponse<String> response =
              client.send(request, HttpResponse.BodyHandlers.ofString());
          assertThat(response.statusCode()).as(response.body()).isNotIn(404, 503, 504);
          return response;
        });
  }
}
