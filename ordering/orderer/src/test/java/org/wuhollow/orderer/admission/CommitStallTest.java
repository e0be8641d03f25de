package org.wuhollow.orderer.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

/** The peers have carried 10,000 transactions a second until {@link #START_TIME_MS}. */
class CommitStallTest {
  private static final long START_TIME_MS = 2_000;

  private final CommitStall stall = new CommitStall();

  @BeforeEach
  void carryLoad() {
    for (long nowMs = 500; nowMs <= START_TIME_MS; nowMs += 500) {
      stall.recordReport(true, new PeerProgress.Sample(50, 10_000), 500, nowMs);
    }
  }

  /** With {@code hasAdvanced}, the report itself was delayed. */
  @ParameterizedTest
  @CsvSource({
    "false, 1000, 10000, 800",
    "true, 1000, 10000, 800",
    "false, 5000, 10000, 1200",
    "false, 1000, 20000, 0"
  })
  void toleratesABoundedStallOnlyUnderTheCarriedLoad(
      boolean hasAdvanced, long lagMs, long orderedRate, long expectedLagMs) {
    stall.recordReport(
        hasAdvanced,
        new PeerProgress.Sample(lagMs, 0),
        orderedRate * lagMs / 1000,
        START_TIME_MS + lagMs);

    assertThat(stall.getLagMs()).isEqualTo(expectedLagMs);
  }

  @Test
  void toleratesNoLagOfPeersThatKeepCommitting() {
    for (long elapsedMs = 500; elapsedMs <= 5_000; elapsedMs += 500) {
      var sample = new PeerProgress.Sample(elapsedMs / 5, 8_000);
      stall.recordReport(true, sample, 2 * elapsedMs, START_TIME_MS + elapsedMs);
    }

    assertThat(stall.getLagMs()).isZero();
  }
}
