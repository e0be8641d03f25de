package org.wuhollow.peer.state.runs;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.nio.file.Path;
import java.util.List;
import java.util.concurrent.atomic.AtomicInteger;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.state.StateDamagedException;
import org.wuhollow.storage.FileSystem;

/**
 * Sorted rows in two mapped files: one with all that validation reads, and one with the values.
 * Thread-safe while a reference is held.
 */
final class Table {
  /** The parts that are verified once and then kept in the heap. */
  record Index(BloomFilter filter, BlockIndex blocks) {}

  private final TableMetadata metadata;
  private final Arena arena;
  private final MappedFile keyFile;
  private final MappedFile valueFile;
  private final AtomicInteger referenceCount = new AtomicInteger();

  /** Read on first use, so that a start does not wait for it. Immutable, so a race is harmless. */
  private @Nullable Index index;

  private Table(FileSystem fileSystem, Path directory, TableMetadata metadata, Arena arena)
      throws IOException {
    this.metadata = metadata;
    this.arena = arena;
    long number = metadata.number();
    Path keyPath = directory.resolve(number + TableFormat.KEY_FILE_SUFFIX);
    Path valuePath = directory.resolve(number + TableFormat.VALUE_FILE_SUFFIX);
    keyFile = new MappedFile(fileSystem, keyPath, number, metadata.keyFileBytes(), arena);
    valueFile = new MappedFile(fileSystem, valuePath, number, metadata.valueFileBytes(), arena);
  }

  @SuppressWarnings("MustBeClosedChecker") // The last release closes the arena.
  static Table open(FileSystem fileSystem, Path directory, TableMetadata metadata)
      throws IOException {
    Arena arena = Arena.ofShared();
    try {
      Table table = new Table(fileSystem, directory, metadata, arena);
      table.keyFile.checkHeader(TableFormat.KEY_FILE_MAGIC);
      table.valueFile.checkHeader(TableFormat.VALUE_FILE_MAGIC);
      return table;
    } catch (InternalError e) {
      arena.close();
      throw MappedFile.describeMappingError(e);
    } catch (IOException | RuntimeException e) {
      arena.close();
      throw e;
    }
  }

  TableMetadata getMetadata() {
    return metadata;
  }

  MappedFile getKeyFile() {
    return keyFile;
  }

  MappedFile getValueFile() {
    return valueFile;
  }

  List<Path> listPaths() {
    return List.of(keyFile.getPath(), valueFile.getPath());
  }

  Index getIndex() {
    Index loaded = index;
    return loaded != null ? loaded : loadIndex();
  }

  void retain() {
    referenceCount.incrementAndGet();
  }

  void release() {
    if (referenceCount.decrementAndGet() == 0) {
      arena.close();
    }
  }

  /**
   * Moves {@code block} to the key's row, without setting its key. Returns false if none exists.
   */
  boolean findRow(byte[] key, long hash, BlockCursor block) {
    if (getIndex().filter().findMissingBits(hash, BloomFilter.selectBits(hash)) != 0) {
      return false;
    }
    block.openBlock(this, getIndex().blocks().findBlock(key));
    return block.moveToKey(key, 0, key.length);
  }

  synchronized Index loadIndex() {
    if (index == null) {
      int offset = metadata.indexOffset();
      var reader = new ByteReader(keyFile.readSection(offset, metadata.keyFileBytes() - offset));
      try {
        reader.readRaw(TableFormat.CHECKSUM_BYTES);
        index = new Index(BloomFilter.decode(reader), BlockIndex.decode(reader, metadata));
      } catch (MalformedDataException e) {
        throw new StateDamagedException(keyFile.getPath() + " has a malformed index", e);
      }
    }
    return index;
  }
}
