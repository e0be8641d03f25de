package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.Objects;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReportPage;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Response;

/** Runs a page of a contract's report. */
final class ReportRoute {
  private static final int MAX_REPORT_ROWS = 1_000;

  private final LedgerClient client;
  private final LedgerReader reader;
  private final ConcurrencyLimit reportLimit =
      ConcurrencyLimit.createForHeap("reports", 32, 32 << 20, Duration.ofSeconds(5));

  ReportRoute(LedgerClient client, LedgerReader reader) {
    this.client = client;
    this.reader = reader;
  }

  Response runReport(Request request, Caller caller) {
    Parameters parameters = Parameters.parseAll(request.getQuery());
    ReportQuery query =
        ReportQuery.of(
                request.getPathParameter("contract"),
                request.getPathParameter("name"),
                parameters.getAllExcept("limit", "cursor", "height", "at"))
            .withRowLimit(
                parameters
                    .findInteger("limit", 1, MAX_REPORT_ROWS)
                    .map(Long::intValue)
                    .orElse(ReportQuery.DEFAULT_ROW_LIMIT))
            .withCursor(parameters.findText("cursor").orElse(""));
    // The client's height lets a caller read its own writes, as with a query.
    ReportQuery positioned =
        parameters
            .findInteger("height", 0, CallOptions.MAX_HEIGHT)
            .map(query::withHeight)
            .orElseGet(
                () -> query.cursor().isEmpty() ? query.withMinHeight(client.getHeight()) : query);
    ReportQuery timed =
        parameters.findText("at").map(text -> applyTime(positioned, text)).orElse(positioned);
    return reportLimit.callWithPermit(
        () ->
            Response.ofJson(
                describePage(
                    reader
                        .withIdentity(caller.identity())
                        .runReport(timed.withTimeout(BlockingCalls.getRemainingTimeout())))));
  }

  private static ReportQuery applyTime(ReportQuery query, String text) {
    try {
      return query.withTime(ReportQuery.parseTime("at", text));
    } catch (IllegalArgumentException e) {
      throw Problem.ofInvalidRequest(Objects.requireNonNull(e.getMessage()));
    }
  }

  private static ObjectNode describePage(ReportPage page) {
    ObjectNode json = Json.extractMembers(page.json()).put("height", Long.toString(page.height()));
    return page.isLast() ? json : json.put("next_cursor", page.nextCursor());
  }
}
