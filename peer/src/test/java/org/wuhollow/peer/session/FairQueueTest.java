package org.wuhollow.peer.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.StatusRequest;

class FairQueueTest {
  private final FairQueue queue = new FairQueue(100);

  @Test
  void boundsEachOrganizationAndInterleavesThem() throws Exception {
    for (int i = 0; i < 100; i++) {
      queue.offer(createRequest(1));
    }
    assertThat(queue.offer(createRequest(1))).isFalse();
    assertThat(queue.offer(createRequest(2))).isTrue();
    assertThat(
            List.of(
                queue.take().session().getOrganizationId(),
                queue.take().session().getOrganizationId()))
        .containsExactlyInAnyOrder(1, 2);
  }

  private static PendingRequest createRequest(int organizationId) {
    return new PendingRequest(
        new Session(organizationId, null, null),
        SessionRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build(),
        0);
  }
}
