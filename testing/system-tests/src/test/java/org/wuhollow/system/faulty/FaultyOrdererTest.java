package org.wuhollow.system.faulty;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.CleanupMode;
import org.junit.jupiter.api.io.TempDir;

/** Two colluding orderers of seven, the leader among them, as real processes under load. */
final class FaultyOrdererTest {
  @TempDir(cleanup = CleanupMode.ON_SUCCESS)
  private Path directory;

  @Test
  void commitsContinueAndTheHistoryPassesTheAudit() throws Exception {
    try (var cluster = new FaultyCluster(directory)) {
      cluster.start(4, 40);
      runPair(cluster, "withhold_batches+forge_blocks+bad_bundles", "false_heights+flood_messages");
      runPair(cluster, "withhold_batches+withhold_votes", "withhold_commits+delay_messages");
      cluster.waitUntilLeaderIsNotIn(
          runPair(cluster, "stall+withhold_blocks", "slow_leader+censor_organization"));
      runPair(cluster, "censor_lane+force_view_changes", "delay_proposals+flood_lane");
      runPair(cluster, "flood_garbage", "flood_bytes");
      List<String> equivocators = runPair(cluster, "equivocate", "equivocate+forge_blocks");
      for (String name : equivocators) {
        cluster.waitUntilAllHoldProofAgainst(name);
      }
      cluster.waitUntilLeaderIsNotIn(equivocators);
      cluster.killNodes(equivocators);
      cluster.assertCommitsContinue();

      assertThat(cluster.stopLoadAndAudit().path("committed").asLong()).isPositive();
    }
  }

  private static List<String> runPair(
      FaultyCluster cluster, String leaderBehaviors, String successorBehaviors) throws Exception {
    cluster.assignBehaviors("");
    List<String> names = cluster.findLeaderAndSuccessor();
    cluster.assignBehaviors(
        "%s=%s %s=%s".formatted(names.get(0), leaderBehaviors, names.get(1), successorBehaviors));
    cluster.assertCommitsContinue();
    return names;
  }
}
