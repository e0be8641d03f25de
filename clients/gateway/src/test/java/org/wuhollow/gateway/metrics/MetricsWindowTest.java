package org.wuhollow.gateway.metrics;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.withinPercentage;

import java.time.Instant;
import java.util.List;
import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class MetricsWindowTest {
  private Instant now = Instant.EPOCH;
  private final MetricsWindow window = new MetricsWindow(() -> now);

  @Test
  void reportsACompletedSecondUntilItLeavesTheWindow() {
    IntStream.rangeClosed(1, 100).forEach(ms -> window.recordCommit(ms * 1_000_000L));
    window.recordFailure();
    assertThat(window.listSamples()).allMatch(sample -> sample.committed() == 0);

    now = now.plusSeconds(1);
    MetricsWindow.Sample sample = window.listSamples().getLast();
    assertThat(List.of(sample.committed(), sample.failed())).containsExactly(100, 1);
    assertThat(sample.p50Ms()).isCloseTo(50, withinPercentage(1));
    assertThat(sample.p99Ms()).isCloseTo(99, withinPercentage(1));
    assertThat(sample.networkValid()).isNull();

    now = now.plusSeconds(MetricsWindow.SECOND_COUNT);
    assertThat(window.listSamples()).allMatch(later -> later.committed() == 0);
  }
}
