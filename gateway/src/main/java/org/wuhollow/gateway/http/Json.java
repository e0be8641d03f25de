package org.wuhollow.gateway.http;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.ObjectMapper;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.json.JsonMapper;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.Locale;

/** The gateway's JSON conventions. */
public final class Json {
  private static final int BUFFER_POOL_SIZE = 64;

  public static final ObjectMapper MAPPER =
      JsonMapper.builder(
              // The default pool is per thread, and every request has a new virtual thread.
              JsonFactory.builder()
                  .recyclerPool(JsonRecyclerPools.newBoundedPool(BUFFER_POOL_SIZE))
                  .build())
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .build();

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

  public static String formatConstant(Enum<?> constant) {
    return constant.name().toLowerCase(Locale.ROOT);
  }

  /** Sets {@code result} if {@code value} is JSON, and otherwise {@code result_base64}. */
  public static ObjectNode putResult(ObjectNode json, ByteString value) {
    if (value.isEmpty()) {
      return json;
    }
    try {
      JsonNode result = MAPPER.readTree(value.toByteArray());
      return result.isMissingNode()
          ? json.put("result_base64", value.toByteArray())
          : json.set("result", result);
    } catch (IOException e) {
      return json.put("result_base64", value.toByteArray());
    }
  }
}
