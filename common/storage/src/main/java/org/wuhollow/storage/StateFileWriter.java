package org.wuhollow.storage;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;

/**
 * Writes a state file from records or finished chunks in key order. The file appears, whole and
 * durable, at {@link #finish}. Not thread-safe.
 */
public final class StateFileWriter implements AutoCloseable {
  static final int MAGIC = 0x57485354; // "WHST"
  static final int VERSION = 1;
  static final int HEADER_BYTES = 8;

  private final FileSystem fileSystem;
  private final Path file;
  private final Path directory;
  private final Path temporaryFile;
  private final FileHandle handle;
  private final StateChunk.Builder builder = new StateChunk.Builder();
  private final List<Hash> chunkHashes = new ArrayList<>();
  private @Nullable ByteString lastKey;
  private long offset = HEADER_BYTES;

  public StateFileWriter(FileSystem fileSystem, Path file) {
    this.fileSystem = fileSystem;
    this.file = file;
    this.directory = Objects.requireNonNullElse(file.getParent(), Path.of("."));
    this.temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      fileSystem.createDirectories(directory);
      fileSystem.deleteIfExists(temporaryFile);
      handle = fileSystem.openForWriting(temporaryFile);
    } catch (IOException e) {
      throw describeFailure(file, e);
    }
  }

  public void add(StateRecord record) {
    builder.add(record);
    if (builder.isFull()) {
      flushRecords();
    }
  }

  public void addChunk(StateChunk chunk) {
    flushRecords();
    writeChunk(chunk);
  }

  /** Writes the finished chunks to the disk, which shortens {@link #finish}. */
  public void sync() {
    try {
      handle.sync();
    } catch (IOException e) {
      throw describeFailure(file, e);
    }
  }

  /** Publishes the file and returns its hash. */
  public Hash finish() {
    flushRecords();
    try {
      handle.write(0, ByteBuffer.allocate(HEADER_BYTES).putInt(MAGIC).putInt(VERSION).flip());
      handle.write(offset, ByteBuffer.allocate(Integer.BYTES));
      handle.sync();
      fileSystem.rename(temporaryFile, file);
      fileSystem.syncDirectory(directory);
    } catch (IOException e) {
      throw describeFailure(file, e);
    }
    return StateChunk.computeFileHash(chunkHashes);
  }

  /** Discards the output unless {@link #finish} succeeded. */
  @Override
  public void close() {
    try {
      handle.close();
      fileSystem.deleteIfExists(temporaryFile);
    } catch (IOException e) {
      throw describeFailure(file, e);
    }
  }

  private void flushRecords() {
    if (!builder.isEmpty()) {
      writeChunk(builder.build());
    }
  }

  private void writeChunk(StateChunk chunk) {
    StateChunk.checkKeyOrder(lastKey, chunk.firstKey());
    try {
      handle.write(offset, ByteBuffer.allocate(Integer.BYTES).putInt(0, chunk.bytes().size()));
      handle.write(offset + Integer.BYTES, chunk.bytes().asReadOnlyByteBuffer());
    } catch (IOException e) {
      throw describeFailure(file, e);
    }
    offset += Integer.BYTES + (long) chunk.bytes().size();
    lastKey = chunk.lastKey();
    chunkHashes.add(chunk.hash());
  }

  private static UncheckedIOException describeFailure(Path file, IOException cause) {
    return new UncheckedIOException("Cannot write " + file + ": " + cause, cause);
  }
}
