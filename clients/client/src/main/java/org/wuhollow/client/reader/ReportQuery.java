package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.Base64;
import java.util.Map;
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
 */
public record ReportQuery(
    String contract,
    String report,
    Map<String, String> arguments,
    int rowLimit,
    String cursor,
    long minHeight,
    OptionalLong height,
    Duration timeout) {
  public static final int DEFAULT_ROW_LIMIT = 100;

  public ReportQuery {
    arguments = Map.copyOf(arguments);
    if (minHeight < 0 || height.orElse(0) < 0 || !timeout.isPositive()) {
      throw new IllegalArgumentException(
          "minHeight and height must not be negative, and timeout must be positive");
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
        LedgerReader.DEFAULT_TIMEOUT);
  }

  public ReportQuery withRowLimit(int rowLimit) {
    return new ReportQuery(
        contract, report, arguments, rowLimit, cursor, minHeight, height, timeout);
  }

  public ReportQuery withCursor(String cursor) {
    return new ReportQuery(
        contract, report, arguments, rowLimit, cursor, minHeight, height, timeout);
  }

  public ReportQuery withMinHeight(long minHeight) {
    return new ReportQuery(
        contract, report, arguments, rowLimit, cursor, minHeight, height, timeout);
  }

  public ReportQuery withHeight(long height) {
    return new ReportQuery(
        contract, report, arguments, rowLimit, cursor, minHeight, OptionalLong.of(height), timeout);
  }

  public ReportQuery withTimeout(Duration timeout) {
    return new ReportQuery(
        contract, report, arguments, rowLimit, cursor, minHeight, height, timeout);
  }

  ReportRequest toRequest() {
    ReportCall.Builder call = ReportCall.newBuilder().setContract(contract).setReport(report);
    new TreeMap<>(arguments)
        .forEach((name, value) -> call.addArgumentsBuilder().setName(name).setValue(value));
    ReportRequest.Builder request =
        ReportRequest.newBuilder().setCall(call).setRowLimit(rowLimit).setMinHeight(minHeight);
    height.ifPresent(request::setHeight);
    try {
      return request.setCursor(ByteString.copyFrom(Base64.getUrlDecoder().decode(cursor))).build();
    } catch (IllegalArgumentException e) {
      throw new LedgerException(
          ErrorCode.INVALID_REQUEST,
          "cursor is malformed; pass the next_cursor of the previous page unchanged");
    }
  }
}
