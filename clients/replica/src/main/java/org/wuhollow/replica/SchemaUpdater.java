package org.wuhollow.replica;

import static java.util.stream.Collectors.joining;
import static org.wuhollow.replica.RecordTable.getTableName;
import static org.wuhollow.replica.RecordTable.quoteName;

import com.google.common.collect.ImmutableMap;
import java.sql.SQLException;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.stream.Stream;
import org.wuhollow.contract.RecordType;
import org.wuhollow.contract.RecordType.Field;
import org.wuhollow.contract.spi.RecordTypeCodec;

/**
 * Changes one contract's tables from the record types that they were derived from to the current
 * ones. If those only add to them, nothing is dropped, so users' views and grants remain.
 */
record SchemaUpdater(Database database, String contract) {
  /** Returns each column's definition after a comma. */
  static String listColumnDefinitions(List<Field> fields) {
    return fields.stream().map(field -> ", " + defineColumn(field)).collect(joining());
  }

  /** Returns empty if the contract has no tables yet. */
  Optional<List<RecordType>> findStoredTypes() throws SQLException {
    return database
        .executeQuery(
            "SELECT record_types FROM wuhollow.contracts WHERE contract = ?",
            row -> RecordTypeCodec.decode(row.getBytes(1)),
            contract)
        .stream()
        .findFirst();
  }

  void createSchema() throws SQLException {
    database.execute("CREATE SCHEMA IF NOT EXISTS " + RecordTable.getSchemaName(contract));
    database.execute(
        "CREATE TABLE "
            + RecordTable.getUndecodedTableName(contract)
            + " (key text COLLATE \"C\" PRIMARY KEY)");
    database.executeUpdate(
        "INSERT INTO wuhollow.contracts VALUES (?, 0, ?)",
        contract,
        RecordTypeCodec.encode(List.of()));
  }

  /** Returns false if the tables are those of a later version, which a lagging peer lacks. */
  boolean tryRaiseVersion(int version) throws SQLException {
    return database.executeUpdate(
            "UPDATE wuhollow.contracts SET version = ? WHERE contract = ? AND version <= ?",
            version,
            contract,
            version)
        == 1;
  }

  /** Returns the key prefixes whose rows must be read again. Creates no index of a record table. */
  List<String> updateTables(List<RecordType> oldTypes, List<RecordType> newTypes)
      throws SQLException {
    if (oldTypes.equals(newTypes)) {
      return List.of();
    }
    Map<String, String> optionsByViewName = fetchViewOptions();
    for (RecordType old : oldTypes) {
      if (old.view().isPresent() && !isViewKept(old, oldTypes, newTypes)) {
        database.execute("DROP VIEW " + getTableName(contract, old.view().get().name()));
      }
    }
    List<String> prefixes = new ArrayList<>();
    for (RecordType old : oldTypes) {
      Optional<RecordType> successor = findSuccessor(old, newTypes);
      dropObjects(old, successor, newTypes);
      if (successor.isEmpty()) {
        prefixes.add(old.keyPrefix());
      }
    }
    for (RecordType type : newTypes) {
      Optional<RecordType> old = findSuccessor(type, oldTypes);
      updateTable(old, type, oldTypes);
      if (old.isEmpty() || needsReload(old.get(), type)) {
        prefixes.add(type.keyPrefix());
      }
    }
    for (RecordType type : newTypes) {
      if (type.view().isPresent()) {
        String name = type.view().get().name();
        replaceView(
            name,
            optionsByViewName.getOrDefault(name, ""),
            new ViewQuery(contract, type, newTypes));
      }
    }
    database.executeUpdate(
        "UPDATE wuhollow.contracts SET record_types = ? WHERE contract = ?",
        RecordTypeCodec.encode(newTypes),
        contract);
    return prefixes;
  }

  /** Building an index after a load is several times faster than maintaining it during one. */
  void createIndexes(List<RecordType> types) throws SQLException {
    for (RecordType type : types) {
      for (List<String> index : type.indexes()) {
        // CREATE INDEX IF NOT EXISTS would wait for a lock on the table even if it does.
        String name = getIndexName(type, index);
        if (database
            .executeQuery(
                "SELECT to_regclass(?) IS NULL",
                row -> row.getBoolean(1),
                getTableName(contract, name))
            .getFirst()) {
          database.execute(
              "CREATE INDEX %s ON %s (%s)"
                  .formatted(
                      quoteName(name),
                      getTableName(contract, type.name()),
                      index.stream()
                          .map(path -> quoteName(type.getField(path).getColumnName()))
                          .collect(joining(", "))));
        }
      }
    }
  }

  private void dropObjects(
      RecordType old, Optional<RecordType> successor, List<RecordType> newTypes)
      throws SQLException {
    Optional<String> postingTable = findPostingTable(old);
    if (postingTable.isPresent() && findPostingType(postingTable.get(), newTypes).isEmpty()) {
      database.execute("DROP TABLE " + postingTable.get());
    }
    if (successor.isEmpty()) {
      database.execute("DROP TABLE " + getTableName(contract, old.name()));
      return;
    }
    for (List<String> index : old.indexes()) {
      if (!successor.get().indexes().contains(index)) {
        database.execute(
            "DROP INDEX IF EXISTS " + getTableName(contract, getIndexName(old, index)));
      }
    }
  }

