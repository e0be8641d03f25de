package org.wuhollow.gateway.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.RequestBodies;
import org.wuhollow.gateway.http.SubmissionListener;

/** One call of a batch request. */
record BatchItem(
    String contract,
    String function,
    boolean isQuery,
    Map<String, String> arguments,
    @Nullable String idempotencyKey,
    @Nullable String minHeight,
    @Nullable String token) {
  static final int MAX_ITEM_COUNT = 1_000;
  static final int MAX_BATCH_BYTES = 4 << 20;
  private static final List<String> TEXT_FIELDS =
      List.of("contract", "transaction", "query", "idempotency_key", "min_height", "token");

  /** Throws {@link Problem} unless every item has the documented structure. */
  static List<BatchItem> parseBatch(byte[] body) {
    return RequestBodies.parseBody(body, BatchItem::readItems);
  }

  private static List<BatchItem> readItems(JsonParser parser) throws IOException {
    List<BatchItem> items = new ArrayList<>();
    boolean isArray = parser.isExpectedStartArrayToken();
    while (isArray && parser.nextToken() != JsonToken.END_ARRAY) {
      if (items.size() == MAX_ITEM_COUNT) {
        throw new Problem(ProblemCode.TOO_LARGE, "the batch has over " + MAX_ITEM_COUNT + " items");
      }
      try {
        items.add(readItem(parser));
      } catch (Problem e) {
        throw Problem.ofInvalidRequest("item " + items.size() + ": " + e.getMessage());
      }
    }
    if (items.isEmpty()) {
      throw Problem.ofInvalidRequest("the body must be a JSON array of at least one item");
    }
    return items;
  }

  private static BatchItem readItem(JsonParser parser) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw Problem.ofInvalidRequest("it must be a JSON object");
    }
    Map<String, String> fields = new HashMap<>();
    Map<String, String> arguments = null;
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (name.equals("arguments") ? arguments != null : fields.containsKey(name)) {
        throw RequestBodies.createDuplicateProblem(name);
      } else if (name.equals("arguments")) {
        parser.nextToken();
        arguments = RequestBodies.readArguments(parser);
      } else if (TEXT_FIELDS.contains(name)) {
        fields.put(name, RequestBodies.readText(parser, name));
      } else {
        throw Problem.ofInvalidRequest(
            "unknown field '" + name + "'; the fields are arguments and " + TEXT_FIELDS);
      }
    }
    String contract = fields.get("contract");
    boolean isQuery = fields.containsKey("query");
    String function = fields.get(isQuery ? "query" : "transaction");
    if (contract == null || function == null) {
      throw Problem.ofInvalidRequest("it needs 'contract', and 'transaction' or 'query'");
    }
    if (isQuery && (fields.containsKey("transaction") || fields.containsKey("idempotency_key"))) {
      throw Problem.ofInvalidRequest("a query takes neither 'transaction' nor 'idempotency_key'");
    }
    var item =
        new BatchItem(
            contract,
            function,
            isQuery,
            arguments == null ? Map.of() : arguments,
            fields.get("idempotency_key"),
            fields.get("min_height"),
            fields.get("token"));
    // A malformed option must refuse the batch before any item starts.
    var _ =
        new CallOptions(null, 0, null, null, SubmissionListener.NONE, () -> Duration.ZERO)
            .applyItem(item, SubmissionListener.NONE);
    return item;
  }
}
