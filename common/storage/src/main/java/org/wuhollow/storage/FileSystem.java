package org.wuhollow.storage;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.BasicFileAttributes;
import java.nio.file.attribute.FileTime;
import java.time.Instant;
import java.util.List;

/**
 * The file operations that storage code uses. Implementations are thread-safe.
 *
 * <p>File content survives a power loss only after {@link FileHandle#sync}; a creation, rename or
 * deletion only after {@link #syncDirectory} of the parent directory.
 */
public interface FileSystem {
  /** Opens an existing file, or throws {@link java.nio.file.NoSuchFileException}. */
  FileHandle openForReading(Path file) throws IOException;

  /** Opens a file for reading and writing. Creates it if absent, and never truncates it. */
  FileHandle openForWriting(Path file) throws IOException;

  boolean exists(Path path);

  /** Returns the names of the directory's entries in ascending order, without lost+found. */
  List<String> listNames(Path directory) throws IOException;

  /** Creates the directory and its missing parents durably. */
  void createDirectories(Path directory) throws IOException;

  /** Renames atomically within one directory, replacing {@code target} if it exists. */
  void rename(Path source, Path target) throws IOException;

  void deleteIfExists(Path file) throws IOException;

  /** Deletes the directory with its content, if it exists. Not durable and not atomic. */
  void deleteRecursively(Path directory) throws IOException;

  void syncDirectory(Path directory) throws IOException;

  /**
   * Returns the content of an immutable file below 2 GiB, valid until {@code arena} is closed. The
   * default is a copy; a wrapper of the local file system should delegate, to get a mapping.
   */
  default MemorySegment mapForRandomReads(Path file, Arena arena) throws IOException {
    try (FileHandle handle = openForReading(file)) {
      byte[] content = handle.readBytes(0, Math.toIntExact(handle.getSize()));
      return arena.allocateFrom(ValueLayout.JAVA_BYTE, content);
    }
  }

  /** Advises that a synced file will not be read soon, so that other files can use its memory. */
  default void evictFromCache(Path file) {
    evictFromCache(file, Long.MAX_VALUE);
  }

  /**
   * Like {@link #evictFromCache(Path)}, for the first {@code sizeBytes}, which must be positive.
   */
  default void evictFromCache(Path file, long sizeBytes) {}

  /** The default reads the local file system. */
  default FileMetadata readMetadata(Path file) throws IOException {
    BasicFileAttributes attributes = Files.readAttributes(file, BasicFileAttributes.class);
    return new FileMetadata(
        (long) Files.getAttribute(file, "unix:ino"),
        attributes.creationTime().toInstant(),
        attributes.lastModifiedTime().toInstant());
  }

  /** The default changes the local file system. */
  default void setModificationTime(Path file, Instant time) throws IOException {
    Files.setLastModifiedTime(file, FileTime.from(time));
  }

  /** Returns the free space for new files, which is unlimited if {@code directory} is absent. */
  default long getUsableBytes(Path directory) {
    return directory.toFile().isDirectory() ? directory.toFile().getUsableSpace() : Long.MAX_VALUE;
  }
}
