package org.wuhollow.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.List;
import java.util.Optional;
import java.util.OptionalLong;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.reader.EventCursor;

/** The row of {@code wuhollow.replica}: whose replica the database is, and how far it has come. */
final class ReplicaPosition {
  private static final int FORMAT_VERSION = 1;

  /** The ASCII bytes of "wuhollow". */
  private static final long LOCK_ID = 0x7775686f6c6c6f77L;

  /** A member of one network. */
  record Owner(String networkId, int organizationId, String organization) {}

  private record StoredRow(int formatVersion, Owner owner, long height) {}

  private final Database database;
  private long height;

  /** Has the hash of its block, unless that is unknown. */
  private EventCursor cursor;

  private ReplicaPosition(Database database, long height) {
    this.database = database;
    this.height = height;
    cursor = EventCursor.atEndOfBlock(height);
  }

  /** Returns false while another session is the database's replicator. */
  static boolean tryLock(Database database) throws SQLException {
    boolean isLocked =
        database
            .executeQuery("SELECT pg_try_advisory_lock(?)", row -> row.getBoolean(1), LOCK_ID)
            .getFirst();
    database.commit();
    return isLocked;
  }

  /** Returns empty for a database without a replica, and throws for that of another owner. */
  static Optional<ReplicaPosition> findPosition(Database database, Owner owner)
      throws SQLException {
    if (database
        .executeQuery("SELECT to_regclass('wuhollow.replica') IS NULL", row -> row.getBoolean(1))
        .getFirst()) {
      return Optional.empty();
    }
    StoredRow stored =
        database
            .executeQuery(
                "SELECT format_version, network_id, organization_id, organization, height FROM wuhollow.replica",
                row ->
                    new StoredRow(
                        row.getInt(1),
                        new Owner(row.getString(2), row.getInt(3), row.getString(4)),
                        row.getLong(5)))
            .stream()
            .findFirst()
            .orElseThrow(
                () -> new ReplicaException("wuhollow.replica has no row; use a new database"));
    checkRow(stored, owner);
    return Optional.of(new ReplicaPosition(database, stored.height()));
  }

