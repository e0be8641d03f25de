package org.wuhollow.cli.warmup;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.common.base.Ticker;
import java.time.Duration;
import org.junit.jupiter.api.Test;

final class LoadDetectorTest {
  private long nowNanos;
  private long callCount;
  private final LoadDetector detector =
      new LoadDetector(
          () -> callCount,
          new Ticker() {
            @Override
            public long read() {
              return nowNanos;
            }
          });

  @Test
  void nodeThatReceivesNothingJustAfterLoadIsNotIdle() {
    assertThat(sampleAfter(Duration.ofSeconds(1), 100)).isFalse();
    assertThat(detector.isIdle()).isTrue();

    assertThat(sampleAfter(Duration.ofSeconds(1), 5_000)).isTrue();
    assertThat(sampleAfter(Duration.ofSeconds(30), 0)).isFalse();
    assertThat(detector.isIdle()).isFalse();

    assertThat(sampleAfter(LoadDetector.IDLE_TIME_AFTER_LOAD, 0)).isFalse();
    assertThat(detector.isIdle()).isTrue();
  }

  @Test
  void clearedLoadDoesNotDelayIdleness() {
    assertThat(sampleAfter(Duration.ofSeconds(1), 5_000)).isTrue();

    detector.clearPastLoad();

    assertThat(detector.isIdle()).isTrue();
  }

  private boolean sampleAfter(Duration delay, long newCallCount) {
    nowNanos += delay.toNanos();
    callCount += newCallCount;
    return detector.detectLoad();
  }
}
