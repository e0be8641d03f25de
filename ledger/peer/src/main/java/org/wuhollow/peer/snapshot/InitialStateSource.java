package org.wuhollow.peer.snapshot;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateFileReader;

/** Serves the initial state file, once its hash has been checked. One thread uses it. */
final class InitialStateSource implements AutoCloseable {
  private final LedgerEnvironment environment;
  private final Throttle throttle;
  private final List<Hash> chunkHashes = new ArrayList<>();
  private @Nullable StateFileReader reader;

  InitialStateSource(LedgerEnvironment environment, Throttle throttle) {
    this.environment = environment;
    this.throttle = throttle;
  }

  List<Hash> listChunkHashes() throws InterruptedException {
    openReader();
    return chunkHashes;
  }

  ByteString readChunk(int index) throws InterruptedException {
    ByteString chunk = openReader().readChunk(index);
    if (!StateChunk.computeHash(chunk).equals(chunkHashes.get(index))) {
      close();
      throw new IllegalStateException("chunk " + index + " of the initial state is damaged");
    }
    return chunk;
  }

  @Override
  public void close() {
    if (reader != null) {
      reader.close();
      reader = null;
    }
  }

  private StateFileReader openReader() throws InterruptedException {
    if (reader != null) {
      return reader;
    }
    StateFileReader opened =
        StateFileReader.open(environment.fileSystem(), environment.initialStateFile());
    reader = opened;
    try {
      hashChunks(opened);
    } catch (InterruptedException | RuntimeException e) {
      close();
      throw e;
    }
    return opened;
  }

  private void hashChunks(StateFileReader opened) throws InterruptedException {
    chunkHashes.clear();
    for (int index = 0; index < opened.getChunkCount(); index++) {
      long startNanos = System.nanoTime();
      chunkHashes.add(StateChunk.computeHash(opened.readChunk(index)));
      throttle.pauseAfter(startNanos, 0);
    }
    ByteString expectedHash = environment.genesisConfiguration().getGenesis().getInitialStateHash();
    if (!StateChunk.computeFileHash(chunkHashes).toByteString().equals(expectedHash)) {
      throw new IllegalStateException("this peer's initial state does not have the genesis's hash");
    }
  }
}
