package org.wuhollow.system.gateway;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.net.URI;
import java.nio.file.Path;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.atomic.AtomicLong;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.command.BundledDefinitions;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.node.generator.NetworkGenerator;
import org.wuhollow.node.generator.NetworkSpecification;
import org.wuhollow.node.generator.OrganizationSpecification;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.system.TestCluster;

/** The console in Chromium, on a network whose organizations have one role each. */
class ConsoleTest {
  private static final List<String> ORGANIZATIONS =
      List.of("trader1", "trader2", "warehouse1", "shipper1", "bank1", "bank2", "shipper2");

  private interface BrowserTests {
    void runTests(
        TestCluster cluster, Map<String, TestGateway> gateways, Map<String, String> environment)
        throws IOException, InterruptedException;
  }

  @Test
  void consoleWorksInChromium(@TempDir Path directory) throws IOException, InterruptedException {
    runBrowserTests("test:console", directory, ORGANIZATIONS, 2);
  }

  @Test
  void consoleGivesNoWrongAnswers(@TempDir Path directory)
      throws IOException, InterruptedException {
    runBrowserTests(
        "test:console-answers",
        directory,
        List.of("trader1", "warehouse1", "shipper1", "bank1"),
        1);
  }

  @Test
  void consoleServesDailyWorkThroughATlsProxy(@TempDir Path directory)
      throws IOException, InterruptedException {
    String nginx = NodeTests.requireProgram("nginx");
    runOnNetwork(
        directory.resolve("cluster"),
        List.of("trader1", "warehouse1", "shipper1", "bank1", "bank2"),
        1,
        (cluster, gateways, environment) -> {
          cluster
              .runCommand("identity enroll farmer --customer farm-7 --as trader1")
              .assertSuccess();
          environment.put(
              "WUHOLLOW_CUSTOMER_TOKEN",
              cluster
                  .runCommand("token create farmer --as trader1")
                  .assertSuccess()
                  .output()
                  .strip());
          cluster
              .runCommand(
                  "identity enroll clerk --roles trader --amount-limit 5000 --approval-above 100 --as trader1")
              .assertSuccess();
          environment.put(
              "WUHOLLOW_LIMITED_TOKEN",
              cluster
                  .runCommand("token create clerk --as trader1")
                  .assertSuccess()
                  .output()
                  .strip());
          try (var proxy = TlsProxy.forGateways(nginx, directory.resolve("proxy"), gateways)) {
            environment.put(
                "WUHOLLOW_PROXY_URLS", Json.MAPPER.writeValueAsString(proxy.getUrlsByName()));
            NodeTests.runScript("test:console-roles", cluster, gateways, environment);
          }
        });
  }

  @Test
  void consoleServesTheIdentitiesOfTheGuide(@TempDir Path directory)
      throws IOException, InterruptedException {
    runOnNetwork(
        directory,
        List.of("trader1", "warehouse1", "shipper1", "bank1"),
        1,
        (cluster, gateways, environment) -> {
          ObjectNode tokens = Json.createObject();
          enrollIdentity(cluster, tokens, "weighmaster --as warehouse1", "--roles warehouse");
          enrollIdentity(cluster, tokens, "manager --as trader1", "--roles trader");
          enrollIdentity(
              cluster,
              tokens,
              "clerk --as trader1",
              "--roles trader --functions transfer_cash --approval-above 1000 --amount-limit 25000");
          enrollIdentity(cluster, tokens, "farmer-1042 --as trader1", "--customer F1042");
          environment.put("WUHOLLOW_STAFF_TOKENS", tokens.toString());
          NodeTests.runScript("test:console-staff", cluster, gateways, environment);
        });
  }

