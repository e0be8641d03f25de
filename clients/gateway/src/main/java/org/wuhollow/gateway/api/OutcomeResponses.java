package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.util.function.BiFunction;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.OperationResults;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Response;

/** The responses for the outcome of an Idempotency-Key. Only a settled one says "never applied". */
final class OutcomeResponses {
  private OutcomeResponses() {}

  static Response describeOutcome(String key, Outcome outcome) {
    return describeOutcome(key, outcome, (json, value) -> putReturnValue(json, outcome, value));
  }

  static Response describeOutcome(Operation operation, Outcome outcome) {
    return describeOutcome(
        operation.reference(),
        outcome,
        (json, value) -> TransactionDocuments.putReturnValue(json, operation, value));
  }

  private static Response describeOutcome(
      String key, Outcome outcome, BiFunction<ObjectNode, ByteString, ObjectNode> resultWriter) {
    ObjectNode json =
        Json.createObject()
            .put("idempotency_key", key)
            .put("attempts", outcome.orderedAttemptCount());
    return switch (outcome) {
      case Outcome.Committed(Hash id, long height, int index, ByteString returnValue, _) ->
          describeSuccess(
              resultWriter.apply(
                  putCommit(json.put("replayed", false), id, height, index), returnValue));
      case Outcome.AlreadyCommitted(
              Hash id,
              long height,
              int index,
              ByteString returnValue,
              _,
              _) ->
          describeSuccess(
              resultWriter.apply(
                  putCommit(json.put("replayed", true), id, height, index), returnValue));
      case Outcome.Rejected(String message, long height, boolean isCancellation, _) ->
          describeProblem(
              new Problem(isCancellation ? ProblemCode.CANCELLED : ProblemCode.REJECTED, message)
                  .addExtension("height", height),
              putOperationIndex(json, message).put("settled", true));
      case Outcome.Failed(ErrorCode code, String message, _) ->
          describeProblem(
              new Problem(ProblemCode.fromErrorCode(code), message),
              putOperationIndex(json, message).put("settled", false));
      case Outcome.Unsettled unsettled ->
          describeProblem(
              createUnsettledProblem(unsettled),
              putOperationIndex(json, unsettled.message()).put("settled", false));
    };
  }

  /** An earlier request under the key can still commit, so this settles nothing. */
  static Response describeChangedEffects(String key) {
    return describeProblem(
        new Problem(
            ProblemCode.EFFECTS_CHANGED,
            "not settled: the transaction would not have the effects of Preview-Digest, so this request submitted nothing"),
        Json.createObject().put("idempotency_key", key).put("settled", false));
  }

  static Response describeCancellation(String key, Outcome outcome) {
    ObjectNode json = Json.createObject().put("idempotency_key", key);
    return switch (outcome) {
      case Outcome.AlreadyCommitted(
              Hash id,
              long height,
              int index,
              ByteString returnValue,
              _,
              _) ->
          describeSuccess(
              putReturnValue(
                  putCommit(json.put("outcome", "committed"), id, height, index),
                  outcome,
                  returnValue));
      case Outcome.Rejected(String message, long height, boolean isCancellation, _) ->
          describeSuccess(
              json.put("outcome", isCancellation ? "cancelled" : "rejected")
                  .put("height", Long.toString(height))
                  .put("detail", message));
      case Outcome.Committed _ ->
          throw new IllegalStateException(
              "the cancellation of key " + key + " ended as " + outcome);
      case Outcome.Failed _, Outcome.Unsettled _ -> describeOutcome(key, outcome);
    };
  }

  /** A look-up or a cancellation has no operation that tells how to split the value. */
  private static ObjectNode putReturnValue(ObjectNode json, Outcome outcome, ByteString value) {
    return outcome instanceof Outcome.AlreadyCommitted commit && commit.atomicOperationCount() > 0
        ? TransactionDocuments.putResults(
            json, OperationResults.splitReturnValue(value, commit.atomicOperationCount()))
        : Json.putResult(json, value);
  }

  private static Response describeSuccess(ObjectNode json) {
    return Response.ofJson(json).withSummaryOf(json);
  }

  private static ObjectNode putCommit(ObjectNode json, Hash transactionId, long height, int index) {
    return json.put("transaction_id", transactionId.toHex())
        .put("height", Long.toString(height))
        .put("index", index);
  }

  private static ObjectNode putOperationIndex(ObjectNode json, String message) {
    OperationResults.findOperationIndex(message)
        .ifPresent(index -> json.put("operation_index", index));
    return json;
  }

  private static Problem createUnsettledProblem(Outcome.Unsettled outcome) {
    if (outcome instanceof Outcome.Refused refused && refused.findApprovalId().isPresent()) {
      return new Problem(
              ProblemCode.APPROVAL_REQUIRED, "not settled: the operation " + refused.message())
          .addExtension("approval_id", refused.findApprovalId().orElseThrow());
    }
    if (outcome.code() == ErrorCode.EFFECTS_CHANGED) {
      return new Problem(ProblemCode.EFFECTS_CHANGED, "not settled: " + outcome.message());
    }
    Problem problem =
        new Problem(
            ProblemCode.fromErrorCode(outcome.code()),
            "not settled: repeat the request with the same Idempotency-Key. Cause: "
                + outcome.message());
    return outcome instanceof Outcome.Unresolved unresolved
        ? problem
            .addExtension("transaction_id", unresolved.transactionId().toHex())
            .addExtension("expiry_height", unresolved.expiryHeight())
            .addExtension("handle", unresolved.createHandle().toString())
        : problem;
  }

  private static Response describeProblem(Problem problem, ObjectNode members) {
    return problem.toResponse(problem.toJson().setAll(members));
  }
}
