package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.stream.IntStream;
import java.util.stream.LongStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.BlockLinks;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.SnapshotInstaller;
import org.wuhollow.peer.snapshot.BlockSummaries;
import org.wuhollow.peer.snapshot.PinnedSnapshot;
import org.wuhollow.peer.state.ChunkDecoder;
import org.wuhollow.peer.state.StateStoreFactory;
import org.wuhollow.protocol.BlockSummary;
import org.wuhollow.protocol.OrderedConfigurationUpdate;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/**
 * A directory with a trusted manifest and the parts of its snapshot that have arrived. Each chunk
 * is checked against the manifest whenever it is read.
 */
final class StagedSnapshot implements AutoCloseable {
  private static final String MANIFEST_NAME = "manifest";
  private static final String COMPLETE_NAME = "complete";
  private static final String WINDOW_NAME = "window";

  private final FileSystem fileSystem;
  private final Path directory;
  private final SnapshotManifest manifest;
  private final ChunkFiles chunks;
  private final SegmentedLog window;

  private StagedSnapshot(
      FileSystem fileSystem, Path directory, SnapshotManifest manifest, ChunkFiles chunks) {
    if (manifest.getFormatVersion() < 1
        || manifest.getFormatVersion() > PinnedSnapshot.FORMAT_VERSION) {
      throw new UnsupportedVersionException(
          "format_version of " + directory,
          manifest.getFormatVersion(),
          PinnedSnapshot.FORMAT_VERSION);
    }
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.manifest = manifest;
    this.chunks = chunks;
    long firstHeight = manifest.getHeight() - manifest.getWindowBlocksCount() + 1;
    if (manifest.getHeight() < 1 || firstHeight < 1) {
      throw new DamagedFileException(directory, "its window starts at height " + firstHeight);
    }
    window =
        SegmentedLog.open(
            fileSystem,
            directory.resolve(WINDOW_NAME),
            LogOptions.startingAt(firstHeight).withDamagedTailTruncation());
    if (window.getFirstIndex() != firstHeight || window.getNextIndex() - 1 > manifest.getHeight()) {
      window.close();
      throw new DamagedFileException(directory, "its window has other heights than its manifest");
    }
  }

  static Path getDirectory(Path dataDirectory) {
    return dataDirectory.resolve("snapshot");
  }

  /** Prepares the directory for another snapshot. Chunk files stay, since some may belong to it. */
  static ChunkFiles resetDirectory(FileSystem fileSystem, Path directory) throws IOException {
    fileSystem.createDirectories(directory);
    new AtomicFile(fileSystem, directory.resolve(MANIFEST_NAME)).delete();
    new AtomicFile(fileSystem, directory.resolve(COMPLETE_NAME)).delete();
    fileSystem.deleteRecursively(directory.resolve(WINDOW_NAME));
    fileSystem.syncDirectory(directory);
    return new ChunkFiles(fileSystem, directory);
  }

  /** {@code chunks} is the result of {@link #resetDirectory}. */
  static StagedSnapshot create(
      FileSystem fileSystem, Path directory, SnapshotManifest manifest, ChunkFiles chunks) {
    new AtomicFile(fileSystem, directory.resolve(MANIFEST_NAME)).write(manifest.toByteArray());
    return new StagedSnapshot(fileSystem, directory, manifest, chunks);
  }

  static Optional<StagedSnapshot> open(FileSystem fileSystem, Path directory) throws IOException {
    try {
      SnapshotManifest manifest =
          new AtomicFile(fileSystem, directory.resolve(MANIFEST_NAME))
              .read(SnapshotManifest::parseFrom)
              .orElse(null);
      return manifest == null
          ? Optional.empty()
          : Optional.of(
              new StagedSnapshot(
                  fileSystem, directory, manifest, new ChunkFiles(fileSystem, directory)));
    } catch (DamagedFileException e) {
      delete(fileSystem, directory);
      return Optional.empty();
    }
  }