  /** Creates the tables of the schema {@code wuhollow}. Does not commit. */
  static ReplicaPosition createPosition(Database database, Owner owner, long height)
      throws SQLException {
    try {
      database.execute(
          Resources.toString(Resources.getResource(ReplicaPosition.class, "schema.sql"), UTF_8));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    // A member looks up only its own references, and an index of random keys is costly.
    database.execute(
        "CREATE INDEX ON wuhollow.transactions USING hash (reference) WHERE organization = '%s'"
            .formatted(owner.organization().replace("'", "''")));
    database.executeUpdate(
        "INSERT INTO wuhollow.replica VALUES (?, ?, ?, ?, ?, ?, NULL, ?, clock_timestamp())",
        FORMAT_VERSION,
        owner.networkId(),
        owner.organizationId(),
        owner.organization(),
        height,
        height,
        height);
    return new ReplicaPosition(database, height);
  }

  long getHeight() {
    return height;
  }

  EventCursor getCursor() {
    return cursor;
  }

  /**
   * Throws if the replica's last block is not the ledger's, and otherwise keeps its hash. The
   * caller holds the lock. Does not commit.
   */
  void checkChain(LedgerSource ledger, long ledgerHeight) throws SQLException {
    addCursorColumn();
    // Release 0.4.0 advances the height without this column.
    cursor =
        database
            .executeQuery(
                "SELECT block_cursor FROM wuhollow.replica WHERE block_cursor IS NOT NULL",
                row -> EventCursor.parse(row.getString(1)))
            .stream()
            .filter(cursor::equals)
            .findFirst()
            .orElse(cursor);
    if (cursor.blockHash().isEmpty()) {
      checkBlockTime(ledger, ledgerHeight);
    }
    // The stream checks a cursor that the peer has not reached.
    if (height == 0 || height > ledgerHeight) {
      return;
    }
    EventCursor actual = cursor.withBlockHash(ledger.fetchBlockHash(height, ledgerHeight));
    if (!cursor.blockHash().isEmpty() && !cursor.blockHash().equals(actual.blockHash())) {
      throw createDiscardedChainException();
    }
    cursor = actual;
    database.executeUpdate("UPDATE wuhollow.replica SET block_cursor = ?", cursor.toString());
  }

  /**
   * Identifies the last block without its hash. A block that replaces it was ordered after a
   * recovery, and so has a later time. Release 0.4.0 can have stored the time of the next block.
   */
  private void checkBlockTime(LedgerSource ledger, long ledgerHeight) throws SQLException {
    List<Long> storedTimesMs =
        database.executeQuery(
            "SELECT (extract(epoch FROM block_time) * 1000)::bigint FROM wuhollow.replica WHERE height > 0 AND isfinite(block_time)",
            row -> row.getLong(1));
    if (storedTimesMs.isEmpty()) {
      return;
    }
    if (height > ledgerHeight) {
      throw new LedgerException(
          ErrorCode.UNAVAILABLE,
          "the peer has height %s, and cannot confirm the replica's block %s yet"
              .formatted(ledgerHeight, height));
    }
    long timeMs = storedTimesMs.getFirst();
    if (ledger.fetchBlockTimeMs(height) != timeMs
        && (height == ledger.fetchHighestHeight()
            || ledger.fetchBlockTimeMs(height + 1) != timeMs)) {
      throw createDiscardedChainException();
    }
  }

  private ReplicaException createDiscardedChainException() {
    return new ReplicaException(
        "the replica's block %s is of a chain that the members have discarded; use a new database"
            .formatted(height));
  }

  /** Checks first, since the statement waits for every reader of the table. */
  private void addCursorColumn() throws SQLException {
    if (database
        .executeQuery(
            "SELECT 1 FROM pg_attribute WHERE attrelid = 'wuhollow.replica'::regclass AND attname = 'block_cursor'",
            row -> row.getInt(1))
        .isEmpty()) {
      // A publication refuses the updates of a table that has no replica identity.
      database.execute(
          "ALTER TABLE wuhollow.replica ADD COLUMN block_cursor text, REPLICA IDENTITY FULL");
    }
  }

  /**
   * Commits the open transaction as the change to {@code newCursor}. The condition on the old
   * height keeps it exactly once even without the lock, as behind a pool that shares sessions.
   */
  void commitHeight(EventCursor newCursor, OptionalLong blockTimeMs, long ledgerHeight)
      throws SQLException {
    long newHeight = newCursor.height();
    int rowCount =
        database.executeUpdate(
            """
            UPDATE wuhollow.replica
            SET height = ?, block_time = coalesce(?::timestamptz, block_time), ledger_height = ?,
                block_cursor = ?, updated_at = clock_timestamp()
            WHERE height = ?
            """,
            newHeight,
            blockTimeMs.isEmpty()
                ? null
                : SqlValues.convertTime(Instant.ofEpochMilli(blockTimeMs.getAsLong())),
            Math.max(ledgerHeight, newHeight),
            newCursor.toString(),
            height);
    if (rowCount != 1) {
      throw new ReplicaException(
          "another program has changed wuhollow.replica, whose height was " + height);
    }
    database.commit();
    height = newHeight;
    cursor = newCursor;
  }

  private static void checkRow(StoredRow stored, Owner expected) {
    if (stored.formatVersion() != FORMAT_VERSION) {
      throw new ReplicaException(
          "the database has format version " + stored.formatVersion() + "; use a later release");
    }
    if (!stored.owner().networkId().equals(expected.networkId())) {
      throw new ReplicaException(
          "the database is a replica of network %s, not of %s; use another database"
              .formatted(stored.owner().networkId(), expected.networkId()));
    }
    if (stored.owner().organizationId() != expected.organizationId()) {
      throw new ReplicaException(
          "the database is a replica for %s, not for %s; use another database"
              .formatted(stored.owner().organization(), expected.organization()));
    }
  }
}