  @Test
  void consoleAppliesOnceAcrossGatewaysAndPeers(@TempDir Path directory)
      throws IOException, InterruptedException {
    String nginx = NodeTests.requireProgram("nginx");
    runOnNetwork(
        directory.resolve("cluster"),
        List.of("trader1", "shipper1", "bank1"),
        2,
        (cluster, gateways, environment) -> {
          try (var second = new TestGateway(cluster, "bank1", new AtomicLong());
              var proxy =
                  new TlsProxy(
                      nginx,
                      directory.resolve("proxy"),
                      "upstream gateways { server %s; server %s; }"
                          .formatted(
                              URI.create(gateways.get("bank1").getUrl()).getAuthority(),
                              URI.create(second.getUrl()).getAuthority()),
                      Map.of(
                          "bank1",
                          "location / { proxy_pass http://gateways; add_header Upstream $upstream_addr always; }"))) {
            environment.put(
                "WUHOLLOW_PROXY_URLS", Json.MAPPER.writeValueAsString(proxy.getUrlsByName()));
            NodeTests.runScript("test:console-failover", cluster, gateways, environment);
          }
        });
  }

  /** Adds the identity's token to {@code tokens}. {@code identity} is {@code NAME --as ORG}. */
  private static void enrollIdentity(
      TestCluster cluster, ObjectNode tokens, String identity, String options) {
    cluster.runCommand("identity enroll %s %s".formatted(identity, options)).assertSuccess();
    tokens.put(
        identity.substring(0, identity.indexOf(' ')),
        cluster.runCommand("token create " + identity).assertSuccess().output().strip());
  }

  private static void runBrowserTests(
      String script, Path directory, List<String> organizations, int peersPerOrganization)
      throws IOException, InterruptedException {
    runOnNetwork(
        directory,
        organizations,
        peersPerOrganization,
        (cluster, gateways, environment) ->
            NodeTests.runScript(script, cluster, gateways, environment));
  }

  private static void runOnNetwork(
      Path directory, List<String> organizations, int peersPerOrganization, BrowserTests tests)
      throws IOException, InterruptedException {
    Map<String, String> environment = new HashMap<>();
    environment.put(
        "WUHOLLOW_CHROMIUM",
        Objects.requireNonNullElseGet(
            System.getenv("WUHOLLOW_CHROMIUM"), () -> NodeTests.requireProgram("chromium")));
    NodeTests.assumeInstalled();
    NetworkSpecification specification =
        new NetworkSpecification()
            .setOrganizations(
                organizations.stream()
                    .map(
                        name ->
                            new OrganizationSpecification(
                                name, List.of(name.replaceAll("\\d", "")), "site1"))
                    .toList())
            .setPeersPerOrganization(peersPerOrganization)
            .setOrderingPlugin(NetworkConfiguration.RAFT)
            .setOrdererCount(1)
            .setContracts(BundledDefinitions.createDefinitions())
            .setNodeSetting("memory_budget_mib", "768");
    NetworkGenerator.generate(directory, specification);
    Map<String, TestGateway> gateways = new HashMap<>();
    try (TestCluster cluster = new TestCluster(directory)) {
      cluster.startCluster().assertSuccess();
      for (String name : organizations) {
        gateways.put(name, new TestGateway(cluster, name, new AtomicLong()));
      }
      if (organizations.contains("trader2")) {
        gateways.put("unused", new TestGateway(cluster, "trader2", new AtomicLong()));
      }
      ObjectNode pids = Json.createObject();
      for (String name : specification.getNodeNames()) {
        pids.put(name, cluster.getProcesses().findPid(name).orElseThrow());
      }
      environment.put("WUHOLLOW_NODE_PIDS", pids.toString());
      tests.runTests(cluster, gateways, environment);
      // The tests expel any shipper2, and the last one kills peers.
      for (String name :
          specification.getNodeNames().stream()
              .filter(node -> node.startsWith("shipper2-peer"))
              .toList()) {
        LocalFileSystem.INSTANCE.deleteRecursively(directory.resolve("nodes").resolve(name));
      }
      cluster.startCluster().assertSuccess();
      cluster.assertConsistent();
    } finally {
      gateways.values().forEach(TestGateway::close);
    }
  }
}
