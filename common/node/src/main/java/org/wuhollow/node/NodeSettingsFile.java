package org.wuhollow.node;

import static java.nio.charset.StandardCharsets.UTF_8;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import java.io.IOException;
import java.io.InputStream;
import java.io.UncheckedIOException;
import java.nio.charset.CharacterCodingException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.regex.Matcher;
import java.util.regex.Pattern;
import org.wuhollow.transport.PublicFiles;

/** Reads and writes {@code node.yaml}. */
final class NodeSettingsFile {

  /** Release 0.1.0 wrote this setting into every file. It is ignored. */
  private static final String OBSOLETE_SETTING = "state_store";

  private NodeSettingsFile() {}

  static NodeSettings read(Path file, Map<String, String> environment) throws IOException {
    List<String> usedVariables = new ArrayList<>();
    try {
      JsonNode values =
          YamlDocuments.parseMapping(
              Files.readString(file), Set.of("name", "listen_host", "monitoring_host"));
      ObjectNode settings = mergeWithDefaults(values, file);
      for (String name : listNames()) {
        String variable = SettingVariables.formatName(name);
        String value = environment.getOrDefault(variable, "");
        if (!value.isEmpty()) {
          // Binding converts text to the setting's type.
          settings.put(name, value);
          usedVariables.add(variable + "=" + value);
        }
        if (settings.path(name).isNull()) {
          throw new IOException(file + ": setting '" + name + "' needs a value");
        }
      }
      return YamlDocuments.bindRecord(settings, NodeSettings.class);
    } catch (CharacterCodingException e) {
      throw new IOException(file + " is not UTF-8 text", e);
    } catch (IllegalArgumentException e) {
      String variables = usedVariables.isEmpty() ? "" : " with " + String.join(", ", usedVariables);
      throw new IOException(file + variables + ": " + e.getMessage(), e);
    }
  }

  static List<String> listNames() {
    try {
      return YamlDocuments.parseMapping(readTemplate())
          .propertyStream()
          .map(Map.Entry::getKey)
          .toList();
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
  }

  /** Writes the commented template, with {@code values} in place of the defaults. */
  static void write(Path file, Map<String, Object> values) throws IOException {
    PublicFiles.writeFile(file, replaceValues(readTemplate(), values).getBytes(UTF_8));
  }

  static void update(Path file, Map<String, Object> values) throws IOException {
    PublicFiles.writeFile(file, replaceValues(Files.readString(file), values).getBytes(UTF_8));
  }

  private static String replaceValues(String original, Map<String, Object> values) {
    String text = original;
    for (Map.Entry<String, Object> entry : values.entrySet()) {
      Matcher line =
          Pattern.compile("(?m)^" + Pattern.quote(entry.getKey()) + ":.*$").matcher(text);
      if (!line.find()) {
        throw new IllegalArgumentException("unknown node setting '" + entry.getKey() + "'");
      }
      // JSON is valid YAML, and fits on one line.
      JsonNode value = YamlDocuments.MAPPER.valueToTree(entry.getValue());
      text = line.replaceFirst(Matcher.quoteReplacement(entry.getKey() + ": " + value));
    }
    return text;
  }

  private static ObjectNode mergeWithDefaults(JsonNode values, Path file) throws IOException {
    ObjectNode settings = (ObjectNode) YamlDocuments.parseMapping(readTemplate());
    for (Map.Entry<String, JsonNode> entry : values.properties()) {
      if (entry.getKey().equals(OBSOLETE_SETTING)) {
        continue;
      }
      if (!settings.has(entry.getKey())) {
        throw new IOException(
            "%s: unknown setting '%s'; the settings are %s"
                .formatted(file, entry.getKey(), String.join(", ", listNames())));
      }
      settings.set(entry.getKey(), entry.getValue());
    }
    return settings;
  }

  private static String readTemplate() throws IOException {
    try (InputStream template =
        Objects.requireNonNull(NodeSettingsFile.class.getResourceAsStream("node.yaml"))) {
      return new String(template.readAllBytes(), UTF_8);
    }
  }
}
