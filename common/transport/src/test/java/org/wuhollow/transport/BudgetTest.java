package org.wuhollow.transport;

import static org.assertj.core.api.Assertions.assertThat;

import io.grpc.Status;
import java.util.ArrayList;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.api.Test;

class BudgetTest {
  private static final int LIMIT = 1 << 20;

  private final Budget budget = new Budget(LIMIT);

  @Test
  void accountWithAnEqualShareIsNeverEvictedAndTheTotalHolds() {
    Budget.Lease modest = budget.openLease("modest", () -> {});
    Random random = new Random(1);
    for (int step = 0; step < 10_000; step++) {
      budget.openLease(random.nextInt(7), () -> {}).acquire(random.nextInt(LIMIT / 4));
      modest.acquire(LIMIT / 8 / 10_000);
      assertThat(budget.getTotalAmount()).isLessThanOrEqualTo(LIMIT);
    }
    assertThat(modest.isClosed()).isFalse();
  }

  @Test
  void evictsTheLargestLeaseOfTheLargestAccountOnce() {
    List<String> evicted = new ArrayList<>();
    budget.openLease(1, () -> evicted.add("small")).acquire(10);
    Budget.Lease large = budget.openLease(1, () -> evicted.add("large"));
    large.acquire(LIMIT - 10);
    budget.openLease(2, () -> evicted.add("other")).acquire(1);
    large.release(LIMIT - 10);
    large.close();

    assertThat(evicted).containsExactly("large");
    assertThat(budget.getTotalAmount()).isEqualTo(11);
  }

  @Test
  void smallFragmentsCountAsTheBuffersThatTheyRetain() {
    Budget.Lease lease = budget.openLease(1, () -> {});
    CallMeter call = openCall(lease);
    for (int index = 0; index < 64; index++) {
      call.inboundWireSize(1);
    }
    assertThat(lease.isClosed()).isTrue();
  }

  @Test
  void callsAndTheirSmallRequestsAreChargedUntilTheyEnd() {
    Budget.Lease lease = budget.openLease(1, () -> {});
    for (int index = 0; index < 1_000; index++) {
      CallMeter call = openCall(lease);
      call.inboundWireSize(1);
      call.streamClosed(Status.CANCELLED);
    }
    assertThat(lease.isClosed()).isFalse();
    assertThat(budget.getTotalAmount()).isZero();

    for (int index = 0; index < 33; index++) {
      openCall(lease).inboundWireSize(1);
    }
    assertThat(lease.isClosed()).isTrue();
  }

  @Test
  void timeBudgetLimitsTheLongTermShare() {
    TimeBudget time = new TimeBudget(0.25, 0);
    long workNanos = 0;
    for (long nowNanos = 0; nowNanos < 100e9; nowNanos += time.getDelayNanos(nowNanos)) {
      nowNanos += 1_000_000;
      workNanos += 1_000_000;
      time.chargeWork(1_000_000, nowNanos);
    }
    assertThat(workNanos / 1e9).isBetween(25.0, 26.0);
  }

  private static CallMeter openCall(Budget.Lease lease) {
    var call = new CallMeter();
    call.chargeCall(lease);
    return call;
  }
}
