package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.InterruptedIOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.ExecutorService;
import java.util.concurrent.Future;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.SnapshotInstaller;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.snapshot.PinnedSnapshot;
import org.wuhollow.peer.state.StateEntry;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;
import org.wuhollow.storage.StateChunk;
import org.wuhollow.storage.StateRecord;

/**
 * A directory with a trusted manifest and the parts of its snapshot that have arrived. Each chunk
 * is checked against the manifest whenever it is read.
 */
final class StagedSnapshot implements AutoCloseable {
  private static final String MANIFEST_NAME = "manifest";

  private final FileSystem fileSystem;
  private final Path directory;
  private final SnapshotManifest manifest;
  private final SegmentedLog window;

  private StagedSnapshot(FileSystem fileSystem, Path directory, SnapshotManifest manifest) {
    if (manifest.getFormatVersion() != PinnedSnapshot.FORMAT_VERSION) {
      throw new UnsupportedVersionException(
          "format_version of " + directory,
          manifest.getFormatVersion(),
          PinnedSnapshot.FORMAT_VERSION);
    }
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.manifest = manifest;
    window =
        SegmentedLog.open(
            fileSystem,
            directory.resolve("window"),
            LogOptions.startingAt(manifest.getHeight() - manifest.getWindowBlocksCount() + 1)
                .withDamagedTailTruncation());
  }

  /** Replaces the directory's content. */
  static StagedSnapshot create(FileSystem fileSystem, Path directory, SnapshotManifest manifest)
      throws IOException {
    delete(fileSystem, directory);
    new AtomicFile(fileSystem, directory.resolve(MANIFEST_NAME)).write(manifest.toByteArray());
    return new StagedSnapshot(fileSystem, directory, manifest);
  }

  static Optional<StagedSnapshot> open(FileSystem fileSystem, Path directory) throws IOException {
    try {
      byte[] bytes =
          new AtomicFile(fileSystem, directory.resolve(MANIFEST_NAME)).read().orElse(null);
      return bytes == null
          ? Optional.empty()
          : Optional.of(
              new StagedSnapshot(fileSystem, directory, SnapshotManifest.parseFrom(bytes)));
    } catch (DamagedFileException e) {
      delete(fileSystem, directory);
      return Optional.empty();
    }
  }

  static void delete(FileSystem fileSystem, Path directory) throws IOException {
    new AtomicFile(fileSystem, directory.resolve(MANIFEST_NAME)).delete();
    fileSystem.deleteRecursively(directory);
  }

  SnapshotManifest getManifest() {
    return manifest;
  }

  long getNextWindowHeight() {
    return window.getNextIndex();
  }

  /** Returns the summaries of the window's blocks that have not arrived. */
  List<BlockSummary> listMissingBlocks() {
    int count = manifest.getWindowBlocksCount();
    int missingCount = Math.toIntExact(manifest.getHeight() + 1 - window.getNextIndex());
    return manifest.getWindowBlocksList().subList(count - missingCount, count);
  }

  void appendWindowBlock(StoredBlock block) {
    window.append(block.toByteArray());
  }

  /** Reads and hashes every chunk that is present. */
  List<Integer> listMissingChunks() {
    return IntStream.range(0, manifest.getStateChunkHashesCount())
        .parallel()
        .filter(index -> readChunk(index) == null)
        .boxed()
        .toList();
  }

  void writeChunk(int index, ByteString records) throws IOException {
    try (FileHandle file = fileSystem.openForWriting(getChunkFile(index))) {
      file.truncate(0);
      file.write(0, records.asReadOnlyByteBuffer());
      file.sync();
    }
  }

  /** Records that every part has arrived. */
  void markComplete() {
    window.sync();
    new AtomicFile(fileSystem, directory.resolve("complete")).write(new byte[0]);
  }

  boolean isMarkedComplete() {
    return fileSystem.exists(directory.resolve("complete")) && listMissingBlocks().isEmpty();
  }

  /** Throws {@link DamagedFileException} if a part is missing or damaged. */
  void install(LedgerEnvironment environment, RecoveryProgress progress) throws IOException {
    SnapshotInstaller.installSnapshot(
        environment, manifest, this::readWindowBlock, sink -> writeRows(sink, progress));
  }

  @Override
  public void close() {
    window.close();
  }

  private StoredBlock readWindowBlock(long height) {
    try {
      return StoredBlock.parseFrom(window.read(height));
    } catch (IOException e) {
      throw new UncheckedIOException("staged block " + height + " is malformed", e);
    }
  }

  /**
   * Reads, hashes and decodes each chunk on another thread while the store takes the previous one.
   */
  private void writeRows(StateStoreFactory.RowSink sink, RecoveryProgress progress)
      throws IOException {
    int count = manifest.getStateChunkHashesCount();
    try (ExecutorService decoder = Threads.createPool("snapshot-decoder", 1)) {
      Future<List<StateRecord>> next = decoder.submit(() -> decodeChunk(0));
      for (int index = 0; index < count; index++) {
        List<StateRecord> records = next.get();
        int nextIndex = index + 1;
        next = decoder.submit(() -> decodeChunk(nextIndex));
        for (StateRecord row : records) {
          sink.addRow(row.key(), new StateEntry(row.version(), row.storedGuards(), row.value()));
        }
        progress.update(RecoveryProgress.Phase.INSTALLING_SNAPSHOT, (double) nextIndex / count, 0);
      }
    } catch (ExecutionException e) {
      throw e.getCause() instanceof RuntimeException cause
          ? cause
          : new IllegalStateException("cannot decode a chunk", e);
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new InterruptedIOException("interrupted while installing a snapshot");
    }
  }

  private List<StateRecord> decodeChunk(int index) {
    if (index == manifest.getStateChunkHashesCount()) {
      return List.of();
    }
    ByteString records = readChunk(index);
    if (records == null) {
      throw new DamagedFileException(getChunkFile(index), "it does not have the manifest's hash");
    }
    return StateChunk.decodeRecords(records);
  }

  private @Nullable ByteString readChunk(int index) {
    if (!fileSystem.exists(getChunkFile(index))) {
      return null;
    }
    try (FileHandle file = fileSystem.openForReading(getChunkFile(index))) {
      int sizeBytes = (int) Math.min(file.getSize(), StateChunk.MAX_BYTES);
      ByteString records = UnsafeByteOperations.unsafeWrap(file.readBytes(0, sizeBytes));
      boolean isIntact =
          StateChunk.computeHash(records)
              .toByteString()
              .equals(manifest.getStateChunkHashes(index));
      return isIntact ? records : null;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + getChunkFile(index), e);
    }
  }

  private Path getChunkFile(int index) {
    return directory.resolve(index + ".chunk");
  }
}
