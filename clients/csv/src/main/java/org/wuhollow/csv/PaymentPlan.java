package org.wuhollow.csv;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;

/** The valid rows of a file of payments, and the errors of the others. */
public record PaymentPlan(List<PlannedPayment> payments, List<RowError> errors) {
  /** A spreadsheet rewrites 007 or 1-2, and a second import would then pay the row again. */
  private static final Pattern REFERENCE = Pattern.compile("[A-Za-z][!-~]{0,127}");

  public static PaymentPlan createPlan(CsvTable table, ReadOptions options) {
    var numbers = new NumberParser(options);
    table
        .rows()
        .forEach(row -> numbers.observeNumber("amount", row.cells().getOrDefault("amount", "")));
    var plan = new PaymentPlan(new ArrayList<>(), new ArrayList<>(table.errors()));
    Map<String, Long> rowNumbersByReference = new HashMap<>();
    for (CsvTable.Row row : table.rows()) {
      try {
        PlannedPayment payment = parseRow(row, numbers);
        Long earlierRowNumber =
            rowNumbersByReference.putIfAbsent(payment.reference(), row.number());
        if (earlierRowNumber != null) {
          throw new CellException(
              "reference",
              "reference " + payment.reference() + " is also in row " + earlierRowNumber);
        }
        plan.payments.add(payment);
      } catch (CellException e) {
        plan.errors.add(e.toRowError(row.number()));
      }
    }
    return plan;
  }

  public SortedMap<String, BigDecimal> sumAmountsByCurrency() {
    SortedMap<String, BigDecimal> sums = new TreeMap<>();
    payments.forEach(
        payment -> sums.merge(payment.getCurrency(), payment.getAmount(), BigDecimal::add));
    return sums;
  }

  private static PlannedPayment parseRow(CsvTable.Row row, NumberParser numbers) {
    Map<String, String> arguments = new HashMap<>(row.cells());
    arguments.values().removeIf(String::isEmpty);
    for (String column : ImportKind.PAYMENTS.getRequiredColumns()) {
      if (!arguments.containsKey(column)) {
        throw new CellException(column, "the cell is empty");
      }
    }
    String reference = Objects.requireNonNull(arguments.remove("reference"));
    if (!REFERENCE.matcher(reference).matches()) {
      throw new CellException(
          "reference",
          "'"
              + reference
              + "' must start with a letter, so that no spreadsheet rewrites it, and have at most 128 ASCII characters and no space");
    }
    // A repeat must have equal arguments, whichever notation its file has.
    arguments.computeIfPresent(
        "amount",
        (column, cell) -> numbers.parseNumber(column, cell).stripTrailingZeros().toPlainString());
    arguments.computeIfPresent("currency", (_, cell) -> cell.toUpperCase(Locale.ROOT));
    return new PlannedPayment(row.number(), reference, Map.copyOf(arguments));
  }
}
