package org.wuhollow.client.reader;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import com.fasterxml.jackson.core.util.JsonRecyclerPools;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.RecordType;

/** Reads the declared fields of a decoded record. Thread-safe. */
public final class RecordLayout {
  private static final int BUFFER_POOL_SIZE = 16;
  private static final int MAX_DIGITS = 200;

  /** By default a factory keeps the field names of all documents, and buffers per thread. */
  private static final JsonFactory FACTORY =
      JsonFactory.builder()
          .disable(JsonFactory.Feature.CANONICALIZE_FIELD_NAMES)
          .recyclerPool(JsonRecyclerPools.newBoundedPool(BUFFER_POOL_SIZE))
          .build();

  private static final RecordLayout DELTA_LAYOUT =
      new RecordLayout(RecordType.of("addition", ""), List.of("delta"));

  private final RecordType type;
  private final boolean hasMemberField;
  private final Map<String, Integer> indexesByPath = new HashMap<>();
  private final Set<String> objectPaths = new HashSet<>();

  public RecordLayout(RecordType type) {
    this(type, type.fields().stream().map(RecordType.Field::path).toList());
  }

  private RecordLayout(RecordType type, List<String> paths) {
    this.type = type;
    hasMemberField =
        type.fields().stream().anyMatch(field -> field.type() == RecordType.FieldType.MEMBER);
    for (String path : paths) {
      indexesByPath.put(path, indexesByPath.size());
      for (int end = path.indexOf('.'); end >= 0; end = path.indexOf('.', end + 1)) {
        objectPaths.add(path.substring(0, end));
      }
    }
  }

  public RecordType getType() {
    return type;
  }

  boolean hasMemberField() {
    return hasMemberField;
  }

  /** Returns the index of a declared field. */
  public int getFieldIndex(String path) {
    return Objects.requireNonNull(indexesByPath.get(path), path);
  }

  /**
   * Returns the text of each declared field, or null where it is absent or null. That of a {@code
   * JSON} field, an object or an array is JSON. Returns empty if {@code json} is no JSON object.
   */
  public Optional<List<@Nullable String>> readFields(String json) {
    @Nullable String[] values = new String[indexesByPath.size()];
    try (JsonParser parser = FACTORY.createParser(json)) {
      if (parser.nextToken() != JsonToken.START_OBJECT) {
        return Optional.empty();
      }
      readObject(parser, json, "", values);
      return Optional.of(Arrays.asList(values));
    } catch (IOException e) {
      return Optional.empty();
    }
  }

  /** Returns the {@code delta} of an addition's record, unless it is null or no decimal number. */
  public static Optional<BigDecimal> findDelta(String json) {
    return DELTA_LAYOUT.readFields(json).map(List::getFirst).flatMap(RecordLayout::parseDecimal);
  }

  /** Refuses numbers of over {@value #MAX_DIGITS} digits, which another member could choose. */
  public static Optional<BigDecimal> parseDecimal(String text) {
    try {
      return Optional.of(text)
          .filter(digits -> digits.length() <= MAX_DIGITS)
          .map(BigDecimal::new)
          .filter(number -> number.scale() >= -MAX_DIGITS && number.scale() <= MAX_DIGITS);
    } catch (NumberFormatException e) {
      return Optional.empty();
    }
  }

  /** Sets an existing top-level field of a JSON object to a decimal number's text, or to null. */
  static String replaceField(String json, String name, @Nullable String number) {
    try (JsonParser parser = FACTORY.createParser(json)) {
      parser.nextToken();
      while (parser.nextToken() == JsonToken.FIELD_NAME) {
        boolean isMatch = parser.currentName().equals(name);
        parser.nextToken();
        int startOffset = getTokenOffset(parser);
        int endOffset = skipValue(parser);
        if (isMatch) {
          return json.substring(0, startOffset)
              + (number == null ? "null" : '"' + number + '"')
              + json.substring(endOffset);
        }
      }
      return json;
    } catch (IOException e) {
      throw new IllegalStateException("a record formatter returned no JSON object", e);
    }
  }

  private void readObject(JsonParser parser, String json, String prefix, @Nullable String[] values)
      throws IOException {
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String path = prefix.isEmpty() ? parser.currentName() : prefix + parser.currentName();
      JsonToken token = parser.nextToken();
      Integer index = indexesByPath.get(path);
      if (index == null && token == JsonToken.START_OBJECT && objectPaths.contains(path)) {
        readObject(parser, json, path + ".", values);
      } else if (index == null || token == JsonToken.VALUE_NULL) {
        parser.skipChildren();
      } else if (token.isStructStart() || isJsonField(index)) {
        values[index] = json.substring(getTokenOffset(parser), skipValue(parser));
      } else {
        values[index] = parser.getText();
      }
    }
  }

  private boolean isJsonField(int index) {
    return index < type.fields().size()
        && type.fields().get(index).type() == RecordType.FieldType.JSON;
  }

  private static int getTokenOffset(JsonParser parser) {
    return (int) parser.currentTokenLocation().getCharOffset();
  }

  /** Returns the offset after the value that starts with the current token. */
  private static int skipValue(JsonParser parser) throws IOException {
    parser.skipChildren();
    parser.finishToken();
    return (int) parser.currentLocation().getCharOffset();
  }
}
