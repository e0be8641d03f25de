package org.wuhollow.client.internal.admission;

import static org.assertj.core.api.Assertions.assertThat;

import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.client.SimulatedEventLoop;

class GradientLimitTest {
  private final SimulatedEventLoop loop = new SimulatedEventLoop();
  private final GradientLimit limit = new GradientLimit(loop, () -> 0);

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void takesNoRateThatRefusingPeersHaveLoweredForASlowdown(boolean arePeersOverloaded) {
    completeFor(5_000, 10, 300);
    limit.setPeerState(arePeersOverloaded, /* isDeferring= */ false);

    completeFor(5_000, 5, 1_500);

    assertThat(limit.getLimit() < 5 * 1_500).isEqualTo(arePeersOverloaded);
  }

  private void completeFor(long durationMs, int countPerMs, int delayMs) {
    for (long timeMs = 0; timeMs < durationMs; timeMs++) {
      limit.acquire(countPerMs);
      limit.release(countPerMs);
      limit.recordCompletions(countPerMs, countPerMs * delayMs, delayMs);
      loop.advanceTime(1);
    }
  }
}
