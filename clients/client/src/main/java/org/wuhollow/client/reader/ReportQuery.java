package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.time.Instant;
import java.time.format.DateTimeParseException;
import java.util.Base64;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.protocol.ReportCall;
import org.wuhollow.protocol.ReportRequest;

/**
 * One page of a contract's report.
 *
 * @param cursor empty for the first page, and otherwise the previous page's {@code nextCursor}
 * @param height the exact height to read at; empty for the peer's current height
 * @param time instead of {@code height}: reads after the last block up to this time
 */
public record ReportQuery(
    String contract,
    String report,
    Map<String, String> arguments,
    int rowLimit,
    String cursor,
    long minHeight,
    OptionalLong height,
    Duration timeout,
    Optional<Instant> time) {
  public static final int DEFAULT_ROW_LIMIT = 100;

  public ReportQuery {
    arguments = Map.copyOf(arguments);
    if (minHeight < 0 || height.orElse(0) < 0 || !timeout.isPositive()) {
      throw new IllegalArgumentException(
          "minHeight and height must not be negative, and timeout must be positive");
    }
    if (time.isPresent() && height.isPresent()) {
      throw new IllegalArgumentException("a report has either a height or a time, not both");
    }
    if (time.filter(
            instant ->
                instant.isBefore(Instant.EPOCH)
                    || instant.isAfter(Instant.ofEpochMilli(Long.MAX_VALUE)))
        .isPresent()) {
      throw new IllegalArgumentException(
          "the report's time " + time.get() + " must be from 1970 to now");
    }
  }

  public static ReportQuery of(String contract, String report, Map<String, String> arguments) {
    return new ReportQuery(
        contract,
        report,
        arguments,
        DEFAULT_ROW_LIMIT,
        "",
        0,
        OptionalLong.empty(),
        LedgerReader.DEFAULT_TIMEOUT,
        Optional.empty());
  }

  /** Parses RFC 3339 text. The {@link IllegalArgumentException} for other text has {@code name}. */
  public static Instant parseTime(String name, String text) {
    try {
      return Instant.parse(text);
    } catch (DateTimeParseException e) {
      throw new IllegalArgumentException(
          name
              + " is '"
              + text
              + "', but must be a time such as 2030-11-30T17:00:00-06:00 or 2030-11-30T23:00:00Z",
          e);
    }
  }

  public ReportQuery withRowLimit(int rowLimit) {
    return new ReportQuery(
        contract, report, arguments, rowLimit, cursor, minHeight, height, timeout, time);
  }

  public ReportQuery withCursor(String cursor) {
    return new ReportQuery(
        contract, report, arguments, rowLimit, cursor, minHeight, height, timeout, time);
  }

  public ReportQuery withMinHeight(long minHeight) {
    return new ReportQuery(
        contract, report, arguments, rowLimit, cursor, minHeight, height, timeout, time);
  }

  public ReportQuery withHeight(long height) {
    return new ReportQuery(
        contract,
        report,
        arguments,
        rowLimit,
        cursor,
        minHeight,
        OptionalLong.of(height),
        timeout,
        time);
  }

  /** The report also takes {@code time} as the present, such as for "today" and for expiry. */
  public ReportQuery withTime(Instant time) {
    return new ReportQuery(
        contract,
        report,
        arguments,
        rowLimit,
        cursor,
        minHeight,
        height,
        timeout,
        Optional.of(time));
  }

  public ReportQuery withTimeout(Duration timeout) {
    return new ReportQuery(
        contract, report, arguments, rowLimit, cursor, minHeight, height, timeout, time);
  }

  ReportRequest toRequest() {
    ReportCall.Builder call = ReportCall.newBuilder().setContract(contract).setReport(report);
    new TreeMap<>(arguments)
        .forEach((name, value) -> call.addArgumentsBuilder().setName(name).setValue(value));
    ReportRequest.Builder request =
        ReportRequest.newBuilder().setCall(call).setRowLimit(rowLimit).setMinHeight(minHeight);
    height.ifPresent(request::setHeight);
    time.map(Instant::toEpochMilli).ifPresent(request::setAsOfMs);
    try {
      return request.setCursor(ByteString.copyFrom(Base64.getUrlDecoder().decode(cursor))).build();
    } catch (IllegalArgumentException e) {
      throw new LedgerException(
          ErrorCode.INVALID_REQUEST,
          "cursor is malformed; pass the next_cursor of the previous page unchanged");
    }
  }
}
