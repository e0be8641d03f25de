package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.replication.BlockResponse;
import org.wuhollow.protocol.replication.OrdererMessage;

/** A network grows from 4 to 7 orderers, after which two liars can sign its first blocks again. */
class ForgedHistoryTest {
  private final SimulatedCluster cluster = new SimulatedCluster(createGenesis(), 1);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void emptyOrdererCatchesUpWithoutTheForgedBlock(boolean arePrefixesPruned) {
    // Each keeps another number of blocks, so that their first ranges do not overlap.
    for (int id = 1; id <= 4; id++) {
      startOrderer(id, 40 * id);
    }
    cluster.orderBlocks(1, arePrefixesPruned ? 700 : 200, 2_000);
    for (int id = 200; id < 203; id++) {
      addOrderer(id);
    }
    if (arePrefixesPruned) {
      pruneBlocks();
    }
    Block forged = forgeFirstBlock();
    cluster.filter =
        (senderId, recipientId, message) -> {
          if (senderId <= 2 && message.getChainStatus().getFirstHeight() > 1) {
            OrdererMessage.Builder lie = message.toBuilder();
            lie.getChainStatusBuilder().setFirstHeight(1);
            cluster.send(senderId, recipientId, lie.build());
            return false;
          }
          if (recipientId <= 2 && message.hasBlockRequest()) {
            BlockResponse.Builder lie =
                BlockResponse.newBuilder().setRequest(message.getBlockRequest()).addBlocks(forged);
            cluster.send(
                recipientId, senderId, OrdererMessage.newBuilder().setBlockResponse(lie).build());
            return false;
          }
          return true;
        };
    cluster.crash(3);
    cluster.disks.remove(3);
    cluster.agreement.deafIds.add(3);

    startOrderer(3, 2);

    cluster.waitUntil(() -> cluster.getHeight(3) == cluster.chain.size());
  }

  private void startOrderer(int id, int retainedSegmentCount) {
    cluster.settings = new OrdererSettings(8 << 20, 4_000, 8_000, retainedSegmentCount);
    cluster.start(id);
    cluster
        .orderers
        .get(id)
        .setLatestKnownConfiguration(cluster.orderers.get(1).getConfiguration());
  }

  private void addOrderer(int id) {
    Orderer orderer = cluster.orderers.get(1);
    cluster.waitUntil(() -> orderer.getStatus().isCurrent());
    orderer.submitConfigurationUpdate(
        1,
        TestNetworks.createUpdate(
            orderer.getConfiguration(),
            next ->
                next.addOrderers(TestNetworks.createNode(id, 5 + id % 2)).setNextNodeId(id + 1)),
        _ -> {});
    cluster.waitUntil(() -> orderer.getConfiguration().findOrderer(id) != null);
    startOrderer(id, 2 + 50 * (id - 200));
    cluster.waitUntil(() -> cluster.getHeight(id) == cluster.chain.size());
  }

  private void pruneBlocks() {
    for (int organizationId : List.of(1, 2, 3, 4)) {
      cluster
          .orderers
          .values()
          .forEach(each -> each.reportPeerHeight(organizationId, cluster.chain.size()));
    }
    cluster.events.runFor(10_000);
    assertThat(cluster.orderers.values())
        .allMatch(each -> each.getBlockSource().getFirstHeight() > 1);
  }

  /** Returns another block 1, with the signatures of the orderers 1 and 2. */
  private static Block forgeFirstBlock() {
    SimulatedCluster other = new SimulatedCluster(createGenesis(), 1).startAll();
    other.filter =
        (senderId, recipientId, message) ->
            !message.hasHeaderSignature() || Math.max(senderId, recipientId) <= 3;
    other.orderBlocks(1, 1, 7);
    Block.Builder forged = other.chain.get(1L).toBuilder();
    forged.getSignedHeaderBuilder().removeSignatures(2);
    return forged.build();
  }

  /** Has rules version 2, under which two of four signatures make a valid header. */
  private static NetworkConfiguration createGenesis() {
    var genesis =
        TestNetworks.createGenesis(NetworkConfiguration.BFT, 4, limits -> limits)
            .getGenesis()
            .toBuilder();
    genesis.getConfigurationBuilder().setRulesVersion(2);
    return NetworkConfiguration.fromGenesis(genesis.build().toByteString());
  }
}
