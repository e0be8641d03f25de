package org.wuhollow.peer.session;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class UtilizationMeterTest {
  private static final long INTERVAL_NANOS = 250_000_000;

  private final UtilizationMeter meter = new UtilizationMeter(1, 0);
  private long nowNanos;
  private int workerCount = 1;

  private int recordIntervals(int intervalCount, int busyPercent) {
    for (int index = 0; index < intervalCount; index++) {
      nowNanos += INTERVAL_NANOS;
      for (int worker = 0; worker < workerCount; worker++) {
        meter.recordStart(nowNanos - INTERVAL_NANOS * busyPercent / 100);
      }
      for (int worker = 0; worker < workerCount; worker++) {
        meter.recordEnd(nowNanos);
      }
    }
    return meter.getUtilizationPercent();
  }

  @Test
  void countsConcurrentRequestsOnceForEachCore() {
    workerCount = 4;
    assertThat(recordIntervals(40, 8)).isBetween(7, 8);
  }

  @Test
  void dampsOneSlowIntervalAndReportsAStepAtOnce() {
    assertThat(recordIntervals(40, 8)).isBetween(7, 8);
    assertThat(recordIntervals(1, 25)).isLessThan(15);
    assertThat(recordIntervals(1, 60)).isEqualTo(30);
    assertThat(recordIntervals(40, 60)).isBetween(59, 60);
  }
}
