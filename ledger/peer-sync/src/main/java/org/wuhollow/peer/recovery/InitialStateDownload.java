package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.ListInitialStateChunksRequest;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SnapshotRange;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateFileWriter;

/** Fetches the initial state file. The genesis authenticates its chunk hashes. */
final class InitialStateDownload {
  /** A source without a stored index hashes its whole file before its first answer. */
  private static final Duration LIST_TIMEOUT = Duration.ofSeconds(60);

  private final LedgerEnvironment environment;
  private final PeerConnections connections;
  private final PeerSurvey survey;
  private final RecoveryProgress progress;

  InitialStateDownload(
      LedgerEnvironment environment,
      PeerConnections connections,
      PeerSurvey survey,
      RecoveryProgress progress) {
    this.environment = environment;
    this.connections = connections;
    this.survey = survey;
    this.progress = progress;
  }

  void downloadFromAllSources() throws IOException, InterruptedException {
    var throttle = new Throttle(1, Long.MAX_VALUE);
    try {
      downloadFile(
          PeerSurvey.selectOnePerOrganization(survey.listCandidates(), Integer.MAX_VALUE),
          ParallelDownload.CATCH_UP_WINDOW_PARTS,
          throttle);
    } catch (SourcesUnavailableException e) {
      downloadFile(survey.listAllPeers(), ParallelDownload.CATCH_UP_WINDOW_PARTS, throttle);
    }
  }

  /** Uses one source at a time, since each one reads its whole file through its page cache. */
  void downloadInBackground(Throttle throttle) throws IOException, InterruptedException {
    for (NodeDefinition source : survey.listAllPeers()) {
      try {
        downloadFile(List.of(source), ParallelDownload.BACKGROUND_WINDOW_PARTS, throttle);
        return;
      } catch (SourcesUnavailableException e) {
        // The failure is logged, and the next source may have the file.
      }
    }
    throw new SourcesUnavailableException("no peer serves the initial state");
  }

  private void downloadFile(List<NodeDefinition> sources, int windowParts, Throttle throttle)
      throws IOException, InterruptedException {
    progress.setPhase(RecoveryProgress.Phase.FETCHING_INITIAL_STATE);
    ByteString expectedHash = environment.genesisConfiguration().getGenesis().getInitialStateHash();
    List<ByteString> hashes =
        connections
            .callAll(
                sources,
                LIST_TIMEOUT,
                stub -> listHashes(stub, expectedHash),
                found -> !found.isEmpty())
            .values()
            .stream()
            .findAny()
            .orElseThrow(() -> new SourcesUnavailableException("no peer serves the initial state"));
    try (var writer =
        new StateFileWriter(environment.fileSystem(), environment.initialStateFile())) {
      new ParallelDownload(connections, sources, windowParts)
          .downloadParts(
              hashes.size(),
              index ->
                  SnapshotDownload.createChunkCall(
                      SnapshotRange.getDefaultInstance(), index, hashes.get(index)),
              (index, records) -> {
                long startNanos = System.nanoTime();
                writer.addChunk(StateChunk.parse(records));
                // One large fsync at the end would delay those of the block log.
                writer.sync();
                throttle.pauseAfter(startNanos, records.size());
                progress.update(
                    RecoveryProgress.Phase.FETCHING_INITIAL_STATE,
                    (index + 1.0) / hashes.size(),
                    0);
              });
      writer.finish();
    }
  }

  private static List<ByteString> listHashes(
      RecoveryServiceGrpc.RecoveryServiceBlockingStub stub, ByteString expectedHash) {
    List<ByteString> hashes =
        stub.listInitialStateChunks(ListInitialStateChunksRequest.getDefaultInstance())
            .getHashesList();
    if (hashes.stream().anyMatch(hash -> hash.size() != Hash.BYTES)
        || !StateChunk.computeFileHash(hashes.stream().map(Hash::fromBytes).toList())
            .toByteString()
            .equals(expectedHash)) {
      throw new MalformedDataException("its chunk hashes are not those of the initial state");
    }
    return hashes;
  }
}
