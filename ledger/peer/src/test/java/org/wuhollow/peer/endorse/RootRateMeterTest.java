package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RootRateMeterTest {
  private static final int WINDOW_MS = 14;
  private static final int COMMIT_DELAY_MS = 250;

  private record Root(int peerId, long commitMs) {}

  private final RootRateMeter meter = new RootRateMeter();

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 17, 70})
  void busyPeersTogetherSignOneRootPerWindow(int peerCount) {
    long[] nextRootMs = new long[peerCount];
    Queue<Root> inFlight = new ArrayDeque<>();
    int rootCount = 0;
    for (long nowMs = 0; nowMs < 15_000; nowMs++) {
      while (!inFlight.isEmpty() && inFlight.peek().commitMs() <= nowMs) {
        meter.recordRoot(inFlight.remove().peerId(), nowMs);
      }
      for (int peerId = 0; peerId < peerCount; peerId++) {
        if (nextRootMs[peerId] <= nowMs) {
          nextRootMs[peerId] = nowMs + (long) (WINDOW_MS * meter.estimateSignerCount(nowMs));
          inFlight.add(new Root(peerId, nowMs + COMMIT_DELAY_MS));
          rootCount += nowMs >= 5_000 ? 1 : 0;
        }
      }
    }
    assertThat(rootCount * WINDOW_MS / 10_000.0).isBetween(0.9, 1.7);
  }

  @Test
  void rareRequestsToOtherPeersHardlyCount() {
    for (int nowMs = 0; nowMs < 10_000; nowMs += 10) {
      meter.recordRoot(nowMs % 500 == 0 ? 2 + nowMs % 3 : 1, nowMs);
    }
    assertThat(meter.estimateSignerCount(10_000)).isLessThan(1.1);
  }
}
