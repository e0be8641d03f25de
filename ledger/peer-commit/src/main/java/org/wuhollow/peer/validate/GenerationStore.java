package org.wuhollow.peer.validate;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.HashSet;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileSystem;

/**
 * The files and the memory of a {@link DuplicateIndex}. A generation has a file of decisions and,
 * once that is durable and its blocks are committed, a file of its tables. See
 * docs/reference/storage-formats.md.
 */
final class GenerationStore implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(GenerationStore.class);
  private static final int FORMAT_VERSION = 1;
  private static final int HEADER_BYTES = Integer.BYTES + Long.BYTES + Hash.BYTES;
  private static final String DECISIONS_SUFFIX = ".decisions";
  private static final String TABLES_SUFFIX = ".tables";

  /** A generation of the ledger that has {@code commitHash} at {@code height}. */
  record SavedGeneration(DecisionGeneration generation, long height, Hash commitHash) {}

  private final FileSystem fileSystem;
  private final Path directory;
  private final int capacity;
  private final SlotPool slotPool;

  GenerationStore(FileSystem fileSystem, Path directory, int maxEntryCount) throws IOException {
    this.fileSystem = fileSystem;
    this.directory = directory;
    fileSystem.createDirectories(directory);
    capacity = Math.min(maxEntryCount, DecisionTable.MAX_ENTRY_COUNT);
    slotPool = new SlotPool(4 * Integer.highestOneBit(capacity));
  }

  Path getDirectory() {
    return directory;
  }

  int getCapacity() {
    return capacity;
  }

  DecisionGeneration createGeneration(long floorPosition) {
    return new DecisionGeneration(
        DecisionGeneration.Summary.createEmpty(floorPosition),
        slotPool,
        new DecisionFile(fileSystem, getPath(floorPosition, DECISIONS_SUFFIX)));
  }

  byte[] encodeTables(SavedGeneration saved) {
    ByteBuffer output = ByteBuffer.allocate(getTablesFileBytes());
    output.putInt(FORMAT_VERSION).putLong(saved.height).put(saved.commitHash.toByteArray());
    saved.generation.encode(output);
    return output.array();
  }

  /** May run beside searches of the sealed {@code generation}. */
  void saveGeneration(DecisionGeneration generation, byte[] encodedTables) throws IOException {
    generation.getDecisions().sync();
    new AtomicFile(fileSystem, getPath(generation.getFloorPosition(), TABLES_SUFFIX))
        .write(encodedTables);
  }

  /** Returns the intact saved generations in ledger order. */
  List<SavedGeneration> loadGenerations() throws IOException {
    List<SavedGeneration> generations = new ArrayList<>();
    for (String name : fileSystem.listNames(directory)) {
      try {
        if (name.endsWith(TABLES_SUFFIX)) {
          generations.add(loadGeneration(directory.resolve(name)));
        }
      } catch (IOException | UncheckedIOException | DamagedFileException e) {
        LOG.warn("Rebuilding {} of the duplicate index: {}", name, e.getMessage());
      }
    }
    return generations;
  }

  void deleteFiles(DecisionGeneration generation) throws IOException {
    generation.getDecisions().close();
    fileSystem.deleteIfExists(getPath(generation.getFloorPosition(), TABLES_SUFFIX));
    fileSystem.deleteIfExists(getPath(generation.getFloorPosition(), DECISIONS_SUFFIX));
  }

  /** Durably deletes all files but those of {@code retained}. */
  void deleteFilesExcept(List<DecisionGeneration> retained) throws IOException {
    Set<Path> retainedPaths = new HashSet<>();
    for (DecisionGeneration generation : retained) {
      retainedPaths.add(getPath(generation.getFloorPosition(), TABLES_SUFFIX));
      retainedPaths.add(getPath(generation.getFloorPosition(), DECISIONS_SUFFIX));
    }
    for (String name : fileSystem.listNames(directory)) {
      if (!retainedPaths.contains(directory.resolve(name))) {
        fileSystem.deleteIfExists(directory.resolve(name));
      }
    }
    fileSystem.syncDirectory(directory);
  }

  @Override
  public void close() {
    slotPool.close();
  }

  private SavedGeneration loadGeneration(Path tablesFile) throws IOException {
    ByteBuffer input = ByteBuffer.wrap(new AtomicFile(fileSystem, tablesFile).read().orElseThrow());
    if (input.remaining() != getTablesFileBytes() || input.getInt() != FORMAT_VERSION) {
      throw new IOException("it has another size or format version");
    }
    long height = input.getLong();
    Hash commitHash = new Hash(input.getLong(), input.getLong(), input.getLong(), input.getLong());
    var summary = DecisionGeneration.Summary.decode(input);
    DecisionFile decisions =
        DecisionFile.openSealed(
            fileSystem, getPath(summary.floorPosition(), DECISIONS_SUFFIX), summary.size());
    var generation = new DecisionGeneration(summary, slotPool, decisions);
    if (!generation.decodeTables(input)) {
      generation.releaseTables();
      decisions.close();
      throw new IOException("a table has no free slot, or an entry number is out of range");
    }
    return new SavedGeneration(generation, height, commitHash);
  }

  private int getTablesFileBytes() {
    return HEADER_BYTES
        + DecisionGeneration.Summary.BYTES
        + 2 * Integer.BYTES * slotPool.getSlotCount();
  }

  private Path getPath(long floorPosition, String suffix) {
    return directory.resolve(String.format(Locale.ROOT, "%020d%s", floorPosition, suffix));
  }
}
