package org.wuhollow.gateway.api;

import com.fasterxml.jackson.core.JsonParser;
import com.fasterxml.jackson.core.JsonToken;
import java.io.IOException;
import java.nio.charset.Charset;
import java.util.Arrays;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.wuhollow.csv.DecimalSeparator;
import org.wuhollow.csv.ImportKind;
import org.wuhollow.csv.OptionStyle;
import org.wuhollow.csv.ReadOptions;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.RequestBodies;

/** A CSV file of scale tickets or opening receipts, and how to read it. */
@SuppressWarnings("ArrayRecordComponent")
record ImportRequest(byte[] file, ReadOptions options) {
  static ImportRequest parse(byte[] body) {
    return RequestBodies.parseBody(body, ImportRequest::readRequest);
  }

  private static ImportRequest readRequest(JsonParser parser) throws IOException {
    byte[] file = null;
    Map<String, String> texts = new HashMap<>();
    Map<String, Map<String, String>> objects = new HashMap<>();
    Set<String> names = new HashSet<>();
    for (String name = parser.nextFieldName(); name != null; name = parser.nextFieldName()) {
      if (!names.add(name)) {
        throw RequestBodies.createDuplicateProblem(name);
      }
      switch (name) {
        case "file" ->
            file = parser.nextToken() == JsonToken.VALUE_STRING ? parser.getBinaryValue() : null;
        case "kind", "encoding", "decimal_separator" ->
            texts.put(name, RequestBodies.readText(parser, name));
        case "columns", "constants" -> {
          parser.nextToken();
          objects.put(name, RequestBodies.readArguments(parser));
        }
        default -> throw Problem.ofInvalidRequest("the body has the unknown field '" + name + "'");
      }
    }
    if (file == null) {
      throw Problem.ofInvalidRequest("the body must be an object with the base64 string file");
    }
    return new ImportRequest(
        file,
        createOptions(
            texts,
            objects.getOrDefault("columns", Map.of()),
            objects.getOrDefault("constants", Map.of())));
  }

  private static ReadOptions createOptions(
      Map<String, String> texts, Map<String, String> columns, Map<String, String> constants) {
    Map<String, List<String>> columnsByHeader = new HashMap<>();
    columns.forEach((header, list) -> columnsByHeader.put(header, List.of(list.split(",", -1))));
    String separator = texts.get("decimal_separator");
    return new ReadOptions(
        parseConstant(
            "kind",
            texts.getOrDefault("kind", "tickets"),
            new ImportKind[] {ImportKind.TICKETS, ImportKind.RECEIPTS}),
        parseEncoding(texts.getOrDefault("encoding", "UTF-8")),
        separator == null
            ? null
            : parseConstant("decimal_separator", separator, DecimalSeparator.values()),
        columnsByHeader,
        columns.entrySet().stream()
            .filter(entry -> entry.getValue().isEmpty())
            .map(Map.Entry::getKey)
            .toList(),
        constants,
        OptionStyle.FORM);
  }

  private static Charset parseEncoding(String name) {
    try {
      return Charset.forName(name);
    } catch (IllegalArgumentException e) {
      throw Problem.ofInvalidRequest(
          "encoding is '" + name + "', but must name one, such as UTF-8 or windows-1252");
    }
  }

  private static <T extends Enum<T>> T parseConstant(String name, String text, T[] constants) {
    List<String> allowed = Arrays.stream(constants).map(Json::formatConstant).toList();
    if (!allowed.contains(text)) {
      throw Problem.ofInvalidRequest(name + " is '" + text + "', but must be one of " + allowed);
    }
    return constants[allowed.indexOf(text)];
  }
}
