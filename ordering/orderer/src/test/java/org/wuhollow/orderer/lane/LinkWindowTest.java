package org.wuhollow.orderer.lane;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.function.LongUnaryOperator;
import org.junit.jupiter.api.Test;

class LinkWindowTest {
  private static final long MAX_BYTES = 8 << 20;
  private static final long BATCH_BYTES = 64 << 10;

  private final LinkWindow window = new LinkWindow(MAX_BYTES);

  @Test
  void slowLinkQueuesAFractionOfASecond() {
    deliverFullWindows(queuedBytes -> 20 + queuedBytes / 1_250);

    assertThat(window.getSizeBytes() / 1_250).isBetween(100L, 250L);
  }

  @Test
  void delayThatDoesNotDependOnTheBytesLimitsNothing() {
    deliverFullWindows(_ -> 2_000);

    assertThat(window.getSizeBytes()).isEqualTo(MAX_BYTES);
  }

  @Test
  void pauseWithFewQueuedBytesLimitsNothing() {
    window.recordDelivery(BATCH_BYTES, BATCH_BYTES, 5_000);

    assertThat(window.getSizeBytes()).isEqualTo(MAX_BYTES);
  }

  private void deliverFullWindows(LongUnaryOperator computeDelayMs) {
    window.recordDelivery(300, 300, 20);
    for (int count = 0; count < 1_000; count++) {
      long queuedBytes = window.getSizeBytes();
      window.recordDelivery(BATCH_BYTES, queuedBytes, computeDelayMs.applyAsLong(queuedBytes));
    }
  }
}
