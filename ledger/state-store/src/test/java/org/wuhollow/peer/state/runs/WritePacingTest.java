package org.wuhollow.peer.state.runs;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.within;
import static org.wuhollow.peer.state.runs.WritePacing.OVERDUE_RUN_COUNT;

import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class WritePacingTest {
  @ParameterizedTest
  @CsvSource({"1, 5, 9, 9", "2, 4, 7, 2", "4, 1.5, 3, 0.5", "8, 0.25, 1, 0", "64, 0, 0, 0"})
  void shortensPausesOnMoreCores(int coreCount, double flush, double compaction, double overdue) {
    var pacing = new WritePacing(coreCount);
    assertThat(pacing.getFlushPauseFactor()).isCloseTo(flush, within(1e-9));
    assertThat(pacing.getCompactionPauseFactor(OVERDUE_RUN_COUNT - 1))
        .isCloseTo(compaction, within(1e-9));
    assertThat(pacing.getCompactionPauseFactor(OVERDUE_RUN_COUNT)).isCloseTo(overdue, within(1e-9));
  }

  @Test
  void raisesTheWriteRateOnlyForOverdueMergesOnLargerMachines() {
    assertThat(new WritePacing(8).getCompactionBytesPerSecond(OVERDUE_RUN_COUNT - 1))
        .isEqualTo(32 << 20);
    assertThat(new WritePacing(8).getCompactionBytesPerSecond(OVERDUE_RUN_COUNT))
        .isEqualTo(128 << 20);
    assertThat(new WritePacing(1).getCompactionBytesPerSecond(OVERDUE_RUN_COUNT))
        .isEqualTo(32 << 20);
  }
}
