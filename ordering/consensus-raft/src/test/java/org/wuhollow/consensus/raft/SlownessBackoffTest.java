package org.wuhollow.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class SlownessBackoffTest {
  private final SlownessBackoff backoff = new SlownessBackoff();
  private long nowMs;

  @Test
  void gracePeriodGrowsWhileEveryLeaderIsSlowAndEndsUnderAFastOne() {
    assertThat(LongStream.rangeClosed(1, 6).map(this::measureReportDelayMs))
        .containsExactly(2_000L, 2_000L, 8_000L, 32_000L, 128_000L, 128_000L);

    assertThat(backoff.shouldReport(7, false, nowMs)).isFalse();
    nowMs += 3_000;
    assertThat(backoff.shouldReport(7, false, nowMs)).isFalse();

    assertThat(measureReportDelayMs(7)).isZero();
    assertThat(measureReportDelayMs(8)).isEqualTo(2_000);
  }

  private long measureReportDelayMs(long term) {
    long startMs = nowMs;
    while (!backoff.shouldReport(term, true, nowMs)) {
      nowMs += 100;
    }
    return nowMs - startMs;
  }
}
