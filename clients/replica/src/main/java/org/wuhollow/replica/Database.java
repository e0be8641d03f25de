package org.wuhollow.replica;

import java.sql.Connection;
import java.sql.PreparedStatement;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.SQLTimeoutException;
import java.sql.Statement;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import java.util.concurrent.ScheduledFuture;
import java.util.concurrent.ScheduledThreadPoolExecutor;
import java.util.concurrent.TimeUnit;
import org.jspecify.annotations.Nullable;

/** One session with PostgreSQL, always in a transaction. One thread uses it at a time. */
final class Database implements AutoCloseable {
  private static final int MIN_VERSION = 14;

  /** No other session can freeze a temporary table, so one that stays ages the whole database. */
  private static final Duration STAGE_LIFETIME = Duration.ofSeconds(20);

  private static final ScheduledThreadPoolExecutor TIMER =
      new ScheduledThreadPoolExecutor(
          1, Thread.ofPlatform().daemon().name("database-timeout").factory());

  static {
    TIMER.setRemoveOnCancelPolicy(true);
  }

  private interface Call<T> {
    T run() throws SQLException;
  }

  /** Reads the current row. */
  interface RowReader<T> {
    T readRow(ResultSet row) throws SQLException;
  }

  private final Connection connection;
  private final Map<String, String> stagesByColumns = new HashMap<>();

  /** Those with rows of the open transaction. */
  private final Set<String> filledStages = new HashSet<>();

  private Duration timeout;
  private volatile boolean hasTimedOut;
  private long stageNanos = System.nanoTime();

  private Database(Connection connection, Duration timeout) {
    this.connection = connection;
    this.timeout = timeout;
  }

  /** A statement that exceeds {@code timeout} ends the session with {@link SQLTimeoutException}. */
  static Database open(DatabaseAddress address, Duration timeout) throws SQLException {
    var database = new Database(address.connect(), timeout);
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
        // A standby, until its promotion.
        || state.equals("25006")
        || state.equals("55P03");
  }

  void setTimeout(Duration newTimeout) {
    timeout = newTimeout;
  }

  void execute(String sql) throws SQLException {
    try (Statement statement = connection.createStatement()) {
      statement.setEscapeProcessing(false);
      callWithTimeout(() -> statement.execute(sql));
    }
  }

  /** Returns the number of changed rows. */
  int executeUpdate(String sql, @Nullable Object... parameters) throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters)) {
      return callWithTimeout(statement::executeUpdate);
    }
  }

  <T> List<T> executeQuery(String sql, RowReader<T> reader, @Nullable Object... parameters)
      throws SQLException {
    try (PreparedStatement statement = prepareStatement(sql, parameters);
        ResultSet rows = callWithTimeout(statement::executeQuery)) {
      List<T> results = new ArrayList<>();
      while (rows.next()) {
        results.add(reader.readRow(rows));
      }
      return results;
    }
  }

  void copyRows(String target, CopyBuffer rows) throws SQLException {
    callWithTimeout(
        () -> {
          rows.copyRows(connection, target);
          return true;
        });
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
    if (System.nanoTime() - stageNanos > STAGE_LIFETIME.toNanos()) {
      discardStages();
    }
    callWithTimeout(
        () -> {
          connection.commit();
          return true;
        });
    filledStages.clear();
  }

  private void discardStages() throws SQLException {
    if (!stagesByColumns.isEmpty()) {
      execute("DISCARD TEMP");
    }
    stagesByColumns.clear();
    stageNanos = System.nanoTime();
  }

  /** A socket's timeout would not bound a write to a connection that has gone silent. */
  private <T> T callWithTimeout(Call<T> call) throws SQLException {
    ScheduledFuture<?> abort =
        TIMER.schedule(
            () -> {
              hasTimedOut = true;
              connection.abort(Runnable::run);
              return true;
            },
            timeout.toMillis(),
            TimeUnit.MILLISECONDS);
    try {
      return call.run();
    } catch (SQLException e) {
      throw hasTimedOut
          ? new SQLTimeoutException("no answer within " + timeout.toSeconds() + " s", "08006", e)
          : e;
    } finally {
      abort.cancel(false);
    }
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
        SET lock_timeout = '30s';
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
