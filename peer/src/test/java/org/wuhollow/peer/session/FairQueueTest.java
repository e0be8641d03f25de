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
      queue.offer(createRequest(1), Long.MAX_VALUE);
    }
    assertThat(queue.offer(createRequest(1), Long.MAX_VALUE)).isFalse();
    assertThat(queue.offer(createRequest(2), Long.MAX_VALUE)).isTrue();
    assertThat(
            List.of(
                queue.take().session().getOrganizationId(),
                queue.take().session().getOrganizationId()))
        .containsExactlyInAnyOrder(1, 2);
  }

  @Test
  void refusesOnlyOrganizationWhosePredictedWaitIsTooLong() {
    FairQueue largeQueue = new FairQueue(Long.MAX_VALUE);
    for (int i = 0; i < 100_000; i++) {
      largeQueue.recordService(createRequest(1), 1_000);
    }
    int acceptedCount = 0;
    for (int i = 0; i < 1_000; i++) {
      acceptedCount += largeQueue.offer(createRequest(1), 100_000) ? 1 : 0;
    }
    assertThat(acceptedCount).isBetween(99, 102);
    for (int i = 0; i < 40; i++) {
      assertThat(largeQueue.offer(createRequest(2), 100_000)).isTrue();
    }
  }

  @Test
  void pausesWorkersOnlyWhileValidationIsBehind() {
    assertThat(new ValidationPriority(() -> 10_000_000).computePauseNanos(1_000)).isZero();
    assertThat(new ValidationPriority(() -> 200_000_000).computePauseNanos(1_000)).isZero();
    assertThat(new ValidationPriority(() -> 250_000_000).computePauseNanos(1_000)).isEqualTo(2_000);
    assertThat(new ValidationPriority(() -> 900_000_000).computePauseNanos(1_000)).isEqualTo(8_000);
  }

  private static PendingRequest createRequest(int organizationId) {
    return new PendingRequest(
        new Session(organizationId, null, null),
        SessionRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build(),
        0);
  }
}
