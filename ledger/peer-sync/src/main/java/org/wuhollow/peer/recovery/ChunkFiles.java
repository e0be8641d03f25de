package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.StateChunk;

/**
 * The state chunks in a staging directory. A file can be torn or belong to another snapshot, so
 * every access names the expected hash. Thread-safe for different indexes.
 */
final class ChunkFiles {
  private final FileSystem fileSystem;
  private final Path directory;
  private final Map<Integer, ByteString> knownHashByIndex = new ConcurrentHashMap<>();

  ChunkFiles(FileSystem fileSystem, Path directory) {
    this.fileSystem = fileSystem;
    this.directory = directory;
  }

  /** The caller has verified that {@code records} have {@code hash}. */
  void writeChunk(int index, ByteString hash, ByteString records) throws IOException {
    knownHashByIndex.remove(index);
    try (FileHandle file = fileSystem.openForWriting(getFile(index))) {
      file.truncate(0);
      file.write(0, records.asReadOnlyByteBuffer());
      file.sync();
    }
    knownHashByIndex.put(index, hash);
  }

  /** Reads the file unless this instance has written or verified it. */
  boolean containsChunk(int index, ByteString hash) {
    return hash.equals(knownHashByIndex.get(index)) || findChunk(index, hash) != null;
  }

  /** Throws {@link DamagedFileException} if the file is missing or has another hash. */
  ByteString readChunk(int index, ByteString hash) {
    ByteString records = findChunk(index, hash);
    if (records == null) {
      throw new DamagedFileException(getFile(index), "it does not have the manifest's hash");
    }
    return records;
  }

  private @Nullable ByteString findChunk(int index, ByteString hash) {
    if (!fileSystem.exists(getFile(index))) {
      return null;
    }
    try (FileHandle file = fileSystem.openForReading(getFile(index))) {
      int sizeBytes = (int) Math.min(file.getSize(), StateChunk.MAX_BYTES);
      ByteString records = UnsafeByteOperations.unsafeWrap(file.readBytes(0, sizeBytes));
      if (!StateChunk.computeHash(records).toByteString().equals(hash)) {
        return null;
      }
      knownHashByIndex.put(index, hash);
      return records;
    } catch (IOException e) {
      throw new UncheckedIOException("cannot read " + getFile(index), e);
    }
  }

  private Path getFile(int index) {
    return directory.resolve(index + ".chunk");
  }
}
