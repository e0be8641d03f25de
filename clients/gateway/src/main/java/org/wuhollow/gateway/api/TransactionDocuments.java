package org.wuhollow.gateway.api;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.common.collect.Lists;
import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Simulation;
import org.wuhollow.client.reader.LedgerReader;
import org.wuhollow.client.reader.OperationContent;
import org.wuhollow.client.reader.RevealedSecrets;
import org.wuhollow.client.reader.TransactionContent;
import org.wuhollow.contract.OrganizationNames;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.gateway.http.Json;

/** The JSON form of a transaction, in the HTTP API and on the command line. */
public final class TransactionDocuments {
  /** Leaves records in base64, for where their exact bytes matter. */
  public static final TransactionDocuments ENCODED =
      new TransactionDocuments(_ -> RecordFormatter.NONE, Integer::toString);

  private final Function<String, RecordFormatter> formatterLookup;
  private final OrganizationNames names;

  private TransactionDocuments(
      Function<String, RecordFormatter> formatterLookup, OrganizationNames names) {
    this.formatterLookup = formatterLookup;
    this.names = names;
  }

  /** Decodes the records of the network's contracts that have a formatter on the class path. */
  public static TransactionDocuments createDecoding(Supplier<NetworkConfiguration> configuration) {
    Map<String, RecordFormatter> formatters = new ConcurrentHashMap<>();
    record FormerMember(int id, long configurationNumber) {}
    Map<FormerMember, String> formerNames = new ConcurrentHashMap<>();
    return new TransactionDocuments(
        contract ->
            configuration.get().findContract(contract) == null
                ? RecordFormatter.NONE
                : formatters.computeIfAbsent(contract, RecordFormatter::load),
        id -> {
          NetworkConfiguration current = configuration.get();
          // A record can hold any ID, and only those of former members may enter the cache.
          boolean isFormerMember =
              current.findOrganization(id) == null
                  && id > 0
                  && id < current.getMessage().getNextOrganizationId();
          return isFormerMember
              ? formerNames.computeIfAbsent(
                  new FormerMember(id, current.getNumber()),
                  _ -> current.getLastOrganizationName(id))
              : current.getOrganizationName(id);
        });
  }

  /** Returns a view of {@code reader} that reveals the secrets of the records that this decodes. */
  public LedgerReader configureReader(LedgerReader reader) {
    return reader.withSecretLocator(this::listSecrets);
  }

  private List<ByteString> listSecrets(String contract, String key, ByteString value) {
    List<ByteString> secrets = new ArrayList<>();
    var _ =
        formatterLookup
            .apply(contract)
            .formatValue(
                key,
                value.toByteArray(),
                names,
                new RecordSecretReader(RevealedSecrets.NONE, secrets::add));
    return secrets;
  }

  public ObjectNode describeContent(TransactionContent content) {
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
    putChanges(json, content.changes(), content.secrets());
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
    if (!operation.isAtomic()) {
      return Json.putResult(json, returnValue);
    }
    ArrayNode items = json.putArray("results");
    operation
        .splitReturnValue(returnValue)
        .forEach(value -> Json.putResult(items.addObject(), value));
    return json;
  }

  ObjectNode describePreview(
      NetworkConfiguration configuration,
      Operation operation,
      Simulation simulation,
      RevealedSecrets secrets) {
    ObjectNode json = Json.createObject().put("height", Long.toString(simulation.height()));
    putChanges(
        json, TransactionContent.listChanges(configuration, simulation.result(), secrets), secrets);
    return putReturnValue(json, operation, simulation.result().returnValue());
  }

  private void putChanges(
      ObjectNode json, List<TransactionContent.KeyChange> changes, RevealedSecrets secrets) {
    ArrayNode items = json.putArray("changes");
    for (TransactionContent.KeyChange change : changes) {
      RecordFormatter formatter = formatterLookup.apply(change.contract());
      ObjectNode item =
          items
              .addObject()
              .put("contract", change.contract())
              .put("key", change.key())
              .put("kind", Json.formatConstant(change.kind()));
      Consumer<String> valueSetter = value -> item.putRawValue("value", new RawValue(value));
      switch (change.kind()) {
        case WRITE -> {
          byte[] value = change.value().toByteArray();
          formatter
              .formatValue(change.key(), value, names, new RecordSecretReader(secrets, _ -> {}))
              .ifPresentOrElse(valueSetter, () -> item.put("value_base64", value));
        }
        case ADD -> {
          Long amount = change.amount();
          item.put("amount", amount == null ? null : amount.toString());
          formatDelta(formatter, change.key(), amount).ifPresent(valueSetter);
        }
        case DELETE -> {}
      }
    }
  }

  /** An unreadable payment still names its account. */
  private Optional<String> formatDelta(
      RecordFormatter formatter, String key, @Nullable Long amount) {
    return amount != null
        ? formatter.formatDelta(key, amount, names)
        : formatter.formatDelta(key, 0, names).map(TransactionDocuments::clearDelta);
  }

  private static String clearDelta(String value) {
    try {
      return Json.MAPPER.readValue(value, ObjectNode.class).putNull("delta").toString();
    } catch (JsonProcessingException e) {
      throw new IllegalStateException("formatDelta returned no JSON object", e);
    }
  }
}
