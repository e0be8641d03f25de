package org.wuhollow.node;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Comparator;
import java.util.List;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.transport.GenesisFile;
import org.wuhollow.transport.OrganizationDirectory;

/** The layout of a generated network: its genesis, and a directory per node and organization. */
public record ClusterDirectory(Path path) {
  private static final String NODES = "nodes";
  private static final String ORGANIZATIONS = "organizations";

  public ClusterDirectory {
    path = path.toAbsolutePath().normalize();
  }

  /** The genesis is written last, so a directory that has one is complete. */
  public boolean hasGenesis() {
    return Files.exists(path.resolve(GenesisFile.FILE_NAME));
  }

  public NetworkConfiguration loadGenesisConfiguration() throws IOException {
    checkExists();
    return GenesisFile.readConfiguration(path);
  }

  public Path getInitialStateFile() {
    return path.resolve(NodeDirectory.INITIAL_STATE_FILE_NAME);
  }

  public Path getNodesDirectory() {
    return path.resolve(NODES);
  }

  public NodeDirectory getNode(String name) {
    return new NodeDirectory(getNodesDirectory().resolve(name));
  }

  public Path getOrganizationPath(String name) {
    return path.resolve(ORGANIZATIONS).resolve(name);
  }

  public OrganizationDirectory loadOrganization(String name) throws IOException {
    List<String> names = listOrganizationNames();
    if (!names.contains(name)) {
      throw new IOException(
          "%s has no organization '%s'; it has %s".formatted(path, name, String.join(", ", names)));
    }
    return OrganizationDirectory.load(getOrganizationPath(name));
  }

  public List<String> listNodeNames() throws IOException {
    return listNames(NODES);
  }

  public List<String> listOrganizationNames() throws IOException {
    return listNames(ORGANIZATIONS);
  }

  private List<String> listNames(String subdirectory) throws IOException {
    if (!Files.isDirectory(path.resolve(subdirectory))) {
      checkExists();
      return List.of();
    }
    try (Stream<Path> entries = Files.list(path.resolve(subdirectory))) {
      return entries
          .filter(Files::isDirectory)
          .map(entry -> entry.getFileName().toString())
          .sorted(Comparator.naturalOrder())
          .toList();
    }
  }

  private void checkExists() throws IOException {
    if (!hasGenesis()) {
      throw new IOException(
          path
              + " is not a cluster directory: it has no genesis.bin; 'wuhollow cluster up' creates one");
    }
  }
}
