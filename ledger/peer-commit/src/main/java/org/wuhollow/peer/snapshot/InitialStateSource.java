package org.wuhollow.peer.snapshot;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateFileIndex;
import org.wuhollow.storage.StateFileReader;

/** Serves the initial state file, and verifies each chunk. One thread uses it. */
final class InitialStateSource implements AutoCloseable {
  private final LedgerEnvironment environment;
  private final Throttle throttle;
  private List<Hash> chunkHashes = List.of();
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
      chunkHashes = loadIndex(opened).getChunkHashes();
    } catch (InterruptedException | RuntimeException e) {
      close();
      throw e;
    }
    return opened;
  }

  private StateFileIndex loadIndex(StateFileReader opened) throws InterruptedException {
    ByteString expectedHash = environment.genesisConfiguration().getGenesis().getInitialStateHash();
    Optional<StateFileIndex> stored =
        StateFileIndex.readFile(environment.getInitialStateIndex(), expectedHash);
    if (stored.isPresent()) {
      return stored.get();
    }
    var index = new StateFileIndex();
    for (int i = 0; i < opened.getChunkCount(); i++) {
      long startNanos = System.nanoTime();
      index.addChunk(opened.readChunk(i));
      throttle.pauseAfter(startNanos, 0);
    }
    if (!index.computeFileHash().toByteString().equals(expectedHash)) {
      throw new IllegalStateException("this peer's initial state does not have the genesis's hash");
    }
    index.writeFile(environment.getInitialStateIndex());
    return index;
  }
}
