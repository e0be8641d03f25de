package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.io.InterruptedIOException;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.concurrent.LinkedBlockingQueue;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.state.ChunkDecoder;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.SnapshotRange;

/**
 * Writes the tables of a whole state while its chunks arrive, for a peer that has no state to lose.
 * They become a store only if the signed manifest has the hashes of those chunks. Thread-safe.
 */
final class SpeculativeStore implements ChunkPrefetcher.Listener, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(SpeculativeStore.class);

  private final StateStoreFactory factory;
  private final ChunkFiles files;
  private final ExecutorService executor = Threads.createPool("snapshot-install", 1);
  private final List<ByteString> chunkHashes = new ArrayList<>();

  /** The hashes of the chunks that are not decoded yet. An empty element follows the last. */
  private final BlockingQueue<Optional<ByteString>> queuedHashes = new LinkedBlockingQueue<>();

  private SnapshotRange range = SnapshotRange.getDefaultInstance();
  private @Nullable Future<StateStoreFactory.PendingStore> store;

  SpeculativeStore(StateStoreFactory factory, ChunkFiles files) {
    this.factory = factory;
    this.files = files;
  }

  @Override
  public synchronized void onChunkStored(SnapshotRange chunkRange, ByteString hash) {
    if (store == null) {
      range = chunkRange;
      store =
          executor.submit(() -> factory.prepareStore(this::decodeChunks, chunkRange.getHeight()));
    }
    chunkHashes.add(hash);
    queuedHashes.add(Optional.of(hash));
  }

  /**
   * Adds the remaining chunks of {@code manifest}, which must be stored. Returns nothing if the
   * earlier ones are not its own, or if the writing failed.
   */
  synchronized Optional<StateStoreFactory.PendingStore> finishRows(SnapshotManifest manifest)
      throws InterruptedException {
    List<ByteString> signedHashes = manifest.getStateChunkHashesList();
    try {
      if (store == null
          || manifest.getFirstHeight() != 0
          || !range.equals(SnapshotHeights.getRange(manifest))
          || chunkHashes.size() > signedHashes.size()
          || !chunkHashes.equals(signedHashes.subList(0, chunkHashes.size()))) {
        return Optional.empty();
      }
      signedHashes.stream().skip(chunkHashes.size()).map(Optional::of).forEach(queuedHashes::add);
      queuedHashes.add(Optional.empty());
      return Optional.of(store.get());
    } catch (ExecutionException e) {
      LOG.info("The installation starts again: {}", e.getMessage());
      return Optional.empty();
    } finally {
      close();
    }
  }

  /** The next store that is created deletes the tables of an unfinished one. */
  @Override
  public void close() {
    executor.shutdownNow();
    executor.close();
  }

  private void decodeChunks(StateStoreFactory.RowSink sink) throws InterruptedIOException {
    var decoder = new ChunkDecoder(ChunkDecoder.Format.WHOLE_STATE);
    try {
      int index = 0;
      for (Optional<ByteString> hash = queuedHashes.take();
          hash.isPresent();
          hash = queuedHashes.take()) {
        decoder.decodeChunk(files.readChunk(index++, hash.get()), sink);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("the snapshot was abandoned");
    }
  }
}
