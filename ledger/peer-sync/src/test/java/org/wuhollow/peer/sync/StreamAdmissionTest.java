package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.StreamAdmission;

/**
 * Peers are given by index: organization 1 has the chain 3, 2, 1, 0, and 19 is the standby of 3.
 */
class StreamAdmissionTest {
  private final NetworkConfiguration configuration = new DeliverySimulation(60, 1).configuration;

  private int getPeerId(int index) {
    return configuration.getPeers().get(index).getId();
  }

  private boolean isAdmitted(int nodeId, int callerIndex, int... subscriberIndexes) {
    return new StreamAdmission(nodeId)
        .isAdmitted(
            configuration,
            getPeerId(callerIndex),
            IntStream.of(subscriberIndexes).mapToObj(this::getPeerId).toList());
  }

  @Test
  void twoOrganizationsGetOneSpareStreamEach() {
    assertThat(isAdmitted(getPeerId(3), 200, 2, 204)).isTrue();
    assertThat(isAdmitted(getPeerId(3), 200, 201)).isFalse();
    assertThat(isAdmitted(getPeerId(3), 200, 204, 208)).isFalse();
  }

  @Test
  void callersOwnStaleStreamDoesNotCount() {
    assertThat(isAdmitted(getPeerId(3), 200, 200, 204)).isTrue();
  }

  @Test
  void reservedStreamsRemainWhenTheSpareOnesAreTaken() {
    int ordererId = configuration.getOrderers().getFirst().getId();

    assertThat(isAdmitted(getPeerId(3), 2, 204, 208)).isTrue();
    assertThat(isAdmitted(getPeerId(19), 3, 204, 208)).isTrue();
    assertThat(isAdmitted(ordererId, 7, 204, 208)).isTrue();
    assertThat(isAdmitted(ordererId, 2, 204, 208)).isTrue();
    assertThat(isAdmitted(ordererId, 1, 204, 208)).isFalse();
  }
}
