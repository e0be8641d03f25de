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
    name = "backup",
    description = "Copies a running peer's ledger and state, without its keys.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class BackupCommand implements Callable<Integer> {
  @Mixin private Output output = new Output();
  @Mixin private PeerDirectoryOption peerOption = new PeerDirectoryOption();

  @Option(
      names = "--to",
      required = true,
      paramLabel = "B",
      description = "A new or empty directory.")
  private Path backupDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeDirectory directory = peerOption.loadDirectory();
    long height = PeerBackup.createBackup(directory, backupDirectory);
    output.printResult(
        Map.of("height", height), "Backed up through height " + height + " to " + backupDirectory);
    return ExitCodes.SUCCESS;
  }
}
