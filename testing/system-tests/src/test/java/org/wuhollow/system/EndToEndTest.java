package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class EndToEndTest {
  private static final String WORKLOAD =
      """
      key_count: 5000
      account_count: 100
      client_count: 20
      phases:
        - {duration_s: 5, rate: 40}
      """;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  Path directory;

  @ParameterizedTest
  @ValueSource(strings = {"raft", "bft"})
  void commitsSurviveLeaderFailuresAndACrashOfEveryNode(String plugin) throws Exception {
    Path workload = Files.writeString(directory.resolve("workload.yaml"), WORKLOAD);
    try (var cluster = new TestCluster(directory.resolve("cluster"))) {
      cluster.startCluster("--ordering", plugin, "--workload", workload.toString()).assertSuccess();
      cluster.invokeGrain("bank1", "open_account owner=trader1 account=test").assertSuccess();
      JsonNode first = depositCash(cluster, "first");
      assertThat(first.path("status").asText()).isEqualTo("committed");
      runLoad(cluster, workload);

      String leader = cluster.findLeader();
      cluster.getProcesses().killNodes(List.of(leader));
      depositCash(cluster, "second");
      cluster.runCommand("cluster start", leader).assertSuccess();
      cluster.assertConsistent();

      String pausedLeader = cluster.findLeader();
      cluster.signalNode(pausedLeader, "STOP");
      depositCash(cluster, "paused");
      cluster.signalNode(pausedLeader, "CONT");
      cluster.assertConsistent();

      cluster.getProcesses().killNodes(cluster.getDirectory().listNodeNames());
      assertThat(cluster.runCommand("cluster status --json").parseJson().findValuesAsText("state"))
          .containsOnly("down");
      cluster.startCluster().assertSuccess();

      JsonNode repeated = depositCash(cluster, "first");
      assertThat(repeated.path("status").asText()).isEqualTo("already_committed");
      assertThat(repeated.path("transaction_id")).isEqualTo(first.path("transaction_id"));
      JsonNode status =
          cluster
              .runCommand("status --json --as bank1", first.path("transaction_id").asText())
              .assertSuccess()
              .parseJson();
      assertThat(status.path("flag").asText()).isEqualTo("VALID");
      assertThat(status.path("height")).isEqualTo(first.path("height"));
      String height = depositCash(cluster, "third").path("height").asText();
      assertThat(
              cluster
                  .queryGrain(
                      "trader1",
                      "get_account bank=bank1 owner=trader1 account=test",
                      "--min-height",
                      height)
                  .assertSuccess()
                  .output())
          .contains("\"401.00\"");
      cluster.assertConsistent();
      cluster.runCommand("cluster down").assertSuccess();
      cluster.runCommand("audit").assertSuccess();
    }
  }

  @Test
  void demoPasses() {
    CommandResult result = CommandResult.runCommand(List.of("demo", "--dir", directory.toString()));

    assertThat(result.assertSuccess().output()).contains("50897.52", "5935.03", "The demo passed");
  }

  private static JsonNode depositCash(TestCluster cluster, String reference) throws IOException {
    return cluster
        .invokeGrain(
            "bank1",
            "deposit_cash owner=trader1 account=test amount=100.25",
            "--reference",
            reference)
        .assertSuccess()
        .parseJson();
  }

  private void runLoad(TestCluster cluster, Path workload) throws IOException {
    Path reportFile = directory.resolve("report.json");
    cluster
        .runCommand("bench", "--workload", workload.toString(), "--report", reportFile.toString())
        .assertSuccess();
    JsonNode report = new ObjectMapper().readTree(reportFile.toFile());
    assertThat(report.path("committed").asLong()).as("%s", report).isPositive();
  }
}
