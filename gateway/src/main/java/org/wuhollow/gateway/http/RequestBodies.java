package org.wuhollow.gateway.http;

import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.databind.JsonNode;
import io.javalin.http.Context;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.charset.StandardCharsets;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;

/** Reads the arguments of a transaction. */
public final class RequestBodies {
  public static final int MAX_BODY_BYTES = 128 * 1024;

  private RequestBodies() {}

  public static Map<String, String> readArguments(Context context) {
    String mediaType =
        Objects.requireNonNullElse(context.contentType(), "").split(";", 2)[0].strip();
    if (!mediaType.equalsIgnoreCase("application/json")) {
      throw new Problem(
          ProblemCode.UNSUPPORTED_MEDIA_TYPE,
          "Content-Type is '" + mediaType + "', but must be application/json");
    }
    long declaredBytes = context.req().getContentLengthLong();
    checkSize(declaredBytes);
    try {
      byte[] body =
          context
              .req()
              .getInputStream()
              .readNBytes(declaredBytes < 0 ? MAX_BODY_BYTES + 1 : (int) declaredBytes);
      checkSize(body.length);
      return parseArguments(body);
    } catch (IOException e) {
      throw Problem.ofInvalidRequest("the body is incomplete: " + e.getMessage());
    }
  }

  static Map<String, String> parseArguments(byte[] body) {
    JsonNode document;
    try {
      document =
          Json.MAPPER.readTree(
              StandardCharsets.UTF_8.newDecoder().decode(ByteBuffer.wrap(body)).toString());
    } catch (JsonProcessingException e) {
      throw Problem.ofInvalidRequest("the body is not valid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw Problem.ofInvalidRequest("the body is not UTF-8");
    }
    if (!document.isObject()) {
      throw Problem.ofInvalidRequest("the body must be a JSON object of arguments");
    }
    Map<String, String> arguments = new HashMap<>();
    document.forEachEntry((name, value) -> arguments.put(name, getArgumentText(name, value)));
    return arguments;
  }

  private static String getArgumentText(String name, JsonNode value) {
    if (!value.isTextual()) {
      throw Problem.ofInvalidRequest(
          "argument '"
              + name
              + "' must be a JSON string; quote numbers, since JSON libraries round them");
    }
    // Encoding would replace such a character with '?'.
    if (value
        .textValue()
        .codePoints()
        .anyMatch(point -> Character.getType(point) == Character.SURROGATE)) {
      throw Problem.ofInvalidRequest("argument '" + name + "' has an unpaired surrogate");
    }
    return value.textValue();
  }

  private static void checkSize(long sizeBytes) {
    if (sizeBytes > MAX_BODY_BYTES) {
      throw new Problem(ProblemCode.TOO_LARGE, "the body is over " + MAX_BODY_BYTES + " bytes");
    }
  }
}
