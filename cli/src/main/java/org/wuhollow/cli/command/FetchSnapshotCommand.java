package org.wuhollow.cli.command;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.Callable;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.PeerNode;
import org.wuhollow.transport.OrganizationDirectory;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "fetch-snapshot",
    description =
        "Fetches a snapshot for a stopped peer whose organization has no other, with the admin's approval.")
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class FetchSnapshotCommand implements Callable<Integer> {
  @Mixin private Output output = new Output();
  @Mixin private PeerDirectoryOption peerOption = new PeerDirectoryOption();

  @Option(
      names = "--organization",
      required = true,
      paramLabel = "O",
      description = "The organization's directory, with its admin key.")
  private Path organizationDirectory;

  @Override
  public Integer call() throws IOException, InterruptedException {
    NodeDirectory directory = peerOption.loadDirectory();
    SigningKey adminKey = OrganizationDirectory.load(organizationDirectory).loadAdminKey();
    try (NodeContext context = NodeContext.open(directory)) {
      long height = PeerNode.fetchSnapshot(context, adminKey);
      output.printResult(
          Map.of("height", height),
          "Fetched the snapshot at height " + height + "; start the peer");
    }
    return ExitCodes.SUCCESS;
  }
}
