package org.wuhollow.csv;

import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.SortedMap;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.wuhollow.core.transaction.AtomicCalls;
import org.wuhollow.grain.model.Money;

/** The valid transactions of a file of payments or deals, and the errors of its rows. */
public record DealPlan(List<PlannedDeal> deals, List<RowError> errors) {
  /** A spreadsheet rewrites 007 or 1-2, and a second import would then pay the row again. */
  private static final Pattern REFERENCE = Pattern.compile("[A-Za-z][!-~]{0,127}");

  private static final List<String> MONEY_COLUMNS = List.of("amount", "price");
  private static final List<String> NUMBER_COLUMNS =
      List.of("amount", "price", "price_per_bushel", "quantity", "serial");

  public static DealPlan createPlan(CsvTable table, ReadOptions options) {
    var numbers = new NumberParser(options);
    for (CsvTable.Row row : table.rows()) {
      NUMBER_COLUMNS.forEach(
          column -> numbers.observeNumber(column, row.cells().getOrDefault(column, "")));
    }
    List<RowError> errors = new ArrayList<>(table.errors());
    Map<String, List<PlannedDeal.Call>> callsByReference = new LinkedHashMap<>();
    Set<String> invalidReferences = new HashSet<>();
    for (CsvTable.Row row : table.rows()) {
      String reference = row.cells().getOrDefault("reference", "");
      try {
        PlannedDeal.Call call = parseRow(row, options.kind(), numbers);
        List<PlannedDeal.Call> calls =
            callsByReference.computeIfAbsent(reference, _ -> new ArrayList<>());
        checkCallCount(reference, calls, options.kind());
        calls.add(call);
      } catch (CellException e) {
        errors.add(e.toRowError(row.number()));
        invalidReferences.add(reference);
      }
    }
    // A simulation of the remaining rows of such a deal would give misleading errors.
    callsByReference.keySet().removeAll(invalidReferences);
    return new DealPlan(
        callsByReference.entrySet().stream()
            .map(entry -> new PlannedDeal(entry.getKey(), List.copyOf(entry.getValue())))
            .toList(),
        errors);
  }

  /** Sums the columns amount and price. */
  public SortedMap<String, BigDecimal> sumAmountsByCurrency() {
    SortedMap<String, BigDecimal> sums = new TreeMap<>();
    for (PlannedDeal deal : deals) {
      for (PlannedDeal.Call call : deal.calls()) {
        String currency = call.arguments().getOrDefault("currency", Money.DEFAULT_CURRENCY);
        MONEY_COLUMNS.stream()
            .map(call.arguments()::get)
            .filter(Objects::nonNull)
            .forEach(amount -> sums.merge(currency, new BigDecimal(amount), BigDecimal::add));
      }
    }
    sums.replaceAll(DealPlan::padDecimals);
    return sums;
  }

  /** Returns {@code deal} with its amounts as queries and the guide write them. */
  static PlannedDeal padAmounts(PlannedDeal deal) {
    return new PlannedDeal(
        deal.reference(), deal.calls().stream().map(DealPlan::padCallAmounts).toList());
  }

  private static PlannedDeal.Call padCallAmounts(PlannedDeal.Call call) {
    Map<String, String> arguments = new HashMap<>(call.arguments());
    String currency = arguments.getOrDefault("currency", Money.DEFAULT_CURRENCY);
    for (String column : MONEY_COLUMNS) {
      arguments.computeIfPresent(
          column, (_, amount) -> padDecimals(currency, new BigDecimal(amount)).toPlainString());
    }
    return new PlannedDeal.Call(call.rowNumber(), call.function(), Map.copyOf(arguments));
  }

  /** Gives {@code amount} at least the decimals of its currency. */
  static BigDecimal padDecimals(String currency, BigDecimal amount) {
    return amount.setScale(Math.max(amount.scale(), Money.getScale(currency)));
  }

  private static void checkCallCount(
      String reference, List<PlannedDeal.Call> earlierCalls, ImportKind kind) {
    if (kind == ImportKind.PAYMENTS && !earlierCalls.isEmpty()) {
      throw new CellException(
          "reference",
          "reference " + reference + " is also in row " + earlierCalls.getFirst().rowNumber());
    }
    if (earlierCalls.size() == AtomicCalls.MAX_CALL_COUNT) {
      throw new CellException(
          "reference",
          "deal " + reference + " has more than " + AtomicCalls.MAX_CALL_COUNT + " rows");
    }
  }

  private static void checkReference(String reference) {
    if (!REFERENCE.matcher(reference).matches()) {
      throw new CellException(
          "reference",
          "'"
              + reference
              + "' must start with a letter, so that no spreadsheet rewrites it, and have at most 128 ASCII characters and no space");
    }
    if (SpreadsheetText.isConvertedWord(reference)) {
      throw new CellException(
          "reference",
          "a spreadsheet converts '"
              + reference
              + "' to a date or a boolean, so a second import could apply the row again; add a prefix such as PAY-");
    }
  }

  private static PlannedDeal.Call parseRow(
      CsvTable.Row row, ImportKind kind, NumberParser numbers) {
    Map<String, String> arguments = new HashMap<>(row.cells());
    arguments.values().removeIf(String::isEmpty);
    for (String column : kind.getRequiredColumns()) {
      if (!arguments.containsKey(column)) {
        throw new CellException(column, "the cell is empty");
      }
    }
    checkReference(Objects.requireNonNull(arguments.remove("reference")));
    arguments.forEach(SpreadsheetText::checkIdentifier);
    // An export marks a long serial as text.
    arguments.computeIfPresent(
        "serial", (_, cell) -> cell.startsWith("'") ? cell.substring(1) : cell);
    // A repeat must have equal arguments, whichever notation its file has.
    for (String column : NUMBER_COLUMNS) {
      arguments.computeIfPresent(
          column,
          (_, cell) -> numbers.parseNumber(column, cell).stripTrailingZeros().toPlainString());
    }
    arguments.computeIfPresent("currency", (_, cell) -> cell.toUpperCase(Locale.ROOT));
    for (String column : List.of("function", "commodity", "unit")) {
      arguments.computeIfPresent(column, (_, cell) -> cell.toLowerCase(Locale.ROOT));
    }
    String function = Objects.requireNonNullElse(arguments.remove("function"), "transfer_cash");
    return new PlannedDeal.Call(row.number(), function, Map.copyOf(arguments));
  }
}
