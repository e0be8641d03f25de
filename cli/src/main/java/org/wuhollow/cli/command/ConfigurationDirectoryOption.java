package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.wuhollow.node.ConfigurationLinks;
import picocli.CommandLine.Option;

/** Separates a program's read-only files from the directory that it writes. */
final class ConfigurationDirectoryOption {
  @Option(
      names = "--config-dir",
      paramLabel = "C",
      description =
          "Read-only directory with the settings, genesis and keys. --dir then holds links to them, and all that is written.")
  private @Nullable Path path;

  void linkInto(Path directory) throws IOException {
    if (path != null) {
      ConfigurationLinks.linkEntries(path, directory);
    }
  }
}
