package org.wuhollow.gateway.http;

import com.fasterxml.jackson.databind.JsonNode;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.HashMap;
import java.util.Map;
import org.jspecify.annotations.Nullable;

/**
 * A complete response.
 *
 * @param headers by lowercase name
 */
public record Response(int status, Map<String, String> headers, ByteString body, Summary summary) {
  /** What the access log shows of the body. */
  public record Summary(
      @Nullable String code, @Nullable String idempotencyKey, @Nullable String transactionId) {
    static final Summary NONE = new Summary(null, null, null);
  }

  private static final Map<String, String> JSON_HEADERS = createHeaders("application/json");

  public Response(int status, Map<String, String> headers, ByteString body) {
    this(status, headers, body, Summary.NONE);
  }

  public static Response ofJson(Object document) {
    return new Response(200, JSON_HEADERS, UnsafeByteOperations.unsafeWrap(Json.encode(document)));
  }

  public static Response ofText(String contentType, String text) {
    return new Response(200, createHeaders(contentType), ByteString.copyFromUtf8(text));
  }

  /** Returns the headers of content that no cache may store. */
  public static Map<String, String> createHeaders(String contentType) {
    return Map.of(
        "content-type",
        contentType,
        "cache-control",
        "no-store",
        "x-content-type-options",
        "nosniff");
  }

  public Response withHeader(String lowercaseName, String value) {
    Map<String, String> changed = new HashMap<>(headers);
    changed.put(lowercaseName, value);
    return new Response(status, changed, body, summary);
  }

  /** {@code document} is the body: a problem, or the outcome of a transaction. */
  public Response withSummaryOf(JsonNode document) {
    return new Response(
        status,
        headers,
        body,
        new Summary(
            document.path("code").textValue(),
            document.path("idempotency_key").textValue(),
            document.path("transaction_id").textValue()));
  }
}
