package org.example.notes;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.util.List;
import java.util.Optional;
import org.wuhollow.contract.OrganizationNames;
import org.wuhollow.contract.RecordFormatter;
import org.wuhollow.contract.RecordType;
import org.wuhollow.contract.RecordType.FieldType;

/** Decodes notes for events, exports of the state and the replica's table {@code note}. */
final class NoteFormatter implements RecordFormatter {
  @Override
  public List<RecordType> listRecordTypes() {
    return List.of(
        RecordType.of("note", "note/")
            .withFields(FieldType.MEMBER, "author")
            .withFields(FieldType.TEXT, "id", "text")
            .withIndex("author"));
  }

  @Override
  public Optional<String> formatValue(String key, byte[] value, OrganizationNames names) {
    String[] segments = key.split("/", 3);
    return Optional.of(
        "{\"author\":%s,\"id\":%s,\"text\":%s}"
            .formatted(
                quoteJson(names.getName(Integer.parseInt(segments[1]))),
                quoteJson(segments[2]),
                quoteJson(new String(value, UTF_8))));
  }

  static String quoteJson(String text) {
    StringBuilder json = new StringBuilder("\"");
    for (char character : text.toCharArray()) {
      if (character < ' ' || character == '"' || character == '\\') {
        json.append("\\u%04x".formatted((int) character));
      } else {
        json.append(character);
      }
    }
    return json.append('"').toString();
  }
}
