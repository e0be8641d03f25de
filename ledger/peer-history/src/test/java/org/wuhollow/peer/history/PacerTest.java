package org.wuhollow.peer.history;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;

import com.google.common.base.Ticker;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class PacerTest {
  private static final long SLICE_NANOS = 2_000_000;

  private long nowNanos;
  private long ledgerNanos;
  private long historyNanos;
  private long backlogNanos;
  private long sampleNanos;

  /** The work that found no core, and takes later idle time. */
  private long queuedNanos;

  /** What the kernel, the host and other processes take. */
  private double foreignCores;

  @ParameterizedTest
  @CsvSource({
    "2, 0, 1",
    "2, 0.7, 0.8",
    "2, 0.85, 0.65",
    "2, 1.2, 0.3",
    "2, 1.6, 0",
    "1, 0.35, 0.4",
    "1, 0.8, 0"
  })
  void historyGetsWhatTheLedgerLeavesBelowTheLimit(
      int coreCount, double ledgerCores, double expectedCores) {
    assertThat(simulateHistory(createPacer(coreCount), ledgerCores, 10_000))
        .isCloseTo(expectedCores, within(0.01));
  }

  @ParameterizedTest
  @CsvSource({"0.4, 0.6, 0.7", "1.1, 0.4, 0.2", "1.1, 0.8, 0", "0.1, 1.9, 0.7"})
  void historyLeavesIdleTimeUnlessItsProcessGetsLittle(
      double ledgerCores, double otherCores, double expectedCores) {
    foreignCores = otherCores;

    assertThat(simulateHistory(createPacer(2), ledgerCores, 10_000))
        .isCloseTo(expectedCores, within(0.01));
  }

  @Test
  void historyUsesIdleTimeBesideABusyLedger() {
    assertThat(simulateHistory(createPacer(1), 0.55, 10_000)).isGreaterThan(0.1);
  }

  @Test
  void backlogPausesTheHistoryOnIdleCores() {
    backlogNanos = Pacer.MAX_BACKLOG_NANOS;

    assertThat(simulateHistory(createPacer(2), 0, 1_000)).isZero();
  }

  @Test
  void burstOfTheLedgerPausesNoHistoryThatWasIdleUntilCommitsAreLate() {
    Pacer pacer = createPacer(2);
    nowNanos += 5_000 * SLICE_NANOS;

    assertThat(simulateHistory(pacer, 1.3, 1_500)).isEqualTo(1);
    backlogNanos = Pacer.MAX_BACKLOG_NANOS;
    assertThat(pacer.hasHeadroom()).isFalse();
  }

  @Test
  void neitherIdleTimeNorOverloadIsRememberedForLong() {
    Pacer pacer = createPacer(2);
    var _ = simulateHistory(pacer, 0, 100_000);
    var _ = simulateHistory(pacer, 2, 2_000);
    assertThat(simulateHistory(pacer, 2, 100_000)).isZero();
    assertThat(simulateHistory(pacer, 0, 500)).isGreaterThan(0.8);
  }

  /** The work that finds no core delays commits, which ends the credit of the idle time. */
  @Test
  void overloadAfterIdleTimeLeavesTheHistoryUnder200Ms() {
    Pacer pacer = createPacer(2);
    var _ = simulateHistory(pacer, 0, 100_000);

    double sliceCount = 0;
    for (int slice = 0; slice < 100_000; slice++) {
      backlogNanos = queuedNanos;
      sliceCount += simulateHistory(pacer, 2, 1);
    }

    assertThat(sliceCount * SLICE_NANOS).isPositive().isLessThan(200_000_000);
  }

  private Pacer createPacer(int coreCount) {
    var ticker =
        new Ticker() {
          @Override
          public long read() {
            return nowNanos;
          }
        };
    return new Pacer(coreCount, ticker, () -> takeSample(coreCount), () -> backlogNanos);
  }

  private CpuSampler.Sample takeSample(int coreCount) {
    long javaNanos = ledgerNanos + historyNanos;
    long freeNanos = (long) ((nowNanos - sampleNanos) * (coreCount - foreignCores));
    sampleNanos = nowNanos;
    ledgerNanos = 0;
    historyNanos = 0;
    long idleNanos = freeNanos - javaNanos - queuedNanos;
    queuedNanos = Math.clamp(-idleNanos, 0, Pacer.MAX_BACKLOG_NANOS);
    return new CpuSampler.Sample(javaNanos, Math.max(0, idleNanos));
  }

  /** Returns the share of a core that a history with unlimited work gets. */
  private double simulateHistory(Pacer pacer, double ledgerCores, int sliceCount) {
    int grantedCount = 0;
    for (int slice = 0; slice < sliceCount; slice++) {
      if (pacer.hasHeadroom()) {
        grantedCount++;
        historyNanos += SLICE_NANOS;
      }
      ledgerNanos += (long) (ledgerCores * SLICE_NANOS);
      nowNanos += SLICE_NANOS;
    }
    return (double) grantedCount / sliceCount;
  }
}
