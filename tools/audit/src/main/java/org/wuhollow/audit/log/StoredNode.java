package org.wuhollow.audit.log;

import com.fasterxml.jackson.databind.JsonNode;
import com.fasterxml.jackson.dataformat.yaml.YAMLMapper;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.stream.Stream;

/** A node's directory, with the name and the ID in its settings. The ID is 0 if it has none. */
public record StoredNode(String name, int nodeId, Path directory) {
  static final String SETTINGS_FILE = "node.yaml";
  static final String BACKUP_MARKER_NAME = "backup-complete-1";

  /** Finds the nodes with {@code role} in a cluster's directory or in one node's. */
  public static List<StoredNode> findAll(Path directory, String role) throws IOException {
    List<Path> nodeDirectories =
        Files.exists(directory.resolve(SETTINGS_FILE))
            ? List.of(directory)
            : listDirectories(directory.resolve("nodes"));
    YAMLMapper mapper = new YAMLMapper();
    List<StoredNode> nodes = new ArrayList<>();
    for (Path nodeDirectory : nodeDirectories) {
      Path settingsFile = nodeDirectory.resolve(SETTINGS_FILE);
      JsonNode settings = mapper.readTree(settingsFile.toFile());
      String nodeRole = settings.path("role").asText();
      if (Stream.of("peer", "orderer").noneMatch(nodeRole::equalsIgnoreCase)) {
        throw new IOException("the role in " + settingsFile + " is neither peer nor orderer");
      }
      if (nodeRole.equalsIgnoreCase(role)) {
        requireAttachedData(nodeDirectory.resolve("data"));
        nodes.add(
            new StoredNode(
                settings.path("name").asText(), settings.path("node_id").asInt(), nodeDirectory));
      }
    }
    return nodes;
  }

  /** A backup stays one with a copy of the settings in it, until a peer runs there. */
  public boolean isBackup() {
    return !hasSettings() || (hasBackupMarker() && !wasOpenedByPeer());
  }

  boolean isFinishedBackup() {
    return isBackup() && hasBackupMarker();
  }

  boolean hasSettings() {
    return Files.exists(directory.resolve(SETTINGS_FILE));
  }

  boolean hasBackupMarker() {
    return Files.exists(directory.resolve(BACKUP_MARKER_NAME));
  }

  boolean wasOpenedByPeer() {
    return Files.exists(directory.resolve("data/configurations"));
  }

  /** An absent disk would otherwise pass as an empty one. Only the archive may be offline. */
  static void requireAttachedData(Path dataDirectory) throws IOException {
    List<Path> paths = new ArrayList<>(List.of(dataDirectory));
    if (Files.exists(dataDirectory)) {
      try (Stream<Path> entries = Files.list(dataDirectory)) {
        entries.filter(entry -> !entry.endsWith("archive")).forEach(paths::add);
      }
    }
    requireNoDanglingLink(paths);
  }

  private static void requireNoDanglingLink(List<Path> paths) throws IOException {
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
      List<Path> paths = entries.sorted().toList();
      requireNoDanglingLink(paths);
      return paths.stream().filter(Files::isDirectory).toList();
    }
  }
}
