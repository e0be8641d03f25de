package org.wuhollow.client;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.transaction.IdentityLimits;

/** Parses the answers of the identity contract's queries. */
final class IdentityDocuments {
  private static final JsonFactory JSON = new JsonFactory();

  /** An answer of {@code list_approvals}. */
  record Page(List<ApprovalRequest> requests, @Nullable String nextAfter) {}

  /** A JSON value: an object has fields, an array has items, and any other has a text. */
  private record Node(Map<String, Node> fields, List<Node> items, String text) {
    Node getField(String name) {
      return Objects.requireNonNull(fields.get(name), name);
    }

    String getText(String name) {
      return getField(name).text;
    }

    @Nullable String findText(String name) {
      return fields.containsKey(name) ? getText(name) : null;
    }
  }

  private IdentityDocuments() {}

  /** Parses an answer of {@code get_identity} about the caller's own organization. */
  static IdentityLimits parseLimits(ByteString json) {
    String text = parseDocument(json).findText("limits");
    return text == null ? IdentityLimits.NONE : IdentityLimits.parseText(text);
  }

  static ApprovalRequest parseRequest(ByteString json) {
    return convertRequest(parseDocument(json));
  }

  static Page parsePage(ByteString json) {
    Node page = parseDocument(json);
    return new Page(
        page.getField("approvals").items.stream().map(IdentityDocuments::convertRequest).toList(),
        page.findText("next_after"));
  }

  private static ApprovalRequest convertRequest(Node request) {
    return new ApprovalRequest(
        request.getText("id"),
        ApprovalRequest.Status.valueOf(request.getText("status").toUpperCase(Locale.ROOT)),
        request.getText("requester"),
        request.getText("reference"),
        new BigDecimal(request.getText("amount")),
        Instant.parse(request.getText("expires")),
        Boolean.parseBoolean(request.getText("is_atomic")),
        request.getField("calls").items.stream().map(IdentityDocuments::convertCall).toList(),
        request.findText("decided_by"));
  }

  private static Operation.Part convertCall(Node call) {
    Map<String, String> arguments = new HashMap<>();
    call.getField("arguments").fields.forEach((name, value) -> arguments.put(name, value.text));
    return new Operation.Part(
        call.getText("contract"),
        call.getText("function"),
        arguments,
        Boolean.parseBoolean(call.getText("is_permit")));
  }

  /** The SDK depends only on Jackson's streaming parser. */
  private static Node parseDocument(ByteString json) {
    try (JsonParser parser = JSON.createParser(json.newInput())) {
      parser.nextToken();
      return readNode(parser);
    } catch (IOException e) {
      throw new UncheckedIOException("the identity contract's answer is not JSON", e);
    }
  }

  private static Node readNode(JsonParser parser) throws IOException {
    var node = new Node(new HashMap<>(), new ArrayList<>(), parser.getText());
    if (parser.isExpectedStartObjectToken()) {
      for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
        parser.nextToken();
        node.fields.put(name, readNode(parser));
      }
    } else if (parser.isExpectedStartArrayToken()) {
      while (parser.nextToken() != JsonToken.END_ARRAY) {
        node.items.add(readNode(parser));
      }
    }
    return node;
  }
}
