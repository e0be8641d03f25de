package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import org.wuhollow.client.reader.TransactionContent;
import org.wuhollow.gateway.http.Json;

/** The JSON form of a transaction, in the HTTP API and on the command line. */
public final class TransactionDocuments {
  private TransactionDocuments() {}

  public static ObjectNode describeContent(TransactionContent content) {
    ObjectNode json =
        Json.createObject()
            .put("transaction_id", content.id().toHex())
            .put("organization", content.organization())
            .put("identity", content.identity())
            .put("contract", content.contract())
            .put("function", content.function());
    content.arguments().forEach(json.putObject("arguments")::put);
    if (!content.reference().isEmpty()) {
      json.put("reference", content.reference());
    }
    ArrayNode changes = json.putArray("changes");
    for (TransactionContent.KeyChange change : content.changes()) {
      ObjectNode item =
          changes
              .addObject()
              .put("key", change.key())
              .put("kind", Json.formatConstant(change.kind()));
      switch (change.kind()) {
        case WRITE -> item.put("value_base64", change.value().toByteArray());
        case ADD -> item.put("amount", Long.toString(change.amount()));
        case DELETE -> {}
      }
    }
    ArrayNode events = json.putArray("events");
    content
        .events()
        .forEach(
            event -> Json.putResult(events.addObject().put("name", event.name()), event.payload()));
    return Json.putResult(json, content.returnValue());
  }
}
