package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Simulation;
import org.wuhollow.client.reader.OperationContent;
import org.wuhollow.client.reader.StatePage;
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
            .put("identity", content.identity());
    putCall(
        json,
        content.contract(),
        content.function(),
        content.arguments(),
        content.secretArguments());
    if (content.operations().size() > 1) {
      ArrayNode items = json.putArray("operations");
      content.operations().forEach(operation -> describeOperation(operation, items.addObject()));
    }
    if (!content.reference().isEmpty()) {
      json.put("reference", content.reference());
    }
    putChanges(json, content.changes());
    // A tree of all events could take a hundred times the size of the transaction.
    json.putPOJO(
        "events",
        Lists.transform(
            content.events(),
            event ->
                Json.putResult(
                    Json.createObject().put("contract", event.contract()).put("name", event.name()),
                    event.payload())));
    return content.contract().isEmpty() ? json : Json.putResult(json, content.returnValue());
  }

  private static void describeOperation(OperationContent operation, ObjectNode json) {
    putCall(
        json,
        operation.contract(),
        operation.function(),
        operation.arguments(),
        operation.secretArguments());
    Json.putResult(
        json.put(operation.isNested() ? "called_by" : "index", operation.operationIndex()),
        operation.returnValue());
  }

  private static void putCall(
      ObjectNode json,
      String contract,
      String function,
      Map<String, @Nullable String> arguments,
      List<String> secretArguments) {
    arguments.forEach(
        json.put("contract", contract).put("function", function).putObject("arguments")::put);
    if (!secretArguments.isEmpty()) {
      secretArguments.forEach(json.putArray("secret_arguments")::add);
    }
  }

  /** Adds {@code result}, or for an atomic operation {@code results}, with one object per part. */
  public static ObjectNode putReturnValue(
      ObjectNode json, Operation operation, ByteString returnValue) {
    return operation.isAtomic()
        ? putResults(json, operation.splitReturnValue(returnValue))
        : Json.putResult(json, returnValue);
  }

  static ObjectNode putResults(ObjectNode json, List<ByteString> returnValues) {
    ArrayNode items = json.putArray("results");
    returnValues.forEach(value -> Json.putResult(items.addObject(), value));
    return json;
  }

  static ObjectNode describePreview(
      Operation operation, Simulation simulation, List<TransactionContent.KeyChange> changes) {
    ObjectNode json = Json.createObject().put("height", Long.toString(simulation.height()));
    putChanges(json, changes);
    return putReturnValue(json, operation, simulation.result().returnValue());
  }

  /** Describes a record of the state, like the change that would write it. */
  public static ObjectNode describeRow(StatePage.Row row) {
    return putValue(Json.createObject().put("key", row.key()), row.record(), row.value());
  }

  private static void putChanges(ObjectNode json, List<TransactionContent.KeyChange> changes) {
    ArrayNode items = json.putArray("changes");
    for (TransactionContent.KeyChange change : changes) {
      ObjectNode item =
          items
              .addObject()
              .put("contract", change.contract())
              .put("key", change.key())
              .put("kind", Json.formatConstant(change.kind()));
      if (change.kind() == TransactionContent.KeyChange.Kind.ADD) {
        Long amount = change.amount();
        item.put("amount", amount == null ? null : amount.toString());
      }
      if (change.kind() == TransactionContent.KeyChange.Kind.WRITE || change.record() != null) {
        putValue(item, change.record(), change.value());
      }
    }
  }

  private static ObjectNode putValue(ObjectNode json, @Nullable String record, ByteString value) {
    return record == null
        ? json.put("value_base64", value.toByteArray())
        : json.putRawValue("value", new RawValue(record));
  }
}
