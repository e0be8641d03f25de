package org.wuhollow.peer.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.List;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.StatusRequest;
import org.wuhollow.transport.Budget;
import org.wuhollow.transport.CallerVersion;

class FairQueueTest {
  private static final long MILLISECOND = 1_000_000;
  private static final int OWN_ID = 8;
  private static final int PREFERRED_ID = 9;

  private long nowNanos;
  private long backlogAgeNanos;
  private final ValidationPriority priority =
      new ValidationPriority(
          () -> backlogAgeNanos, id -> id == PREFERRED_ID, ValidationPriority.ELAPSED_TIME, 0);
  private final FairQueue queue = new FairQueue(OWN_ID, 2, _ -> 0.5, priority, () -> nowNanos);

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
    assertThat(queue.offer(createRequest(1))).isEmpty();
    nowNanos += MILLISECOND;
    PendingRequest newest = createRequest(1);
    assertThat(queue.offer(newest)).containsExactly(newest);
    assertThat(queue.offer(createRequest(2))).isEmpty();
    assertThat(queue.offer(createRequest(2))).isEmpty();
  }

  @Test
  void letsRequestsWaitLongerOnlyDuringATransition() throws Exception {
    queue.startTransition();
    queue.offer(createRequest(1));
    nowNanos += 2_500 * MILLISECOND;
    assertThat(queue.offer(createRequest(1))).isEmpty();
    nowNanos += MILLISECOND;
    assertThat(queue.offer(createRequest(1))).hasSize(1);

    nowNanos += 7_000 * MILLISECOND;
    queue.offer(createRequest(2));
    nowNanos += 501 * MILLISECOND;
    assertThat(queue.offer(createRequest(2))).hasSize(1);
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

  @ParameterizedTest
  @CsvSource({"10, 1, 0", "320, 1, 0", "640, 1, 7", "640, 9, 0", "1280, 9, 7", "60000, 1, 63"})
  void pausesWorkersOnlyWhileValidationIsBehind(long ageMs, int organizationId, long expectedMs) {
    backlogAgeNanos = ageMs * MILLISECOND;
    priority.recordRequest(organizationId, MILLISECOND, 0, MILLISECOND);
    assertThat(priority.getDelayNanos(organizationId, MILLISECOND))
        .isEqualTo(expectedMs * MILLISECOND);
  }

  /** At this backlog age the factor is 8. The request ends after 1 ms of CPU time. */
  @ParameterizedTest
  @CsvSource({"1, 1, 15", "2, 1, 15", "2, 10, 6", "2, 100, 0", "8, 1, 3", "32, 1, 0"})
  void pausesForCpuTimeInProportionToTheMachine(int coreCount, long elapsedMs, long expectedMs) {
    var cpuPriority =
        new ValidationPriority(
            () -> 640 * MILLISECOND,
            _ -> false,
            ValidationPriority.createCpuCostFunction(coreCount),
            0);
    long endNanos = elapsedMs * MILLISECOND;
    cpuPriority.recordRequest(1, endNanos, MILLISECOND, endNanos);
    assertThat(cpuPriority.getDelayNanos(1, endNanos)).isEqualTo(expectedMs * MILLISECOND);
  }

  @Test
  void refusesTheOldestRequestsDuringAPause() throws Exception {
    startPause();
    PendingRequest oldest = createRequest(1);
    queue.offer(oldest);
    nowNanos += 250 * MILLISECOND;
    assertThat(queue.offer(createRequest(1))).isEmpty();
    nowNanos += MILLISECOND;
    assertThat(queue.offer(createRequest(1))).containsExactly(oldest);
    assertThat(queue.size()).isEqualTo(2);
  }

  @Test
  void servesWatchesAndPreferredOrganizationsDuringAPause() throws Exception {
    startPause();
    PendingRequest paused = createRequest(2);
    PendingRequest watch = createRequest(1, /* isWatch= */ true);
    PendingRequest preferred = createRequest(PREFERRED_ID);
    List.of(paused, watch, preferred).forEach(queue::offer);
    assertThat(List.of(queue.take(), queue.take())).containsExactlyInAnyOrder(watch, preferred);
    nowNanos += 500 * MILLISECOND;
    assertThat(queue.take()).isSameAs(paused);
  }

  @Test
  void servesOtherOrganizationsBeforeItsOwn() throws Exception {
    for (int index = 0; index < 90; index++) {
      queue.offer(createRequest(OWN_ID));
      queue.offer(createRequest(1));
    }
    int ownCount = 0;
    for (int index = 0; index < 90; index++) {
      PendingRequest request = queue.take();
      ownCount += request.session().getOrganizationId() == OWN_ID ? 1 : 0;
      queue.recordService(request, MILLISECOND, 0);
    }
    assertThat(ownCount).isEqualTo(10);
  }

  @Test
  void keepsItsOwnQueueShortForASecondAfterARefusal() throws Exception {
    PendingRequest oldest = createRequest(OWN_ID);
    queue.offer(oldest);
    nowNanos += 501 * MILLISECOND;
    assertThat(queue.offer(createRequest(OWN_ID))).hasSize(1);
    assertThat(queue.offer(createRequest(OWN_ID))).containsExactly(oldest);
    nowNanos += 51 * MILLISECOND;
    assertThat(queue.offer(createRequest(OWN_ID))).hasSize(1);
    queue.take();

    nowNanos += 1_000 * MILLISECOND;
    queue.offer(createRequest(OWN_ID));
    nowNanos += 500 * MILLISECOND;
    assertThat(queue.offer(createRequest(OWN_ID))).isEmpty();
  }

  private void startPause() throws InterruptedException {
    backlogAgeNanos = 1_000 * MILLISECOND;
    queue.offer(createRequest(1));
    queue.recordService(queue.take(), 100 * MILLISECOND, 0);
  }

  private static PendingRequest createRequest(int organizationId) {
    return createRequest(organizationId, /* isWatch= */ false);
  }

  private static PendingRequest createRequest(int organizationId, boolean isWatch) {
    return new PendingRequest(
        new Session(organizationId, CallerVersion.getCurrent(), null, null, new Budget(1), null),
        SessionRequest.newBuilder().setStatus(StatusRequest.newBuilder().setWatch(isWatch)).build(),
        0);
  }
}
