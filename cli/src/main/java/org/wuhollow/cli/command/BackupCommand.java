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
      description = "A new or empty directory, or an earlier backup to update.")
  private Path backupDirectory;

  @Option(
      names = "--rate-mib-s",
      defaultValue = "32",
      paramLabel = "N",
      description = "Copy at most N MiB a second (default: ${DEFAULT-VALUE}).")
  private int rateMibPerSecond;

  @Override
  public Integer call() throws IOException, InterruptedException {
    if (rateMibPerSecond < 1) {
      throw new UsageException("--rate-mib-s is " + rateMibPerSecond + ", but must be at least 1");
    }
    NodeDirectory directory = peerOption.loadDirectory();
    long height =
        PeerBackup.createBackup(directory, backupDirectory, (long) rateMibPerSecond << 20);
    output.printResult(
        Map.of("height", height), "Backed up through height " + height + " to " + backupDirectory);
    return ExitCodes.SUCCESS;
  }
}
