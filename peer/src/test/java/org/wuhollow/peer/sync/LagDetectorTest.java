package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.api.Test;

class LagDetectorTest {
  private static final long GRACE_NANOS = 400_000_000;
  private final LagDetector detector = new LagDetector(GRACE_NANOS, 0);

  private long receiveBlocks(long sizeBytes, long intervalNanos) {
    for (int height = 0; height < 100; height++) {
      if (detector.getTimeoutNanos(height, 100) < intervalNanos) {
        return height;
      }
      detector.recordWait(intervalNanos);
      detector.recordBlock(sizeBytes);
    }
    return 100;
  }

  @Test
  void sourceThatDeliversSlowlyTimesOut() {
    assertThat(receiveBlocks(1_000, GRACE_NANOS / 4)).isEqualTo(4);
  }

  @Test
  void fastSourceNeverTimesOutDuringALongCatchUp() {
    assertThat(receiveBlocks(4 << 20, GRACE_NANOS / 4)).isEqualTo(100);
  }

  @Test
  void nothingIsDueAtTheHead() {
    assertThat(detector.getTimeoutNanos(7, 7)).isEqualTo(Long.MAX_VALUE);
  }
}
