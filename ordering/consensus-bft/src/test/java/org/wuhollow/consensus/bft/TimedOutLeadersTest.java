package org.wuhollow.consensus.bft;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.stream.IntStream;
import org.junit.jupiter.api.Test;

class TimedOutLeadersTest {
  private final TimedOutLeaders leaders = new TimedOutLeaders(2);

  @Test
  void skipsOnlyTheLastFLeadersAndOnlyForTenMinutes() {
    IntStream.of(1, 2, 1, 3).forEach(leaders::addLeader);
    assertThat(IntStream.rangeClosed(1, 7).filter(leaders::trySkip)).containsExactly(1, 3);
    advanceTime(600_000);
    assertThat(IntStream.rangeClosed(1, 7).filter(leaders::trySkip)).isEmpty();
  }

  @Test
  void budgetBoundsTheSkips() {
    leaders.addLeader(1);
    assertThat(IntStream.range(0, 100).filter(_ -> leaders.trySkip(1))).hasSize(10);
    advanceTime(10_000);
    assertThat(IntStream.range(0, 100).filter(_ -> leaders.trySkip(1))).hasSize(1);
  }

  private void advanceTime(long durationMs) {
    for (long elapsedMs = 0; elapsedMs < durationMs; elapsedMs += Timeouts.TICK_MS) {
      leaders.onTick();
    }
  }
}
