package org.wuhollow.replica;

import static java.util.stream.Collectors.joining;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.Collections;
import java.util.EnumSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.RecordType.Field;

/** The net change of each key of one table in a batch, so that a hot key is merged only once. */
final class TableChanges {
  private enum Operation {
    WRITE,
    ADD,
    DELETE
  }

  /** The sum in {@code values} of an {@code ADD} is the amount to add, or null if it is unknown. */
  private record Change(Operation operation, long height, List<@Nullable String> values) {}

  private final RecordTable table;

  /** Sorted, so that the merge visits each page of the primary key once. */
  private final Map<String, Change> changesByKey = new TreeMap<>();

  private final Postings postings;

  TableChanges(RecordTable table) {
    this.table = table;
    postings = new Postings(table);
  }

  void writeRow(String key, long height, List<@Nullable String> values) {
    changesByKey.put(key, new Change(Operation.WRITE, height, values));
  }

  void deleteRow(String key, long height) {
    changesByKey.put(
        key,
        new Change(
            Operation.DELETE, height, Collections.nCopies(table.getType().fields().size(), null)));
  }

  /** {@code values} make the row if it is absent. A null {@code delta} makes the sum unknown. */
  void addDelta(
      String key, long height, List<@Nullable String> values, @Nullable BigDecimal delta) {
    Change previous = changesByKey.get(key);
    int sumIndex = table.getSumIndex();
    if (previous == null || previous.operation() == Operation.DELETE) {
      values.set(sumIndex, delta == null ? null : delta.toPlainString());
      changesByKey.put(
          key, new Change(previous == null ? Operation.ADD : Operation.WRITE, height, values));
      return;
    }
    String sum = previous.values().get(sumIndex);
    if (sum != null) {
      previous
          .values()
          .set(sumIndex, delta == null ? null : new BigDecimal(sum).add(delta).toPlainString());
      changesByKey.put(key, new Change(previous.operation(), height, previous.values()));
    }
  }

  Postings getPostings() {
    return postings;
  }

  /**
   * Posts the change of the sum by a write of {@code values}, or without them by a deletion, unless
   * it is 0 or unknown. Must precede that change.
   */
  void postReplacement(
      String key, @Nullable List<@Nullable String> values, ContractChanges.Origin origin) {
    Change previous = changesByKey.get(key);
    String newSum = values == null ? "0" : values.get(table.getSumIndex());
    String oldSum =
        previous == null || previous.operation() == Operation.DELETE
            ? "0"
            : previous.values().get(table.getSumIndex());
    if (newSum == null || oldSum == null) {
      return;
    }
    BigDecimal delta = new BigDecimal(newSum).subtract(new BigDecimal(oldSum));
    if (previous == null || previous.operation() == Operation.ADD) {
      postings.addRelativePosting(
          origin, key, delta, values == null && previous != null ? previous.values() : values);
    } else if (delta.signum() != 0) {
      postings.addPosting(origin, key, delta, values == null ? previous.values() : values);
    }
  }

  void writeChanges(Database database) throws SQLException {
    postings.writeRows(database);
    List<Field> fields = table.getType().fields();
    var rows = new CopyBuffer();
    Set<Operation> operations = EnumSet.noneOf(Operation.class);
    changesByKey.forEach(
        (key, change) -> {
          operations.add(change.operation());
          rows.addValue(change.operation().name())
              .addValue(key)
              .addNumber(change.height())
              .addValues(change.values())
              .endRow();
        });
    String stage =
        database.stageRows(
            "_operation text, key text COLLATE \"C\", height bigint"
                + SchemaUpdater.listColumnDefinitions(fields),
            rows);
    for (Operation operation : operations) {
      String merge = createMerge(operation, stage);
      if (operation == Operation.ADD) {
        database.executeUpdate(merge, table.getContract());
      } else {
        database.execute(merge);
      }
    }
    database.execute(
        "DELETE FROM %s AS undecoded USING %s AS stage WHERE undecoded.key = stage.key AND _operation <> 'ADD'"
            .formatted(RecordTable.getUndecodedTableName(table.getContract()), stage));
  }

  private String createMerge(Operation operation, String stage) {
    List<Field> fields = table.getType().fields();
    String columns = "key, height" + RecordTable.listColumns(fields);
    String insert =
        "INSERT INTO %s AS stored (%s) SELECT %s FROM %s AS stage WHERE _operation = '%s' "
            .formatted(table.getName(), columns, columns, stage, operation);
    String update = " ON CONFLICT (key) DO UPDATE SET height = excluded.height";
    return switch (operation) {
      case WRITE ->
          insert
              + update
              + fields.stream()
                  .map(field -> RecordTable.quoteName(field.getColumnName()))
                  .map(column -> ", " + column + " = excluded." + column)
                  .collect(joining());
      case ADD -> {
        String sum = RecordTable.quoteName(fields.get(table.getSumIndex()).getColumnName());
        // An absent row has the sum 0, unless its key is undecoded or has yet to be loaded.
        yield insert
            + "AND NOT EXISTS (SELECT FROM %s AS undecoded WHERE undecoded.key = stage.key)"
                .formatted(RecordTable.getUndecodedTableName(table.getContract()))
            + " AND (NOT %s OR EXISTS (SELECT FROM %s AS known WHERE known.key = stage.key))"
                .formatted(StateLoader.IS_KEY_PENDING, table.getName())
            + update
            + ", %s = stored.%s + excluded.%s WHERE stored.%s IS NOT NULL"
                .formatted(sum, sum, sum, sum);
      }
      case DELETE ->
          "DELETE FROM %s AS stored USING %s AS stage WHERE stored.key = stage.key AND _operation = 'DELETE'"
              .formatted(table.getName(), stage);
    };
  }
}
