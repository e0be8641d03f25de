package org.wuhollow.replica;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.sql.Connection;
import java.sql.SQLException;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.postgresql.PGConnection;
import org.postgresql.copy.CopyIn;

/** Rows in the text format of COPY. Values must come from {@link SqlValues}. */
final class CopyBuffer {
  private final StringBuilder rows = new StringBuilder();

  CopyBuffer addNumber(long number) {
    rows.append(number).append('\t');
    return this;
  }

  CopyBuffer addValue(@Nullable String value) {
    if (value == null) {
      rows.append("\\N");
    } else if (value.indexOf('\\') < 0
        && value.indexOf('\t') < 0
        && value.indexOf('\n') < 0
        && value.indexOf('\r') < 0) {
      rows.append(value);
    } else {
      rows.append(
          value
              .replace("\\", "\\\\")
              .replace("\t", "\\t")
              .replace("\n", "\\n")
              .replace("\r", "\\r"));
    }
    rows.append('\t');
    return this;
  }

  CopyBuffer addValues(List<@Nullable String> values) {
    values.forEach(this::addValue);
    return this;
  }

  void endRow() {
    rows.setCharAt(rows.length() - 1, '\n');
  }

  int getLength() {
    return rows.length();
  }

  /** {@code target} is a table, optionally with a list of columns. */
  void copyRows(Connection connection, String target) throws SQLException {
    if (rows.isEmpty()) {
      return;
    }
    byte[] bytes = rows.toString().getBytes(UTF_8);
    CopyIn copy =
        connection.unwrap(PGConnection.class).getCopyAPI().copyIn("COPY " + target + " FROM STDIN");
    copy.writeToCopy(bytes, 0, bytes.length);
    copy.endCopy();
  }
}
