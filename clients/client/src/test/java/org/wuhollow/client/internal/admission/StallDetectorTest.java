package org.wuhollow.client.internal.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;
import org.wuhollow.client.SimulatedEventLoop;

class StallDetectorTest {
  private static final long THRESHOLD_MS = 300;

  private final SimulatedEventLoop loop = new SimulatedEventLoop();
  private final StallDetector detector = new StallDetector(loop);

  @Test
  void reportsAGapInWhichTheEventLoopRuns() {
    detector.recordWaitStart();
    loop.advanceTime(2_000);

    assertThat(detector.recordProgress(THRESHOLD_MS)).isEqualTo(2_000);
  }

  @Test
  void ignoresAGapInWhichTheEventLoopIsBlocked() {
    detector.recordWaitStart();
    loop.blockFor(2_000);
    assertThat(detector.isStalled(THRESHOLD_MS)).isFalse();

    loop.advanceTime(250);
    assertThat(detector.recordProgress(THRESHOLD_MS)).isZero();
  }
}
