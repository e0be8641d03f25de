package org.wuhollow.testsupport;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.io.InterruptedIOException;
import java.net.InetAddress;
import java.net.InetSocketAddress;
import java.net.Socket;
import java.nio.file.Files;
import java.nio.file.Path;
import java.sql.Connection;
import java.sql.DriverManager;
import java.sql.ResultSet;
import java.sql.SQLException;
import java.sql.Statement;
import java.util.ArrayList;
import java.util.List;
import java.util.StringJoiner;
import java.util.stream.Stream;

/** A temporary PostgreSQL server on the loopback interface, from the programs on the PATH. */
public final class PostgresServer implements AutoCloseable {
  public static final String PASSWORD = "replica-test-password";

  /** Bound without listening, so that no outgoing connection gets the port while it is unused. */
  private final Socket reservation = new Socket();

  private final Path directory;
  private final int port;
  private final List<String> commandPrefix;
  private int databaseCount;

  /** Skips the test if PostgreSQL is not installed, unless all checks are required. */
  public PostgresServer() throws IOException {
    var _ = InstalledPrograms.requireProgram("initdb");
    directory = Files.createTempDirectory("wuhollow-postgres");
    Files.writeString(directory.resolve("password"), PASSWORD);
    // PostgreSQL does not run as root.
    if (System.getProperty("user.name").equals("root")) {
      commandPrefix = List.of("setpriv", "--reuid=65534", "--regid=65534", "--clear-groups");
      Files.setAttribute(directory, "unix:uid", 65_534);
      Files.setAttribute(directory.resolve("password"), "unix:uid", 65_534);
    } else {
      commandPrefix = List.of();
    }
    reservation.setReuseAddress(true);
    reservation.bind(new InetSocketAddress(InetAddress.getLoopbackAddress(), 0));
    port = reservation.getLocalPort();
    runProgram(
        "initdb",
        "-D",
        "data",
        "-U",
        "test",
        "-A",
        "scram-sha-256",
        "--pwfile=password",
        "-E",
        "UTF8",
        "--no-locale",
        "--no-sync");
    start();
  }

  public void start() throws IOException {
    runProgram(
        "pg_ctl",
        "start",
        "-D",
        "data",
        "-l",
        "log",
        "-t",
        "240",
        "-o",
        "-p "
            + port
            + " -c listen_addresses=127.0.0.1 -c unix_socket_directories= -c timezone=UTC");
  }

  /** Ends the server without a checkpoint, so that its next start recovers from the log. */
  public void crash() throws IOException {
    runProgram("pg_ctl", "stop", "-D", "data", "-t", "240", "-m", "immediate");
  }

  /** Returns the JDBC URL of a new database, with the password. */
  public synchronized String createDatabase(String options) throws SQLException {
    String name = "replica" + ++databaseCount;
    executeSql(getUrl("postgres"), "CREATE DATABASE " + name + " TEMPLATE template0 " + options);
    return getUrl(name);
  }

  /** Returns each row of the result, if there is one, with its columns separated by a bar. */
  public static List<String> executeSql(String url, String sql) throws SQLException {
    try (Connection connection = DriverManager.getConnection(url);
        Statement statement = connection.createStatement()) {
      List<String> rows = new ArrayList<>();
      if (statement.execute(sql)) {
        ResultSet result = statement.getResultSet();
        while (result.next()) {
          var row = new StringJoiner("|");
          for (int column = 1; column <= result.getMetaData().getColumnCount(); column++) {
            row.add(result.getString(column));
          }
          rows.add(row.toString());
        }
      }
      return rows;
    }
  }

  @Override
  public void close() throws IOException {
    reservation.close();
    if (Files.exists(directory.resolve("data/postmaster.pid"))) {
      crash();
    }
    try (Stream<Path> paths = Files.walk(directory)) {
      for (Path path : paths.toList().reversed()) {
        Files.delete(path);
      }
    }
  }

  private String getUrl(String database) {
    return "jdbc:postgresql://127.0.0.1:"
        + port
        + "/"
        + database
        + "?user=test&password="
        + PASSWORD;
  }

  private void runProgram(String... command) throws IOException {
    Process process =
        new ProcessBuilder(Stream.concat(commandPrefix.stream(), Stream.of(command)).toList())
            .directory(directory.toFile())
            .redirectErrorStream(true)
            .start();
    String output = new String(process.getInputStream().readAllBytes(), UTF_8);
    try {
      if (process.waitFor() != 0) {
        throw new IOException(command[0] + " failed: " + output);
      }
    } catch (InterruptedException e) {
      throw new InterruptedIOException(command[0] + " was interrupted");
    }
  }
}
