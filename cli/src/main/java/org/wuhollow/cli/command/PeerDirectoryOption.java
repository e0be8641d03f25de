package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class PeerDirectoryOption {
  @Mixin private ConfigurationDirectoryOption configurationDirectory;

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "N",
      description = "The peer's node directory.")
  private Path path;

  NodeDirectory loadDirectory() throws IOException {
    configurationDirectory.linkInto(path);
    NodeDirectory directory = NodeDirectory.ofProcess(path);
    if (directory.loadSettings().role() != NodeRole.PEER) {
      throw new IllegalArgumentException(path + " is an orderer's directory; give a peer's");
    }
    return directory;
  }
}
