package org.wuhollow.cli.command;

import io.grpc.Status;
import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.time.Duration;
import java.util.Map;
import java.util.concurrent.Callable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.node.NodeRole;
import org.wuhollow.node.NodeSettings;
import org.wuhollow.protocol.replication.ReplicationServiceGrpc;
import org.wuhollow.protocol.replication.VouchRequest;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.UpdatesFile;
import picocli.CommandLine.Command;
import picocli.CommandLine.Mixin;
import picocli.CommandLine.Option;

@Command(
    name = "vouch",
    description = {
      "Lets a restarted orderer vote without the answers that it waits for.",
      "You state that its disk holds everything it wrote before it stopped. The orderer refuses"
          + " if its vote markers show otherwise, and first fetches the blocks of the running peers. A"
          + " false statement can fork the chain. See docs/reference/rejoin.md."
    })
@SuppressWarnings("NullAway.Init") // Picocli injects the fields.
final class VouchCommand implements Callable<Integer> {
  private static final Duration TIMEOUT = Duration.ofSeconds(30);

  @Mixin private Output output = new Output();

  @Option(
      names = "--dir",
      required = true,
      paramLabel = "N",
      description = "The running orderer's node directory.")
  private Path path;

  @Option(
      names = "--continue-from-peers",
      description =
          "Accept an old or empty disk. You state instead that no stopped or unreachable node holds"
              + " a later block than the running peers, or will return with its data.")
  private boolean continuesFromPeers;

  @Override
  public Integer call() throws IOException {
    NodeDirectory directory = NodeDirectory.ofProcess(path);
    NodeSettings settings = directory.loadSettings();
    if (settings.role() != NodeRole.ORDERER) {
      throw new IllegalArgumentException(
          "%s has role %s, and only an orderer needs a vouch".formatted(path, settings.role()));
    }
    NetworkConfiguration configuration = UpdatesFile.readConfiguration(path);
    // The orderer accepts the call only with its own credential, so only from who can read its
    // keys.
    try (Transport transport =
        new Transport(directory.getCredentialFile(), () -> configuration, Clock.systemUTC())) {
      var _ =
          ReplicationServiceGrpc.newBlockingStub(transport.getChannel(settings.nodeId()))
              .withDeadlineAfter(TIMEOUT)
              .vouchForDisk(
                  VouchRequest.newBuilder().setContinuesFromPeers(continuesFromPeers).build());
    } catch (StatusRuntimeException e) {
      if (e.getStatus().getCode() == Status.Code.FAILED_PRECONDITION) {
        throw new IOException(
            "%s refused the vouch. %s".formatted(settings.name(), e.getStatus().getDescription()),
            e);
      }
      throw new IOException(
          "%s did not accept the vouch (%s); check that it is running"
              .formatted(settings.name(), e.getMessage()),
          e);
    }
    output.printResult(
        Map.of("vouched_for", settings.name()), "Vouched for the disk of " + settings.name());
    return ExitCodes.SUCCESS;
  }
}
