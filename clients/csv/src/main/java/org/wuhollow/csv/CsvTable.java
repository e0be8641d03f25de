package org.wuhollow.csv;

import com.google.common.base.CharMatcher;
import com.google.common.base.Splitter;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.apache.commons.csv.CSVFormat;
import org.apache.commons.csv.CSVParser;
import org.apache.commons.csv.CSVRecord;

/** The rows below the header of an import file, and the errors of those with a wrong shape. */
public record CsvTable(List<Row> rows, List<RowError> errors) {
  private static final int MAX_FILE_BYTES = 64 << 20;
  private static final int MAX_ROW_COUNT = 250_000;
  private static final int MAX_HEADER_ROW_NUMBER = 50;
  private static final List<Character> DELIMITERS = List.of(',', ';', '\t', '|');
  private static final CharMatcher LINE_BREAK = CharMatcher.anyOf("\r\n");
  private static final Splitter VALUE_SPLITTER =
      Splitter.on(CharMatcher.forPredicate(DELIMITERS::contains).or(LINE_BREAK))
          .trimResults(CharMatcher.whitespace().or(CharMatcher.is('"')))
          .omitEmptyStrings();

  /** One row, whose {@code cells} are trimmed and keyed by column. */
  public record Row(long number, Map<String, String> cells) {}

  public static CsvTable read(Path file, ReadOptions options) throws IOException {
    String name = file.toString();
    return parse(decodeText(readBytes(file), name, options), name, options, MAX_ROW_COUNT);
  }

  /** {@code fileName} names {@code text} in error messages. */
  public static CsvTable parse(String text, String fileName, ReadOptions options, int maxRowCount)
      throws IOException {
    Header header = findHeader(text, options);
    header.checkColumns(options);
    var table = new CsvTable(new ArrayList<>(), new ArrayList<>());
    try (CSVParser parser = openParser(text, header.delimiter())) {
      for (CSVRecord record : parser) {
        if (record.getRecordNumber() < header.rowNumber()) {
          table.checkTitle(record, header, options);
        } else if (record.getRecordNumber() > header.rowNumber()
            && !record.stream().map(CsvTable::trimCell).allMatch(String::isEmpty)) {
          if (table.rows.size() + table.errors.size() == maxRowCount) {
            throw new IllegalArgumentException(
                "the file has more than " + maxRowCount + " rows; split it");
          }
          table.addRow(record, header, options);
        }
      }
    } catch (UncheckedIOException e) {
      throw new IllegalArgumentException(
          "%s is not valid CSV: %s; close each quoted cell, and double the quotes inside it"
              .formatted(fileName, Objects.requireNonNull(e.getCause()).getMessage()));
    }
    if (table.rows.isEmpty() && table.errors.isEmpty()) {
      throw new IllegalArgumentException(fileName + " has no rows below its header");
    }
    return table;
  }

  static String trimCell(String cell) {
    return CharMatcher.whitespace().trimFrom(cell);
  }

  /** A row above the header is skipped only if it cannot be data, under any delimiter. */
  private void checkTitle(CSVRecord record, Header header, ReadOptions options) {
    List<String> values = record.stream().flatMap(VALUE_SPLITTER::splitToStream).toList();
    if (2L * values.size() > header.countRequiredCells(options.kind())
        && values.stream()
            .anyMatch(value -> DecimalSeparator.POINT.parseNumber(value).isPresent())) {
      errors.add(
          new RowError(
              record.getRecordNumber(),
              "",
              "it has values like a row of data, but is above the header in row "
                  + header.rowNumber()
                  + "; keep one header above all rows, or delete this row if it is a title"));
    }
  }

