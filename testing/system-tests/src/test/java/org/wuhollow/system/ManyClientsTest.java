package org.wuhollow.system;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.InputStream;
import java.net.Proxy;
import java.net.URI;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.Future;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.wuhollow.cli.cluster.NodeReport;

/** Twelve SDK instances per member use collectors, of which one dies and one pauses. */
class ManyClientsTest {
  private static final String WORKLOAD =
      """
      key_count: 20000
      account_count: 1000
      client_count: 6
      phases: [{duration_s: 6, rate: 20, end_rate: 200}, {duration_s: 20, rate: 200}]
      """;
  private static final Pattern COLLECTED_COUNT =
      Pattern.compile("(?m)^wuhollow_collector_proposals_total\\S* (\\S+)$");

  @TempDir Path directory;

  @Test
  void collectorsCanFailUnderLoad() throws Exception {
    String workload = Files.writeString(directory.resolve("w.yaml"), WORKLOAD).toString();
    String history = directory.resolve("history").toString();
    try (var cluster = new TestCluster(directory.resolve("cluster"));
        var executor = Executors.newVirtualThreadPerTaskExecutor()) {
      cluster
          .startCluster("--orgs", "3", "--peers-per-org", "2", "--workload", workload)
          .assertSuccess();
      Future<CommandResult> bench =
          executor.submit(
              () ->
                  cluster.runCommand(
                      "bench --json --timeout-s 120 --sdk-instances 36 --workload",
                      workload,
                      "--history",
                      history));

      waitUntilCollected(cluster, "trader1-peer2", 100, bench);
      cluster.getProcesses().killNodes(List.of("trader1-peer2"));
      waitUntilCollected(cluster, "warehouse1-peer2", 100, bench);
      double standbyCount = fetchCollectedCount(cluster, "warehouse1-peer1");
      cluster.signalNode("warehouse1-peer2", "STOP");
      try {
        waitUntilCollected(cluster, "warehouse1-peer1", standbyCount + 100, bench);
      } finally {
        cluster.signalNode("warehouse1-peer2", "CONT");
      }

      JsonNode report = bench.get().assertSuccess().parseJson();
      assertThat(report.at("/committed").asLong()).isPositive();
      assertThat(report.at("/unresolved").asLong()).isZero();
      // A loaded test machine can cause overload, but a failover is no other reason to refuse.
      assertThat(report.at("/failure_reasons").toString()).doesNotContain("UNAVAILABLE");
      cluster.runCommand("audit --history", history).assertSuccess();
    }
  }

  private static void waitUntilCollected(
      TestCluster cluster, String peerName, double expectedCount, Future<?> bench)
      throws Exception {
    while (fetchCollectedCount(cluster, peerName) < expectedCount) {
      assertThat(bench.isDone())
          .as("the load ended before %s had collected %s proposals", peerName, expectedCount)
          .isFalse();
      Thread.sleep(100);
    }
  }

  private static double fetchCollectedCount(TestCluster cluster, String peerName) throws Exception {
    NodeReport node = cluster.getProcesses().fetchStatus(List.of(peerName)).getFirst();
    try (InputStream input =
        URI.create(node.metricsUrl()).toURL().openConnection(Proxy.NO_PROXY).getInputStream()) {
      Matcher matcher = COLLECTED_COUNT.matcher(new String(input.readAllBytes(), UTF_8));
      assertThat(matcher.find()).isTrue();
      return Double.parseDouble(matcher.group(1));
    }
  }
}
