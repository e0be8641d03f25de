package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import io.micrometer.core.instrument.MeterRegistry;
import io.micrometer.core.instrument.simple.SimpleMeterRegistry;
import java.util.HashSet;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.orderer.runtime.OrdererMetrics;
import org.wuhollow.simulation.WideAreaCluster;

/** Counts the fixed costs of seven bft orderers at 12,000 tx/s, in simulated time. */
class TrafficAtPeakTest {
  private static final int ORDERER_COUNT = 7;
  private static final int DURATION_S = 2;

  /** The messages of one link and millisecond. */
  private record Envelope(int senderId, int recipientId, long timeMs) {}

  private final Set<Envelope> envelopes = new HashSet<>();
  private final MeterRegistry meters = new SimpleMeterRegistry();

  @Test
  void batchesShareTheEnvelopesAndSyncsOfVotes() {
    WideAreaCluster cluster = new WideAreaCluster(Set.of(), 1, this::addCounters);
    for (int id = 1; id <= ORDERER_COUNT; id++) {
      cluster.addLoad(
          new WideAreaCluster.Load(id, id, 100, 17, 100, false), 1_000 + 1_000 * DURATION_S);
    }
    cluster.getEvents().runFor(1_000);
    envelopes.clear();
    long startHeight = cluster.getOrderer(1).getBlockSource().getHeight();
    long startSyncCount = countPayloadSyncs();

    WideAreaCluster.Measurement measurement = cluster.runFor(DURATION_S);

    long blockCount = cluster.getOrderer(1).getBlockSource().getHeight() - startHeight;
    assertThat(blockCount).isLessThan(33 * DURATION_S);
    // Two votes and a header signature for each block, and heartbeats and statuses.
    assertThat(envelopes)
        .hasSizeLessThan((int) (4 * blockCount * ORDERER_COUNT * (ORDERER_COUNT - 1)));
    assertThat(countPayloadSyncs() - startSyncCount).isLessThan(2 * blockCount * ORDERER_COUNT);
    assertThat(measurement.p50Ms()).isLessThan(140);
  }

  private long countPayloadSyncs() {
    return meters.get("wuhollow.orderer.stage").tag("stage", "fsync").timer().count();
  }

  private OrdererEnvironment addCounters(OrdererEnvironment environment) {
    return new OrdererEnvironment(
        environment.selfId(),
        environment.genesisConfiguration(),
        environment.settings(),
        environment.consensusFactories(),
        environment.signer(),
        environment.scheduler(),
        (recipientId, message) -> {
          envelopes.add(
              new Envelope(
                  environment.selfId(), recipientId, environment.scheduler().getMonotonicTimeMs()));
          environment.sender().send(recipientId, message);
        },
        environment.fileSystem(),
        environment.dataDirectory(),
        environment.random(),
        new OrdererMetrics(meters));
  }
}
