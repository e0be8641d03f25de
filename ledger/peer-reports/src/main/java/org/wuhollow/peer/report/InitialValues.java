package org.wuhollow.peer.report;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import com.google.common.util.concurrent.Uninterruptibles;
import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.List;
import java.util.NavigableMap;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.concurrent.FutureTask;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.index.HistoryUnavailableException;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateFileIndex;
import org.wuhollow.storage.StateFileReader;
import org.wuhollow.storage.StatePage;
import org.wuhollow.storage.StateRecord;

/**
 * Looks keys up in the initial state file, whose values are in no block. The whole file is read
 * only if its stored index is missing. Thread-safe.
 */
final class InitialValues implements AutoCloseable {
  private static final long MAX_PAGE_INDEX_BYTES = 8 << 20;
  private static final int PAGE_OVERHEAD_BYTES = 160;

  /** The totals index looks up every adjusted balance, which is too slow with a chunk for each. */
  private final Cache<Integer, NavigableMap<ByteString, StatePage>> pagesByChunkIndex =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_PAGE_INDEX_BYTES)
          .weigher((Integer _, NavigableMap<ByteString, StatePage> pages) -> estimateBytes(pages))
          .build();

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
    return Optional.ofNullable(loadPages(loaded, chunkIndex).floorEntry(stateKey)).stream()
        .flatMap(page -> readRecords(loaded, chunkIndex, page.getValue()).stream())
        .filter(record -> record.key().equals(stateKey))
        .findFirst()
        .orElseThrow(
            () ->
                new HistoryUnavailableException(
                    file + " lacks a key that a transaction read from it"));
  }

  private NavigableMap<ByteString, StatePage> loadPages(Directory loaded, int chunkIndex) {
    NavigableMap<ByteString, StatePage> pages = pagesByChunkIndex.getIfPresent(chunkIndex);
    if (pages == null) {
      ByteString chunk = loaded.reader().readChunk(chunkIndex);
      verifyHash(chunk, loaded.index().getChunkHashes().get(chunkIndex), chunkIndex);
      pages = StatePage.splitChunk(chunk);
      pagesByChunkIndex.put(chunkIndex, pages);
    }
    return pages;
  }

  private List<StateRecord> readRecords(Directory loaded, int chunkIndex, StatePage page) {
    ByteString bytes = loaded.reader().readPage(chunkIndex, page);
    verifyHash(bytes, page.hash(), chunkIndex);
    return StateChunk.decodeRecords(bytes);
  }

  private void verifyHash(ByteString bytes, Hash expected, int chunkIndex) {
    if (!StateChunk.computeHash(bytes).equals(expected)) {
      throw new HistoryUnavailableException("chunk " + chunkIndex + " of " + file + " is damaged");
    }
  }

  private static int estimateBytes(NavigableMap<ByteString, StatePage> pages) {
    return pages.keySet().stream().mapToInt(key -> PAGE_OVERHEAD_BYTES + key.size()).sum();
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
