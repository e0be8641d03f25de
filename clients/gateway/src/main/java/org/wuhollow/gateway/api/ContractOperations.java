package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.util.stream.Stream;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.protocol.ContractDefinition;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * The OpenAPI operations of one contract. Its definition in the ledger gives the functions and
 * parameters; its optional annotations add descriptions, types and reports
 * (docs/reference/gateway.md).
 */
final class ContractOperations {
  private final ContractDefinition contract;
  private final JsonNode annotations;

  ContractOperations(ContractDefinition contract, JsonNode annotations) {
    this.contract = contract;
    this.annotations = annotations;
  }

  void addOperations(ObjectNode document) {
    ObjectNode schemas = document.withObject("/components/schemas");
    for (var schema : annotations.withObjectProperty("schemas").properties()) {
      if (schemas.putIfAbsent(schema.getKey(), schema.getValue()) != null) {
        throw new IllegalArgumentException(
            "the schema name " + schema.getKey() + " is already used");
      }
    }
    for (FunctionDefinition function : contract.getFunctionsList()) {
      JsonNode annotation = annotations.path("functions").path(function.getName());
      if (function.getIsQuery()) {
        addQuery(document, function, annotation);
      } else {
        addTransaction(document, function, annotation);
      }
    }
    annotations
        .path("reports")
        .forEachEntry((name, annotation) -> addReport(document, name, annotation));
  }

  private void addTransaction(
      ObjectNode document, FunctionDefinition function, JsonNode annotation) {
    ObjectNode operation =
        addOperation(document, "post", "transactions", function.getName(), annotation);
    addSharedParameters(operation, "IdempotencyKey", "PreviewDigest");
    ObjectNode body =
        putJsonSchema(operation.putObject("requestBody").put("required", true))
            .put("type", "object")
            .put("additionalProperties", false);
    ObjectNode properties = body.putObject("properties");
    function
        .getParameterNamesList()
        .forEach(name -> properties.set(name, createParameterSchema(name, annotation)));
    for (int index : function.getSecretParametersList()) {
      properties.withObjectProperty(function.getParameterNames(index)).put("x-secret", true);
    }
    function.getParameterNamesList().stream()
        .filter(name -> isRequired(name, annotation))
        .forEach(body.putArray("required")::add);
    ObjectNode response = putResponse(operation, "Commit");
    if (annotation.has("result")) {
      // Whether a transaction returns a value can depend on its arguments.
      response
          .withArrayProperty("allOf")
          .addObject()
          .put("type", "object")
          .putObject("properties")
          .set("result", annotation.get("result"));
    }
  }

  private void addQuery(ObjectNode document, FunctionDefinition function, JsonNode annotation) {
    ObjectNode operation = addOperation(document, "get", "queries", function.getName(), annotation);
    function
        .getParameterNamesList()
        .forEach(name -> addQueryParameter(operation, name, annotation));
    ObjectNode response = putResponse(operation, "QueryAnswer");
    if (annotation.has("result")) {
      putRequiredProperty(response, "result", annotation.get("result"));
    }
  }

  private void addReport(ObjectNode document, String name, JsonNode annotation) {
    ObjectNode operation = addOperation(document, "get", "reports", name, annotation);
    addSharedParameters(operation, "ReportLimit", "ReportCursor", "ReportHeight", "ReportTime");
    Stream.of("required", "optional")
        .flatMap(kind -> annotation.path(kind).valueStream())
        .forEach(parameter -> addQueryParameter(operation, parameter.asText(), annotation));
    ObjectNode response = putResponse(operation, "ReportPage");
    if (annotation.has("page")) {
      response.withArrayProperty("allOf").add(annotation.get("page"));
    }
    putRequiredProperty(
        response,
        "rows",
        Json.createObject().put("type", "array").set("items", annotation.get("row")));
  }

  private ObjectNode addOperation(
      ObjectNode document, String method, String kind, String name, JsonNode annotation) {
    ObjectNode operation =
        document
            .withObjectProperty("paths")
            .putObject("/v1/contracts/%s/%s/%s".formatted(contract.getName(), kind, name))
            .putObject(method)
            .put(
                "operationId",
                contract.getName() + (kind.equals("reports") ? "_report_" : "_") + name)
            .put("summary", annotation.path("summary").asText(name));
    operation.putArray("tags").add(contract.getName());
    if (annotation.has("role")) {
      operation.set("x-role", annotation.get("role"));
    }
    addSharedParameters(operation, "MinHeight", "TimeoutSeconds");
    return operation;
  }

  private void addQueryParameter(ObjectNode operation, String name, JsonNode annotation) {
    operation
        .withArrayProperty("parameters")
        .addObject()
        .put("name", name)
        .put("in", "query")
        .put("required", isRequired(name, annotation))
        .set("schema", createParameterSchema(name, annotation));
  }

  /** A function's annotation of a parameter overrides the contract's. */
  private ObjectNode createParameterSchema(String name, JsonNode annotation) {
    ObjectNode schema = Json.createObject().put("type", "string");
    annotations.path("parameters").path(name).forEachEntry(schema::set);
    annotation.path("parameters").path(name).forEachEntry(schema::set);
    return schema;
  }

  private static boolean isRequired(String name, JsonNode annotation) {
    return annotation.path("required").valueStream().anyMatch(item -> item.asText().equals(name));
  }

  private static void addSharedParameters(ObjectNode operation, String... names) {
    for (String name : names) {
      operation
          .withArrayProperty("parameters")
          .addObject()
          .put("$ref", "#/components/parameters/" + name);
    }
  }

  /** Returns the list of schemas that the response satisfies, in an {@code allOf} object. */
  private static ObjectNode putResponse(ObjectNode operation, String schemaName) {
    ObjectNode schema =
        putJsonSchema(
            operation.putObject("responses").putObject("200").put("description", "Success."));
    schema.putArray("allOf").addObject().put("$ref", "#/components/schemas/" + schemaName);
    return schema;
  }

  private static void putRequiredProperty(ObjectNode response, String name, JsonNode schema) {
    ObjectNode part = response.withArrayProperty("allOf").addObject().put("type", "object");
    part.putArray("required").add(name);
    part.putObject("properties").set(name, schema);
  }

  private static ObjectNode putJsonSchema(ObjectNode parent) {
    return parent.putObject("content").putObject("application/json").putObject("schema");
  }
}