  private void updateTable(Optional<RecordType> old, RecordType type, List<RecordType> oldTypes)
      throws SQLException {
    String table = getTableName(contract, type.name());
    if (old.isEmpty()) {
      // The free space keeps most new versions of a row on its page.
      database.execute(
          "CREATE TABLE %s (key text COLLATE \"C\" CONSTRAINT %s PRIMARY KEY, height bigint NOT NULL) WITH (fillfactor = 85)"
              .formatted(table, quoteName(type.name() + ":key")));
    }
    alterColumns(table, old.map(RecordType::fields).orElse(List.of()), type.fields());

    String postingTable = findPostingTable(type).orElse(null);
    if (postingTable == null) {
      return;
    }
    Optional<RecordType> previous = findPostingType(postingTable, oldTypes);
    if (previous.isEmpty()) {
      String name = type.sum().orElseThrow().postingTable();
      database.execute(
          """
          CREATE TABLE %s (
            height bigint, transaction_index integer, change_index integer,
            block_time timestamptz NOT NULL, key text COLLATE "C" NOT NULL, delta numeric NOT NULL,
            CONSTRAINT %s PRIMARY KEY (height, transaction_index, change_index));
          CREATE INDEX %s ON %s (key, height)
          """
              .formatted(
                  postingTable,
                  quoteName(name + ":position"),
                  quoteName(name + ":key"),
                  postingTable));
    }
    alterColumns(
        postingTable,
        previous.map(this::listPostingFields).orElse(List.of()),
        listPostingFields(type));
  }

  private void alterColumns(String table, List<Field> oldFields, List<Field> newFields)
      throws SQLException {
    String changes =
        Stream.concat(
                subtractColumns(oldFields, newFields)
                    .map(field -> "DROP COLUMN " + quoteName(field.getColumnName())),
                subtractColumns(newFields, oldFields)
                    .map(field -> "ADD COLUMN " + defineColumn(field)))
            .collect(joining(", "));
    if (!changes.isEmpty()) {
      database.execute("ALTER TABLE " + table + " " + changes);
    }
  }

  /**
   * Returns the {@code WITH} clause of each view that has options. A replaced view would lose them,
   * and without {@code security_invoker} it bypasses its tables' row-level security.
   */
  private Map<String, String> fetchViewOptions() throws SQLException {
    return ImmutableMap.copyOf(
        database.executeQuery(
            """
            SELECT relname, ' WITH (' || array_to_string(reloptions, ', ') || ')' FROM pg_class
            WHERE relnamespace = to_regnamespace(?) AND relkind = 'v' AND reloptions IS NOT NULL
            """,
            row -> Map.entry(row.getString(1), row.getString(2)),
            RecordTable.getSchemaName(contract)));
  }

  private void replaceView(String viewName, String options, ViewQuery query) throws SQLException {
    String name = getTableName(contract, viewName);
    List<String> columns =
        database.executeQuery(
            "SELECT attname FROM pg_attribute WHERE attrelid = to_regclass(?) ORDER BY attnum",
            row -> row.getString(1),
            name);
    database.execute(
        "CREATE OR REPLACE VIEW " + name + options + " AS " + query.buildQuery(columns));
  }

  private Optional<String> findPostingTable(RecordType type) {
    return new RecordTable(contract, type).findPostingTableName();
  }

  /** No load restores postings, so their table stays even if its type is renamed. */
  private Optional<RecordType> findPostingType(String postingTable, List<RecordType> types) {
    return types.stream()
        .filter(type -> findPostingTable(type).equals(Optional.of(postingTable)))
        .findFirst();
  }

  private List<Field> listPostingFields(RecordType type) {
    return new RecordTable(contract, type).removeSum(type.fields());
  }

  /** Other substitutions change no column, so the view is replaced without a drop. */
  private boolean isViewKept(RecordType old, List<RecordType> oldTypes, List<RecordType> newTypes) {
    return findSuccessor(old, newTypes)
            .flatMap(SchemaUpdater::findPlainView)
            .equals(findPlainView(old))
        && new ViewQuery(contract, old, oldTypes)
            .listSourceTypes().stream()
                .allMatch(
                    type ->
                        findSuccessor(type, newTypes)
                            .filter(
                                next ->
                                    subtractColumns(type.fields(), next.fields())
                                        .findAny()
                                        .isEmpty())
                            .isPresent());
  }

  /** A newly indexed field can be too long, and one that is no longer indexed can fit again. */
  private static boolean needsReload(RecordType old, RecordType type) {
    return !old.fields().equals(type.fields())
        || !old.sum().equals(type.sum())
        || !old.indexes().equals(type.indexes());
  }

  private static Optional<RecordType> findSuccessor(RecordType type, List<RecordType> candidates) {
    return candidates.stream()
        .filter(
            other -> other.name().equals(type.name()) && other.keyPrefix().equals(type.keyPrefix()))
        .findFirst();
  }

  private static Optional<RecordType.View> findPlainView(RecordType type) {
    return type.view()
        .map(view -> new RecordType.View(view.name(), view.joinedType(), view.joinFields()));
  }

  private static Stream<Field> subtractColumns(List<Field> fields, List<Field> others) {
    List<String> definitions = others.stream().map(SchemaUpdater::defineColumn).toList();
    return fields.stream().filter(field -> !definitions.contains(defineColumn(field)));
  }

  private static String defineColumn(Field field) {
    return quoteName(field.getColumnName()) + " " + SqlValues.getSqlType(field.type());
  }

  /** A name has at most 63 bytes, and that of a table has no colon. */
  private static String getIndexName(RecordType type, List<String> index) {
    return type.name() + ":" + Integer.toHexString(String.join(",", index).hashCode());
  }
}
