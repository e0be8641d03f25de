package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.Set;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.wuhollow.simulation.WideAreaCluster;
import org.wuhollow.simulation.WideAreaCluster.Load;
import org.wuhollow.simulation.WideAreaCluster.Measurement;
import org.wuhollow.testsupport.ExpectedFailure;

/** Orderers that send 10 Mbit/s to each other one, in simulated time. */
class SlowLinkTest {
  private static final int BYTES_PER_MS_AND_RECIPIENT = 1_250;
  private static final int TRANSACTION_BYTES = 12_000;

  private final WideAreaCluster cluster = new WideAreaCluster(Set.of());

  @BeforeEach
  void startLightLoad() {
    cluster.setLinkBytesPerMs(6 * BYTES_PER_MS_AND_RECIPIENT);
    cluster.addLoad(new Load(2, 2, 20, 1, 300, false), 40_000);
    var _ = cluster.runFor(3);
  }

  @Test
  void burstIsRefusedInsteadOfQueuedWithoutABound() {
    Measurement burst = offerBurst(cluster.getLeaderId() % 7 + 1);

    assertThat(burst.refusedUsefulCount()).isPositive();
    assertThat(burst.p99Ms()).isLessThan(5_000);
  }

  @Test
  void burstKeepsTheLeaderAndTheLatencyOfOverload() {
    int leaderId = cluster.getLeaderId();

    Measurement burst = offerBurst(leaderId);

    assertThat(burst.p99Ms()).isLessThan(2_500);
    assertThat(cluster.getLeaderId()).isEqualTo(leaderId);
  }

  @Test
  @ExpectedFailure("several lanes together fill the link on which an orderer receives its votes")
  void burstOfSeveralLanesKeepsTheLeaderOfSlowReceivers() {
    cluster.setInboundBytesPerMs(BYTES_PER_MS_AND_RECIPIENT);
    int leaderId = cluster.getLeaderId();
    for (int ordererId = 1; ordererId <= 7; ordererId++) {
      cluster.addLoad(new Load(ordererId, 1, 15, 4, 4 * TRANSACTION_BYTES, false), 8_000);
    }

    Measurement burst = cluster.runFor(30);

    assertThat(burst.p99Ms()).isLessThan(2_500);
    assertThat(cluster.getLeaderId()).isEqualTo(leaderId);
  }

  /** Offers twice the link's rate for 8 s. */
  private Measurement offerBurst(int ordererId) {
    cluster.addLoad(new Load(ordererId, 1, 50, 4, 4 * TRANSACTION_BYTES, false), 8_000);
    return cluster.runFor(30);
  }
}
