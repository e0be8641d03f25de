package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.util.concurrent.CompletionException;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.OperationResults;

/** Prints how an operation ended. Each method returns the exit code. */
final class OutcomePrinter {
  private final Output output;
  private final String reference;
  private final @Nullable Operation atomicOperation;

  /** The reference is empty for an operation without one. */
  OutcomePrinter(Output output, String reference) {
    this.output = output;
    this.reference = reference;
    atomicOperation = null;
  }

  OutcomePrinter(Output output, Operation operation) {
    this.output = output;
    reference = operation.reference();
    atomicOperation = operation.isAtomic() ? operation : null;
  }

  int printOutcome(Outcome outcome) throws IOException {
    return switch (outcome) {
      case Outcome.Committed(var id, long height, int index, var value, _) ->
          printCommit("Committed", describeCommit("committed", id, height, index), value);
      case Outcome.AlreadyCommitted(var id, long height, int index, var value, _, _) ->
          printCommit(
              "Already committed under this reference:",
              describeCommit("already_committed", id, height, index),
              value);
      case Outcome.Rejected rejected -> {
        printFailure(describeRejection(rejected), rejected.message());
        yield ExitCodes.FAILURE;
      }
      case Outcome.Failed(var code, var message, _) -> {
        printFailure(createDocument("failed").put("code", code.name()), message);
        yield ExitCodes.INVALID_REQUEST;
      }
      case Outcome.Refused refused when refused.findApprovalId().isPresent() -> {
        String id = refused.findApprovalId().orElseThrow();
        printFailure(
            createDocument("awaiting_approval")
                .put("code", refused.code().name())
                .put("approval_id", id),
            refused.message()
                + ". Not settled: another identity runs 'wuhollow approval approve "
                + id
                + "'");
        yield ExitCodes.UNSETTLED;
      }
      case Outcome.Refused refused ->
          printUnsettled(createDocument("refused"), refused, "repeat the command");
      case Outcome.Unresolved unresolved ->
          printUnsettled(
              createDocument("unresolved")
                  .put("transaction_id", unresolved.transactionId().toHex())
                  .put("expiry_height", unresolved.expiryHeight())
                  .put("handle", unresolved.createHandle().toString()),
              unresolved,
              "check with 'wuhollow status " + unresolved.createHandle() + "'");
    };
  }

  /** Prints a failure of a read that the command needs before it can state an outcome. */
  int printFailedRead(RuntimeException failure) throws IOException {
    Throwable cause = failure instanceof CompletionException ? failure.getCause() : failure;
    if (!(cause instanceof LedgerException error)) {
      throw failure;
    }
    String message = String.valueOf(error.getMessage());
    return printOutcome(
        ExitCodes.isTransient(error)
            ? new Outcome.Refused(error.getCode(), message, 0)
            : new Outcome.Failed(error.getCode(), message, 0));
  }

  /** A cancellation succeeds if the operation is never applied, whatever settled that. */
  int printCancellation(Outcome outcome) throws IOException {
    if (outcome instanceof Outcome.Rejected rejected) {
      output.printResult(
          describeRejection(rejected).put("message", rejected.message()),
          "Never applied: " + ControlCharacters.escapeLine(rejected.message()));
      return ExitCodes.SUCCESS;
    }
    int exitCode = printOutcome(outcome);
    if (outcome instanceof Outcome.Settled) {
      output.printProgress("error: the operation has committed, and cannot be cancelled");
      return ExitCodes.FAILURE;
    }
    return exitCode;
  }

  private ObjectNode createDocument(String status) {
    ObjectNode document = Output.JSON.createObjectNode().put("status", status);
    return reference.isEmpty() ? document : document.put("reference", reference);
  }

  private ObjectNode describeCommit(String status, Hash id, long height, int index) {
    return createDocument(status)
        .put("transaction_id", id.toHex())
        .put("height", height)
        .put("index", index);
  }

  private ObjectNode describeRejection(Outcome.Rejected rejected) {
    return createDocument(rejected.isCancellation() ? "cancelled" : "rejected")
        .put("height", rejected.height());
  }

  private int printCommit(String prefix, ObjectNode document, ByteString returnValue)
      throws IOException {
    var text = new StringBuilder();
    if (atomicOperation == null) {
      putReturnValue(document, returnValue, "", text);
    } else {
      ArrayNode results = document.putArray("results");
      for (ByteString value : atomicOperation.splitReturnValue(returnValue)) {
        String label = "operations[" + results.size() + "]: ";
        putReturnValue(results.addObject(), value, label, text);
      }
    }
    output.printResult(
        document,
        "%s %s at height %s, index %s%s"
            .formatted(
                prefix,
                document.path("transaction_id").asText(),
                document.path("height"),
                document.path("index"),
                text));
    return ExitCodes.SUCCESS;
  }

  private static void putReturnValue(
      ObjectNode document, ByteString value, String label, StringBuilder text) {
    if (!value.isValidUtf8()) {
      document.put("return_value_base64", value.toByteArray());
    }
    document.put("return_value", value.toStringUtf8());
    if (!value.isEmpty()) {
      text.append(System.lineSeparator()).append(label).append(value.toStringUtf8());
    }
  }

  private int printUnsettled(
      ObjectNode document, Outcome.Unsettled outcome, String remedyWithoutReference)
      throws IOException {
    String remedy =
        reference.isEmpty()
            ? remedyWithoutReference
            : "repeat with the same reference (--reference %s), or run 'wuhollow cancel' with it"
                .formatted(reference);
    printFailure(
        document.put("code", outcome.code().name()),
        outcome.message() + ". Not settled: " + remedy);
    return ExitCodes.UNSETTLED;
  }

  private void printFailure(ObjectNode document, String message) throws IOException {
    OperationResults.findOperationIndex(message)
        .ifPresent(index -> document.put("operation_index", index));
    output.printResult(document.put("message", message), "");
    output.printProgress(
        "error: "
            + document.path("status").asText()
            + ": "
            + ControlCharacters.escapeLine(message));
  }
}
