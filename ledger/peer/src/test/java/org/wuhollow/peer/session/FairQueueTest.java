package org.wuhollow.peer.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.transport.Budget;

class FairQueueTest {
  private static final long MILLISECOND = 1_000_000;

  private long nowNanos;
  private final FairQueue queue = new FairQueue(2, _ -> 0.5, () -> nowNanos);

  @Test
  void sharesMeasuredTimeEquallyWhateverARequestCosts() throws Exception {
    for (int i = 0; i < 200; i++) {
      queue.offer(createRequest(1));
      queue.offer(createRequest(2));
    }
    int slowCount = 0;
    for (int i = 0; i < 202; i++) {
      PendingRequest request = queue.take();
      boolean isSlow = request.session().getOrganizationId() == 1;
      slowCount += isSlow ? 1 : 0;
      queue.recordService(request, isSlow ? 100 * MILLISECOND : MILLISECOND, 0);
    }
    assertThat(slowCount).isEqualTo(2);
  }

  @Test
  void refusesOnlyTheOrganizationWhoseRequestsHaveWaitedTooLong() {
    queue.offer(createRequest(1));
    nowNanos += 500 * MILLISECOND;
    assertThat(queue.offer(createRequest(1))).isTrue();
    nowNanos += MILLISECOND;
    assertThat(queue.offer(createRequest(1))).isFalse();
    assertThat(queue.offer(createRequest(2))).isTrue();
    assertThat(queue.offer(createRequest(2))).isTrue();
  }

  @Test
  void skipsAnOrganizationThatHasItsWorkersOrIsInCpuDebt() throws Exception {
    queue.offer(createRequest(3));
    queue.recordService(queue.take(), 1_000 * MILLISECOND, 0);
    queue.offer(createRequest(2));
    queue.recordService(queue.take(), 1, 600 * MILLISECOND);
    List.of(1, 1, 1, 2, 3).forEach(id -> queue.offer(createRequest(id)));

    assertThat(List.of(queue.take(), queue.take(), queue.take()))
        .extracting(request -> request.session().getOrganizationId())
        .containsExactly(1, 1, 3);
    nowNanos += 200 * MILLISECOND;
    assertThat(queue.take().session().getOrganizationId()).isEqualTo(2);
  }

  @Test
  void dropsTheRequestsOfARemovedSession() throws Exception {
    PendingRequest removed = createRequest(1);
    PendingRequest kept = createRequest(2);
    queue.offer(removed);
    queue.offer(kept);
    queue.removeSession(removed.session());
    assertThat(queue.take()).isSameAs(kept);
    assertThat(queue.size()).isZero();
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
        new Session(organizationId, null, null, new Budget(1), null),
        SessionRequest.newBuilder().setStatus(StatusRequest.getDefaultInstance()).build(),
        0);
  }
}
