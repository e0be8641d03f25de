package org.wuhollow.cli.command;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.wuhollow.csv.ControlTotal;
import picocli.CommandLine.Option;

/** The totals that the user expects of an import file. */
final class ControlTotalOptions {
  @Option(names = "--expect-rows", paramLabel = "N", description = "Control total of rows.")
  private @Nullable Long expectedRowCount;

  @Option(
      names = "--expect-gross",
      paramLabel = "W",
      description = "Control total of gross weight.")
  private @Nullable BigDecimal expectedGross;

  @Option(names = "--expect-net", paramLabel = "W", description = "Control total of net weight.")
  private @Nullable BigDecimal expectedNet;

  @Option(
      names = "--expect-amount",
      paramLabel = "A",
      description = "Control total of amounts and prices.")
  private @Nullable BigDecimal expectedAmount;

  /**
   * A file of payments or deals has no {@code totals}, and any other no {@code amountsByCurrency}.
   */
  void checkTotals(
      long rowCount, List<ControlTotal> totals, Map<String, BigDecimal> amountsByCurrency) {
    if (expectedAmount != null
        && (amountsByCurrency.size() != 1
            || amountsByCurrency.values().iterator().next().compareTo(expectedAmount) != 0)) {
      throw new IllegalArgumentException(
          "--expect-amount is %s in one currency, but the rows sum to %s; nothing was imported"
              .formatted(expectedAmount, amountsByCurrency));
    }
    if (expectedRowCount != null && expectedRowCount != rowCount) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "--expect-rows is %d, but the file has %d rows; nothing was imported",
              expectedRowCount,
              rowCount));
    }
    checkWeight("--expect-gross", expectedGross, totals, ControlTotal::gross);
    checkWeight("--expect-net", expectedNet, totals, ControlTotal::net);
  }

  private static void checkWeight(
      String option,
      @Nullable BigDecimal expected,
      List<ControlTotal> totals,
      Function<ControlTotal, BigDecimal> weight) {
    if (expected == null) {
      return;
    }
    if (totals.stream().map(ControlTotal::unit).distinct().count() > 1) {
      throw new IllegalArgumentException(
          option + " cannot sum sites that weigh in lb and in kg; import them from separate files");
    }
    BigDecimal actual = totals.stream().map(weight).reduce(BigDecimal.ZERO, BigDecimal::add);
    if (actual.compareTo(expected) != 0) {
      throw new IllegalArgumentException(
          "%s is %s, but the rows sum to %s; nothing was imported"
              .formatted(option, expected, actual));
    }
  }
}
