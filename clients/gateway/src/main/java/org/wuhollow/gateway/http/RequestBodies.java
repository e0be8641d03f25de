package org.wuhollow.gateway.http;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.regex.Pattern;
import org.wuhollow.core.transaction.Proposal;

/** Strict parsing of JSON bodies. */
public final class RequestBodies {
  public static final int MAX_BODY_BYTES = 128 * 1024;
  private static final Pattern JSON_MEDIA_TYPE =
      Pattern.compile(
          "(?i)application/json[ \t]*(;[ \t;]*(charset=(\"?)(utf-?8|us-ascii)\\3[ \t;]*)?)?");

  /** Reads the value at the parser's current token. */
  public interface ValueReader<T> {
    T readValue(JsonParser parser) throws IOException;
  }

  private RequestBodies() {}

  public static void checkMediaType(Request request) {
    String contentType = Objects.requireNonNullElse(request.findHeader("content-type"), "");
    if (!contentType.equals("application/json")
        && !JSON_MEDIA_TYPE.matcher(contentType).matches()) {
      throw new Problem(
              ProblemCode.UNSUPPORTED_MEDIA_TYPE,
              "Content-Type is '" + contentType + "', but must be application/json in UTF-8")
          .addHeader("accept", "application/json");
    }
    String coding = request.findHeader("content-encoding");
    if (coding != null && !coding.equalsIgnoreCase("identity")) {
      throw new Problem(
              ProblemCode.UNSUPPORTED_MEDIA_TYPE,
              "Content-Encoding is '" + coding + "', but the body must not be encoded")
          .addHeader("accept-encoding", "identity");
    }
  }

  public static Map<String, String> parseArguments(byte[] body) {
    return parseBody(body, RequestBodies::readArguments);
  }

  public static <T> T parseBody(byte[] body, ValueReader<T> reader) {
    // Jackson would accept overlong forms and encoded surrogates.
    if (!UnsafeByteOperations.unsafeWrap(body).isValidUtf8()) {
      throw Problem.ofInvalidRequest("the body is not UTF-8");
    }
    try (JsonParser parser = Json.createParser(body)) {
      parser.nextToken();
      T value = reader.readValue(parser);
      if (parser.nextToken() != null) {
        throw Problem.ofInvalidRequest(
            "the body is not valid JSON: Trailing token after its value");
      }
      return value;
    } catch (JsonProcessingException e) {
      throw Problem.ofInvalidRequest("the body is not valid JSON: " + e.getOriginalMessage());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static Map<String, String> readArguments(JsonParser parser) throws IOException {
    if (!parser.isExpectedStartObjectToken()) {
      throw Problem.ofInvalidRequest("the arguments must be a JSON object");
    }
    Map<String, String> arguments = new HashMap<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (arguments.put(name, readText(parser, name)) != null) {
        throw createDuplicateProblem(name);
      }
      checkArgumentCount(arguments.size());
    }
    return arguments;
  }

  /** Reads the value that follows the field name {@code name}. */
  public static String readText(JsonParser parser, String name) throws IOException {
    String text = parser.nextTextValue();
    if (text == null) {
      throw Problem.ofInvalidRequest(
          "'" + name + "' must be a JSON string; quote numbers, since JSON libraries round them");
    }
    // Encoding would replace such a character with '?'.
    for (int index = 0; index < text.length(); ) {
      int codePoint = text.codePointAt(index);
      if (codePoint >= Character.MIN_SURROGATE && codePoint <= Character.MAX_SURROGATE) {
        throw Problem.ofInvalidRequest("'" + name + "' has an unpaired surrogate");
      }
      index += Character.charCount(codePoint);
    }
    return text;
  }

  /** A short argument takes many times its size in the heap, which no budget would count. */
  static void checkArgumentCount(int argumentCount) {
    if (argumentCount > Proposal.MAX_ARGUMENTS) {
      throw Problem.ofInvalidRequest("the call has over " + Proposal.MAX_ARGUMENTS + " arguments");
    }
  }

  public static Problem createDuplicateProblem(String name) {
    return Problem.ofInvalidRequest("the body is ambiguous: Duplicate field '" + name + "'");
  }
}
