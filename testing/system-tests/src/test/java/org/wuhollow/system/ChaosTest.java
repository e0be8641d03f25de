package org.wuhollow.system;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Locale;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.node.ClusterDirectory;

/** A short run of the chaos command under each plugin. */
final class ChaosTest {
  private static final int ROUND_COUNT = 4;

  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @ParameterizedTest
  @CsvSource({"raft, 1", "bft, 2"})
  void promisesHoldUnderSeededFaults(String plugin, int seed) throws IOException {
    CommandResult result =
        runChaos(
            String.format(
                Locale.ROOT,
                "--json --rate 30 --ordering %s --seed %d --rounds %d --timeout-s %d",
                plugin,
                seed,
                ROUND_COUNT,
                TestCluster.TIMEOUT.toSeconds()));

    JsonNode report = result.assertSuccess().parseJson();
    assertThat(result.error()).contains("Seed " + seed, "Round " + ROUND_COUNT, "load.history");
    assertThat(report.path("violations")).isEmpty();
    assertThat(report.path("recovery_times_ms")).hasSize(ROUND_COUNT);
    assertThat(report.path("probe_answer_count").asLong()).isPositive();
    assertThat(report.path("debit_count").asLong()).isPositive();
    assertThat(report.at("/audit/flag_counts/VALID").asLong())
        .isGreaterThan(report.path("marker_count").asLong());
  }

  /** The bank and the warehouse have ten SDK instances each. The trader uses two gateways. */
  @Test
  void promisesHoldWhileCollectorsFail() throws IOException {
    CommandResult result =
        runChaos(
            String.format(
                Locale.ROOT,
                "--json --rate 60 --ordering raft --sdk-instances 30 --seed 1 --rounds %d"
                    + " --faults power-loss,pause,partition,empty-disk --timeout-s %d",
                ROUND_COUNT,
                TestCluster.TIMEOUT.toSeconds()));

    JsonNode report = result.assertSuccess().parseJson();
    assertThat(report.path("violations")).isEmpty();
    assertThat(report.path("recovery_times_ms")).hasSize(ROUND_COUNT);
    var cluster = new ClusterDirectory(directory);
    for (String member : List.of("bank1", "warehouse1")) {
      assertThat(result.error()).containsPattern("Round \\d: .*" + member + "-peer2");
      assertThat(cluster.getNode(member + "-peer2").getLogDirectory().resolve("node.log"))
          .content()
          .contains("Collecting endorsements");
    }
  }

  @Test
  void refusesBadOptionsBeforeCreatingANetwork() {
    runChaos("--rounds 0").assertInvalidRequest("--rounds is 0");
    runChaos("--orgs 14 --peers-per-org 9").assertInvalidRequest("--peers-per-org is 9");
    runChaos("--ordering paxos").assertInvalidRequest("paxos");
    assertThat(runChaos("--faults flood").error()).contains("flood", "old-disk");
    assertThat(directory).isEmptyDirectory();
  }

  private CommandResult runChaos(String options) {
    List<String> arguments = new ArrayList<>(List.of("chaos", "--dir", directory.toString()));
    arguments.addAll(List.of(options.split(" ", -1)));
    return CommandResult.runCommand(arguments);
  }
}
