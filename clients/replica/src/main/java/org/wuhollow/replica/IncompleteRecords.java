package org.wuhollow.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.SQLException;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.StatePage;
import org.wuhollow.client.reader.StateQuery;

/**
 * Reads again the records that were written while a private key was missing. The replica cannot
 * wait for that key instead, since any member can address bytes to one that is lost for good.
 */
final class IncompleteRecords {
  private static final Duration RETRY_INTERVAL = Duration.ofSeconds(10);

  /** No block commits meanwhile. It bounds a read, and the time in which further ones start. */
  private static final Duration READ_TIMEOUT = Duration.ofSeconds(1);

  private static final int MAX_READ_COUNT = 100;

  record Key(String contract, String key) {}

  private final Database database;
  private final LedgerSource ledger;
  private final Map<String, List<RecordTable>> tablesByContract;
  private long retryNanos = System.nanoTime() - RETRY_INTERVAL.toNanos();

  IncompleteRecords(
      Database database, LedgerSource ledger, Map<String, List<RecordTable>> tablesByContract) {
    this.database = database;
    this.ledger = ledger;
    this.tablesByContract = tablesByContract;
  }

  /** A key is in UTF-8. Does not commit. */
  static void createTable(Database database) throws SQLException {
    database.execute(
        "CREATE TABLE IF NOT EXISTS wuhollow.incomplete_records (contract text, key bytea, PRIMARY KEY (contract, key))");
  }

  static void addKey(Database database, Key key) throws SQLException {
    database.executeUpdate(
        "INSERT INTO wuhollow.incomplete_records VALUES (?, ?) ON CONFLICT DO NOTHING",
        key.contract(),
        key.key().getBytes(UTF_8));
  }

  /** The tables must be at {@code height}. Does not commit. */
  void retryIfDue(long height) throws SQLException {
    if (System.nanoTime() - retryNanos < RETRY_INTERVAL.toNanos()) {
      return;
    }
    retryNanos = System.nanoTime();
    // At random, so that a record whose key stays lost does not hide the others.
    for (Key key :
        database.executeQuery(
            "SELECT contract, key FROM wuhollow.incomplete_records ORDER BY random() LIMIT "
                + MAX_READ_COUNT,
            row -> new Key(row.getString(1), new String(row.getBytes(2), UTF_8)))) {
      if (System.nanoTime() - retryNanos > READ_TIMEOUT.toNanos() || !tryReadRecord(key, height)) {
        return;
      }
    }
  }

  private boolean tryReadRecord(Key key, long height) throws SQLException {
    StatePage page;
    try {
      page =
          ledger.readState(
              StateQuery.of(key.contract())
                  .withKeyPrefix(key.key())
                  .withHeight(height)
                  .withRowLimit(1)
                  .withTimeout(READ_TIMEOUT));
    } catch (LedgerException e) {
      if (e.getCode() != ErrorCode.UNAVAILABLE) {
        throw e;
      }
      return false;
    }
    var batch = new Batch(tablesByContract);
    batch.addPage(
        key.contract(),
        new StatePage(
            height, page.rows().stream().filter(row -> row.key().equals(key.key())).toList(), ""));
    batch.writeRows(database);
    database.executeUpdate(
        "DELETE FROM wuhollow.incomplete_records WHERE contract = ? AND key = ?",
        key.contract(),
        key.key().getBytes(UTF_8));
    return true;
  }
}
