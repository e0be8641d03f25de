package org.wuhollow.orderer.marker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.BitSet;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.Predicate;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.core.block.VoteMarkers;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.replication.OptionalMarker;
import org.wuhollow.protocol.replication.VoteMarker;

class ThreeMemberRestartTest {
  private static final VoteMarker STATE = VoteMarkers.create(0, 1, 1, 1);
  private static final OptionalMarker STORED = OptionalMarker.newBuilder().setMarker(STATE).build();
  private static final OptionalMarker COMPLETE = STORED.toBuilder().setIsComplete(true).build();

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

  @Test
  void ownPeersThatRanThroughoutConfirmTheDiskWithoutOneMember() {
    Map<Integer, OptionalMarker> answers =
        Map.of(2, STORED, 102, COMPLETE, 103, COMPLETE, 104, STORED, 105, STORED);

    DiskCheck check = new DiskCheck(createQuorums(), STATE, answers);

    assertThat(check.isDiskCurrent()).isTrue();
    assertThat(check.isUnrefuted(/* isNewNetwork= */ false)).isTrue();
  }

  @Test
  void restartedOwnPeerMayHaveBeenRestored() {
    Map<Integer, OptionalMarker> answers =
        Map.of(2, STORED, 102, COMPLETE, 103, STORED, 104, COMPLETE, 105, COMPLETE);

    assertThat(new DiskCheck(createQuorums(), STATE, answers).isDiskCurrent()).isFalse();
  }

  @Test
  void completeMarkersDoNotCountInALaterEpoch() {
    Map<Integer, OptionalMarker> answers =
        Map.of(2, STORED, 102, COMPLETE, 103, COMPLETE, 104, COMPLETE, 105, COMPLETE);

    assertThat(
            new DiskCheck(createQuorums(), VoteMarkers.create(1, 0, 0, 0), answers).isDiskCurrent())
        .isFalse();
  }

  @ParameterizedTest
  @CsvSource({"3, 1", "3, 2", "3, 3", "3, 4", "4, 2", "5, 1", "5, 2", "7, 2"})
  void holdersThatMissedAVoteNeverConfirmTheDiskFromBeforeIt(int memberCount, int peerCount) {
    MarkerQuorums quorums = createQuorums(memberCount, peerCount);
    List<Integer> holderIds = quorums.listHolderIds();

    for (int mask = 0; mask < 1 << holderIds.size(); mask++) {
      Map<Integer, OptionalMarker> oldAnswers = new HashMap<>();
      BitSet.valueOf(new long[] {mask}).stream()
          .forEach(index -> oldAnswers.put(holderIds.get(index), COMPLETE));
      Predicate<Integer> hasVote = id -> !oldAnswers.containsKey(id);
      if (quorums.hasWriteQuorum(hasVote) || quorums.hasFallbackWriteQuorum(hasVote)) {
        assertThat(new DiskCheck(quorums, STATE, oldAnswers).isDiskCurrent())
            .as("the answers of %s", oldAnswers.keySet())
            .isFalse();
      }
    }
  }

  @Test
  void ordererWithASinglePeerVotesWithoutItAndOneMember() {
    assertThat(createQuorums(3, 1).hasFallbackWriteQuorum(List.of(2, 102)::contains)).isTrue();
  }

  private static MarkerQuorums createQuorums() {
    return createQuorums(3, 2);
  }

  private static MarkerQuorums createQuorums(int memberCount, int peerCount) {
    Genesis.Builder genesis =
        TestNetworks.createGenesis("raft", memberCount, limits -> limits).getGenesis().toBuilder();
    genesis.getConfigurationBuilder().clearPeers();
    for (int id = 1; id <= memberCount; id++) {
      for (int index = 0; index < peerCount; index++) {
        genesis
            .getConfigurationBuilder()
            .addPeers(TestNetworks.createNode(100 + peerCount * id + index, id));
      }
    }

    return MarkerQuorums.of(NetworkConfiguration.fromGenesis(genesis.build().toByteString()), 1);
  }
}
