package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayList;
import java.util.List;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.SuspensionRequest;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** The test sends requests to orderer 1 in the name of orderer 4. */
class SuspensionRecordTest {
  private final SimulatedCluster cluster = SimulatedCluster.startByzantine();
  private final List<Long> tokens = new ArrayList<>();

  @BeforeEach
  void captureResponses() {
    cluster.filter =
        (_, _, message) ->
            !message.hasSuspensionResponse()
                || tokens.add(message.getSuspensionResponse().getToken());
  }

  @Test
  void delayedRequestDoesNotEndALaterSuspension() {
    long firstToken = exchange(false, 0);
    assertThat(firstToken).as("an orderer without a record counts as suspended").isNotZero();
    assertThat(exchange(false, firstToken)).isZero();
    long secondToken = exchange(true, 0);
    assertThat(exchange(false, firstToken)).isEqualTo(secondToken).isNotZero();
    assertThat(exchange(false, secondToken)).isZero();
  }

  @ParameterizedTest
  @ValueSource(ints = {0, 19, 20, 21, 22, 100})
  void suspensionIsDurableWhenItIsConfirmed(int delayMs) {
    exchange(false, exchange(false, 0));
    cluster.events.runFor(delayMs);
    exchange(true, 0);
    for (int step = 0; step < 50; step++) {
      assertThat(readDurableRecords()).containsExactly(0);
      cluster.events.runFor(1);
    }
  }

  @Test
  void recordsOfAnUnconfirmedDiskAreNotBelieved() {
    exchange(false, exchange(false, 0));
    cluster.events.runFor(100);
    cluster.crash(1);
    cluster.start(1);
    assertThat(exchange(false, 0)).isNotZero();
    assertThat(readDurableRecords()).containsExactly(1, 4);

    cluster
        .orderers
        .get(2)
        .submitConfigurationUpdate(
            1, TestNetworks.createUpdate(cluster.genesis, next -> next), _ -> {});
    cluster.assertConvergence();
    assertThat(readDurableRecords()).as("after the epoch's end").containsExactly(0);
  }

  private byte[] readDurableRecords() {
    InMemoryFileSystem disk = cluster.disks.get(1).copy();
    disk.crash();
    return new AtomicFile(disk, SimulatedCluster.DATA_DIRECTORY.resolve("marking_orderers"))
        .read()
        .orElseThrow();
  }

  private long exchange(boolean suspends, long endedToken) {
    tokens.clear();
    cluster
        .orderers
        .get(1)
        .handleMessage(
            4,
            OrdererMessage.newBuilder()
                .setSuspensionRequest(
                    SuspensionRequest.newBuilder().setSuspends(suspends).setEndedToken(endedToken))
                .build());
    cluster.waitUntil(() -> !tokens.isEmpty());
    return tokens.getFirst();
  }
}
