package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.recovery.PeerBackup;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "restore",
    description = "Fills a stopped peer's empty data directory from a backup.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class RestoreCommand implements Callable<Integer> {
  @Mixin private Output output = new Output();
  @Mixin private PeerDirectoryOption peerOption = new PeerDirectoryOption();

  @Option(
      names = "--from",
      required = true,
      paramLabel = "B",
      description = "The backup's directory.")
  private Path backupDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeDirectory directory = peerOption.loadDirectory();
    PeerBackup.restoreBackup(backupDirectory, directory);
    output.printResult(
        Map.of("restored", directory.path().toString()),
        "Restored " + directory.path() + "; start the peer");
    return ExitCodes.SUCCESS;
  }
}
