package org.wuhollow.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.TSFBuilder;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.databind.util.RawValue;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;

/** The gateway's JSON conventions. */
public final class Json {
  private static final int BUFFER_POOL_SIZE = 64;

  /** With the enclosing document, this stays within the depth limits of common parsers. */
  private static final int MAX_RESULT_DEPTH = 64;

  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              // The default pool is per thread, and a blocking request has a new virtual thread.
              createFactoryBuilder()
                  .recyclerPool(JsonRecyclerPools.newBoundedPool(BUFFER_POOL_SIZE))
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .build();

  private static final JsonFactory UTF8_FACTORY =
      createFactoryBuilder().disable(JsonFactory.Feature.CHARSET_DETECTION).build();

  private Json() {}

  public static ObjectNode createObject() {
    return MAPPER.createObjectNode();
  }

  public static byte[] encode(Object document) {
    try {
      return MAPPER.writeValueAsBytes(document);
    } catch (JsonProcessingException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static JsonNode decode(ByteString document) {
    try {
      return MAPPER.readTree(document.toByteArray());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /**
   * Sets {@code result} to the exact bytes of {@code value} if it is JSON, and otherwise sets
   * {@code result_base64}. Parsing and encoding it again would round its numbers.
   */
  public static ObjectNode putResult(ObjectNode json, ByteString value) {
    if (value.isEmpty()) {
      return json;
    }
    return isJson(value)
        ? json.putRawValue("result", new RawValue(value.toStringUtf8()))
        : json.put("result_base64", value.toByteArray());
  }

  /** Returns the members of the object {@code document}, each with its exact text. */
  public static ObjectNode extractMembers(String document) {
    try (JsonParser parser = UTF8_FACTORY.createParser(document.toCharArray())) {
      ObjectNode members = createObject();
      parser.nextToken();
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        String name = parser.currentName();
        parser.nextToken();
        int startOffset = (int) parser.currentTokenLocation().getCharOffset();
        parser.skipChildren();
        parser.finishToken();
        int endOffset = (int) parser.currentLocation().getCharOffset();
        members.putRawValue(name, new RawValue(document.substring(startOffset, endOffset)));
      }
      return members;
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Replaces line breaks by spaces. In valid JSON, they occur only between tokens. */
  public static ByteString toSingleLine(ByteString document) {
    byte[] bytes = document.toByteArray();
    for (int index = 0; index < bytes.length; index++) {
      if (bytes[index] == '\n' || bytes[index] == '\r') {
        bytes[index] = ' ';
      }
    }
    return UnsafeByteOperations.unsafeWrap(bytes);
  }

  /** The parser does not detect duplicate names. */
  static JsonParser createParser(byte[] document) throws IOException {
    return UTF8_FACTORY.createParser(document);
  }

  /** By default a factory keeps the field names of all documents, which callers choose. */
  private static TSFBuilder<?, ?> createFactoryBuilder() {
    return JsonFactory.builder().disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES);
  }

  private static boolean isJson(ByteString value) {
    try (JsonParser parser = createParser(value.toByteArray())) {
      int depth;
      do {
        if (parser.nextToken() == null) {
          return false;
        }
        depth = parser.getParsingContext().getNestingDepth();
      } while (depth > 0 && depth <= MAX_RESULT_DEPTH);
      return depth == 0 && parser.nextToken() == null && value.isValidUtf8();
    } catch (IOException e) {
      return false;
    }
  }
}
