package org.wuhollow.gateway.http;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.util.HashMap;
import java.util.Map;

/**
 * A complete response.
 *
 * @param headers by lowercase name
 */
public record Response(int status, Map<String, String> headers, ByteString body) {
  private static final Map<String, String> JSON_HEADERS = createHeaders("application/json");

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
    return new Response(status, changed, body);
  }
}
