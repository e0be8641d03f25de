package org.wuhollow.consensus.simulation;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UpdateRules;
import org.wuhollow.protocol.Configuration;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.simulation.SimulatedMembers;

/**
 * A genesis and the updates that a run applies to it. Orderer i belongs to organization i.
 *
 * @param configurations element i has number i
 * @param updates element i replaces configuration i
 */
record Topology(
    List<NetworkConfiguration> configurations, List<SignedConfigurationUpdate> updates) {
  enum Change {
    NONE,
    TWO_LIMIT_UPDATES,
    ADD_ORDERER,
    /** The orderer with the highest ID gives way to a new one. */
    REPLACE_ORDERER,
    REPLACE_PEERS
  }

  private record Key(int ordererCount, Change change) {}

  /** Real key generation and approvals cost more than a run. */
  private static final Map<Key, Topology> CACHE = new ConcurrentHashMap<>();

  static Topology get(int ordererCount, Change change) {
    return CACHE.computeIfAbsent(new Key(ordererCount, change), Topology::create);
  }

  /** Returns four members with only an orderer, and four with only peers. */
  static Topology createWithoutOwnPeers() {
    Genesis.Builder genesis = createGenesis(8).getGenesis().toBuilder();
    Configuration full = genesis.getConfiguration();
    genesis
        .getConfigurationBuilder()
        .clearOrderers()
        .addAllOrderers(full.getOrderersList().subList(0, 4))
        .clearPeers()
        .addAllPeers(
            full.getPeersList().stream().filter(peer -> peer.getOrganizationId() > 4).toList());
    return new Topology(
        List.of(NetworkConfiguration.fromGenesis(genesis.build().toByteString())), List.of());
  }

  /** Returns four orderers, of which two updates replace first the fourth and then the third. */
  static Topology createWithTwoReplacedOrderers() {
    Topology topology = create(new Key(4, Change.REPLACE_ORDERER));
    Configuration.Builder next = topology.configurations().getLast().getMessage().toBuilder();
    next.removeOrderers(2);
    SimulatedMembers.addMember(next, next.getNextNodeId());
    topology.addUpdate(next.build());
    return topology;
  }

  /** Returns seven orderers, of which one update removes the last three. */
  static Topology createWithThreeOfSevenOrderersRemoved() {
    Topology topology = create(new Key(7, Change.NONE));
    Configuration.Builder next = topology.getGenesis().getMessage().toBuilder();
    topology.addUpdate(next.removeOrderers(6).removeOrderers(5).removeOrderers(4).build());
    return topology;
  }

  /** Returns seven orderers, and one update that adds a peer to each of {@code organizationIds}. */
  static Topology createWithAddedPeers(List<Integer> organizationIds) {
    Topology topology = create(new Key(7, Change.NONE));
    Configuration.Builder next = topology.getGenesis().getMessage().toBuilder();
    organizationIds.forEach(id -> SimulatedMembers.addPeer(next, id));
    topology.addUpdate(next.build());
    return topology;
  }

  /** Returns four orderers, and one update of a limit. */
  static Topology createWithUpdateOfRulesVersion4() {
    Genesis.Builder genesis = createGenesis(4).getGenesis().toBuilder();
    genesis.getConfigurationBuilder().setRulesVersion(4);
    var configurations =
        new ArrayList<>(List.of(NetworkConfiguration.fromGenesis(genesis.build().toByteString())));
    Topology topology = new Topology(configurations, new ArrayList<>());
    Configuration.Builder next = topology.getGenesis().getMessage().toBuilder();
    next.getLimitsBuilder().setBlockTimeoutMs(0);
    topology.addUpdate(next.build());
    return topology;
  }

  /** Returns four orderers, of which the second of three updates activates rules version 5. */
  static Topology createWithUpdateAfterAnActivation() {
    Topology topology = createWithUpdateOfRulesVersion4();
    Configuration.Builder next = topology.configurations().getLast().getMessage().toBuilder();
    topology.addUpdate(next.setRulesVersion(5).build());
    next.getLimitsBuilder().setBlockTimeoutMs(50);
    topology.addUpdate(next.build());
    return topology;
  }

  /** Returns seven orderers of four members, under rules version 2. */
  static Topology createWithFourOwnersOfSevenOrderers() {
    Genesis.Builder genesis = createGenesis(7).getGenesis().toBuilder();
    Configuration.Builder configuration = genesis.getConfigurationBuilder().setRulesVersion(2);
    for (int index = 4; index < 7; index++) {
      configuration.getOrderersBuilder(index).setOrganizationId(index - 3);
    }
    List<NodeDefinition> peers =
        configuration.getPeersList().stream()
            .filter(peer -> peer.getOrganizationId() <= 4)
            .toList();
    configuration.clearPeers().addAllPeers(peers);
    return new Topology(
        List.of(NetworkConfiguration.fromGenesis(genesis.build().toByteString())), List.of());
  }

  NetworkConfiguration getGenesis() {
    return configurations.getFirst();
  }

  /** Returns the orderers of all configurations. */
  List<Integer> listOrdererIds() {
    return configurations.stream()
        .flatMap(configuration -> configuration.getOrderers().stream())
        .map(NodeDefinition::getId)
        .distinct()
        .toList();
  }

  boolean isFinalMember(int ordererId) {
    return configurations.getLast().findOrderer(ordererId) != null;
  }

  private static Topology create(Key key) {
    int count = key.ordererCount();
    Topology topology =
        new Topology(new ArrayList<>(List.of(createGenesis(count))), new ArrayList<>());
    Configuration.Builder next = topology.getGenesis().getMessage().toBuilder();
    switch (key.change()) {
      case NONE -> {}
      case TWO_LIMIT_UPDATES -> {
        for (int blockTimeoutMs : List.of(0, 50)) {
          next.getLimitsBuilder().setBlockTimeoutMs(blockTimeoutMs);
          topology.addUpdate(next.build());
        }
      }
      case REPLACE_PEERS -> {
        SimulatedMembers.addPeer(next, 1);
        next.removePeers(0).removePeers(0);
        topology.addUpdate(next.build());
      }
      case ADD_ORDERER, REPLACE_ORDERER -> {
        if (key.change() == Change.REPLACE_ORDERER) {
          next.removeOrderers(count - 1);
        }
        SimulatedMembers.addMember(next, next.getNextNodeId());
        SimulatedMembers.addPeer(next, 1);
        topology.addUpdate(next.build());
      }
    }
    return topology;
  }

  private static NetworkConfiguration createGenesis(int ordererCount) {
    // Small blocks make one decision span several of them.
    return SimulatedMembers.createGenesis(
        ordererCount, limits -> limits.setMaxBlockTransactions(8).setMaxBundleTransactions(4));
  }

  private void addUpdate(Configuration next) {
    NetworkConfiguration current = configurations.getLast();
    ByteString bytes = UpdateRules.createUpdate(current, next).toByteString();
    SignedConfigurationUpdate.Builder update =
        SignedConfigurationUpdate.newBuilder().setUpdate(bytes);
    for (int id :
        UpdateRules.getAffectedOrganizations(current.getMessage(), next).with(1).toList()) {
      update.addApprovals(
          UpdateRules.createApproval(
              current.getNetworkId(), bytes, id, SimulatedMembers.createKey(-id)));
    }
    updates.add(update.build());
    configurations.add(current.applyUpdate(update.build()));
  }
}
