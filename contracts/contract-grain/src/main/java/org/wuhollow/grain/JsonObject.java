package org.wuhollow.grain;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonGenerator;
import java.io.ByteArrayOutputStream;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.math.BigDecimal;
import java.math.BigInteger;
import java.time.Instant;
import java.util.List;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.Weights;

/**
 * Streams the fields of a JSON object. Numbers are strings, since JSON parsers round 64-bit values.
 */
final class JsonObject {
  private static final JsonFactory FACTORY = new JsonFactory();

  private interface Output {
    void write() throws IOException;
  }

  private final JsonGenerator generator;
  private final ByteArrayOutputStream bytes;

  private JsonObject(JsonGenerator generator, ByteArrayOutputStream bytes) {
    this.bytes = bytes;
    this.generator = generator;
  }

  static byte[] encode(Consumer<JsonObject> content) {
    ByteArrayOutputStream bytes = new ByteArrayOutputStream();
    writeUnchecked(
        () -> {
          try (JsonGenerator generator = FACTORY.createGenerator(bytes)) {
            new JsonObject(generator, bytes).writeObject(content);
          }
        });
    return bytes.toByteArray();
  }

  void putText(String name, String text) {
    writeUnchecked(() -> generator.writeStringField(name, text));
  }

  void putNull(String name) {
    writeUnchecked(() -> generator.writeNullField(name));
  }

  void putNonEmptyText(String name, String text) {
    if (!text.isEmpty()) {
      putText(name, text);
    }
  }

  void putNumber(String name, long number, int scale) {
    putText(name, BigDecimal.valueOf(number, scale).toPlainString());
  }

  void putWeight(String name, long weight) {
    putText(name, Weights.formatWeight(weight));
  }

  void putWeight(String name, BigInteger weight) {
    putText(name, new BigDecimal(weight, Weights.SCALE).toPlainString());
  }

  void putConstant(String name, Enum<?> constant) {
    putText(name, GrainState.formatConstant(constant));
  }

  void putTime(String name, long timeMs) {
    putText(name, Instant.ofEpochMilli(timeMs).toString());
  }

  /** Writes the field only if it is true. */
  void putFlag(String name, boolean isSet) {
    if (isSet) {
      writeUnchecked(() -> generator.writeBooleanField(name, true));
    }
  }

  void putObject(String name, Consumer<JsonObject> content) {
    writeUnchecked(() -> generator.writeFieldName(name));
    writeObject(content);
  }

  void putTexts(String name, List<?> items) {
    putArray(name, items, item -> writeUnchecked(() -> generator.writeString(item.toString())));
  }

  <T> void putObjects(String name, List<T> items, BiConsumer<T, JsonObject> content) {
    putArray(name, items, item -> writeObject(json -> content.accept(item, json)));
  }

  /**
   * Writes as many of {@code items} as fit in a page, and returns their count. Another member
   * chooses the length of a memo, and an escaped character takes six bytes.
   */
  <T> int putPage(String name, List<T> items, BiConsumer<T, JsonObject> content) {
    writeUnchecked(() -> generator.writeArrayFieldStart(name));
    int count = 0;
    while (count < items.size()
        && bytes.size() + generator.getOutputBuffered() <= ReportSource.MAX_PAGE_BYTES) {
      T item = items.get(count++);
      writeObject(json -> content.accept(item, json));
    }
    writeUnchecked(generator::writeEndArray);
    return count;
  }

  /** Writes the rows of a report, which are a page that {@code source} has returned. */
  <T> void putRows(ReportSource source, List<T> page, BiConsumer<T, JsonObject> content) {
    source.truncatePage(putPage("rows", page, content));
  }

  private <T> void putArray(String name, List<T> items, Consumer<T> itemWriter) {
    writeUnchecked(() -> generator.writeArrayFieldStart(name));
    items.forEach(itemWriter);
    writeUnchecked(generator::writeEndArray);
  }

  private void writeObject(Consumer<JsonObject> content) {
    writeUnchecked(generator::writeStartObject);
    content.accept(this);
    writeUnchecked(generator::writeEndObject);
  }

  private static void writeUnchecked(Output output) {
    try {
      output.write();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }
}
