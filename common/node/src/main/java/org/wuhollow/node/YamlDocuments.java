package org.wuhollow.node;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonProcessingException;
import com.fasterxml.jackson.core.JsonStreamContext;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadFeature;
import com.fasterxml.jackson.databind.DeserializationFeature;
import com.fasterxml.jackson.databind.JsonMappingException;
import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.PropertyNamingStrategies;
import com.fasterxml.jackson.databind.exc.MismatchedInputException;
import com.fasterxml.jackson.databind.exc.UnrecognizedPropertyException;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Pattern;
import java.util.stream.Collectors;

/**
 * Parses the YAML files that users write. Each method throws an {@link IllegalArgumentException}
 * whose message is for the user.
 */
public final class YamlDocuments {
  static final YAMLMapper MAPPER =
      YAMLMapper.builder()
          .propertyNamingStrategy(PropertyNamingStrategies.SNAKE_CASE)
          .enable(StreamReadFeature.STRICT_DUPLICATE_DETECTION)
          .enable(DeserializationFeature.FAIL_ON_TRAILING_TOKENS)
          .enable(DeserializationFeature.FAIL_ON_NULL_FOR_PRIMITIVES)
          .enable(DeserializationFeature.FAIL_ON_NUMBERS_FOR_ENUMS)
          .disable(DeserializationFeature.ACCEPT_FLOAT_AS_INT)
          .build();
  private static final Pattern LEADING_ZERO = Pattern.compile("[-+]?0[0-9_]+");

  private YamlDocuments() {}

  /** Returns the document's top-level mapping, which is empty for an empty document. */
  public static JsonNode parseMapping(String text) {
    return parseMapping(text, Set.of());
  }

  /** Keeps the values of the top-level {@code textKeys} as written, also one like 2026.10. */
  public static JsonNode parseMapping(String text, Set<String> textKeys) {
    JsonNode document;
    ObjectNode textValues;
    try {
      textValues = scanScalars(text, textKeys);
      document = MAPPER.readTree(text);
    } catch (MismatchedInputException e) {
      throw new IllegalArgumentException(
          "invalid YAML: there are several documents; delete the '---' line between them");
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException("invalid YAML: " + e.getOriginalMessage().strip());
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    if (!document.isObject() && !document.isMissingNode()) {
      throw new IllegalArgumentException(
          "the file must be a mapping: lines of the form 'name: value', with an ASCII space after the colon");
    }
    return document instanceof ObjectNode mapping
        ? mapping.setAll(textValues)
        : MAPPER.createObjectNode();
  }

  /** Binds the snake_case names of {@code mapping} to the components of a record. */
  public static <T extends Record> T bindRecord(JsonNode mapping, Class<T> type) {
    try {
      return MAPPER.treeToValue(mapping, type);
    } catch (UnrecognizedPropertyException e) {
      throw new IllegalArgumentException(
          "unknown setting '%s'; the settings are %s"
              .formatted(e.getPropertyName(), e.getKnownPropertyIds()));
    } catch (MismatchedInputException e) {
      String setting =
          e.getPath().stream()
              .map(JsonMappingException.Reference::getFieldName)
              .collect(Collectors.joining("."));
      throw new IllegalArgumentException(
          "bad value for %s: it must be %s".formatted(setting, describeType(e.getTargetType())));
    } catch (JsonProcessingException e) {
      throw new IllegalArgumentException(
          Objects.requireNonNullElse(e.getCause(), e).getMessage(), e);
    }
  }

  /**
   * Returns the values of {@code textKeys}. Refuses any other like 060, which YAML 1.1 reads as 48.
   */
  private static ObjectNode scanScalars(String text, Set<String> textKeys) throws IOException {
    ObjectNode textValues = MAPPER.createObjectNode();
    try (JsonParser parser = MAPPER.createParser(text)) {
      for (JsonToken token = parser.nextToken(); token != null; token = parser.nextToken()) {
        JsonStreamContext context = parser.getParsingContext();
        if ((token.isNumeric() || token.isBoolean())
            && context.inObject()
            && context.getParent().inRoot()
            && textKeys.contains(parser.currentName())) {
          textValues.put(parser.currentName(), parser.getText());
        } else if (token == JsonToken.VALUE_NUMBER_INT
            && LEADING_ZERO.matcher(parser.getText()).matches()) {
          throw new IllegalArgumentException(
              String.format(
                  Locale.ROOT,
                  "%s in line %d is an octal number in YAML; delete its leading zeros",
                  parser.getText(),
                  parser.currentTokenLocation().getLineNr()));
        }
      }
    }
    return textValues;
  }

  private static String describeType(Class<?> type) {
    if (type.isEnum()) {
      return "one of " + List.of(type.getEnumConstants());
    }
    if (type == int.class || type == long.class) {
      return "an integer";
    }
    if (type == boolean.class) {
      return "true or false";
    }
    return Map.class.isAssignableFrom(type) ? "a mapping" : "a single value";
  }
}
