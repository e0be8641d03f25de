package org.wuhollow.grain;

import static org.assertj.core.api.Assertions.assertThat;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.time.Instant;
import org.wuhollow.contract.RecordType;

/** A replica would lack a field that {@link GrainRecordTypes} does not declare. */
final class DeclaredFields {
  private static final JsonFactory FACTORY = new JsonFactory();

  private DeclaredFields() {}

  static void assertDeclared(String key, String json) {
    RecordType type =
        GrainRecordTypes.ALL.stream()
            .filter(candidate -> key.startsWith(candidate.keyPrefix()))
            .findAny()
            .orElseThrow(() -> new AssertionError("GrainRecordTypes has no type for " + key));
    try (JsonParser parser = FACTORY.createParser(json)) {
      parser.nextToken();
      assertObject(type, parser, "");
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  private static void assertObject(RecordType type, JsonParser parser, String prefix)
      throws IOException {
    while (parser.nextToken() == JsonToken.FIELD_NAME) {
      String path = prefix + parser.currentName();
      JsonToken token = parser.nextToken();
      RecordType.Field field =
          type.fields().stream().filter(other -> other.path().equals(path)).findAny().orElse(null);
      if (field != null) {
        assertValue(field, parser);
      } else if (token == JsonToken.START_OBJECT) {
        assertObject(type, parser, path + ".");
      } else {
        assertThat(path)
            .as("a field that GrainRecordTypes lacks in " + type.name())
            .isEqualTo("kind");
      }
    }
  }

  private static void assertValue(RecordType.Field field, JsonParser parser) throws IOException {
    if (parser.currentToken() == JsonToken.VALUE_NULL) {
      return;
    }
    String text = parser.getText();
    switch (field.type()) {
      case TEXT, MEMBER ->
          assertThat(parser.currentToken()).as(field.path()).isEqualTo(JsonToken.VALUE_STRING);
      case INTEGER -> assertThat(Long.valueOf(text)).hasToString(text);
      case DECIMAL -> assertThat(new BigDecimal(text).toPlainString()).isEqualTo(text);
      case TIME -> assertThat(Instant.parse(text)).hasToString(text);
      case BOOLEAN -> assertThat(parser.currentToken().isBoolean()).as(field.path()).isTrue();
      case JSON -> parser.skipChildren();
    }
  }
}
