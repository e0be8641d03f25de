package org.wuhollow.cli.command;

import java.nio.file.Path;
import picocli.CommandLine.Option;

/** The {@code --public} option of the commands that form or join a network. */
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class PublicDirectoryOption {
  @Option(
      names = "--public",
      required = true,
      paramLabel = "P",
      description =
          "Directory of the files that members exchange, such as network.yaml and bundles.")
  Path path;
}
