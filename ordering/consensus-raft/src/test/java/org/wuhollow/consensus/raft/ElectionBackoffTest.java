package org.wuhollow.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.LongStream;
import org.junit.jupiter.api.Test;

class ElectionBackoffTest {
  private final ElectionBackoff backoff = new ElectionBackoff();

  @Test
  void timeoutGrowsUntilItCoversSlowDisks() {
    assertThat(LongStream.generate(backoff::startElection).limit(10))
        .containsExactly(
            300L, 600L, 900L, 1_200L, 2_400L, 4_800L, 9_600L, 19_200L, 38_400L, 38_400L);
    backoff.onDecidingTerm(38_399);
    assertThat(backoff.getSilenceExtensionMs()).isEqualTo(38_400);
    backoff.onDecidingTerm(38_400);
    assertThat(backoff.getSilenceExtensionMs()).isZero();
    assertThat(backoff.startElection()).isEqualTo(300);
  }

  @Test
  void longestStallCountsForALimitedTime() {
    backoff.recordStall(2_000, 10_000);
    backoff.recordStall(5, 11_000);
    assertThat(backoff.getStallMs(18_000)).isEqualTo(2_000);
    assertThat(backoff.getStallMs(18_001)).isZero();
    backoff.recordStall(3_600_000, 20_000);
    assertThat(backoff.getStallMs(20_000)).isEqualTo(10_000);
  }
}
