package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.stream.Stream;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.Transport;

/** The connection of a backup to its running peer. */
final class BackupSource implements AutoCloseable {
  private static final int MAX_ATTEMPTS = 5;

  @FunctionalInterface
  private interface Request<T> {
    T sendRequest() throws IOException, InterruptedException;
  }

  private final NodeDirectory peer;
  private final List<NodeDefinition> self;
  private final Transport transport;
  private final PeerConnections connections;
  private final PeerSurvey survey;
  private final SnapshotDownload download;

  BackupSource(NodeDirectory peer, NetworkConfiguration configuration, Throttle throttle)
      throws IOException {
    this.peer = peer;
    NetworkConfiguration genesis = peer.loadGenesisConfiguration();
    int nodeId = peer.loadSettings().nodeId();
    self = Stream.ofNullable(configuration.findPeer(nodeId)).toList();
    transport = new Transport(peer.getCredentialFile(), () -> configuration, Clock.systemUTC());
    connections = new PeerConnections(transport, throttle);
    survey = new PeerSurvey(nodeId, () -> configuration, connections);
    int organizationId = survey.getOwnOrganizationId();
    download =
        new SnapshotDownload(
            LocalFileSystem.INSTANCE,
            genesis,
            connections,
            survey,
            _ -> new TrustRule(OrganizationSet.of(organizationId), organizationId, true),
            new RecoveryProgress());
  }

  long readHeight() throws IOException, InterruptedException {
    return retryRequest(() -> describeLedger(0).getHeight());
  }

  /** Fetches a new snapshot if one is due, and returns the peer's height after that. */
  long stageSnapshot(Path directory, long snapshotHeight) throws IOException, InterruptedException {
    LocalFileSystem.INSTANCE.deleteRecursively(directory);
    return retryRequest(
        () -> {
          if (isSnapshotDue(describeLedger(snapshotHeight), snapshotHeight)) {
            download.stageSnapshot(directory, self, snapshotHeight, 0, null);
          }
          return describeLedger(snapshotHeight).getHeight();
        });
  }

  @Override
  public void close() {
    connections.close();
    transport.close();
  }

  private <T> T retryRequest(Request<T> request) throws IOException, InterruptedException {
    for (int attempt = 1; ; attempt++) {
      try {
        return request.sendRequest();
      } catch (SourcesUnavailableException e) {
        if (attempt == MAX_ATTEMPTS) {
          throw new IOException(
              peer.path() + " gave no snapshot; a backup needs a running, ready peer", e);
        }
      }
    }
  }

  private LedgerDescription describeLedger(long snapshotHeight)
      throws SourcesUnavailableException, InterruptedException {
    return survey.describeLedgers(self, snapshotHeight).values().stream()
        .filter(LedgerDescription::getIsReady)
        .findAny()
        .orElseThrow(() -> new SourcesUnavailableException("the peer is not ready"));
  }

  /**
   * A snapshot is replaced once the blocks above it are as large as the state. Snapshots therefore
   * at most double what backups copy, and a restore replays at most that much.
   */
  private static boolean isSnapshotDue(LedgerDescription ledger, long snapshotHeight) {
    return ledger.getHeight() > snapshotHeight
        && (snapshotHeight == 0 || ledger.getLaterBlockBytes() >= ledger.getStateBytes());
  }
}
