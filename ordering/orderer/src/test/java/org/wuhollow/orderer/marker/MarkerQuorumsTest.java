package org.wuhollow.orderer.marker;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.block.HolderGroup;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.core.block.MemberGroup;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.generator.OrganizationSpecification;
import org.wuhollow.orderer.TestNetworks;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.NodeDefinition;

class MarkerQuorumsTest {
  /** Release 0.4.0 selects the holders of the earlier versions too. */
  @ParameterizedTest
  @CsvSource({"4, 200", "5, 102"})
  void addedPeerReplacesNoForeignHolderFromRulesVersion5(int rulesVersion, int expectedHolderId) {
    NetworkConfiguration genesis =
        TestNetworks.createGenesis("raft", 3, rulesVersion, limits -> limits);
    NetworkConfiguration updated =
        genesis.applyUpdate(
            TestNetworks.createUpdate(
                genesis,
                next -> next.addPeers(TestNetworks.createNode(200, 2)).setNextNodeId(201)));

    assertThat(MarkerQuorums.of(genesis, 1).foreignPeers().peerIds().getFirst()).isEqualTo(102);
    assertThat(MarkerQuorums.of(updated, 1).foreignPeers().peerIds().getFirst())
        .isEqualTo(expectedHolderId);
  }

  @ParameterizedTest
  @CsvSource({
    "bft, 7, 6, 5, 4, 2, 3",
    "bft, 4, 3, 3, 2, 2, 2",
    "raft, 7, 2, 4, 3, 1, 2",
    "raft, 3, 4, 2, 1, 2, 3",
    "bft, 7, 1, 5, 4, 1, 1",
    "raft, 7, 1, 4, 3, 1, 1"
  })
  void quorumsAreThoseOfTheModel(
      String plugin,
      int ordererCount,
      int peerCount,
      int recorderCount,
      int readerCount,
      int writeCount,
      int readCount) {
    Configuration.Builder builder =
        TestNetworks.createGenesis(plugin, ordererCount, limits -> limits).getMessage().toBuilder();
    IntStream.range(1, peerCount)
        .forEach(index -> builder.addPeers(TestNetworks.createNode(150 + index, 1)));
    MarkerQuorums quorums = createQuorums(builder);

    assertThat(quorums.otherOrdererIds()).hasSize(ordererCount - 1).doesNotContain(1);
    assertThat(
            List.of(
                quorums.recorderCount(),
                quorums.readerCount(),
                quorums.ownPeers().writeCount(),
                quorums.ownPeers().readCount()))
        .containsExactly(recorderCount, readerCount, writeCount, readCount);
  }

  @ParameterizedTest
  @CsvSource({
    "bft, 7, 6, 5, 4",
    "bft, 4, 5, 3, 4",
    "bft, 10, 9, 7, 6",
    "raft, 7, 6, 3, 4",
    "raft, 5, 5, 3, 3",
    "raft, 3, 5, 2, 4"
  })
  void foreignPeersBelongToOtherOrganizations(
      String plugin, int ordererCount, int peerCount, int writeCount, int readCount) {
    MarkerQuorums quorums =
        createQuorums(
            TestNetworks.createGenesis(plugin, ordererCount, limits -> limits)
                .getMessage()
                .toBuilder());

    HolderGroup group = quorums.foreignPeers();
    assertThat(group.peerIds())
        .hasSize(peerCount)
        .doesNotHaveDuplicates()
        .doesNotContainAnyElementsOf(quorums.ownPeers().peerIds());
    assertThat(List.of(group.writeCount(), group.readCount()))
        .containsExactly(writeCount, readCount);
    assertThat(quorums.hasWriteQuorum(quorums.ownPeers().peerIds()::contains)).isFalse();
  }

  /** An orderer of 0.4.0 can have cast the last vote. */
  @Test
  void ownPeersAloneReleaseABftVoteAndAreNeededAtAStartBeforeRulesVersion5() {
    MarkerQuorums quorums =
        MarkerQuorums.of(TestNetworks.createGenesis("bft", 7, 4, limits -> limits), 1);
    List<Integer> ownPeerIds = quorums.ownPeers().peerIds();

    assertThat(quorums.hasWriteQuorum(ownPeerIds::contains)).isTrue();
    assertThat(quorums.hasReadQuorum(id -> !ownPeerIds.contains(id))).isFalse();
  }

  @ParameterizedTest
  @CsvSource({"4, 4, 2, 3", "4, 6, 2, 5", "7, 6, 3, 5", "7, 7, 4, 5", "7, 14, 4, 7"})
  void everyBftStartSharesACorrectMemberWithEveryVote(
      int ordererCount, int memberCount, int writeCount, int readCount) {
    Configuration.Builder builder =
        TestNetworks.createGenesis("bft", Math.max(ordererCount, memberCount), limits -> limits)
            .getMessage()
            .toBuilder();
    List<NodeDefinition> orderers = List.copyOf(builder.getOrderersList().subList(0, ordererCount));
    List<NodeDefinition> peers = List.copyOf(builder.getPeersList().subList(0, memberCount));
    MarkerQuorums quorums =
        createQuorums(
            builder.clearOrderers().addAllOrderers(orderers).clearPeers().addAllPeers(peers));

    MemberGroup group = quorums.foreignMembers();
    assertThat(List.of(group.writeCount(), group.readCount()))
        .containsExactly(writeCount, readCount);
    assertThat(Math.min(writeCount, quorums.foreignPeers().writeCount()) + readCount)
        .isGreaterThan(group.peerIdsByMember().size() + (ordererCount - 1) / 3);
  }

