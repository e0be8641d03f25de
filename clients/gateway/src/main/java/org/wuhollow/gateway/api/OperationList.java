package org.wuhollow.gateway.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.Operation;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.RequestBodies;

/** Parses the operations of an atomic transaction, from a request's body or a command's file. */
public final class OperationList {
  static final int MAX_BODY_BYTES = 512 << 10;

  private final ClientIdentity identity;
  private int callCount;

  private OperationList(ClientIdentity identity) {
    this.identity = identity;
  }

  /** Throws {@link Problem} unless {@code body} has the documented structure. */
  public static Operation parseOperations(byte[] body, ClientIdentity identity) {
    return RequestBodies.parseBody(body, new OperationList(identity)::readTransaction);
  }

  private Operation readTransaction(JsonParser parser) throws IOException {
    if (parser.isExpectedStartObjectToken() && "operations".equals(parser.nextFieldName())) {
      List<Operation> operations = readList(parser, "operations");
      if (!operations.isEmpty() && parser.nextToken() == JsonToken.END_OBJECT) {
        return Operation.ofAll(operations);
      }
    }
    throw Problem.ofInvalidRequest(
        "the body must be a JSON object whose only field, 'operations', has at least one item");
  }

  private List<Operation> readList(JsonParser parser, String name) throws IOException {
    if (parser.nextToken() != JsonToken.START_ARRAY) {
      throw Problem.ofInvalidRequest("'" + name + "' must be a JSON array");
    }
    List<Operation> items = new ArrayList<>();
    while (parser.nextToken() != JsonToken.END_ARRAY) {
      try {
        items.add(readItem(parser, name.equals("operations")));
      } catch (Problem e) {
        throw Problem.ofInvalidRequest(name + "[" + items.size() + "]: " + e.getMessage());
      }
    }
    return items;
  }

  private Operation readItem(JsonParser parser, boolean allowsPermits) throws IOException {
    if (++callCount > Operation.MAX_CALL_COUNT) {
      throw Problem.ofInvalidRequest(
          "a transaction has at most " + Operation.MAX_CALL_COUNT + " operations and permits");
    }
    if (!parser.isExpectedStartObjectToken()) {
      throw Problem.ofInvalidRequest("it must be a JSON object");
    }
    Set<String> names = new HashSet<>();
    String contract = null;
    String function = null;
    Map<String, String> arguments = Map.of();
    List<Operation> permits = List.of();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (!names.add(name)) {
        throw RequestBodies.createDuplicateProblem(name);
      } else if (name.equals("contract")) {
        contract = RequestBodies.readText(parser, name);
      } else if (name.equals("function")) {
        function = RequestBodies.readText(parser, name);
      } else if (name.equals("arguments")) {
        parser.nextToken();
        arguments = RequestBodies.readArguments(parser);
      } else if (name.equals("permits") && allowsPermits) {
        permits = readList(parser, name);
      } else {
        throw Problem.ofInvalidRequest(
            "unknown field '"
                + name
                + "'; the fields are contract, function, arguments and, in an operation, permits");
      }
    }
    if (contract == null || function == null) {
      throw Problem.ofInvalidRequest("it needs 'contract' and 'function'");
    }
    Operation operation = Operation.of(identity, contract, function, arguments);
    for (Operation permit : permits) {
      operation = operation.withPermit(permit.contract(), permit.function(), permit.arguments());
    }
    return operation;
  }
}
