package org.wuhollow.audit.log;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A node's directory, with the name in its settings. */
public record StoredNode(String name, Path directory) {
  static final String SETTINGS_FILE = "node.yaml";

  /** Finds the nodes with {@code role} in a cluster's directory or in one node's. */
  public static List<StoredNode> findAll(Path directory, String role) throws IOException {
    List<Path> nodeDirectories =
        Files.exists(directory.resolve(SETTINGS_FILE))
            ? List.of(directory)
            : listDirectories(directory.resolve("nodes"));
    YAMLMapper mapper = new YAMLMapper();
    List<StoredNode> nodes = new ArrayList<>();
    for (Path nodeDirectory : nodeDirectories) {
      JsonNode settings = mapper.readTree(nodeDirectory.resolve(SETTINGS_FILE).toFile());
      if (settings.path("role").asText().equalsIgnoreCase(role)) {
        requireAttachedData(nodeDirectory.resolve("data"));
        nodes.add(new StoredNode(settings.path("name").asText(), nodeDirectory));
      }
    }
    return nodes;
  }

  public boolean isBackup() {
    return !Files.exists(directory.resolve(SETTINGS_FILE));
  }

  /** An absent disk would otherwise pass as an empty one. Only the archive may be offline. */
  static void requireAttachedData(Path dataDirectory) throws IOException {
    List<Path> paths = new ArrayList<>(List.of(dataDirectory));
    if (Files.exists(dataDirectory)) {
      try (Stream<Path> entries = Files.list(dataDirectory)) {
        entries.filter(entry -> !entry.endsWith("archive")).forEach(paths::add);
      }
    }
    for (Path path : paths) {
      if (Files.isSymbolicLink(path) && !Files.exists(path)) {
        throw new IOException(path + " is a dangling link; attach its disk");
      }
    }
  }

  private static List<Path> listDirectories(Path parent) throws IOException {
    if (!Files.isDirectory(parent)) {
      return List.of();
    }
    try (Stream<Path> entries = Files.list(parent)) {
      return entries.filter(Files::isDirectory).sorted().toList();
    }
  }
}
