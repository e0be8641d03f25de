package org.wuhollow.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.google.common.io.Resources;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.sql.SQLException;
import java.time.Instant;
import java.util.Optional;
import java.util.OptionalLong;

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

  private ReplicaPosition(Database database, long height) {
    this.database = database;
    this.height = height;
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

  /**
   * Commits the open transaction as the change to {@code newHeight}. The condition on the old
   * height keeps it exactly once even without the lock, as behind a pool that shares sessions.
   */
  void commitHeight(long newHeight, OptionalLong blockTimeMs, long ledgerHeight)
      throws SQLException {
    int rowCount =
        database.executeUpdate(
            """
            UPDATE wuhollow.replica
            SET height = ?, block_time = coalesce(?::timestamptz, block_time), ledger_height = ?,
                updated_at = clock_timestamp()
            WHERE height = ?
            """,
            newHeight,
            blockTimeMs.isEmpty()
                ? null
                : SqlValues.convertTime(Instant.ofEpochMilli(blockTimeMs.getAsLong())),
            Math.max(ledgerHeight, newHeight),
            height);
    if (rowCount != 1) {
      throw new ReplicaException(
          "another program has changed wuhollow.replica, whose height was " + height);
    }
    database.commit();
    height = newHeight;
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
