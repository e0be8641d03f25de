package org.wuhollow.storage;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.EOFException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;

/**
 * Reads the chunks of a state file in any order. Thread-safe. The file has no checksums of its own:
 * compare its hash with a trusted one before relying on the records.
 */
public final class StateFileReader implements AutoCloseable {
  private record ChunkExtent(long offset, int length) {}

  private final Path file;
  private final FileHandle handle;
  private final List<ChunkExtent> extents;

  private StateFileReader(Path file, FileHandle handle, List<ChunkExtent> extents) {
    this.file = file;
    this.handle = handle;
    this.extents = extents;
  }

  /**
   * Opens the file and locates its chunks.
   *
   * @throws DamagedFileException if the header or the framing is wrong
   */
  public static StateFileReader open(FileSystem fileSystem, Path file) {
    try {
      FileHandle handle = fileSystem.openForReading(file);
      try {
        return new StateFileReader(file, handle, locateChunks(file, handle));
      } catch (IOException | RuntimeException e) {
        handle.close();
        throw e;
      }
    } catch (IOException e) {
      throw describeFailure(file, e);
    }
  }

  public int getChunkCount() {
    return extents.size();
  }

  /** Returns the input of {@link StateChunk#decodeRecords} and {@link StateChunk#computeHash}. */
  public ByteString readChunk(int chunkIndex) {
    ChunkExtent extent = extents.get(chunkIndex);
    return readBytes(extent.offset(), extent.length());
  }

  private ByteString readBytes(long offset, int length) {
    try {
      return UnsafeByteOperations.unsafeWrap(handle.readBytes(offset, length));
    } catch (IOException e) {
      throw describeFailure(file, e);
    }
  }

  /** Reads the whole file. */
  public List<Hash> computeChunkHashes() {
    return IntStream.range(0, getChunkCount())
        .mapToObj(chunkIndex -> StateChunk.computeHash(readChunk(chunkIndex)))
        .toList();
  }

  /** Reads the whole file. */
  public Hash computeHash() {
    return StateChunk.computeFileHash(computeChunkHashes());
  }

  /**
   * Passes every record to {@code consumer} in key order, and returns the file's hash.
   *
   * @throws DamagedFileException if a record is malformed or out of order
   */
  public Hash readRecords(Consumer<StateRecord> consumer) {
    List<Hash> chunkHashes = new ArrayList<>();
    ByteString lastKey = ByteString.EMPTY;
    for (int chunkIndex = 0; chunkIndex < getChunkCount(); chunkIndex++) {
      ByteString bytes = readChunk(chunkIndex);
      List<StateRecord> records;
      try {
        records = StateChunk.decodeRecords(bytes);
        StateChunk.checkKeyOrder(lastKey, records.getFirst().key());
      } catch (MalformedDataException e) {
        throw new DamagedFileException(file, "chunk " + chunkIndex + ": " + e.getMessage());
      }
      records.forEach(consumer);
      lastKey = records.getLast().key();
      chunkHashes.add(StateChunk.computeHash(bytes));
    }
    return StateChunk.computeFileHash(chunkHashes);
  }

  @Override
  public void close() {
    try {
      handle.close();
    } catch (IOException e) {
      throw describeFailure(file, e);
    }
  }

  private static List<ChunkExtent> locateChunks(Path file, FileHandle handle) throws IOException {
    if (readInt(handle, 0) != StateFileWriter.MAGIC) {
      throw new DamagedFileException(file, "expected the header WHST");
    }
    DamagedFileException.checkVersion(
        file, readInt(handle, Integer.BYTES), StateFileWriter.VERSION);
    List<ChunkExtent> extents = new ArrayList<>();
    long offset = StateFileWriter.HEADER_BYTES;
    int length;
    while ((length = readInt(handle, offset)) != 0) {
      if (length < 0 || length > StateChunk.MAX_BYTES) {
        throw new DamagedFileException(file, "chunk length " + length + " at offset " + offset);
      }
      extents.add(new ChunkExtent(offset + Integer.BYTES, length));
      offset += Integer.BYTES + (long) length;
    }
    if (offset + Integer.BYTES != handle.getSize()) {
      throw new DamagedFileException(file, "bytes follow the terminator at offset " + offset);
    }
    return List.copyOf(extents);
  }

  private static int readInt(FileHandle handle, long offset) throws IOException {
    return ByteBuffer.wrap(handle.readBytes(offset, Integer.BYTES)).getInt();
  }

  private static RuntimeException describeFailure(Path file, IOException cause) {
    return cause instanceof EOFException
        ? new DamagedFileException(file, "it is truncated")
        : new UncheckedIOException("Cannot read " + file + ": " + cause, cause);
  }
}
