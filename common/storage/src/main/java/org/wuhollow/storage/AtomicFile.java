package org.wuhollow.storage;

import com.google.protobuf.InvalidProtocolBufferException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.Objects;
import java.util.Optional;
import java.util.function.Function;
import org.wuhollow.core.codec.Checksums;
import org.wuhollow.core.codec.MalformedDataException;

/** A small checksummed file. After a crash it holds the old or the new payload. Has one writer. */
public final class AtomicFile {
  private static final int MAGIC = 0x57484146; // "WHAF"
  private static final int VERSION = 1;
  private static final int HEADER_BYTES = 12;

  private interface ContentWriter {
    void writeContent(Path path, FileHandle handle) throws IOException;
  }

  private final FileSystem fileSystem;
  private final Path file;
  private final Path directory;

  public AtomicFile(FileSystem fileSystem, Path file) {
    this.fileSystem = fileSystem;
    this.file = file;
    this.directory = Objects.requireNonNullElse(file.getParent(), Path.of("."));
  }

  /** Replaces the payload durably, with two fsyncs. Creates missing parent directories. */
  public void write(byte[] payload) {
    replaceFile((_, handle) -> handle.write(0, encodeContent(payload)));
  }

  /**
   * Like {@link #write}, for a payload that may state the inode and creation time of its own file.
   * The modification time then equals the creation time, however long the write has taken.
   */
  public void writeWithMetadata(Function<FileMetadata, byte[]> encoder) {
    replaceFile(
        (path, handle) -> {
          FileMetadata metadata = fileSystem.readMetadata(path);
          handle.write(0, encodeContent(encoder.apply(metadata)));
          // On a file system without creation times, the write has changed the reported one.
          fileSystem.setModificationTime(path, metadata.creationTime());
        });
  }

  private static ByteBuffer encodeContent(byte[] payload) {
    ByteBuffer content = ByteBuffer.allocate(HEADER_BYTES + payload.length);
    return content
        .putInt(MAGIC)
        .putInt(VERSION)
        .putInt(computeChecksum(payload))
        .put(payload)
        .flip();
  }

  private void replaceFile(ContentWriter writer) {
    Path temporaryFile = file.resolveSibling(file.getFileName() + ".tmp");
    try {
      fileSystem.createDirectories(directory);
      try (FileHandle handle = fileSystem.openForWriting(temporaryFile)) {
        handle.truncate(0);
        writer.writeContent(temporaryFile, handle);
        handle.sync();
      }
      fileSystem.rename(temporaryFile, file);
      fileSystem.syncDirectory(directory);
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + file + ": " + e.getMessage(), e);
    }
  }

  /**
   * Returns the payload, or nothing if the file is absent.
   *
   * @throws DamagedFileException if the header or the checksum is wrong
   */
  public Optional<byte[]> read() {
    if (!fileSystem.exists(file)) {
      return Optional.empty();
    }
    try (FileHandle handle = fileSystem.openForReading(file)) {
      return Optional.of(decodePayload(handle.readBytes(0, Math.toIntExact(handle.getSize()))));
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot read " + file + ": " + e.getMessage(), e);
    }
  }

  /** Like {@link #read()}. A payload that {@code decoder} refuses counts as damaged too. */
  public <T> Optional<T> read(PayloadDecoder<T> decoder) {
    Optional<byte[]> payload = read();
    try {
      return payload.isEmpty()
          ? Optional.empty()
          : Optional.of(decoder.decodePayload(payload.get()));
    } catch (MalformedDataException | InvalidProtocolBufferException e) {
      throw new DamagedFileException(file, "its payload is malformed: " + e.getMessage());
    }
  }

  /** Deletes the file durably, if it exists. */
  public void delete() {
    try {
      if (fileSystem.exists(file)) {
        fileSystem.deleteIfExists(file);
        fileSystem.syncDirectory(directory);
      }
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot delete " + file + ": " + e.getMessage(), e);
    }
  }

  private byte[] decodePayload(byte[] content) {
    ByteBuffer header = ByteBuffer.wrap(content);
    if (content.length < HEADER_BYTES || header.getInt() != MAGIC) {
      throw new DamagedFileException(file, "expected the header WHAF");
    }
    DamagedFileException.checkVersion(file, header.getInt(), VERSION);
    byte[] payload = Arrays.copyOfRange(content, HEADER_BYTES, content.length);
    if (header.getInt() != computeChecksum(payload)) {
      throw new DamagedFileException(file, "the checksum does not match");
    }
    return payload;
  }

  private static int computeChecksum(byte[] payload) {
    return Checksums.computeCrc32c(payload, 0, payload.length);
  }
}
