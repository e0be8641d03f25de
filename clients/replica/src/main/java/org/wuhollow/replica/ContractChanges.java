package org.wuhollow.replica;

import java.math.BigDecimal;
import java.sql.SQLException;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.EventCursor;
import org.wuhollow.client.reader.RecordLayout;
import org.wuhollow.client.reader.TransactionContent.KeyChange;

/** The changes of one contract's keys in a batch. Each key is in one table, or is undecoded. */
final class ContractChanges {
  /** Where a change is in the ledger. {@code blockTime} comes from {@link SqlValues}. */
  record Origin(EventCursor cursor, int changeIndex, String blockTime) {}

  private final String contract;
  private final List<RecordTable> tables;
  private final Map<RecordTable, TableChanges> changesByTable = new LinkedHashMap<>();

  /** Whether each key is undecoded, or else is deleted and of no declared type. */
  private final Map<String, Boolean> undecodedKeys = new HashMap<>();

  ContractChanges(String contract, List<RecordTable> tables) {
    this.contract = contract;
    this.tables = tables;
  }

  void addChange(KeyChange change, Origin origin) {
    switch (change.kind()) {
      case WRITE -> writeRecord(change.key(), origin.cursor().height(), change.record(), origin);
      case DELETE -> {
        postReplacement(change.key(), null, origin);
        removeRecord(change.key(), origin.cursor().height(), false);
      }
      case ADD -> addDelta(change, origin);
    }
  }

  /** {@code origin} is null for a record of the state, which makes no posting. */
  void writeRecord(String key, long height, @Nullable String json, @Nullable Origin origin) {
    RecordTable table = findTable(key);
    List<@Nullable String> values = table == null ? null : table.convertRecord(json).orElse(null);
    if (table == null || values == null) {
      removeRecord(key, height, true);
    } else {
      if (origin != null) {
        postReplacement(key, values, origin);
      }
      String sqlKey = SqlValues.convertText(key);
      undecodedKeys.remove(sqlKey);
      getChanges(table).writeRow(sqlKey, height, values);
    }
  }

  /** The tables come first, since a change of one also deletes its key from the undecoded ones. */
  void writeChanges(Database database) throws SQLException {
    for (TableChanges changes : changesByTable.values()) {
      changes.writeChanges(database);
    }
    if (undecodedKeys.isEmpty()) {
      return;
    }
    var rows = new CopyBuffer();
    undecodedKeys.forEach((key, exists) -> rows.addValue(key).addValue(exists.toString()).endRow());
    String stage = database.stageRows("key text COLLATE \"C\", is_present boolean", rows);
    String table = RecordTable.getUndecodedTableName(contract);
    database.execute(
        "DELETE FROM %s AS stored USING %s AS stage WHERE stored.key = stage.key AND NOT is_present"
            .formatted(table, stage));
    database.execute(
        "INSERT INTO %s (key) SELECT key FROM %s WHERE is_present ON CONFLICT DO NOTHING"
            .formatted(table, stage));
  }

  /** Precedes the write of {@code values}, which are null for a deletion. */
  private void postReplacement(String key, @Nullable List<@Nullable String> values, Origin origin) {
    RecordTable table = findTable(key);
    if (table != null && table.hasPostings()) {
      String sqlKey = SqlValues.convertText(key);
      if (!undecodedKeys.getOrDefault(sqlKey, false)) {
        getChanges(table).postReplacement(sqlKey, values, origin);
      }
    }
  }

  private void removeRecord(String key, long height, boolean isUndecoded) {
    String sqlKey = SqlValues.convertText(key);
    RecordTable table = findTable(key);
    if (table != null) {
      getChanges(table).deleteRow(sqlKey, height);
    }
    if (table == null || isUndecoded) {
      undecodedKeys.put(sqlKey, isUndecoded);
    } else {
      undecodedKeys.remove(sqlKey);
    }
  }

  private void addDelta(KeyChange change, Origin origin) {
    long height = origin.cursor().height();
    String sqlKey = SqlValues.convertText(change.key());
    RecordTable table = findTable(change.key());
    String json = change.record();
    List<@Nullable String> values =
        table == null || table.getSumIndex() < 0 || undecodedKeys.getOrDefault(sqlKey, false)
            ? null
            : table.convertRecord(json).orElse(null);
    if (table == null || json == null || values == null) {
      removeRecord(change.key(), height, true);
      return;
    }
    BigDecimal delta = change.amount() == null ? null : RecordLayout.findDelta(json).orElse(null);
    TableChanges changes = getChanges(table);
    if (delta != null && table.hasPostings()) {
      changes.getPostings().addPosting(origin, sqlKey, delta, values);
    }
    changes.addDelta(sqlKey, height, values, delta);
  }

  private @Nullable RecordTable findTable(String key) {
    for (RecordTable table : tables) {
      if (key.startsWith(table.getType().keyPrefix())) {
        return table;
      }
    }
    return null;
  }

  private TableChanges getChanges(RecordTable table) {
    return changesByTable.computeIfAbsent(table, TableChanges::new);
  }
}
