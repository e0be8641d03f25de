package org.wuhollow.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.util.List;
import java.util.Map;
import java.util.OptionalLong;
import org.wuhollow.client.reader.StatePage;
import org.wuhollow.client.reader.StateQuery;

/**
 * Fills tables from the state at the replica's height: all at the start, and those that an upgrade
 * has changed. Each page commits with its cursor, so a load resumes after a crash.
 */
record StateLoader(
    Database database, ReplicaPosition position, LedgerSource ledger, ProgressReporter progress) {
  private record PendingLoad(String contract, String keyPrefix, String cursor) {}

  /** Whether {@code stage.key} has yet to be loaded. Its parameter is the contract's name. */
  static final String IS_KEY_PENDING =
      "EXISTS (SELECT FROM wuhollow.pending_loads AS load WHERE load.contract = ?"
          + " AND position(load.key_prefix IN convert_to(stage.key, 'UTF8')) = 1)";

  /** Restarts an unfinished load of the same keys, whose earlier pages lack the new fields. */
  void scheduleLoad(String contract, String keyPrefix) throws SQLException {
    database.executeUpdate(
        "INSERT INTO wuhollow.pending_loads VALUES (?, ?, '') ON CONFLICT (contract, key_prefix) DO UPDATE SET page_cursor = ''",
        contract,
        keyPrefix.getBytes(UTF_8));
  }

  /**
   * Returns whether the pending loads can be made at a later height. The first one cannot: the
   * postings need the sums at the start height, and only the opening state has the balances of
   * other members' accounts.
   */
  boolean canPostponeLoads() throws SQLException {
    return database
        .executeQuery(
            "SELECT height > start_height OR NOT EXISTS (SELECT FROM wuhollow.pending_loads WHERE key_prefix = '') FROM wuhollow.replica",
            row -> row.getBoolean(1))
        .getFirst();
  }

  /** A page's cursor is valid at one height only. Does not commit. */
  void restartLoads() throws SQLException {
    database.execute("UPDATE wuhollow.pending_loads SET page_cursor = ''");
  }

  void completeLoads(Map<String, List<RecordTable>> tablesByContract) throws SQLException {
    for (PendingLoad load :
        database.executeQuery(
            "SELECT contract, key_prefix, page_cursor FROM wuhollow.pending_loads ORDER BY 1, 2",
            row ->
                new PendingLoad(
                    row.getString(1), new String(row.getBytes(2), UTF_8), row.getString(3)))) {
      completeLoad(load, tablesByContract);
    }
  }

  private void completeLoad(PendingLoad load, Map<String, List<RecordTable>> tablesByContract)
      throws SQLException {
    StateQuery query =
        StateQuery.of(load.contract())
            .withKeyPrefix(load.keyPrefix())
            .withHeight(position.getHeight())
            .withRowLimit(StateQuery.MAX_ROW_LIMIT);
    try (var writer = new BackgroundWriter()) {
      String cursor = load.cursor();
      do {
        StatePage page = ledger.readState(query.withCursor(cursor));
        var batch = new Batch(tablesByContract);
        batch.addPage(load.contract(), page);
        writer.startWrite(
            () -> {
              batch.writeRows(database);
              commitPage(load, page);
            });
        cursor = page.nextCursor();
      } while (!cursor.isEmpty());
      writer.awaitWrite();
    }
  }

  private void commitPage(PendingLoad load, StatePage page) throws SQLException {
    database.executeUpdate(
        "UPDATE wuhollow.pending_loads SET page_cursor = ? WHERE contract = ? AND key_prefix = ?",
        page.nextCursor(),
        load.contract(),
        load.keyPrefix().getBytes(UTF_8));
    if (page.isLast()) {
      database.executeUpdate(
          "DELETE FROM wuhollow.pending_loads WHERE contract = ? AND key_prefix = ?",
          load.contract(),
          load.keyPrefix().getBytes(UTF_8));
    }
    position.commitHeight(position.getCursor(), OptionalLong.empty(), progress.getLedgerHeight());
    progress.recordPage(load.contract(), page.height(), page.rows().size());
  }
}
