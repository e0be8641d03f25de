package org.wuhollow.orderer.marker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;

class ThreeMemberRestartTest {
  /** marker-limits.pml shows that no rule allows both after a power loss. */
  @Test
  void raftOrdererThatVotesWithoutEitherMemberHasNoReadQuorumWithoutTheOther() {
    List<Integer> stoppedNodeIds = List.of(3, 106, 107);
    MarkerQuorums quorums = createQuorums();

    assertThat(quorums.hasReadQuorum(id -> !stoppedNodeIds.contains(id)))
        .as("read quorum of %s without %s", quorums, stoppedNodeIds)
        .isFalse();
    assertThat(quorums.hasWriteQuorum(id -> !List.of(2, 104, 105).contains(id))).isTrue();
    assertThat(quorums.hasWriteQuorum(id -> !stoppedNodeIds.contains(id))).isTrue();
    assertThat(quorums.hasReadQuorum(id -> id != 3)).isTrue();
  }

  /**
   * The own peers can have missed a vote that only member 3 has recorded, also if they ran
   * throughout. marker-limits.pml shows that either that vote or this start must wait.
   */
  @Test
  void diskIsConfirmedOnlyOnceAPeerOfTheAbsentMemberAnswers() {
    VoteMarker state = VoteMarkers.create(0, 1, 1, 1);
    OptionalMarker answer = OptionalMarker.newBuilder().setMarker(state).build();
    MarkerQuorums quorums = createQuorums();
    Map<Integer, OptionalMarker> answers =
        new HashMap<>(Map.of(2, answer, 102, answer, 103, answer, 104, answer, 105, answer));
    var check = new DiskCheck(quorums, state, answers);

    assertThat(quorums.hasFallbackWriteQuorum(List.of(106, 107)::contains)).isTrue();
    assertThat(check.isDiskCurrent()).isFalse();
    assertThat(check.listSilentPeerIds()).hasSize(1).isSubsetOf(106, 107);

    answers.put(check.listSilentPeerIds().getFirst(), answer);
    assertThat(check.isDiskCurrent()).isTrue();
  }

  private static MarkerQuorums createQuorums() {
    Genesis.Builder genesis =
        TestNetworks.createGenesis("raft", 3, limits -> limits).getGenesis().toBuilder();
    genesis.getConfigurationBuilder().clearPeers();
    for (int id = 1; id <= 3; id++) {
      genesis
          .getConfigurationBuilder()
          .addPeers(TestNetworks.createNode(100 + 2 * id, id))
          .addPeers(TestNetworks.createNode(101 + 2 * id, id));
    }

    return MarkerQuorums.of(NetworkConfiguration.fromGenesis(genesis.build().toByteString()), 1);
  }
}
