package org.wuhollow.cli.command;

import java.math.BigDecimal;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.function.Function;
import java.util.stream.Collectors;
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

  /** Refuses a total that the file cannot have. {@code hasAmounts} holds for payments and deals. */
  void checkOptions(boolean hasAmounts) {
    if (hasAmounts && (expectedGross != null || expectedNet != null)) {
      throw new UsageException(
          "--expect-gross and --expect-net apply only to tickets and receipts");
    }
    if (!hasAmounts && expectedAmount != null) {
      throw new UsageException("--expect-amount applies only to payments and deals");
    }
  }

  /** Returns text such as "EUR 5.00, USD 12.50". */
  static String formatAmounts(Map<String, BigDecimal> amountsByCurrency) {
    return amountsByCurrency.entrySet().stream()
        .map(entry -> entry.getKey() + " " + entry.getValue().toPlainString())
        .collect(Collectors.joining(", "));
  }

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
              .formatted(
                  expectedAmount,
                  amountsByCurrency.isEmpty() ? "0" : formatAmounts(amountsByCurrency)));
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
