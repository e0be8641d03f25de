package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import io.grpc.Status;
import java.io.IOException;
import java.time.Duration;
import java.util.List;
import java.util.stream.IntStream;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.protocol.HashedChunk;
import org.wuhollow.protocol.ListHashedChunksRequest;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.ReadChunkRequest;
import org.wuhollow.protocol.SnapshotRange;
import org.wuhollow.storage.StateChunk;

/**
 * Downloads chunks while the signers still hash, by the unsigned hashes of one of them. A chunk is
 * used only if the signed manifest has its hash, so a failure or a lie here costs only time.
 */
final class ChunkPrefetcher implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(ChunkPrefetcher.class);
  private static final Duration POLL_INTERVAL = Duration.ofMillis(400);
  private static final Duration CALL_TIMEOUT = Duration.ofSeconds(5);

  /** Is told of the chunks from the first on, in order. */
  @FunctionalInterface
  interface Listener {
    Listener NONE = (_, _) -> {};

    void onChunkStored(SnapshotRange range, ByteString hash);
  }

  private final Listener listener;
  private final PeerConnections connections;
  private final NodeDefinition hashSource;
  private final ParallelDownload download;
  private final SnapshotRange range;
  private final ChunkFiles files;
  private final Thread thread;
  private int storedCount;

  /** The first of {@code signers} supplies the hashes, and all supply chunks. */
  ChunkPrefetcher(
      PeerConnections connections,
      List<NodeDefinition> signers,
      SnapshotRange range,
      ChunkFiles files,
      Listener listener) {
    this.listener = listener;
    this.connections = connections;
    this.range = range;
    this.files = files;
    hashSource = signers.getFirst();
    download = new ParallelDownload(connections, signers, ParallelDownload.CATCH_UP_WINDOW_PARTS);
    thread =
        Threads.createLoop("snapshot-prefetch", this::prefetchChunks, ChunkPrefetcher::logFailure);
  }

  /** The signers must have been asked for the snapshot. Later calls have no effect. */
  void startOnce() {
    if (thread.getState() == Thread.State.NEW) {
      thread.start();
    }
  }

  @Override
  public void close() {
    Threads.stopLoop(thread);
    LOG.info("Prefetched {} chunks of the snapshot at height {}", storedCount, range.getHeight());
  }

  private void prefetchChunks() throws InterruptedException {
    try {
      while (true) {
        var request =
            ListHashedChunksRequest.newBuilder()
                .setSnapshot(range)
                .setFirstIndex(storedCount)
                .build();
        List<HashedChunk> chunks =
            connections
                .tryCall(hashSource, CALL_TIMEOUT, stub -> stub.listHashedChunks(request))
                .orElseThrow(
                    () ->
                        new SourcesUnavailableException(hashSource.getName() + " lists no chunks"))
                .getChunksList();
        if (chunks.isEmpty()) {
          Thread.sleep(POLL_INTERVAL);
        }
        storeChunks(storedCount, chunks);
      }
    } catch (IOException e) {
      if (!Thread.currentThread().isInterrupted()) {
        logFailure(e);
      }
    }
  }

  private void storeChunks(int firstIndex, List<HashedChunk> chunks)
      throws IOException, InterruptedException {
    int[] missing =
        IntStream.range(0, chunks.size())
            .filter(i -> !files.containsChunk(firstIndex + i, chunks.get(i).getHash()))
            .toArray();
    download.downloadParts(
        missing.length,
        i -> createChunkCall(chunks.get(missing[i])),
        (i, records) -> {
          files.writeChunk(firstIndex + missing[i], chunks.get(missing[i]).getHash(), records);
          reportChunks(chunks.subList(storedCount - firstIndex, missing[i] + 1));
        });
    reportChunks(chunks.subList(storedCount - firstIndex, chunks.size()));
  }

  private void reportChunks(List<HashedChunk> chunks) {
    chunks.forEach(chunk -> listener.onChunkStored(range, chunk.getHash()));
    storedCount += chunks.size();
  }

  /** A mismatch is a failure and no proven lie, since the expected hash can be the wrong one. */
  private PeerConnections.Call<ByteString> createChunkCall(HashedChunk chunk) {
    var request =
        ReadChunkRequest.newBuilder().setSnapshot(range).setStartKey(chunk.getStartKey()).build();
    return stub -> {
      ByteString records = stub.readChunk(request).getRecords();
      if (!StateChunk.computeHash(records).toByteString().equals(chunk.getHash())) {
        throw Status.DATA_LOSS
            .withDescription("its chunk differs from that of " + hashSource.getName())
            .asRuntimeException();
      }
      return records;
    };
  }

  private static void logFailure(Throwable failure) {
    LOG.info("The download waits for the manifest: {}", failure.toString());
  }
}
