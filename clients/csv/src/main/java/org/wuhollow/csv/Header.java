package org.wuhollow.csv;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Stream;

/**
 * A row that is read as the header.
 *
 * @param columns by cell index: the names of its columns, {@link #IGNORED}, or empty for an empty
 *     header
 */
public record Header(
    long rowNumber, char delimiter, List<String> cells, List<List<String>> columns) {
  static final String IGNORED = "-";
  private static final int MAX_PROBLEM_COUNT = 20;

  static Header parse(long rowNumber, char delimiter, List<String> cells, ReadOptions options) {
    return new Header(
        rowNumber,
        delimiter,
        cells,
        cells.stream().map(cell -> findColumns(cell, options)).toList());
  }

  long countKnownColumns(ImportKind kind) {
    return kind.getColumns().stream()
        .filter(name -> columns.stream().anyMatch(names -> names.contains(name)))
        .count();
  }

  /** Returns how many cells of a valid row cannot be empty. */
  long countRequiredCells(ImportKind kind) {
    return columns.stream()
        .filter(names -> !Collections.disjoint(names, kind.getRequiredColumns()))
        .count();
  }

  /** Refuses unknown columns too, because a misspelled optional column would change weights. */
  public List<String> listProblems(ReadOptions options) {
    List<String> problems = new ArrayList<>();
    Set<String> present = new HashSet<>();
    List<String> known = options.kind().getColumns();
    Stream.concat(
            columns.stream().flatMap(List::stream), options.constantsByColumn().keySet().stream())
        .filter(column -> !column.isEmpty() && !column.equals(IGNORED))
        .forEach(
            column -> {
              if (!known.contains(column)) {
                problems.add(
                    "column '"
                        + column
                        + "' is unknown; "
                        + options.style().describeUnknownColumnFix(column));
              } else if (!present.add(column)) {
                problems.add("column " + column + " is given twice");
              }
            });
    for (String column : options.kind().getRequiredColumns()) {
      if (!present.contains(column)) {
        problems.add(
            "column "
                + column
                + " is missing; "
                + options.style().describeMissingColumnFix(column));
      }
    }
    return problems.stream().limit(MAX_PROBLEM_COUNT).toList();
  }

  void checkColumns(ReadOptions options) {
    List<String> problems = listProblems(options);
    if (!problems.isEmpty()) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT,
              "the header in row %d is invalid:%n  %s%nThe columns are %s.",
              rowNumber,
              String.join("\n  ", problems),
              String.join(", ", options.kind().getColumns())));
    }
  }

  private static List<String> findColumns(String cell, ReadOptions options) {
    String name = normalizeName(cell);
    if (options.ignoredHeaders().stream().map(Header::normalizeName).anyMatch(name::equals)) {
      return List.of(IGNORED);
    }
    List<String> columns =
        options.columnsByHeader().entrySet().stream()
            .filter(entry -> normalizeName(entry.getKey()).equals(name))
            .flatMap(entry -> entry.getValue().stream())
            .map(Header::normalizeName)
            .distinct()
            .toList();
    return columns.isEmpty() ? List.of(name) : columns;
  }

  private static String normalizeName(String text) {
    return CsvTable.trimCell(text).toLowerCase(Locale.ROOT).replaceAll("[\\s\\h_-]+", "_");
  }
}
