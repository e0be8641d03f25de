package org.wuhollow.peer.report;

import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.peer.index.HistoryUnavailableException;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateFileIndex;
import org.wuhollow.storage.StateFileReader;
import org.wuhollow.storage.StateRecord;

/**
 * Looks keys up in the initial state file, whose values are in no block. The whole file is read
 * only if its stored index is missing. Thread-safe.
 */
final class InitialValues implements AutoCloseable {

  private final Path file;
  private final AtomicFile indexFile;
  private final ByteString expectedHash;
  private final Executor builder;
  private final BooleanSupplier isClosed;
  private @Nullable FutureTask<Directory> directory;

  private record Directory(StateFileReader reader, StateFileIndex index) {}

  InitialValues(
      Path file,
      Path indexFile,
      ByteString expectedHash,
      Executor builder,
      BooleanSupplier isClosed) {
    this.file = file;
    this.indexFile = new AtomicFile(LocalFileSystem.INSTANCE, indexFile);
    this.expectedHash = expectedHash;
    this.builder = builder;
    this.isClosed = isClosed;
  }

  /** Checks the file on this thread if need be, since it can be the builder's. */
  ByteString awaitValue(ByteString stateKey) {
    FutureTask<Directory> task = startLoading();
    task.run();
    try {
      var _ = Uninterruptibles.getUninterruptibly(task);
    } catch (ExecutionException _) {
      // The read reports it.
    }
    return readRecord(stateKey).value();
  }

  StateRecord readRecord(ByteString stateKey) {
    Directory loaded = acquireDirectory();
    int chunkIndex = loaded.index().findChunkIndex(stateKey);
    ByteString chunk = loaded.reader().readChunk(chunkIndex);
    if (!StateChunk.computeHash(chunk).equals(loaded.index().getChunkHashes().get(chunkIndex))) {
      throw new HistoryUnavailableException("chunk " + chunkIndex + " of " + file + " is damaged");
    }
    return StateChunk.decodeRecords(chunk).stream()
        .filter(record -> record.key().equals(stateKey))
        .findFirst()
        .orElseThrow(
            () ->
                new HistoryUnavailableException(
                    file + " lacks a key that a transaction read from it"));
  }

  /** Call this after the builder has ended. */
  @Override
  public synchronized void close() {
    if (directory != null && directory.state() == Future.State.SUCCESS) {
      directory.resultNow().reader().close();
    }
  }

  private synchronized FutureTask<Directory> startLoading() {
    if (directory == null) {
      if (!Files.exists(file)) {
        throw new HistoryUnavailableException(
            "the answer needs " + file + ", which the peer lacks");
      }
      directory = new FutureTask<>(this::loadDirectory);
      builder.execute(directory);
    }
    return directory;
  }

  private synchronized Directory acquireDirectory() {
    FutureTask<Directory> task = startLoading();
    if (!task.isDone()) {
      throw new IndexNotReadyException("building the index: checking the initial state file");
    }
    if (task.state() == Future.State.FAILED) {
      directory = null;
      throw new HistoryUnavailableException(
          "cannot use " + file + ": " + task.exceptionNow().getMessage());
    }
    return task.resultNow();
  }

  private Directory loadDirectory() {
    StateFileReader reader = StateFileReader.open(LocalFileSystem.INSTANCE, file);
    try {
      return new Directory(
          reader,
          StateFileIndex.readFile(indexFile, expectedHash)
              .filter(index -> index.getChunkHashes().size() == reader.getChunkCount())
              .orElseGet(() -> buildIndex(reader)));
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  private StateFileIndex buildIndex(StateFileReader reader) {
    var index = new StateFileIndex();
    for (int i = 0; i < reader.getChunkCount() && !isClosed.getAsBoolean(); i++) {
      index.addChunk(reader.readChunk(i));
    }
    if (!index.computeFileHash().toByteString().equals(expectedHash)) {
      throw new HistoryUnavailableException("its hash is not the one in the genesis");
    }
    index.writeFile(indexFile);
    return index;
  }
}
