package org.wuhollow.csv;

import java.nio.charset.Charset;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * How to read an import file.
 *
 * @param decimalSeparator null if the file's numbers must prove it
 * @param columnsByHeader the columns that each nonstandard header supplies
 * @param constantsByColumn values of columns that the file does not have
 */
public record ReadOptions(
    ImportKind kind,
    Charset encoding,
    @Nullable DecimalSeparator decimalSeparator,
    Map<String, List<String>> columnsByHeader,
    List<String> ignoredHeaders,
    Map<String, String> constantsByColumn,
    OptionStyle style) {
  public ReadOptions(
      ImportKind kind,
      Charset encoding,
      @Nullable DecimalSeparator decimalSeparator,
      Map<String, List<String>> columnsByHeader,
      List<String> ignoredHeaders,
      Map<String, String> constantsByColumn) {
    this(
        kind,
        encoding,
        decimalSeparator,
        columnsByHeader,
        ignoredHeaders,
        constantsByColumn,
        OptionStyle.COMMAND_LINE);
  }
}
