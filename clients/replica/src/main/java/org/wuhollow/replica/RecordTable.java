package org.wuhollow.replica;

import static java.nio.charset.StandardCharsets.UTF_8;
import static java.util.stream.Collectors.joining;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.RecordLayout;
import org.wuhollow.contract.RecordType;
import org.wuhollow.contract.RecordType.Field;
import org.wuhollow.contract.RecordType.FieldType;

/** The table of one record type: its names in SQL, and the conversion of a record to a row. */
final class RecordTable {
  /** An index entry has at most 2,704 bytes, and an index at most five fields. */
  static final int MAX_INDEXED_BYTES = 512;

  private final String contract;
  private final RecordLayout layout;
  private final Set<String> indexedPaths;
  private final int sumIndex;

  RecordTable(String contract, RecordType type) {
    this.contract = contract;
    layout = new RecordLayout(type);
    indexedPaths = type.indexes().stream().flatMap(List::stream).collect(Collectors.toSet());
    sumIndex = type.sum().map(sum -> layout.getFieldIndex(sum.field())).orElse(-1);
  }

  /** No contract's name has a colon. */
  static String getSchemaName(String contract) {
    boolean isReserved =
        contract.startsWith("pg_")
            || Set.of("wuhollow", "public", "information_schema").contains(contract);
    return quoteName(isReserved ? "contract:" + contract : contract);
  }

  static String getTableName(String contract, String table) {
    return getSchemaName(contract) + "." + quoteName(table);
  }

  /** It lists the keys that no other table of the contract holds. */
  static String getUndecodedTableName(String contract) {
    return getTableName(contract, "_undecoded");
  }

  static String quoteName(String name) {
    return '"' + name.replace("\"", "\"\"") + '"';
  }

  /** Returns each column's name after a comma. */
  static String listColumns(List<Field> fields) {
    return fields.stream().map(field -> ", " + quoteName(field.getColumnName())).collect(joining());
  }

  String getContract() {
    return contract;
  }

  RecordType getType() {
    return layout.getType();
  }

  String getName() {
    return getTableName(contract, getType().name());
  }

  Optional<String> findPostingTableName() {
    return getType()
        .sum()
        .map(RecordType.Sum::postingTable)
        .filter(table -> !table.isEmpty())
        .map(table -> getTableName(contract, table));
  }

  boolean hasPostings() {
    return getType().sum().filter(sum -> !sum.postingTable().isEmpty()).isPresent();
  }

  /** Returns the index of the field to which deltas add, or -1. */
  int getSumIndex() {
    return sumIndex;
  }

  /** Returns the items of a row, or of the fields, without that of the sum. */
  <T extends @Nullable Object> List<T> removeSum(List<T> items) {
    List<T> remaining = new ArrayList<>(items);
    remaining.remove(sumIndex);
    return remaining;
  }

  /** Returns a modifiable value for each field, or empty if the record does not fit the type. */
  Optional<List<@Nullable String>> convertRecord(@Nullable String json) {
    List<@Nullable String> values = json == null ? null : layout.readFields(json).orElse(null);
    if (values == null) {
      return Optional.empty();
    }
    for (int index = 0; index < values.size(); index++) {
      Field field = getType().fields().get(index);
      String text = values.get(index);
      if (text == null) {
        values.set(index, field.type() == FieldType.BOOLEAN ? "false" : null);
        continue;
      }
      String value = SqlValues.convertValue(field.type(), text).orElse(null);
      if (value == null || isTooLongForIndex(field, value)) {
        return Optional.empty();
      }
      values.set(index, value);
    }
    return Optional.of(values);
  }

  private boolean isTooLongForIndex(Field field, String value) {
    return value.length() > MAX_INDEXED_BYTES / 3
        && indexedPaths.contains(field.path())
        && value.getBytes(UTF_8).length > MAX_INDEXED_BYTES;
  }
}
