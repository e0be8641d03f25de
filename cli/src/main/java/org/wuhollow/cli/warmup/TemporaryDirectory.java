package org.wuhollow.cli.warmup;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.channels.FileChannel;
import java.nio.file.DirectoryStream;
import java.nio.file.Files;
import java.nio.file.LinkOption;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.storage.LocalFileSystem;

/**
 * The directory of a client's warm-up. Its process holds a lock in it, so that a later process can
 * recognize and delete the directories of killed ones.
 */
final class TemporaryDirectory implements AutoCloseable {
  static final String PREFIX = "wuhollow-warm-up";
  static final String LOCK_FILE_NAME = "lock";

  private static final Logger LOG = LoggerFactory.getLogger(TemporaryDirectory.class);

  /** Closing any channel of a file releases the process's lock, so these are never probed. */
  private static final Set<Path> OWN_PATHS = ConcurrentHashMap.newKeySet();

  private final Path path;
  private final FileChannel lockChannel;

  TemporaryDirectory(Path parent) throws IOException {
    path = Files.createTempDirectory(parent, PREFIX);
    OWN_PATHS.add(path);
    // Another process would take an unlocked file of the final name for that of a killed one.
    Path newFile = path.resolve(LOCK_FILE_NAME + ".new");
    lockChannel =
        FileChannel.open(newFile, StandardOpenOption.CREATE_NEW, StandardOpenOption.WRITE);
    var _ = lockChannel.lock();
    Files.move(newFile, path.resolve(LOCK_FILE_NAME));
    try (DirectoryStream<Path> siblings = Files.newDirectoryStream(parent, PREFIX + "*")) {
      siblings.forEach(this::deleteIfAbandoned);
    }
  }

  Path getPath() {
    return path;
  }

  private void deleteIfAbandoned(Path sibling) {
    try {
      if (OWN_PATHS.contains(sibling)
          || !Files.isDirectory(sibling, LinkOption.NOFOLLOW_LINKS)
          || !Files.getOwner(sibling, LinkOption.NOFOLLOW_LINKS).equals(Files.getOwner(path))) {
        return;
      }
      try (var channel =
          FileChannel.open(sibling.resolve(LOCK_FILE_NAME), StandardOpenOption.WRITE)) {
        if (channel.tryLock() != null) {
          LocalFileSystem.INSTANCE.deleteRecursively(sibling);
        }
      }
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("Cannot delete {}", sibling, e);
    }
  }

  @Override
  public void close() {
    try (lockChannel) {
      LocalFileSystem.INSTANCE.deleteRecursively(path);
    } catch (IOException | UncheckedIOException e) {
      LOG.debug("Cannot delete {}", path, e);
    }
    OWN_PATHS.remove(path);
  }
}
