package org.wuhollow.replica;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;

/** One session with PostgreSQL, always in a transaction. One thread uses it at a time. */
final class Database implements AutoCloseable {
  private static final int MIN_VERSION = 14;

  /** Reads the current row. */
  interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  private final Connection connection;
  private final Map<String, String> stagesByColumns = new HashMap<>();

  /** Those with rows of the open transaction. */
  private final Set<String> filledStages = new HashSet<>();

  private Database(Connection connection) {
    this.connection = connection;
  }

  static Database open(DatabaseAddress address) throws SQLException {
    var database = new Database(address.connect());
    try {
      database.configureSession(address);
      return database;
    } catch (SQLException | RuntimeException e) {
      database.close();
      throw e;
    }
  }

  /** Returns whether a new session can succeed where this failure ended one. */
  static boolean isTransient(SQLException failure) {
    String state = String.valueOf(failure.getSQLState());
    // Connections, rollbacks, resources, shutdowns, timeouts of idle sessions and of locks.
    return (state.matches("(08|40|53|57)...") && !state.equals("08004"))
        || state.equals("25P03")
        || state.equals("55P03");
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      statement.execute(sql);
    }
  }

  /** Returns the number of changed rows. */
  int executeUpdate(String sql, @Nullable Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      return statement.executeUpdate();
    }
  }

  <T> List<T> executeQuery(String sql, RowReader<T> reader, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters);
        ResultSet rows = statement.executeQuery()) {
      List<T> results = new ArrayList<>();
      while (rows.next()) {
        results.add(reader.readRow(rows));
      }
      return results;
    }
  }

  void copyRows(String target, CopyBuffer rows) throws SQLException {
    rows.copyRows(connection, target);
  }

  /** Returns the name of a temporary table with these column definitions and exactly these rows. */
  String stageRows(String columns, CopyBuffer rows) throws SQLException {
    String stage = stagesByColumns.get(columns);
    if (stage == null) {
      stage = "pg_temp.stage_" + stagesByColumns.size();
      execute("CREATE TEMPORARY TABLE " + stage + " (" + columns + ") ON COMMIT DELETE ROWS");
      stagesByColumns.put(columns, stage);
    }
    if (!filledStages.add(stage)) {
      execute("TRUNCATE " + stage);
    }
    copyRows(stage, rows);
    return stage;
  }

  void commit() throws SQLException {
    connection.commit();
    filledStages.clear();
  }

  /** Discards the open transaction, and releases the session's lock. */
  @Override
  public void close() throws SQLException {
    connection.close();
  }

  private void configureSession(DatabaseAddress address) throws SQLException {
    int version = connection.getMetaData().getDatabaseMajorVersion();
    if (version < MIN_VERSION) {
      throw new ReplicaException(
          address + " runs PostgreSQL " + version + ", but needs " + MIN_VERSION + " or later");
    }
    String encoding = executeQuery("SHOW server_encoding", row -> row.getString(1)).getFirst();
    if (!encoding.equals("UTF8")) {
      throw new ReplicaException(
          address + " has the encoding " + encoding + "; create a database with ENCODING 'UTF8'");
    }
    // The timeouts end the session of a paused or cut-off replicator, so that another takes over.
    execute(
        """
        SET idle_session_timeout = '60s';
        SET idle_in_transaction_session_timeout = '60s';
        SET default_transaction_isolation = 'read committed';
        SET statement_timeout = 0;
        SET temp_buffers = '32MB';
        SET jit = off
        """);
    connection.setAutoCommit(false);
  }

  private PreparedStatement prepareStatement(String sql, @Nullable Object... parameters)
      throws SQLException {
    PreparedStatement statement = connection.prepareStatement(sql);
    for (int index = 0; index < parameters.length; index++) {
      statement.setObject(index + 1, parameters[index]);
    }
    return statement;
  }
}
