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

  @Test
  void idleTimeResetsTheGracePeriodOnlyAfterAFastDecision() {
    for (long term = 1; term <= 3; term++) {
      measureReportDelayMs(term);
      decideAndStayIdle(term);
    }
    assertThat(measureReportDelayMs(4)).isEqualTo(32_000);

    decideAndStayIdle(4);
    decideAndStayIdle(4);

    assertThat(measureReportDelayMs(5)).isEqualTo(2_000);
  }

  private void decideAndStayIdle(long term) {
    backoff.recordDecision();
    assertThat(backoff.shouldReport(term, false, nowMs)).isFalse();
    nowMs += 5_000;
    assertThat(backoff.shouldReport(term, false, nowMs)).isFalse();
  }

  private long measureReportDelayMs(long term) {
    long startMs = nowMs;
    while (!backoff.shouldReport(term, true, nowMs)) {
      nowMs += 100;
    }
    return nowMs - startMs;
  }
}
