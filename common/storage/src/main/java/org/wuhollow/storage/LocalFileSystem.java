package org.wuhollow.storage;

import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.Set;
import java.util.stream.Stream;

/** The operating system's file system. */
public final class LocalFileSystem implements FileSystem {
  public static final LocalFileSystem INSTANCE = new LocalFileSystem();

  /** The root of every ext4 volume has this directory, which only root can read. */
  private static final String LOST_AND_FOUND_NAME = "lost+found";

  private LocalFileSystem() {}

  @Override
  public FileHandle openForReading(Path file) throws IOException {
    return new LocalFileHandle(file, Set.of(READ));
  }

  @Override
  public FileHandle openForWriting(Path file) throws IOException {
    return new LocalFileHandle(file, Set.of(READ, WRITE, CREATE));
  }

  @Override
  public boolean exists(Path path) {
    // An inaccessible file counts as present, so that opening it reports the cause.
    return !Files.notExists(path);
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    try (Stream<Path> entries = Files.list(directory)) {
      return entries
          .map(entry -> entry.getFileName().toString())
          .filter(name -> !name.equals(LOST_AND_FOUND_NAME))
          .sorted()
          .toList();
    }
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    Path parent = directory.toAbsolutePath().getParent();
    if (parent == null || Files.isDirectory(directory)) {
      return;
    }
    createDirectories(parent);
    Files.createDirectories(directory);
    syncDirectory(parent);
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    Files.move(source, target, StandardCopyOption.ATOMIC_MOVE);
  }

  @Override
  public void deleteIfExists(Path file) throws IOException {
    Files.deleteIfExists(file);
  }

  @Override
  public void deleteRecursively(Path directory) throws IOException {
    if (exists(directory)) {
      try (Stream<Path> paths = Files.walk(directory)) {
        for (Path path : paths.toList().reversed()) {
          Files.delete(path);
        }
      }
    }
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    try (LocalFileHandle handle = new LocalFileHandle(directory, Set.of(READ))) {
      handle.syncWithMetadata();
    }
  }

  @Override
  public MemorySegment mapForRandomReads(Path file, Arena arena) throws IOException {
    try (FileChannel channel = FileChannel.open(file)) {
      MemorySegment mapping = channel.map(FileChannel.MapMode.READ_ONLY, 0, channel.size(), arena);
      PageCacheAdvice.adviseRandomReads(mapping);
      return mapping;
    }
  }

  @Override
  public void evictFromCache(Path file, long sizeBytes) {
    PageCacheAdvice.evictFile(file, sizeBytes);
  }
}
