package org.wuhollow.deployment;

import com.fasterxml.jackson.databind.JsonNode;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.LinkedHashMap;
import java.util.Map;
import java.util.UUID;

/** Lays a secret out as the kubelet does: behind links, of which an update replaces one. */
final class SecretVolumes {
  private SecretVolumes() {}

  static void writeVolume(Path volume, JsonNode source, JsonNode secrets, UnpackedImage image)
      throws IOException {
    JsonNode data =
        findElement(secrets.path("items"), "/metadata/name", source.path("secretName").asText())
            .path("data");
    Map<String, String> keysByPath = new LinkedHashMap<>();
    if (source.has("items")) {
      source
          .path("items")
          .forEach(item -> keysByPath.put(item.path("path").asText(), item.path("key").asText()));
    } else {
      data.fieldNames().forEachRemaining(key -> keysByPath.put(key, key));
    }
    Path version = Files.createDirectory(volume.resolve(".." + UUID.randomUUID()));
    for (Map.Entry<String, String> entry : keysByPath.entrySet()) {
      Path file = version.resolve(entry.getKey());
      Files.createDirectories(file.getParent());
      Files.write(file, data.path(entry.getValue()).binaryValue());
      image.shareWithGroup(file, source.path("defaultMode").asInt());
    }
    Files.move(
        Files.createSymbolicLink(volume.resolve("..data_tmp"), version.getFileName()),
        volume.resolve("..data"),
        StandardCopyOption.ATOMIC_MOVE);
    for (String path : keysByPath.keySet()) {
      Path name = Path.of(path).getName(0);
      if (!Files.isSymbolicLink(volume.resolve(name))) {
        Files.createSymbolicLink(volume.resolve(name), Path.of("..data").resolve(name));
      }
    }
  }

  /** Returns the element of {@code array} that has {@code value} at {@code pointer}. */
  static JsonNode findElement(JsonNode array, String pointer, String value) {
    return array
        .valueStream()
        .filter(element -> element.at(pointer).asText().equals(value))
        .findFirst()
        .orElseThrow(() -> new AssertionError("no element has " + pointer + " " + value));
  }
}