  @Test
  void memberCountsInAWriteWithOneOfTwoPeersAndInAReadWithBoth() {
    var group = new MemberGroup(List.of(List.of(1, 2), List.of(3)), 2, 2);

    assertThat(group.hasWriteQuorum(List.of(2, 3)::contains)).isTrue();
    assertThat(group.hasWriteQuorum(List.of(1, 2)::contains)).isFalse();
    assertThat(group.hasReadQuorum(List.of(1, 3)::contains)).isFalse();
    assertThat(group.hasReadQuorum(List.of(1, 2, 3)::contains)).isTrue();
  }

  @Test
  void smallRaftNetworkVotesWithoutOneMemberAndOneOtherPeer() {
    Configuration.Builder builder =
        TestNetworks.createGenesis("raft", 3, limits -> limits).getMessage().toBuilder();
    List<NodeDefinition> peers = List.copyOf(builder.getPeersList().subList(0, 4));
    builder.clearPeers().addAllPeers(peers);
    IntStream.rangeClosed(1, 4)
        .forEach(id -> builder.addPeers(TestNetworks.createNode(150 + id, id)));

    MarkerQuorums quorums = createQuorums(builder);

    for (int peerId : List.of(102, 152, 104, 154)) {
      assertThat(quorums.hasWriteQuorum(id -> !List.of(103, 153, peerId).contains(id))).isTrue();
    }
    assertThat(quorums.hasPeerReadQuorum(id -> !List.of(103, 153).contains(id))).isTrue();
  }

  @ParameterizedTest
  @ValueSource(ints = {6, 7, 14})
  void bareRaftQuorumWithSinglePeersVotesWithoutAnyThreePeersAndRestartsWithoutAMember(
      int memberCount) {
    Configuration.Builder builder =
        TestNetworks.createGenesis("raft", memberCount, limits -> limits).getMessage().toBuilder();
    List<NodeDefinition> orderers = List.copyOf(builder.getOrderersList().subList(0, 3));
    MarkerQuorums quorums = createQuorums(builder.clearOrderers().addAllOrderers(orderers));
    List<Integer> peerIds = builder.getPeersList().stream().map(NodeDefinition::getId).toList();

    for (int firstId : peerIds) {
      for (int secondId : peerIds) {
        for (int thirdId : peerIds) {
          List<Integer> stoppedIds = List.of(3, firstId, secondId, thirdId);
          assertThat(quorums.hasFallbackWriteQuorum(id -> !stoppedIds.contains(id)))
              .as("write quorum without %s", stoppedIds)
              .isTrue();
        }
      }
    }
    assertThat(quorums.hasReadQuorum(id -> id != 2 && id != 102)).isTrue();
    assertThat(quorums.hasReadQuorum(id -> id != 3 && id != 103)).isTrue();
    // The first of these starts would miss such a vote after a restore of member 1.
    assertThat(quorums.hasFallbackWriteQuorum(List.of(2, 101, 102)::contains)).isFalse();
  }

  @Test
  void raftWriteQuorumFitsIntoTheOrderersSite() {
    Configuration.Builder builder =
        TestNetworks.createGenesis("raft", 7, limits -> limits).getMessage().toBuilder();
    builder.getOrderersBuilder(0).setSite("east");
    List.of(0, 4, 6).forEach(index -> builder.getPeersBuilder(index).setSite("east"));

    assertThat(createQuorums(builder).foreignPeers())
        .isEqualTo(new HolderGroup(List.of(105, 107, 102, 103), 2, 3));
  }

  @ParameterizedTest
  @CsvSource({
    "bft, site1",
    "bft, site2",
    "bft, site3",
    "bft, site4",
    "raft, site1",
    "raft, site2",
    "raft, site3",
    "raft, site4"
  })
  void defaultConsortiumKeepsItsReadQuorumsWithoutOneSite(String plugin, String lostSite) {
    List<OrganizationSpecification> members = OrganizationSpecification.createDefaults(14);
    Configuration.Builder builder =
        TestNetworks.createGenesis(plugin, 14, limits -> limits).getMessage().toBuilder();
    for (int index = members.size() - 1; index >= 0; index--) {
      builder.getPeersBuilder(index).setSite(members.get(index).site());
      builder.getOrderersBuilder(index).setSite(members.get(index).site());
      if (index >= 7) {
        builder.removeOrderers(index);
      }
    }
    Genesis genesis = Genesis.newBuilder().setFormatVersion(1).setConfiguration(builder).build();
    NetworkConfiguration configuration = NetworkConfiguration.fromGenesis(genesis.toByteString());
    List<Integer> runningPeerIds =
        configuration.getPeers().stream()
            .filter(peer -> !peer.getSite().equals(lostSite))
            .map(NodeDefinition::getId)
            .toList();

    for (NodeDefinition orderer : configuration.getOrderers()) {
      HolderGroup group = MarkerQuorums.of(configuration, orderer.getId()).foreignPeers();
      assertThat(
              orderer.getSite().equals(lostSite) || group.hasReadQuorum(runningPeerIds::contains))
          .as("orderer %d with %s", orderer.getId(), group)
          .isTrue();
    }
  }

  private static MarkerQuorums createQuorums(Configuration.Builder builder) {
    Genesis genesis = Genesis.newBuilder().setFormatVersion(1).setConfiguration(builder).build();
    return MarkerQuorums.of(NetworkConfiguration.fromGenesis(genesis.toByteString()), 1);
  }
}
