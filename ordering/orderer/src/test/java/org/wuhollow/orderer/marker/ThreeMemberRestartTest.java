package org.wuhollow.orderer.marker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.protocol.Genesis;

class ThreeMemberRestartTest {
  /** marker-limits.pml shows that no rule allows both. OrdererFaultTest checks the wait. */
  @Test
  void raftOrdererThatVotesWithoutEitherMemberHasNoReadQuorumWithoutTheOther() {
    Genesis.Builder genesis =
        TestNetworks.createGenesis("raft", 3, limits -> limits).getGenesis().toBuilder();
    genesis.getConfigurationBuilder().clearPeers();
    for (int id = 1; id <= 3; id++) {
      genesis
          .getConfigurationBuilder()
          .addPeers(TestNetworks.createNode(100 + 2 * id, id))
          .addPeers(TestNetworks.createNode(101 + 2 * id, id));
    }
    List<Integer> stoppedNodeIds = List.of(3, 106, 107);

    MarkerQuorums quorums =
        MarkerQuorums.of(NetworkConfiguration.fromGenesis(genesis.build().toByteString()), 1);

    assertThat(quorums.hasReadQuorum(id -> !stoppedNodeIds.contains(id)))
        .as("read quorum of %s without %s", quorums, stoppedNodeIds)
        .isFalse();
    assertThat(quorums.hasWriteQuorum(id -> !List.of(2, 104, 105).contains(id))).isTrue();
    assertThat(quorums.hasWriteQuorum(id -> !stoppedNodeIds.contains(id))).isTrue();
    assertThat(quorums.hasReadQuorum(id -> id != 3)).isTrue();
  }
}
