package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.replication.BlockRequest;
import org.wuhollow.protocol.replication.BlockResponse;
import org.wuhollow.protocol.replication.ChainStatus;
import org.wuhollow.protocol.replication.OrdererMessage;

/** The test plays the orderers 4 and 5, which are lost with blocks that the others give up. */
class LostOrdererTest {
  private static final int LOST_HEIGHT = 100;

  private final SimulatedCluster cluster = startCluster();

  @Test
  void runningQuorumGivesUpTheHeightOfALostOrderer() {
    reportLostHeight();
    cluster.waitUntil(() -> !isCurrent());

    cluster.waitUntil(this::isCurrent);

    cluster.orderBlocks(1, 1, 0);
  }

  @Test
  void minorityStaysBehindTheHeightOfASilentOrderer() {
    cluster.crash(3);
    reportLostHeight();

    cluster.events.runFor(60_000);

    assertThat(isCurrent()).isFalse();
  }

  @Test
  void laterRangeOfALostOrdererDoesNotFollowTheNewBlocks() {
    SimulatedCluster lost = startCluster();
    lost.orderBlocks(1, LOST_HEIGHT, 7);
    List<BlockRequest> answeredRequests = new ArrayList<>();
    cluster.filter =
        (requesterId, lostId, message) -> {
          BlockRequest request = message.getBlockRequest();
          if (lostId > 3 && request.getStartHeight() > 1) {
            answeredRequests.add(request);
            BlockResponse.Builder response =
                BlockResponse.newBuilder()
                    .setRequest(request)
                    .addBlocks(lost.chain.get(request.getStartHeight()));
            cluster.send(
                lostId,
                requesterId,
                OrdererMessage.newBuilder().setBlockResponse(response).build());
          }
          return true;
        };
    reportLostHeight();
    cluster.events.runFor(10_000);
    assertThat(answeredRequests).isNotEmpty();

    // Each block stays the head for longer than a tick.
    while (cluster.chain.size() <= answeredRequests.getFirst().getStartHeight()) {
      cluster.orderBlocks(1, 1, 0);
      cluster.events.runFor(500);
    }

    cluster.assertAllAcceptedBundlesOrdered();
  }

  private void reportLostHeight() {
    List.of(4, 5).forEach(cluster::crash);
    cluster.events.runFor(100);
    ChainStatus.Builder status =
        ChainStatus.newBuilder()
            .setHeight(LOST_HEIGHT)
            .setFirstHeight(1)
            .setWallTimeMs(SimulatedCluster.WALL_TIME_MS + cluster.events.getTimeMs());
    for (int senderId : List.of(4, 5)) {
      cluster.send(senderId, 1, OrdererMessage.newBuilder().setChainStatus(status).build());
    }
  }

  private boolean isCurrent() {
    return cluster.orderers.get(1).getStatus().isCurrent();
  }

  private static SimulatedCluster startCluster() {
    return new SimulatedCluster("raft", 5, 1, limits -> limits).startAll();
  }
}
