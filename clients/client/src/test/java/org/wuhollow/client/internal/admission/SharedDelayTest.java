package org.wuhollow.client.internal.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.internal.admission.SharedValidatorModel.Tally;

/**
 * Many clients must tell a common queue from a common delay, although none can shorten it alone.
 */
class SharedDelayTest {
  private static final int CAPACITY_PER_MS = 100;

  @ParameterizedTest
  @ValueSource(ints = {1, 72})
  void refusesNothingAroundAStallAfterWhichTheNetworkStaysSlower(int clientsPerMember) {
    SharedValidatorModel model = startHalfLoad(clientsPerMember);
    model.capacityPerMs = 0;
    assertThat(model.runFor(6_000).refusedCount).isZero();

    model.capacityPerMs = CAPACITY_PER_MS;
    model.orderingDelayMs = 1_200;
    assertThat(model.runFor(10_000).refusedCount).isZero();
    assertFullGoodput(model);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 72})
  void regainsGoodputAfterAGradualSlowdown(int clientsPerMember) {
    SharedValidatorModel model = startHalfLoad(clientsPerMember);
    for (int step = 0; step < 50; step++) {
      model.orderingDelayMs += 25;
      model.runFor(100);
    }

    model.runFor(20_000);
    assertFullGoodput(model);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 72})
  void boundsTheQueueOfAnOverloadedSlowNetwork(int clientsPerMember) {
    SharedValidatorModel model = startHalfLoad(clientsPerMember);
    model.orderingDelayMs = 1_400;
    model.runFor(6_000);

    model.offeredPerMs = 1.5 * CAPACITY_PER_MS;
    model.runFor(10_000);
    Tally overload = model.runFor(20_000);
    assertThat((double) overload.commitCount).isGreaterThan(0.85 * overload.capacity);
    assertThat(overload.maxLatencyMs).isLessThan(model.orderingDelayMs + 2_000);
    assertThat(overload.maxRefusalLatencyMs).isBetween(1L, 1_000L);

    model.offeredPerMs = CAPACITY_PER_MS / 2.0;
    model.runFor(10_000);
    assertFullGoodput(model);
  }

  @ParameterizedTest
  @ValueSource(ints = {1, 72})
  void boundsTheQueueOfAnOverloadThatBeginsWithAStall(int clientsPerMember) {
    SharedValidatorModel model = startHalfLoad(clientsPerMember);
    model.capacityPerMs = 0;
    model.runFor(4_000);
    model.capacityPerMs = CAPACITY_PER_MS / 5;
    model.runFor(15_000);

    assertThat(model.runFor(10_000).maxLatencyMs).isLessThan(2_000);

    model.capacityPerMs = CAPACITY_PER_MS;
    model.runFor(10_000);
    assertFullGoodput(model);
  }

  @Test
  void refusesNothingInAGradualSlowdownOfTwoSeconds() {
    SharedValidatorModel model = startHalfLoad(1);

    for (int step = 0; step < 80; step++) {
      model.orderingDelayMs += 25;
      assertThat(model.runFor(100).refusedCount).isZero();
    }

    assertFullGoodput(model);
  }

  @Test
  void regainsGoodputAfterAGradualSlowdownOfFourSeconds() {
    SharedValidatorModel model = startHalfLoad(1);
    for (int step = 0; step < 160; step++) {
      model.orderingDelayMs += 25;
      model.runFor(100);
    }
    model.runFor(30_000);

    assertThat(model.runFor(10_000).refusedCount).isZero();
  }

  @Test
  void refusesOnlyForTheReportedQueue() {
    SharedValidatorModel model = startHalfLoad(1);
    model.isQueueReported = true;
    for (int step = 0; step < 100; step++) {
      model.orderingDelayMs += 12;
      assertThat(model.runFor(100).refusedCount).isZero();
    }

    model.offeredPerMs = 1.5 * CAPACITY_PER_MS;
    model.runFor(10_000);
    Tally overload = model.runFor(10_000);
    assertThat((double) overload.commitCount).isGreaterThan(0.95 * overload.capacity);
    assertThat(overload.maxLatencyMs).isLessThan(model.orderingDelayMs + 1_500);

    model.offeredPerMs = CAPACITY_PER_MS / 2.0;
    model.runFor(5_000);
    assertFullGoodput(model);
  }

  private static SharedValidatorModel startHalfLoad(int clientsPerMember) {
    var model = new SharedValidatorModel(clientsPerMember, /* skew= */ 0.5);
    model.capacityPerMs = CAPACITY_PER_MS;
    model.offeredPerMs = CAPACITY_PER_MS / 2.0;
    model.runFor(4_000);
    return model;
  }

  private static void assertFullGoodput(SharedValidatorModel model) {
    Tally tally = model.runFor(10_000);
    assertThat(tally.refusedCount).isZero();
    assertThat(tally.maxLatencyMs).isLessThanOrEqualTo(model.orderingDelayMs + 200);
  }
}