  /** Returns the manifest of the snapshot in {@code directory}, if every part matches it. */
  static Optional<SnapshotManifest> findVerifiedManifest(FileSystem fileSystem, Path directory)
      throws IOException {
    try (StagedSnapshot staged = open(fileSystem, directory).orElse(null)) {
      if (staged == null || !staged.isMarkedComplete() || !staged.listMissingChunks().isEmpty()) {
        return Optional.empty();
      }
      LongStream.range(staged.window.getFirstIndex(), staged.window.getNextIndex())
          .forEach(staged::readWindowBlock);
      return Optional.of(staged.manifest);
    } catch (DamagedFileException | MalformedDataException e) {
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

  /** Returns no hash below the window. Throws {@link DamagedFileException} for a damaged block. */
  Optional<Hash> findBlockHash(long height) {
    try {
      return height < window.getFirstIndex()
          ? Optional.empty()
          : Optional.of(BlockLinks.computeHash(readWindowBlock(height)));
    } catch (MalformedDataException e) {
      throw new DamagedFileException(directory, String.valueOf(e.getMessage()));
    }
  }

  void appendWindowBlock(StoredBlock block) {
    window.append(block.toByteArray());
  }

  List<Integer> listMissingChunks() {
    return IntStream.range(0, manifest.getStateChunkHashesCount())
        .parallel()
        .filter(index -> !chunks.containsChunk(index, manifest.getStateChunkHashes(index)))
        .boxed()
        .toList();
  }

  void writeChunk(int index, ByteString records) throws IOException {
    chunks.writeChunk(index, manifest.getStateChunkHashes(index), records);
  }

  /** Records that every part has arrived. */
  void markComplete() {
    window.sync();
    new AtomicFile(fileSystem, directory.resolve(COMPLETE_NAME)).write(new byte[0]);
  }

  boolean isMarkedComplete() {
    return fileSystem.exists(directory.resolve(COMPLETE_NAME)) && listMissingBlocks().isEmpty();
  }

  /**
   * Throws {@link DamagedFileException} if a part is missing or damaged. {@code store} holds the
   * snapshot's rows, or is null if they are still to be written.
   */
  void install(
      LedgerEnvironment environment,
      RecoveryProgress progress,
      StateStoreFactory.@Nullable PendingStore store)
      throws IOException {
    try {
      checkManifest(environment.genesisConfiguration());
      if (store == null) {
        // A whole state replaces the existing one before its last chunk is read.
        if (manifest.getFirstHeight() == 0 && !listMissingChunks().isEmpty()) {
          throw new MalformedDataException("a chunk is missing or damaged");
        }
        SnapshotInstaller.installSnapshot(
            environment, manifest, this::readWindowBlock, sink -> writeRows(sink, progress));
      } else {
        SnapshotInstaller.completeInstallation(environment, manifest, this::readWindowBlock, store);
      }
    } catch (MalformedDataException | ConfigurationException e) {
      throw new DamagedFileException(directory, String.valueOf(e.getMessage()));
    }
  }

  @Override
  public void close() {
    window.close();
  }

  /** Compares the manifest with its last block, before the installation changes any file. */
  private void checkManifest(NetworkConfiguration genesis) {
    if (manifest.getWindowBlocksCount() == 0) {
      throw new MalformedDataException("window_blocks is empty");
    }
    StoredBlock head = readWindowBlock(manifest.getHeight());
    BlockHeader header = BlockHeader.decode(head.getBlock().getSignedHeader().getHeader());
    long configurationNumber =
        header.configurationNumber() + (header.kind() == BlockHeader.Kind.CONFIGURATION ? 1 : 0);
    if (header.height() != manifest.getHeight()
        || !Hash.fromBytes(manifest.getCommitHash()).equals(Hash.fromBytes(head.getCommitHash()))
        || ConfigurationChain.of(genesis, manifest).getLatest().getNumber()
            != configurationNumber) {
      throw new MalformedDataException(
          "height, commit_hash or configuration_updates does not match the last block");
    }
    long previousHeight = 0;
    for (OrderedConfigurationUpdate update : manifest.getConfigurationUpdatesList()) {
      if (update.getHeight() <= previousHeight || update.getHeight() > manifest.getHeight()) {
        throw new MalformedDataException("a configuration update has height " + update.getHeight());
      }
      previousHeight = update.getHeight();
    }
  }

  private StoredBlock readWindowBlock(long height) {
    StoredBlock block = window.read(height, StoredBlock::parseFrom);
    if (!BlockSummaries.summarize(block)
        .equals(manifest.getWindowBlocks((int) (height - window.getFirstIndex())))) {
      throw new MalformedDataException("block " + height + " differs from its summary");
    }
    return block;
  }

  private void writeRows(StateStoreFactory.RowSink sink, RecoveryProgress progress)
      throws IOException {
    int count = manifest.getStateChunkHashesCount();
    new ChunkDecoder(getChunkFormat())
        .decodeChunks(
            count,
            index -> {
              progress.update(
                  RecoveryProgress.Phase.INSTALLING_SNAPSHOT, (double) index / count, 0);
              return chunks.readChunk(index, manifest.getStateChunkHashes(index));
            },
            sink);
  }

  private ChunkDecoder.Format getChunkFormat() {
    if (manifest.getFormatVersion() == 1) {
      return ChunkDecoder.Format.STATE_FILE;
    }
    return manifest.getFirstHeight() == 0
        ? ChunkDecoder.Format.WHOLE_STATE
        : ChunkDecoder.Format.CHANGES;
  }
}
