package org.wuhollow.governance;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.ConfigurationDefaults;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.Organization;

/** Member i of four has the bft orderer i and the peer 10 + i. Member 1 adds peers. */
class MarkerHolderCheckTest {
  private static final Set<Integer> ALL_IDS = Set.of(1, 2, 3, 4, 11, 12, 13, 14);
  private static final Set<Integer> IDS_WITHOUT_MEMBER_4 = Set.of(1, 2, 3, 11, 12, 13);
  private static final Genesis FOUNDING_GENESIS = createConfiguration(0).getGenesis();

  @Test
  void twoAddedPeersLoseTheQuorumOnlyWhileAMemberIsDown() {
    var check = new MarkerHolderCheck(createConfiguration(0), createConfiguration(2));

    assertThat(check.losesQuorum(IDS_WITHOUT_MEMBER_4)).isTrue();
    assertThat(check.losesQuorum(ALL_IDS)).isFalse();
  }

  @Test
  void peersThatAreAddedOneAtATimeKeepTheQuorum() {
    var first = new MarkerHolderCheck(createConfiguration(0), createConfiguration(1));
    var second = new MarkerHolderCheck(createConfiguration(1), createConfiguration(2));

    assertThat(first.losesQuorum(IDS_WITHOUT_MEMBER_4)).isFalse();
    assertThat(second.losesQuorum(IDS_WITHOUT_MEMBER_4)).isTrue();
    assertThat(second.losesQuorum(Set.of(1, 2, 3, 11, 12, 13, 21))).isFalse();
  }

  @Test
  void movedPeerLosesTheQuorumOnlyWhileAMemberIsDown() {
    NetworkConfiguration current = createConfiguration(0);
    Genesis.Builder moved = current.getGenesis().toBuilder();
    moved.getConfigurationBuilder().getPeersBuilder(0).setHost("moved.example").setPort(7000);
    var check =
        new MarkerHolderCheck(
            current, NetworkConfiguration.fromGenesis(moved.build().toByteString()));

    assertThat(check.losesQuorum(IDS_WITHOUT_MEMBER_4)).isTrue();
    assertThat(check.losesQuorum(ALL_IDS)).isFalse();
  }

  @Test
  void singleOrdererLosesItsMarkerPeersOnlyIfSeveralAreReplacedAtOnce() {
    NetworkConfiguration current = createSingleOrdererConfiguration(11, 12, 13);
    Set<Integer> runningIds = Set.of(1, 11, 12, 13);

    assertThat(
            new MarkerHolderCheck(current, createSingleOrdererConfiguration(11, 22, 23))
                .losesQuorum(runningIds))
        .isTrue();
    assertThat(
            new MarkerHolderCheck(current, createSingleOrdererConfiguration(11, 12, 23))
                .losesQuorum(runningIds))
        .isFalse();
  }

  @Test
  void onlyMarkerPeerCanMove() {
    NetworkConfiguration current = createSingleOrdererConfiguration(11);
    Genesis.Builder moved = current.getGenesis().toBuilder();
    moved.getConfigurationBuilder().getPeersBuilder(0).setHost("moved.example").setPort(7000);
    var check =
        new MarkerHolderCheck(
            current, NetworkConfiguration.fromGenesis(moved.build().toByteString()));

    assertThat(check.losesQuorum(Set.of(1, 11))).isFalse();
  }

  /** The last digit of a peer's ID is its organization's. */
  private static NetworkConfiguration createSingleOrdererConfiguration(int... peerIds) {
    Genesis.Builder genesis = FOUNDING_GENESIS.toBuilder();
    Configuration.Builder builder = genesis.getConfigurationBuilder();
    builder.removeOrderers(3).removeOrderers(2).removeOrderers(1).clearPeers();
    for (int id : peerIds) {
      builder.addPeers(
          id < 20
              ? FOUNDING_GENESIS.getConfiguration().getPeers(id - 11)
              : createNode(id, id % 10));
    }
    return NetworkConfiguration.fromGenesis(genesis.build().toByteString());
  }

  private static NetworkConfiguration createConfiguration(int addedPeerCount) {
    Configuration.Builder builder =
        ConfigurationDefaults.createBuilder(NetworkConfiguration.BFT)
            .setNextOrganizationId(5)
            .setNextNodeId(30);
    for (int id = 1; id <= 4; id++) {
      builder
          .addOrganizations(
              Organization.newBuilder()
                  .setId(id)
                  .setName("member" + id)
                  .addAdminKeys(SigningKey.generate().getVerifyingKey().getBytes())
                  .setRecoveryKey(SigningKey.generate().getVerifyingKey().getBytes()))
          .addOrderers(createNode(id, id))
          .addPeers(createNode(10 + id, id));
    }
    for (int number = 1; number <= addedPeerCount; number++) {
      builder.addPeers(createNode(20 + number, 1));
    }
    return NetworkConfiguration.fromGenesis(
        Genesis.newBuilder().setFormatVersion(1).setConfiguration(builder).build().toByteString());
  }

  private static NodeDefinition createNode(int id, int organizationId) {
    return NodeDefinition.newBuilder()
        .setId(id)
        .setName("node" + id)
        .setOrganizationId(organizationId)
        .setSigningKey(SigningKey.generate().getVerifyingKey().getBytes())
        .build();
  }
}
