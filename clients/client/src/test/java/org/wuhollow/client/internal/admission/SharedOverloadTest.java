package org.wuhollow.client.internal.admission;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.client.internal.admission.SharedValidatorModel.ORGANIZATION_COUNT;

import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.client.internal.admission.SharedValidatorModel.Tally;

/** The admission of 14 organizations' clients in front of one validator of fixed capacity. */
class SharedOverloadTest {
  private static final int CAPACITY_PER_MS = 100;
  private static final double OVERLOAD_FACTOR = 1.5;
  private static final int DURATION_MS = 30_000;
  private static final int WINDOW_MS = 5_000;

  /** A cold validator starts at {@code initialSpeed} and reaches its capacity after 10 s. */
  @ParameterizedTest
  @CsvSource({"1, 0.5, 1", "1, 1.5, 1", "72, 0.5, 1", "72, 1.5, 1", "1, 0.5, 0.5", "72, 0.5, 0.5"})
  void keepsGoodputLatencyAndFairness(int clientsPerMember, double skew, double initialSpeed) {
    var model = new SharedValidatorModel(clientsPerMember, skew);
    model.offeredPerMs = OVERLOAD_FACTOR * CAPACITY_PER_MS;
    Runnable warmUpStep =
        () -> {
          double speed = initialSpeed + (1 - initialSpeed) * model.getTimeMs() / 10_000;
          model.capacityPerMs = (int) (CAPACITY_PER_MS * Math.min(1, speed));
        };

    List<Tally> windows =
        Stream.generate(() -> model.runFor(WINDOW_MS, warmUpStep))
            .limit(DURATION_MS / WINDOW_MS)
            .toList();

    assertThat((double) windows.stream().mapToInt(window -> window.commitCount).sum())
        .isGreaterThan(0.95 * windows.stream().mapToLong(window -> window.capacity).sum());
    for (Tally window : windows) {
      assertThat(window.lateCount).isLessThan(window.commitCount / 100);
    }
    assertThat(windows.stream().mapToLong(window -> window.maxRefusalLatencyMs).max().orElseThrow())
        .isBetween(1L, 1_000L);
    assertThat(model.members)
        .filteredOn(
            member ->
                member.share * model.offeredPerMs
                    < 0.9 * CAPACITY_PER_MS * initialSpeed / ORGANIZATION_COUNT)
        .allMatch(member -> member.refusedCount <= member.offeredCount / 100);

    model.offeredPerMs = CAPACITY_PER_MS / 2.0;
    model.runFor(1_000);
    assertThat(model.runFor(10_000).refusedCount).isZero();
  }
}
