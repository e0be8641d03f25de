package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.StatePage;
import org.wuhollow.client.reader.StateQuery;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Response;

/** Reads a page of a contract's decoded state. */
final class StateRoute {
  private final LedgerReader reader;
  private final ConcurrencyLimit pageLimit =
      ConcurrencyLimit.createForHeap("state reads", 8, 128 << 20, Duration.ofSeconds(10));

  StateRoute(LedgerReader reader) {
    this.reader = reader;
  }

  Response readState(Request request, Caller caller) {
    Parameters parameters = Parameters.parse(request, "key_prefix", "height", "limit", "cursor");
    StateQuery query =
        StateQuery.of(request.getPathParameter("contract"))
            .withKeyPrefix(parameters.findText("key_prefix").orElse(""))
            .withCursor(parameters.findText("cursor").orElse(""))
            .withRowLimit(
                parameters
                    .findInteger("limit", 1, StateQuery.MAX_ROW_LIMIT)
                    .map(Long::intValue)
                    .orElse(StateQuery.DEFAULT_ROW_LIMIT));
    StateQuery positioned =
        parameters
            .findInteger("height", 0, CallOptions.MAX_HEIGHT)
            .map(query::withHeight)
            .orElse(query);
    return pageLimit.callWithPermit(
        () ->
            Response.ofJson(
                describePage(
                    reader
                        .withIdentity(caller.identity())
                        .readState(positioned.withTimeout(BlockingCalls.getRemainingTimeout())))));
  }

  private static ObjectNode describePage(StatePage page) {
    ObjectNode json =
        Json.createObject()
            .put("height", Long.toString(page.height()))
            .put("event_cursor", page.getEventCursor().toString());
    ArrayNode rows = json.putArray("rows");
    page.rows().forEach(row -> rows.add(TransactionDocuments.describeRow(row)));
    return page.isLast() ? json : json.put("next_cursor", page.nextCursor());
  }
}
