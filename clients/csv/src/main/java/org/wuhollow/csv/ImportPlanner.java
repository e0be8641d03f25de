package org.wuhollow.csv;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.type.TypeReference;
import com.fasterxml.jackson.databind.ObjectMapper;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.util.ArrayList;
import java.util.Collection;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.TreeMap;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.wuhollow.contract.Caller;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.testing.ContractHarness;
import org.wuhollow.grain.GrainContract;
import org.wuhollow.grain.model.Tickets;

/** Turns rows into arguments, and runs the contract on them in memory to apply its own rules. */
public final class ImportPlanner {
  private static final ObjectMapper JSON = new ObjectMapper();
  private static final TypeReference<Map<String, String>> FIELDS = new TypeReference<>() {};
  private static final Set<String> WEIGHT_COLUMNS = Set.of("gross", "tare", "quantity");
  private static final Set<String> PERCENT_COLUMNS = Set.of("moisture", "base_moisture", "shrink");
  private static final Set<String> INTEGER_COLUMNS = Set.of("serial", "crop_year");
  private static final List<String> SUFFIXES = List.of("bu", "lb", "kg", "%");
  private static final Pattern REJECTED_ARGUMENT =
      Pattern.compile("argument (\\w+) (.*)", Pattern.DOTALL);

  /** The valid rows, and the errors of the others. */
  public record Plan(List<PlannedReceipt> receipts, List<RowError> errors) {}

  private record Measurement(String number, String suffix) {
    static Measurement parse(String cell) {
      for (String suffix : SUFFIXES) {
        int index = cell.length() - suffix.length();
        if (cell.regionMatches(true, index, suffix, 0, suffix.length())) {
          return new Measurement(CsvTable.trimCell(cell.substring(0, index)), suffix);
        }
      }
      return new Measurement(cell, "");
    }
  }

  private final ImportKind kind;
  private final Warehouse warehouse;
  private final NumberParser numbers;
  private final ContractHarness harness = new ContractHarness(new GrainContract());
  private final Caller caller;

  /** By column and canonical form, and then by spelling. */
  private final Map<String, Map<String, Long>> rowNumbersByKey = new HashMap<>();

  private final Plan plan = new Plan(new ArrayList<>(), new ArrayList<>());

  private ImportPlanner(ReadOptions options, Warehouse warehouse) {
    this.kind = options.kind();
    this.warehouse = warehouse;
    this.numbers = new NumberParser(options);
    harness.setCommodities(warehouse.commodityChanges());
    this.caller = harness.addOrganization(warehouse.name(), "warehouse");
    warehouse.organizationNames().stream()
        .filter(name -> !name.equals(warehouse.name()))
        .forEach(harness::addOrganization);
    warehouse
        .unitsBySite()
        .forEach(
            (site, unit) ->
                harness.invoke(
                    caller,
                    "register_site",
                    "site=" + site,
                    "unit=" + unit,
                    "location=-",
                    "license=-"));
  }

  public static Plan createPlan(CsvTable table, ReadOptions options, Warehouse warehouse) {
    var planner = new ImportPlanner(options, warehouse);
    table.rows().forEach(row -> row.cells().forEach(planner::observeCell));
    table.rows().forEach(planner::planRow);
    planner.plan.errors().addAll(table.errors());
    return planner.plan;
  }

