package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import io.javalin.http.Context;
import java.time.Duration;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.client.QueryResult;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.ReportPage;
import org.wuhollow.client.reader.ReportQuery;
import org.wuhollow.client.reader.TransactionContent;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.ConcurrencyLimit;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.RequestBodies;
import org.wuhollow.gateway.metrics.MetricsWindow;

/** Transactions, queries and reports. Each request waits on a virtual thread. */
final class ContractRoutes {
  private static final int MAX_REPORT_ROWS = 1_000;

  private final LedgerClient client;
  private final LedgerReader reader;
  private final LedgerRoutes ledger;
  private final MetricsWindow metrics;
  private final ConcurrencyLimit reportLimit =
      new ConcurrencyLimit("reports", 32, Duration.ofSeconds(5));

  ContractRoutes(
      LedgerClient client, LedgerReader reader, LedgerRoutes ledger, MetricsWindow metrics) {
    this.client = client;
    this.reader = reader;
    this.ledger = ledger;
    this.metrics = metrics;
  }

  ObjectNode submitTransaction(Context context, Caller caller) {
    long startNanos = System.nanoTime();
    if (caller.isReadOnly()) {
      throw new Problem(ProblemCode.FORBIDDEN, "the token is read-only");
    }
    Parameters.parse(context);
    Operation operation =
        Operation.of(
                caller.identity(),
                context.pathParam("contract"),
                context.pathParam("name"),
                RequestBodies.readArguments(context))
            .withReference(CallHeaders.getIdempotencyKey(context))
            .withTimeout(CallHeaders.getTimeout(context, Operation.DEFAULT_TIMEOUT))
            .withMinHeight(CallHeaders.getMinHeight(context));
    Outcome outcome = client.submit(operation).join();
    switch (outcome) {
      case Outcome.Committed _ -> metrics.recordCommit(System.nanoTime() - startNanos);
      case Outcome.AlreadyCommitted _ -> {}
      default -> metrics.recordFailure();
    }
    return describeOutcome(operation, outcome);
  }

  ObjectNode evaluateQuery(Context context, Caller caller) {
    Query query =
        Query.of(
                caller.identity(),
                context.pathParam("contract"),
                context.pathParam("name"),
                Parameters.parseAll(context.queryString()).getAllExcept())
            .withTimeout(CallHeaders.getTimeout(context, Query.DEFAULT_TIMEOUT))
            .withMinHeight(CallHeaders.getMinHeight(context));
    QueryResult result = client.evaluate(query).join();
    return Json.putResult(
        Json.createObject().put("height", Long.toString(result.height())), result.value());
  }

  ObjectNode runReport(Context context, Caller caller) {
    Parameters parameters = Parameters.parseAll(context.queryString());
    ReportQuery query =
        ReportQuery.of(
                context.pathParam("contract"),
                context.pathParam("name"),
                parameters.getAllExcept("limit", "cursor", "height"))
            .withRowLimit(
                parameters
                    .findInteger("limit", 1, MAX_REPORT_ROWS)
                    .map(Long::intValue)
                    .orElse(ReportQuery.DEFAULT_ROW_LIMIT))
            .withCursor(parameters.findText("cursor").orElse(""))
            .withTimeout(CallHeaders.getTimeout(context, LedgerReader.DEFAULT_TIMEOUT));
    // The client's height lets a caller read its own writes, as with a query.
    ReportQuery positioned =
        parameters
            .findInteger("height", 0, CallHeaders.MAX_HEIGHT)
            .map(query::withHeight)
            .orElseGet(
                () ->
                    query.cursor().isEmpty()
                        ? query.withMinHeight(
                            Math.max(CallHeaders.getMinHeight(context), client.getHeight()))
                        : query);
    ReportPage page = reportLimit.callWithPermit(() -> reader.runReport(positioned));
    ObjectNode json = Json.createObject().put("height", Long.toString(page.height()));
    json.set(
        "rows",
        Json.putResult(Json.createObject(), ByteString.copyFromUtf8(page.json()))
            .at("/result/rows"));
    return page.isLast() ? json : json.put("next_cursor", page.nextCursor());
  }

  private ObjectNode describeOutcome(Operation operation, Outcome outcome) {
    return switch (outcome) {
      case Outcome.Committed(Hash id, long height, int index, ByteString returnValue, _) ->
          Json.putResult(
              LedgerDocuments.describePosition(id, height, index).put("replayed", false),
              returnValue);
      case Outcome.AlreadyCommitted earlier -> describeReplay(operation, earlier);
      case Outcome.Rejected(String message, long height, _, _) ->
          throw new Problem(ProblemCode.REJECTED, message).addExtension("height", height);
      case Outcome.Failed(ErrorCode code, String message, _) ->
          throw new Problem(ProblemCode.fromErrorCode(code), message);
      case Outcome.Refused(ErrorCode code, String message, _) ->
          throw new Problem(ProblemCode.fromErrorCode(code), message);
      case Outcome.Unresolved(Hash id, long expiryHeight, String message, _) ->
          throw new Problem(
                  ProblemCode.UNRESOLVED,
                  message
                      + ". It can still commit: ask for its status, or repeat the request with the same Idempotency-Key")
              .addExtension("transaction_id", id.toHex())
              .addExtension("expiry_height", expiryHeight);
    };
  }

  /** The SDK does not compare arguments, and success for another request would lose this one. */
  private ObjectNode describeReplay(Operation operation, Outcome.AlreadyCommitted earlier) {
    TransactionContent content = fetchEarlierContent(earlier);
    if (!content.contract().equals(operation.contract())
        || !content.function().equals(operation.function())
        || !content.arguments().equals(operation.arguments())) {
      throw new Problem(
              ProblemCode.IDEMPOTENCY_KEY_REUSED,
              "Idempotency-Key '%s' belongs to an earlier %s that differs from this request; use a new key"
                  .formatted(operation.reference(), content.function()))
          .addExtension("transaction_id", earlier.transactionId().toHex());
    }
    return Json.putResult(
        LedgerDocuments.describePosition(earlier.transactionId(), earlier.height(), earlier.index())
            .put("replayed", true),
        content.returnValue());
  }

  /** The failure must not suggest that the operation was never applied. */
  private TransactionContent fetchEarlierContent(Outcome.AlreadyCommitted earlier) {
    try {
      return ledger.fetchContent(earlier.height(), earlier.index());
    } catch (Problem | LedgerException e) {
      throw new Problem(
              ProblemCode.UNAVAILABLE,
              "an earlier transaction has committed with this Idempotency-Key, but it cannot be"
                  + " compared with this request now: "
                  + e.getMessage())
          .addExtension("transaction_id", earlier.transactionId().toHex())
          .addExtension("height", earlier.height());
    }
  }
}
