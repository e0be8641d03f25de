package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.wuhollow.cli.cluster.LocalCluster;
import org.wuhollow.node.ClusterDirectory;
import picocli.CommandLine.Option;

@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class ClusterOption {
  @Option(names = "--dir", required = true, paramLabel = "D", description = "Cluster directory.")
  private Path path;

  ClusterDirectory getDirectory() {
    return new ClusterDirectory(path);
  }

  LocalCluster openCluster() throws IOException {
    return new LocalCluster(getDirectory());
  }

  /** A name that is not a node of the cluster is a usage error. */
  LocalCluster openClusterWithNodes(List<String> names) throws IOException {
    LocalCluster cluster = openCluster();
    return UsageException.callWithArguments(
        () -> {
          cluster.checkNames(names);
          return cluster;
        });
  }
}
