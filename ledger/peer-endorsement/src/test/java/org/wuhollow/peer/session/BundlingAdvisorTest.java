package org.wuhollow.peer.session;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Collections;
import java.util.Queue;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;

class BundlingAdvisorTest {
  private static final int BLOCK_INTERVAL_MS = 25;
  private static final int FEEDBACK_DELAY_BLOCKS = 24;

  @ParameterizedTest
  @CsvSource({"12000, 2, 0", "48000, 2, 35", "60000, 2, 50", "200000, 2, 50", "60000, 8, 0"})
  void lengthensTheWindowOnlyNearTheCapacityOfThePeer(int rate, int coreCount, int expectedMs) {
    assertThat(BundlingAdvisor.computeLoadWindowMs(rate, coreCount)).isEqualTo(expectedMs);
  }

  @ParameterizedTest
  @CsvSource({
    "14, 14, 42, 0, 0",
    "60, 60, 80, 90, 110",
    "240, 240, 120, 81, 81",
    "240, 240, 240, 120, 120",
    "14, 1000, 42, 276, 276"
  })
  void settlesWithBusyClientsAndEndsAfterAPause(
      int organizationCount,
      int clientCount,
      int rootWindowMs,
      int minExpectedMs,
      int maxExpectedMs) {
    var advisor = new BundlingAdvisor();
    Queue<Integer> windowsMs = new ArrayDeque<>(Collections.nCopies(FEEDBACK_DELAY_BLOCKS, 0));
    long nowNanos = 0;
    for (int height = 1; height <= 1_200; height++) {
      nowNanos += BLOCK_INTERVAL_MS * 1_000_000L;
      advisor.recordBundles(
          clientCount * BLOCK_INTERVAL_MS / Math.max(20, windowsMs.remove()), nowNanos);
      int windowMs = advisor.computeWindowMs(organizationCount, rootWindowMs);
      windowsMs.add(windowMs);
      if (height > 600) {
        assertThat(windowMs).isBetween(minExpectedMs, maxExpectedMs);
      }
    }

    advisor.recordBundles(1, nowNanos + 15_000_000_000L);
    assertThat(advisor.computeWindowMs(organizationCount, rootWindowMs)).isZero();
  }
}
