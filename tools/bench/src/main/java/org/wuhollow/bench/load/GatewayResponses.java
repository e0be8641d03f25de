package org.wuhollow.bench.load;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import org.wuhollow.bench.history.CallHistory;
import org.wuhollow.protocol.HistoryEvent.Result;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;

/** Translates what a gateway's response claims into a result of the history. */
final class GatewayResponses {
  private GatewayResponses() {}

  static Result.Builder describeAnswer(int status, JsonNode body) {
    if (status == 200) {
      return createResult(Kind.ANSWERED, body)
          .setValue(ByteString.copyFromUtf8(body.path("result").toString()));
    }
    return createResult(
        body.path("code").asText().equals("rejected") ? Kind.REJECTED : Kind.FAILED, body);
  }

  /** The response is that to a transaction or to a cancellation. */
  static Result.Builder describeOutcome(int status, JsonNode body) {
    String verdict =
        status == 200 ? body.path("outcome").asText("committed") : body.path("code").asText();
    Kind kind =
        switch (verdict) {
          case "committed" ->
              body.path("replayed").asBoolean(true) ? Kind.ALREADY_COMMITTED : Kind.COMMITTED;
          case "rejected" -> Kind.REJECTED;
          case "cancelled" -> Kind.CANCELLED;
          case "idempotency_key_reused" -> Kind.REFERENCE_REUSED;
          case String _ when body.path("settled").asBoolean() -> Kind.REJECTED;
          case "unresolved", "internal_error", "" -> Kind.UNRESOLVED;
          default -> Kind.FAILED;
        };
    return createResult(kind, body)
        .setTransactionId(ByteString.fromHex(body.path("transaction_id").asText()))
        .setIndex(body.path("index").asInt());
  }

  private static Result.Builder createResult(Kind kind, JsonNode body) {
    return CallHistory.createResult(kind, body.path("detail").asText())
        .setHeight(body.path("height").asLong());
  }
}
