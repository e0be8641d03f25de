package org.wuhollow.replica;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.StreamReadConstraints;
import java.io.IOException;
import java.io.StringWriter;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.DateTimeException;
import java.time.Instant;
import java.util.Map;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.reader.RecordLayout;
import org.wuhollow.contract.RecordType.FieldType;

/**
 * Converts values to input that PostgreSQL accepts. Other members choose them, and one that it
 * refused would stop the replica for good.
 */
final class SqlValues {
  private static final char NUL_SYMBOL = '\u2400';
  private static final char ESCAPE_SYMBOL = '\u241b';
  private static final char REPLACEMENT_CHARACTER = '\ufffd';
  private static final int MAX_JSON_DEPTH = 64;
  private static final Instant MIN_TIME = Instant.parse("0001-01-01T00:00:00Z");
  private static final Instant MAX_TIME = Instant.parse("9999-12-31T23:59:59.999999Z");

  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .streamReadConstraints(
              StreamReadConstraints.builder().maxNestingDepth(MAX_JSON_DEPTH).build())
          .build();

  private SqlValues() {}

  /** Keys and names sort as on the ledger, and their indexes need no locale. */
  static String getSqlType(FieldType type) {
    return switch (type) {
      case TEXT, MEMBER -> "text COLLATE \"C\"";
      case INTEGER -> "bigint";
      case DECIMAL -> "numeric";
      case TIME -> "timestamptz";
      case BOOLEAN -> "boolean";
      case JSON -> "jsonb";
    };
  }

  /** Returns empty if {@code text} is not of that type. */
  static Optional<String> convertValue(FieldType type, String text) {
    try {
      return switch (type) {
        case TEXT, MEMBER -> Optional.of(convertText(text));
        case INTEGER -> Optional.of(Long.toString(Long.parseLong(text)));
        case DECIMAL -> RecordLayout.parseDecimal(text).map(BigDecimal::toPlainString);
        case TIME -> Optional.of(convertTime(Instant.parse(text)));
        case BOOLEAN ->
            Optional.of(text).filter(value -> value.equals("true") || value.equals("false"));
        case JSON -> convertJson(text);
      };
    } catch (NumberFormatException | DateTimeException _) {
      return Optional.empty();
    }
  }

  /**
   * PostgreSQL's text cannot hold NUL, so that becomes its symbol. That symbol and the one for
   * escape get the latter as a prefix, so that different keys stay different.
   */
  static String convertText(String text) {
    if (!hasSpecialCharacter(text)) {
      return text;
    }
    var converted = new StringBuilder();
    text.codePoints()
        .forEach(
            codePoint -> {
              if (codePoint == NUL_SYMBOL || codePoint == ESCAPE_SYMBOL) {
                converted.append(ESCAPE_SYMBOL);
              }
              if (codePoint == 0) {
                converted.append(NUL_SYMBOL);
              } else if (Character.getType(codePoint) == Character.SURROGATE) {
                converted.append(REPLACEMENT_CHARACTER);
              } else {
                converted.appendCodePoint(codePoint);
              }
            });
    return converted.toString();
  }

  /** Returns a literal of a converted value, whatever {@code standard_conforming_strings} is. */
  static String quoteText(String value) {
    return "E'" + value.replace("\\", "\\\\").replace("'", "''") + "'";
  }

  static String convertTime(Instant time) {
    if (time.isAfter(MAX_TIME)) {
      return "infinity";
    }
    return time.isBefore(MIN_TIME) ? "-infinity" : time.toString();
  }

  /** Returns empty unless {@code json} is one JSON value that PostgreSQL can hold. */
  static Optional<String> convertJson(String json) {
    var output = new StringWriter();
    try (JsonParser parser = FACTORY.createParser(json);
        JsonGenerator generator = FACTORY.createGenerator(output)) {
      do {
        if (parser.nextToken() == null || !copyToken(parser, generator)) {
          return Optional.empty();
        }
      } while (!parser.getParsingContext().inRoot());
      generator.flush();
      return parser.nextToken() == null ? Optional.of(output.toString()) : Optional.empty();
    } catch (IOException _) {
      return Optional.empty();
    }
  }

  static String convertArguments(Map<String, @Nullable String> arguments) {
    var output = new StringWriter();
    try (JsonGenerator generator = FACTORY.createGenerator(output)) {
      generator.writeStartObject();
      for (Map.Entry<String, @Nullable String> argument : arguments.entrySet()) {
        String value = argument.getValue();
        generator.writeStringField(
            convertText(argument.getKey()), value == null ? null : convertText(value));
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return output.toString();
  }

  private static boolean copyToken(JsonParser parser, JsonGenerator generator) throws IOException {
    JsonToken token = parser.currentToken();
    if (token == JsonToken.FIELD_NAME) {
      generator.writeFieldName(convertText(parser.currentName()));
    } else if (token == JsonToken.VALUE_STRING) {
      generator.writeString(convertText(parser.getText()));
    } else if (token.isNumeric()) {
      generator.writeNumber(parser.getText());
      return RecordLayout.parseDecimal(parser.getText()).isPresent();
    } else {
      generator.copyCurrentEvent(parser);
    }
    return true;
  }

  private static boolean hasSpecialCharacter(String text) {
    for (int index = 0; index < text.length(); index++) {
      char character = text.charAt(index);
      if (character == 0 || character >= NUL_SYMBOL) {
        return true;
      }
    }
    return false;
  }
}