  private void addRow(CSVRecord record, Header header, ReadOptions options) {
    long rowNumber = record.getRecordNumber();
    List<List<String>> columns = header.columns();
    // An unquoted delimiter in a number shifts the later cells, even if the last is then empty.
    if (record.size() != columns.size()) {
      errors.add(
          new RowError(
              rowNumber,
              "",
              String.format(
                  Locale.ROOT,
                  "it has %d cells, but the header has %d; quote each cell that contains '%s', and delete rows of notes or totals",
                  record.size(),
                  columns.size(),
                  header.delimiter())));
      return;
    }
    Map<String, String> cells = new HashMap<>(options.constantsByColumn());
    for (int index = 0; index < columns.size(); index++) {
      String cell = trimCell(record.get(index));
      List<String> names = columns.get(index);
      if (containsRow(record.get(index), header)) {
        errors.add(
            new RowError(
                rowNumber,
                String.valueOf(index + 1),
                "the cell starts with a quote (\"), and extends over a line break and the cells of a whole row; replace ditto marks by their text, or remove the cell's line breaks"));
        return;
      }
      if (names.contains("") && !cell.isEmpty()) {
        errors.add(
            new RowError(
                rowNumber,
                String.valueOf(index + 1),
                "'"
                    + cell
                    + "' has no header; name the column, or "
                    + options.style().describeUnnamedColumnFix()));
        return;
      }
      names.stream()
          .filter(options.kind().getColumns()::contains)
          .forEach(column -> cells.put(column, cell.replace("\r\n", "\n")));
    }
    rows.add(new Row(rowNumber, Map.copyOf(cells)));
  }

  /** Two stray quotes in one column make a single cell of everything between them. */
  private static boolean containsRow(String cell, Header header) {
    return LINE_BREAK.matchesAnyOf(cell)
        && CharMatcher.is(header.delimiter()).countIn(cell) >= header.columns().size() - 1;
  }

  /** The header is the row, under any delimiter, that names the most columns. */
  public static Header findHeader(String text, ReadOptions options) throws IOException {
    List<Header> candidates = new ArrayList<>();
    for (char delimiter : DELIMITERS) {
      try (CSVParser parser = openParser(text, delimiter)) {
        parser.stream()
            .limit(MAX_HEADER_ROW_NUMBER)
            .map(row -> Header.parse(row.getRecordNumber(), delimiter, row.toList(), options))
            .forEachOrdered(candidates::add);
      } catch (UncheckedIOException e) {
        // Quoted cells are malformed under a wrong delimiter. The full pass reports a real error.
      }
    }
    return candidates.stream()
        .filter(header -> header.countKnownColumns(options.kind()) > 0)
        .max(Comparator.comparingLong(header -> header.countKnownColumns(options.kind())))
        .orElseThrow(
            () ->
                new IllegalArgumentException(
                    String.format(
                        Locale.ROOT,
                        "none of the first %d rows is a header with the columns %s; save the sheet as CSV, and %s",
                        MAX_HEADER_ROW_NUMBER,
                        String.join(", ", options.kind().getRequiredColumns()),
                        options.style().describeMissingHeaderFix())));
  }

  private static CSVParser openParser(String text, char delimiter) throws IOException {
    return CSVParser.parse(
        text,
        CSVFormat.RFC4180.builder().setDelimiter(delimiter).setIgnoreSurroundingSpaces(true).get());
  }

  private static byte[] readBytes(Path file) throws IOException {
    if (Files.isDirectory(file)) {
      throw new IllegalArgumentException(file + " is a directory; name a CSV file");
    }
    byte[] bytes;
    try (InputStream input = Files.newInputStream(file)) {
      bytes = input.readNBytes(MAX_FILE_BYTES + 1);
    }
    if (bytes.length > MAX_FILE_BYTES) {
      throw new IllegalArgumentException(
          String.format(
              Locale.ROOT, "%s is larger than %d MiB; split it", file, MAX_FILE_BYTES >> 20));
    }
    return bytes;
  }

  /** {@code fileName} names {@code bytes} in the error message. */
  public static String decodeText(byte[] bytes, String fileName, ReadOptions options) {
    try {
      return CharMatcher.is('\uFEFF')
          .trimLeadingFrom(options.encoding().newDecoder().decode(ByteBuffer.wrap(bytes)));
    } catch (CharacterCodingException e) {
      throw new IllegalArgumentException(
          "%s is not %s text; save it as CSV UTF-8, or %s, such as windows-1252 or UTF-16"
              .formatted(fileName, options.encoding(), options.style().describeEncodingFix()));
    }
  }
}
