package org.wuhollow.replica;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.Objects;
import java.util.Properties;
import java.util.logging.Level;
import java.util.logging.Logger;
import org.jspecify.annotations.Nullable;
import org.postgresql.Driver;
import org.postgresql.PGProperty;

/** A JDBC URL, which can hold a password. No message or {@link #toString} shows that. */
public final class DatabaseAddress {
  /** The driver logs a malformed URL. A logger keeps its level only while it is referenced. */
  private static final Logger DRIVER_LOGGER = Logger.getLogger("org.postgresql");

  private static final int LOGIN_TIMEOUT_SECONDS = 30;

  private final String url;
  private final Properties defaults = new Properties();
  private final String description;

  /**
   * {@code password} applies unless the URL has one.
   *
   * @throws IllegalArgumentException if {@code url} is malformed
   */
  public DatabaseAddress(String url, @Nullable String password) {
    DRIVER_LOGGER.setLevel(Level.OFF);
    Properties parsed = Driver.parseURL(url, null);
    String location =
        parsed == null
            ? ""
            : "%s:%s/%s"
                .formatted(
                    PGProperty.PG_HOST.getOrDefault(parsed),
                    PGProperty.PG_PORT.getOrDefault(parsed),
                    PGProperty.PG_DBNAME.getOrDefault(parsed));
    // Credentials in another driver's syntax would end up in the host, database or user name.
    if (parsed == null
        || !location.matches("[^@;&=]*")
        || !Objects.requireNonNullElse(PGProperty.USER.getOrDefault(parsed), "")
            .matches("[^;?=]*")) {
      throw new IllegalArgumentException(
          "the URL must have the form jdbc:postgresql://HOST:PORT/DATABASE?user=NAME");
    }
    this.url = url;
    description = location;
    PGProperty.APPLICATION_NAME.set(defaults, "wuhollow replicate");
    PGProperty.LOGIN_TIMEOUT.set(defaults, LOGIN_TIMEOUT_SECONDS);
    PGProperty.TCP_KEEP_ALIVE.set(defaults, true);
    if (password != null) {
      PGProperty.PASSWORD.set(defaults, password);
    }
  }

  Connection connect() throws SQLException {
    return Objects.requireNonNull(new Driver().connect(url, defaults));
  }

  @Override
  public String toString() {
    return description;
  }
}
