package org.wuhollow.cli.command;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.util.Locale;
import org.wuhollow.client.reader.TransactionContent;

/** The JSON form of a transaction. Amounts are strings, since JSON parsers round 64-bit values. */
final class TransactionDocuments {
  private TransactionDocuments() {}

  static ObjectNode putContent(ObjectNode document, TransactionContent content) {
    document
        .put("transaction_id", content.id().toHex())
        .put("organization", content.organization())
        .put("identity", content.identity())
        .put("contract", content.contract())
        .put("function", content.function());
    content.arguments().forEach(document.putObject("arguments")::put);
    if (!content.reference().isEmpty()) {
      document.put("reference", content.reference());
    }
    ArrayNode changes = document.putArray("changes");
    for (TransactionContent.KeyChange change : content.changes()) {
      ObjectNode item =
          changes
              .addObject()
              .put("key", change.key())
              .put("kind", change.kind().name().toLowerCase(Locale.ROOT));
      switch (change.kind()) {
        case WRITE -> item.put("value_base64", change.value().toByteArray());
        case ADD -> item.put("amount", Long.toString(change.amount()));
        case DELETE -> {}
      }
    }
    ArrayNode events = document.putArray("events");
    content
        .events()
        .forEach(
            event ->
                putBytes(events.addObject().put("name", event.name()), "payload", event.payload()));
    if (!content.returnValue().isEmpty()) {
      putBytes(document, "return_value", content.returnValue());
    }
    return document;
  }

  /** Returns one line. The arguments are JSON, so that their text cannot add lines. */
  static String formatCall(TransactionContent content) {
    return "%s (%s) %s.%s %s"
        .formatted(
            content.organization(),
            content.identity(),
            content.contract(),
            content.function(),
            Output.JSON.valueToTree(content.arguments()));
  }

  private static void putBytes(ObjectNode document, String name, ByteString bytes) {
    if (bytes.isValidUtf8()) {
      document.put(name, bytes.toStringUtf8());
    } else {
      document.put(name + "_base64", bytes.toByteArray());
    }
  }
}
