package org.wuhollow.csv;

import java.util.List;
import java.util.stream.Stream;

/** A kind of import file, and its columns. Each row is one call of the grain contract. */
public enum ImportKind {
  TICKETS(
      List.of("ticket", "serial", "site", "owner", "commodity", "grade", "gross", "tare"),
      List.of("moisture", "base_moisture", "shrink", "crop_year", "unit", "memo", "customer")),
  RECEIPTS(
      List.of("serial", "site", "holder", "commodity", "grade", "quantity"),
      List.of("ticket", "crop_year", "unit", "memo", "customer")),
  PAYMENTS(
      List.of("reference", "bank", "account", "to", "to_account", "amount"),
      List.of("to_bank", "currency", "memo", "customer", "to_customer")),
  DEALS(
      List.of("reference", "function"),
      List.of(
          "warehouse",
          "serial",
          "site",
          "commodity",
          "grade",
          "quantity",
          "unit",
          "to",
          "buyer",
          "bank",
          "account",
          "to_bank",
          "to_account",
          "amount",
          "price",
          "price_per_bushel",
          "currency",
          "expires",
          "memo",
          "terms_hash",
          "customer",
          "to_customer",
          "buyer_customer"));

  @SuppressWarnings("ImmutableEnumChecker") // List.of is immutable.
  private final List<String> requiredColumns;

  @SuppressWarnings("ImmutableEnumChecker") // Stream.toList is immutable.
  private final List<String> columns;

  ImportKind(List<String> requiredColumns, List<String> optionalColumns) {
    this.requiredColumns = requiredColumns;
    this.columns = Stream.concat(requiredColumns.stream(), optionalColumns.stream()).toList();
  }

  public List<String> getRequiredColumns() {
    return requiredColumns;
  }

  public List<String> getColumns() {
    return columns;
  }

  /** Returns the argument of issue_receipt that {@code column} supplies. */
  static String getArgumentName(String column) {
    return switch (column) {
      case "holder" -> "owner";
      case "quantity" -> "gross";
      default -> column;
    };
  }

  /** Returns the column that supplies {@code argumentName}, or the empty string. */
  String getColumnName(String argumentName) {
    return columns.stream()
        .filter(column -> getArgumentName(column).equals(argumentName))
        .findFirst()
        .orElse("");
  }
}
