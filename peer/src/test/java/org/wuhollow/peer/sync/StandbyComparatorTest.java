package org.wuhollow.peer.sync;

import static org.assertj.core.api.Assertions.assertThat;

import java.time.Duration;
import org.junit.jupiter.api.Test;

class StandbyComparatorTest {
  private final StandbyComparator comparator = new StandbyComparator();

  private boolean shouldSwitch(long standbyHeight, long receivedHeight, long waitedMs) {
    return comparator.recordSample(
        new StandbyComparator.Sample(standbyHeight, receivedHeight, waitedMs * 1_000_000),
        Duration.ofMillis(70));
  }

  @Test
  void stalledSourceIsReplacedAtTheSecondSample() {
    assertThat(shouldSwitch(12, 10, 0)).isFalse();
    assertThat(shouldSwitch(16, 10, 100)).isTrue();
  }

  @Test
  void sourceWithAConstantLagAboveTheIntervalIsReplaced() {
    assertThat(shouldSwitch(20, 10, 0)).isFalse();
    assertThat(shouldSwitch(24, 14, 100)).isTrue();
  }

  @Test
  void sourceWithALagBelowTheIntervalIsKept() {
    for (int i = 0; i < 20; i++) {
      assertThat(shouldSwitch(13 + 4L * i, 10 + 4L * i, 100L * i)).isFalse();
    }
  }

  @Test
  void sourceThatIsCatchingUpIsKept() {
    for (int i = 0; i < 10; i++) {
      assertThat(shouldSwitch(60 + 4L * i, 10 + 6L * i, 100L * i)).isFalse();
    }
  }

  @Test
  void backpressureOfTheLedgerDoesNotCountAgainstTheSource() {
    for (int i = 0; i < 20; i++) {
      assertThat(shouldSwitch(20 + 4L * i, 10, i)).isFalse();
    }
  }

  @Test
  void standbyThatIsBehindDoesNotHideOneThatIsAhead() {
    assertThat(shouldSwitch(12, 10, 0)).isFalse();
    assertThat(shouldSwitch(9, 10, 100)).isFalse();
    assertThat(shouldSwitch(16, 10, 110)).isTrue();
  }

  @Test
  void graceDoublesWithEachSwitchUntilThePeerIsLevel() {
    assertThat(shouldSwitch(12, 10, 0)).isFalse();
    assertThat(shouldSwitch(12, 10, 100)).isTrue();
    assertThat(shouldSwitch(12, 10, 200)).isFalse();
    assertThat(shouldSwitch(12, 10, 300)).isFalse();
    assertThat(shouldSwitch(12, 10, 400)).isTrue();

    assertThat(shouldSwitch(12, 12, 500)).isFalse();

    assertThat(shouldSwitch(14, 12, 600)).isFalse();
    assertThat(shouldSwitch(14, 12, 700)).isTrue();
  }
}