  static Map<String, String> parseFields(String json) {
    try {
      return JSON.readValue(json, FIELDS);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  private void observeCell(String column, String cell) {
    if (WEIGHT_COLUMNS.contains(column) || PERCENT_COLUMNS.contains(column)) {
      numbers.observeNumber(column, Measurement.parse(cell).number());
    }
  }

  private void planRow(CsvTable.Row row) {
    int errorCount = plan.errors().size();
    Map<String, String> arguments = new HashMap<>();
    for (String column : kind.getColumns()) {
      try {
        String cell = row.cells().get(column);
        if (cell != null && !cell.isEmpty()) {
          arguments.put(ImportKind.getArgumentName(column), parseCell(column, cell, arguments));
        } else if (kind.getRequiredColumns().contains(column)) {
          throw new CellException(column, "the cell is empty");
        } else if (cell != null && PERCENT_COLUMNS.contains(column)) {
          throw new CellException(
              column,
              "the cell is empty, but it determines the net weight; write the value, or 0 for a moisture that was not measured");
        }
      } catch (CellException e) {
        plan.errors().add(e.toRowError(row.number()));
      }
    }
    if (plan.errors().size() == errorCount) {
      arguments.remove("unit");
      arguments.putIfAbsent("ticket", "opening-" + arguments.get("serial"));
      try {
        checkUnique(row.number(), "ticket", arguments);
        checkUnique(row.number(), "serial", arguments);
        plan.receipts().add(simulateIssue(row.number(), arguments));
      } catch (CellException e) {
        plan.errors().add(e.toRowError(row.number()));
      }
    }
  }

  /** {@code arguments} holds the earlier columns of the row, which include the site. */
  private String parseCell(String column, String cell, Map<String, String> arguments) {
    if (WEIGHT_COLUMNS.contains(column)) {
      Measurement weight = Measurement.parse(cell);
      String number = numbers.parseNumber(column, weight.number()).toPlainString();
      if (weight.suffix().equals("bu")) {
        return number + "bu";
      }
      if (!weight.suffix().isEmpty()) {
        checkUnit(column, weight.suffix(), arguments);
      }
      return number;
    }
    if (PERCENT_COLUMNS.contains(column)) {
      return parsePercentage(column, cell);
    }
    if (INTEGER_COLUMNS.contains(column)) {
      return numbers.parseNumber(column, cell).toPlainString();
    }
    SpreadsheetText.checkIdentifier(column, cell);
    return switch (column) {
      case "site" -> findName(column, cell, warehouse.unitsBySite().keySet());
      case "owner", "holder" -> findName(column, cell, warehouse.organizationNames());
      case "unit" -> checkUnit(column, cell.toLowerCase(Locale.ROOT), arguments);
      default -> cell;
    };
  }

  private String parsePercentage(String column, String cell) {
    Measurement percentage = Measurement.parse(cell);
    boolean hasSign = percentage.suffix().equals("%");
    BigDecimal value = numbers.parseNumber(column, hasSign ? percentage.number() : cell);
    return value.toPlainString() + (hasSign ? "%" : "");
  }

  private String checkUnit(String column, String unit, Map<String, String> arguments) {
    String site = arguments.get("site");
    String siteUnit = site == null ? unit : warehouse.unitsBySite().get(site);
    if (!unit.equals(siteUnit)) {
      throw new CellException(
          column, "the unit is '%s', but site %s weighs in %s".formatted(unit, site, siteUnit));
    }
    return unit;
  }

  private static String findName(String column, String cell, Collection<String> names) {
    if (names.contains(cell)) {
      return cell;
    }
    List<String> matches = names.stream().filter(cell::equalsIgnoreCase).toList();
    if (matches.size() != 1) {
      throw new CellException(
          column, "'%s' must be one of %s".formatted(cell, names.stream().sorted().toList()));
    }
    return matches.getFirst();
  }

  private void checkUnique(long rowNumber, String column, Map<String, String> arguments) {
    String spelling = arguments.getOrDefault(column, "");
    for (String form : Tickets.listCanonicalForms(spelling)) {
      rowNumbersByKey
          .getOrDefault(column + " " + form, Map.of())
          .forEach(
              (earlier, earlierRowNumber) -> {
                if (Tickets.isSameTicket(earlier, spelling)) {
                  throw new CellException(
                      column, column + " " + spelling + " is also in row " + earlierRowNumber);
                }
              });
    }
    rowNumbersByKey
        .computeIfAbsent(column + " " + Tickets.canonicalize(spelling), _ -> new TreeMap<>())
        .put(spelling, rowNumber);
  }

  private PlannedReceipt simulateIssue(long rowNumber, Map<String, String> arguments) {
    try {
      harness.invoke(
          caller,
          "issue_receipt",
          arguments.entrySet().stream()
              .map(entry -> entry.getKey() + "=" + entry.getValue())
              .toArray(String[]::new));
    } catch (ContractRejection e) {
      String message = Objects.requireNonNull(e.getMessage());
      Matcher matcher = REJECTED_ARGUMENT.matcher(message);
      throw matcher.matches()
          ? new CellException(
              kind.getColumnName(matcher.group(1)),
              (matcher.group(2).startsWith("'") ? "" : "the value ") + matcher.group(2))
          : new CellException("", message);
    }
    String lot =
        harness.query(
            caller,
            "get_lot",
            "warehouse=" + warehouse.name(),
            "ticket=" + arguments.get("ticket"));
    return new PlannedReceipt(rowNumber, Map.copyOf(arguments), Map.copyOf(parseFields(lot)));
  }
}
