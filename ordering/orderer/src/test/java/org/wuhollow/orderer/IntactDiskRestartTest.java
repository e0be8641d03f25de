package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import java.util.function.UnaryOperator;
import org.junit.jupiter.api.Test;
import org.wuhollow.orderer.runtime.OrdererSettings;
import org.wuhollow.protocol.Configuration;

/** Orderers with intact disks return to the height that the network had reached. */
class IntactDiskRestartTest {
  @Test
  void finalBlocksAreRebuiltAlthoughTheirBatchesExceedTheLaneBudget() {
    SimulatedCluster cluster =
        new SimulatedCluster("bft", 4, 1, limits -> limits.setBlockTimeoutMs(1));
    cluster.settings = new OrdererSettings(2_000, 1 << 20, 1 << 20, 2);
    cluster.startAll().orderBlocks(1, 1, 0);
    cluster.assertConvergence();
    for (long height : List.of(2L, 3L)) {
      cluster.submit(1, 1, 10_000);
      cluster.waitUntil(
          () -> cluster.orderers.keySet().stream().allMatch(id -> cluster.getHeight(id) == height));
    }
    // The batches become durable, and their headers do not.
    cluster.events.runFor(10);
    List.of(1, 2, 3, 4).forEach(cluster::crash);

    List.of(1, 2, 3, 4).forEach(cluster::start);

    assertThat(cluster.orderers.keySet()).allMatch(id -> cluster.getHeight(id) == 1);
    cluster.assertAllAcceptedBundlesOrdered();
  }

  @Test
  void bareQuorumResumesAfterAMissedShrinkWhoseBlocksArePruned() {
    SimulatedCluster cluster = new SimulatedCluster("bft", 7, 1, limits -> limits);
    cluster.settings = new OrdererSettings(8 << 20, 4_000, 8_000, 2);
    cluster.startAll().crash(4);
    for (int id = 7; id > 4; id--) {
      orderUpdate(cluster, next -> next.removeOrderers(next.getOrderersCount() - 1));
    }
    cluster.orderBlocks(1, 40, 2_000);
    for (int organizationId : List.of(1, 2, 3, 4)) {
      cluster.orderers.values().forEach(each -> each.reportPeerHeight(organizationId, 40));
    }
    cluster.events.runFor(10_000);
    assertThat(cluster.orderers.get(1).getBlockSource().getFirstHeight()).isGreaterThan(4);
    List.of(3, 5, 6, 7).forEach(cluster::crash);
    cluster.agreement.prunedSequence = 40;

    cluster.start(4);
    cluster.orderers.get(4).setLatestKnownConfiguration(cluster.orderers.get(1).getConfiguration());

    cluster.waitUntil(() -> cluster.getHeight(4) == cluster.chain.size());
    cluster.orderBlocks(4, 1, 0);
  }

  @Test
  void catchUpRequestDoesNotCloseThePluginInsideItsOwnCall() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    List<Runnable> heldDeliveries = new ArrayList<>();
    Orderer lagging = cluster.orderers.get(4);
    cluster.agreement.deafIds.add(4);
    cluster.filter =
        (senderId, recipientId, message) -> {
          if (recipientId == 4 && message.hasHeaderSignature()) {
            heldDeliveries.add(() -> lagging.handleMessage(senderId, message));
          }
          return recipientId != 4 || message.hasBatch();
        };
    cluster.orderBlocks(1, 32, 0);
    cluster.events.runFor(200);
    cluster.filter = (_, recipientId, _) -> recipientId != 4;
    cluster.orderBlocks(1, 20, 0);
    orderUpdate(cluster, next -> next);
    // The range with the configuration block waits for blocks 1 to 32, which ordering then
    // supplies.
    cluster.filter =
        (_, recipientId, message) ->
            recipientId != 4
                || message.hasChainStatus()
                || message.getBlockResponse().getRequest().getStartHeight() == 33;
    // Ends at a whole second, so that no tick of the orderer fetches before the request below.
    cluster.events.runFor(4_000 - cluster.events.getTimeMs() % 1_000);
    cluster.agreement.deafIds.clear();
    cluster.events.runFor(100);
    heldDeliveries.forEach(Runnable::run);
    cluster.events.runFor(1);
    assertThat(cluster.getHeight(4)).isEqualTo(32);

    cluster.agreement.instances.get(4).application.requestCatchUp();

    assertThat(lagging.getConfiguration().getNumber()).isZero();
    cluster.events.runFor(1);
    assertThat(lagging.getConfiguration().getNumber()).isOne();
  }

  private static void orderUpdate(
      SimulatedCluster cluster, UnaryOperator<Configuration.Builder> change) {
    Orderer orderer = cluster.orderers.get(1);
    long number = orderer.getConfiguration().getNumber();
    orderer.submitConfigurationUpdate(
        1, TestNetworks.createUpdate(orderer.getConfiguration(), change), _ -> {});
    cluster.waitUntil(() -> orderer.getConfiguration().getNumber() > number);
    cluster.events.runFor(2_000);
  }
}
