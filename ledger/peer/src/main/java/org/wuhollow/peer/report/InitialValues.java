package org.wuhollow.peer.report;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Collections;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.Future;
import java.util.function.BooleanSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.peer.index.HistoryUnavailableException;
import org.wuhollow.peer.index.IndexNotReadyException;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateFileReader;
import org.wuhollow.storage.StateRecord;

/**
 * Looks keys up in the initial state file, whose values are in no block. The whole file is read
 * once, for an index of its chunks that is kept on disk. Thread-safe.
 */
final class InitialValues implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(InitialValues.class);

  private final Path file;
  private final AtomicFile indexFile;
  private final ByteString expectedHash;
  private final Executor builder;
  private final BooleanSupplier isClosed;
  private @Nullable CompletableFuture<Directory> directory;

  /** The verified hash and the first key of each chunk. */
  private record ChunkIndex(List<Hash> chunkHashes, List<ByteString> firstKeys) {
    static ChunkIndex decode(byte[] payload) {
      var reader = new ByteReader(payload);
      return new ChunkIndex(reader.readList(Hash::decode), reader.readList(ByteReader::readBytes));
    }

    byte[] encode() {
      return new ByteWriter()
          .writeList(chunkHashes, Hash::encode)
          .writeList(firstKeys, (key, writer) -> writer.writeBytes(key))
          .toByteArray();
    }
  }

  private record Directory(StateFileReader reader, ChunkIndex index) {}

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

  StateRecord readRecord(ByteString stateKey) {
    Directory loaded = acquireDirectory();
    int position =
        Collections.binarySearch(loaded.index().firstKeys(), stateKey, StateKeys::compare);
    int chunkIndex = Math.max(0, position >= 0 ? position : -position - 2);
    ByteString chunk = loaded.reader().readChunk(chunkIndex);
    if (!StateChunk.computeHash(chunk).equals(loaded.index().chunkHashes().get(chunkIndex))) {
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

  private synchronized Directory acquireDirectory() {
    if (directory == null) {
      if (!Files.exists(file)) {
        throw new HistoryUnavailableException(
            "the answer needs " + file + ", which the peer lacks");
      }
      directory = CompletableFuture.supplyAsync(this::loadDirectory, builder);
    }
    if (!directory.isDone()) {
      throw new IndexNotReadyException("building the index: checking the initial state file");
    }
    if (directory.isCompletedExceptionally()) {
      String cause = directory.exceptionNow().getMessage();
      directory = null;
      throw new HistoryUnavailableException("cannot use " + file + ": " + cause);
    }
    return directory.resultNow();
  }

  private Directory loadDirectory() {
    StateFileReader reader = StateFileReader.open(LocalFileSystem.INSTANCE, file);
    try {
      return new Directory(reader, readIndex(reader).orElseGet(() -> buildIndex(reader)));
    } catch (RuntimeException e) {
      reader.close();
      throw e;
    }
  }

  private Optional<ChunkIndex> readIndex(StateFileReader reader) {
    try {
      return indexFile
          .read(ChunkIndex::decode)
          .filter(this::hasExpectedHash)
          .filter(index -> index.firstKeys().size() == reader.getChunkCount());
    } catch (RuntimeException e) {
      LOG.warn("Rebuilding the index of {}: {}", file, e.getMessage());
      return Optional.empty();
    }
  }

  private ChunkIndex buildIndex(StateFileReader reader) {
    List<Hash> chunkHashes = new ArrayList<>();
    List<ByteString> firstKeys = new ArrayList<>();
    for (int i = 0; i < reader.getChunkCount() && !isClosed.getAsBoolean(); i++) {
      ByteString chunk = reader.readChunk(i);
      chunkHashes.add(StateChunk.computeHash(chunk));
      firstKeys.add(new ByteReader(chunk).readBytesCopy());
    }
    var index = new ChunkIndex(chunkHashes, firstKeys);
    if (!hasExpectedHash(index)) {
      throw new HistoryUnavailableException("its hash is not the one in the genesis");
    }
    try {
      indexFile.write(index.encode());
    } catch (UncheckedIOException e) {
      LOG.warn("The index of {} is kept only in memory: {}", file, e.getMessage());
    }
    return index;
  }

  private boolean hasExpectedHash(ChunkIndex index) {
    return StateChunk.computeFileHash(index.chunkHashes()).toByteString().equals(expectedHash);
  }
}
