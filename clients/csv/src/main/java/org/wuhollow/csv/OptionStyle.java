package org.wuhollow.csv;

/** How an error message names the {@link ReadOptions} that would resolve it. */
public enum OptionStyle {
  COMMAND_LINE,
  FORM;

  String formatOption(String name) {
    return this == COMMAND_LINE ? "--" + name : name.replace('-', ' ');
  }

  String describeEncodingFix() {
    return this == COMMAND_LINE ? "pass --encoding" : "select its encoding";
  }

  String describeMissingHeaderFix() {
    return this == COMMAND_LINE
        ? "pass --column 'HEADER=NAME' for other headers or --encoding for UTF-16"
        : "rename its headers, or select the encoding UTF-16";
  }

  String describeUnknownColumnFix(String header) {
    return this == COMMAND_LINE
        ? "pass --column '%s=NAME' or --ignore-column '%1$s'".formatted(header)
        : "select what it holds, or ignore it";
  }

  String describeMissingColumnFix(String column) {
    return this == COMMAND_LINE
        ? "pass --column 'HEADER=%s' or --set %1$s=VALUE".formatted(column)
        : "select the header that holds it, or give one value for all rows";
  }

  String describeUnnamedColumnFix() {
    return this == COMMAND_LINE ? "pass --ignore-column ''" : "ignore it";
  }
}
