package org.wuhollow.replica;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import java.util.stream.Collectors;
import org.wuhollow.contract.RecordType.Field;
import org.wuhollow.contract.RecordType.FieldType;

/**
 * Keeps a former member's rows apart from those of a later member of its name. Records then show
 * the former one's ID, so the rows that were written earlier must change.
 */
record MemberNameUpdater(Database database, StateLoader loader, LedgerSource ledger) {
  /**
   * No row may have been written with {@code namesById} yet, unless it is stored. Does not commit.
   */
  void updateNames(Map<Integer, String> namesById, List<RecordTable> tables, boolean isNewReplica)
      throws SQLException {
    database.execute(
        "CREATE TABLE IF NOT EXISTS wuhollow.members (id integer PRIMARY KEY, name text NOT NULL)");
    Map<Integer, String> storedNames =
        database
            .executeQuery(
                "SELECT id, name FROM wuhollow.members",
                row -> Map.entry(row.getInt(1), row.getString(2)))
            .stream()
            .collect(Collectors.toMap(Map.Entry::getKey, Map.Entry::getValue));
    for (Map.Entry<Integer, String> member : new TreeMap<>(namesById).entrySet()) {
      String name = member.getValue();
      String storedName = storedNames.get(member.getKey());
      if (name.equals(storedName)) {
        continue;
      }
      if (storedName != null) {
        replaceName(storedName, name, Long.MAX_VALUE, tables);
        // Only a load corrects names in text and JSON, but it makes other members' balances NULL.
        scheduleLoads(tables.stream().filter(table -> table.getSumIndex() < 0).toList());
      } else if (!isNewReplica && name.equals(member.getKey().toString())) {
        // Release 0.4.0 can have written the rows of both members.
        scheduleLoads(storedNames.isEmpty() ? tables : List.of());
        LedgerSource.NameReuse reuse = ledger.fetchNameReuse(member.getKey()).orElse(null);
        if (reuse == null) {
          // The next session asks again, since the name stays unstored.
          continue;
        }
        replaceName(reuse.name(), name, reuse.height(), tables);
      }
      database.executeUpdate(
          "INSERT INTO wuhollow.members VALUES (?, ?) ON CONFLICT (id) DO UPDATE SET name = excluded.name",
          member.getKey(),
          name);
    }
  }

  private void scheduleLoads(List<RecordTable> tables) throws SQLException {
    for (RecordTable table : tables) {
      loader.scheduleLoad(table.getContract(), table.getType().keyPrefix());
    }
  }

  private void replaceName(String oldName, String newName, long maxHeight, List<RecordTable> tables)
      throws SQLException {
    replaceValue("wuhollow.transactions", "organization", oldName, newName, maxHeight);
    for (RecordTable table : tables) {
      for (Field field : table.getType().fields()) {
        if (field.type() == FieldType.MEMBER) {
          String column = RecordTable.quoteName(field.getColumnName());
          replaceValue(table.getName(), column, oldName, newName, maxHeight);
          Optional<String> postingTable = table.findPostingTableName();
          if (postingTable.isPresent()) {
            replaceValue(postingTable.get(), column, oldName, newName, maxHeight);
          }
        }
      }
    }
  }

  private void replaceValue(
      String table, String column, String oldValue, String newValue, long maxHeight)
      throws SQLException {
    database.executeUpdate(
        "UPDATE %s SET %s = ? WHERE %s = ? AND height <= ?".formatted(table, column, column),
        newValue,
        oldValue,
        maxHeight);
  }
}
