package org.wuhollow.peer.endorse;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.ArrayDeque;
import java.util.Queue;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;

class RootRateMeterTest {
  private static final int ORGANIZATION_COUNT = 14;
  private static final int COMMIT_DELAY_MS = 250;

  private record Root(int peerIndex, long commitMs) {}

  private final RootRateMeter meter = new RootRateMeter();

  @ParameterizedTest
  @ValueSource(ints = {1, 4, 17, 70})
  void busyPeersTogetherSignOneRootPerMillisecond(int peersPerOrganization) {
    long[] nextRootMs = new long[ORGANIZATION_COUNT * peersPerOrganization];
    Queue<Root> inFlight = new ArrayDeque<>();
    int rootCount = 0;
    for (long nowMs = 0; nowMs < 15_000; nowMs++) {
      while (!inFlight.isEmpty() && inFlight.peek().commitMs() <= nowMs) {
        int index = inFlight.remove().peerIndex();
        meter.recordRoot(index / peersPerOrganization, index, nowMs);
      }
      long windowMs =
          (long) Math.max(ORGANIZATION_COUNT / 2.0, meter.estimateSignerCount(0, nowMs));
      for (int index = 0; index < nextRootMs.length; index++) {
        if (nextRootMs[index] <= nowMs) {
          nextRootMs[index] = nowMs + windowMs;
          inFlight.add(new Root(index, nowMs + COMMIT_DELAY_MS));
          rootCount += nowMs >= 5_000 ? 1 : 0;
        }
      }
    }
    assertThat(rootCount / 10_000.0).isBetween(0.9, 1.7);
  }

  @Test
  void rareRequestsToOtherPeersHardlyCount() {
    for (int nowMs = 0; nowMs < 10_000; nowMs += 10) {
      meter.recordRoot(1, nowMs % 500 == 0 ? 2 + nowMs % 3 : 1, nowMs);
    }
    assertThat(meter.estimateSignerCount(1, 10_000)).isBetween(1.0, 1.1);
  }

  @Test
  void organizationWithManySignersLengthensOtherWindowsByAtMostFourSigners() {
    for (int nowMs = 0; nowMs <= 1_000; nowMs += 10) {
      meter.recordRoot(1, 0, nowMs);
      for (int peerId = 1; peerId <= 40; peerId++) {
        meter.recordRoot(2, peerId, nowMs);
      }
    }
    assertThat(meter.estimateSignerCount(1, 1_000)).isBetween(4.99, 5.01);
    assertThat(meter.estimateSignerCount(2, 1_000)).isBetween(49.9, 50.1);
  }

  @Test
  void peerThatIgnoresTheWindowCountsOnceAndAnIdleOrganizationNotAtAll() {
    meter.recordRoot(3, 3, 0);
    for (int nowMs = 0; nowMs < 10_000; nowMs++) {
      int id = nowMs % 100 == 0 ? 1 : 2;
      meter.recordRoot(id, id, nowMs);
    }
    assertThat(meter.estimateSignerCount(1, 10_000)).isBetween(1.99, 2.01);
  }
}
