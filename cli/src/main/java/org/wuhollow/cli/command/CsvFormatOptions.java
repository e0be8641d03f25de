package org.wuhollow.cli.command;

import java.nio.charset.Charset;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.csv.DecimalSeparator;
import org.wuhollow.csv.ImportKind;
import org.wuhollow.csv.ReadOptions;
import picocli.CommandLine.Option;

/** The options that describe the notation and columns of an import file. */
final class CsvFormatOptions {
  @Option(names = "--encoding", paramLabel = "NAME", description = "Default: ${DEFAULT-VALUE}.")
  private Charset encoding = StandardCharsets.UTF_8;

  @Option(
      names = "--decimal-separator",
      paramLabel = "point|comma",
      description = "Required if a number such as 1,234 is ambiguous.")
  private @Nullable DecimalSeparator decimalSeparator;

  @Option(
      names = "--column",
      paramLabel = "HEADER=NAME",
      description = "Read HEADER as NAME. Repeat it to read one header as several.")
  private List<String> columnMappings = new ArrayList<>();

  @Option(names = "--ignore-column", paramLabel = "HEADER", description = "Omit this column.")
  private List<String> ignoredHeaders = new ArrayList<>();

  @Option(names = "--set", paramLabel = "NAME=VALUE", description = "Value of an absent column.")
  private Map<String, String> constantsByColumn = new LinkedHashMap<>();

  ReadOptions createReadOptions(ImportKind kind) {
    Map<String, List<String>> columnsByHeader = new LinkedHashMap<>();
    for (String mapping : columnMappings) {
      int index = mapping.lastIndexOf('=');
      if (index < 0) {
        throw new UsageException("--column is '" + mapping + "', but must be HEADER=NAME");
      }
      columnsByHeader
          .computeIfAbsent(mapping.substring(0, index), _ -> new ArrayList<>())
          .add(mapping.substring(index + 1));
    }
    return new ReadOptions(
        kind, encoding, decimalSeparator, columnsByHeader, ignoredHeaders, constantsByColumn);
  }
}
