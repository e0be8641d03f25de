package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.util.Locale;
import org.wuhollow.client.Outcome;
import org.wuhollow.core.crypto.Hash;

/** Prints how an operation ended. */
final class OutcomePrinter {
  private OutcomePrinter() {}

  /** Returns the exit code for {@code outcome}. */
  static int printOutcome(Output output, Outcome outcome) throws IOException {
    return switch (outcome) {
      case Outcome.Committed(var id, long height, int index, var returnValue, _) -> {
        String value = returnValue.toStringUtf8();
        output.printResult(
            describeCommit("committed", id, height, index).put("return_value", value),
            String.format(
                Locale.ROOT,
                "Committed %s at height %d, index %d%s",
                id,
                height,
                index,
                value.isEmpty() ? "" : System.lineSeparator() + value));
        yield ExitCodes.SUCCESS;
      }
      case Outcome.AlreadyCommitted(var id, long height, int index, _, _) -> {
        output.printResult(
            describeCommit("already_committed", id, height, index),
            String.format(
                Locale.ROOT,
                "Already committed under this reference: %s at height %d, index %d",
                id,
                height,
                index));
        yield ExitCodes.SUCCESS;
      }
      case Outcome.Rejected(var message, long height, _, _) ->
          printFailure(output, createDocument("rejected").put("height", height), message);
      case Outcome.Failed(var code, var message, _) ->
          printFailure(output, createDocument("failed").put("code", code.name()), message);
      case Outcome.Refused(var code, var message, _) ->
          printFailure(output, createDocument("refused").put("code", code.name()), message);
      case Outcome.Unresolved(var id, long expiryHeight, var message, _) -> {
        printFailure(
            output,
            createDocument("unresolved")
                .put("transaction_id", id.toHex())
                .put("expiry_height", expiryHeight),
            String.format(
                Locale.ROOT,
                "%s. It can still commit; check with 'wuhollow status %s --expiry-height %d'",
                message,
                id,
                expiryHeight));
        yield ExitCodes.UNRESOLVED;
      }
    };
  }

  private static ObjectNode createDocument(String status) {
    return Output.JSON.createObjectNode().put("status", status);
  }

  private static ObjectNode describeCommit(String status, Hash id, long height, int index) {
    return createDocument(status)
        .put("transaction_id", id.toHex())
        .put("height", height)
        .put("index", index);
  }

  private static int printFailure(Output output, ObjectNode document, String message)
      throws IOException {
    output.printResult(document.put("message", message), "");
    output.printProgress("error: " + document.path("status").asText() + ": " + message);
    return ExitCodes.FAILURE;
  }
}
