package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.time.Instant;
import java.util.stream.Collectors;
import org.wuhollow.client.reader.LedgerEvent;
import org.wuhollow.client.reader.TransactionContent;
import org.wuhollow.gateway.api.TransactionDocuments;
import org.wuhollow.gateway.http.Json;

/** Formats a transaction as one line, whatever bytes its creator and its endorsers chose. */
final class TransactionText {
  private TransactionText() {}

  static String formatCall(TransactionContent content) {
    String calls =
        content.operations().stream()
            .filter(operation -> !operation.isNested())
            .map(
                operation ->
                    "%s.%s %s"
                        .formatted(
                            operation.contract(),
                            operation.function(),
                            Output.JSON.valueToTree(operation.arguments())))
            .collect(Collectors.joining("; "));
    return ControlCharacters.escapeLine(
        "%s (%s) %s".formatted(content.organization(), content.identity(), calls));
  }

  static String formatEvent(LedgerEvent event) {
    return event.cursor()
        + " "
        + Instant.ofEpochMilli(event.timeMs())
        + " "
        + formatCall(event.content());
  }

  static String formatJsonEvent(LedgerEvent event) {
    ObjectNode document =
        Output.JSON
            .createObjectNode()
            .put("cursor", event.cursor().toString())
            .put("height", event.cursor().height())
            .put("index", event.cursor().index())
            .put("time", Instant.ofEpochMilli(event.timeMs()).toString());
    document.setAll(TransactionDocuments.describeContent(event.content()));
    return formatJsonLine(document);
  }

  static String formatJsonLine(ObjectNode document) {
    return ControlCharacters.escapeLine(
        Json.toSingleLine(ByteString.copyFromUtf8(document.toString())).toStringUtf8());
  }
}
