package org.wuhollow.client.routing;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class LoadSpreaderTest {
  private final LoadSpreader spreader = new LoadSpreader(4);
  private boolean areDeltasPinned = true;

  @Test
  void spreadsEvenlyAmongBusyPeersWithoutPinnedDeltas() {
    areDeltasPinned = false;
    int[] counts = countSelections(90, 90);
    assertThat(new Integer[] {counts[0], counts[1], counts[2]})
        .allMatch(count -> Math.abs(count - 333) <= 2);
  }

  @Test
  void usesMorePeersOnlyWhileTheyReportLoad() {
    assertThat(countSelections(0, 0)).containsExactly(1000, 0, 0, 0);
    int[] firstBusy = countSelections(90, 0);
    assertThat(firstBusy[1]).isGreaterThan(850);
    assertThat(firstBusy[2]).isZero();
    int[] allBusy = countSelections(90, 90);
    assertThat(allBusy[2]).isBetween(400, 500);
    assertThat(allBusy[3]).isZero();
    assertThat(countSelections(0, 0)).containsExactly(1000, 0, 0, 0);
  }

  @Test
  void adaptsWithinSecondsAtOneResponsePerSecond() {
    for (int second = 1; second <= 10; second++) {
      spreader.recordLoad(0, 90, areDeltasPinned, 1_000L * second);
    }
    assertThat(IntStream.range(0, 100).map(_ -> spreader.selectIndex()).sum()).isBetween(45, 55);
  }

  private int[] countSelections(int firstLoadPercent, int secondLoadPercent) {
    for (int i = 0; i < 200; i++) {
      spreader.recordLoad(0, firstLoadPercent, areDeltasPinned, /* nowMs= */ 0);
      spreader.recordLoad(1, secondLoadPercent, areDeltasPinned, /* nowMs= */ 0);
    }
    int[] counts = new int[4];
    for (int i = 0; i < 1000; i++) {
      counts[spreader.selectIndex()]++;
    }
    return counts;
  }
}
