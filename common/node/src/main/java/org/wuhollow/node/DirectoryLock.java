package org.wuhollow.node;

import static java.nio.charset.StandardCharsets.US_ASCII;
import static java.nio.file.StandardOpenOption.CREATE;
import static java.nio.file.StandardOpenOption.READ;
import static java.nio.file.StandardOpenOption.WRITE;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.Locale;
import java.util.Objects;
import java.util.OptionalLong;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.storage.DiskErrors;

/**
 * Keeps a second process out of a directory, and tells others the owner's process ID. The operating
 * system releases the lock when the owner dies, so a stale {@code node.pid} is never believed.
 */
public final class DirectoryLock implements AutoCloseable {
  private static final String FILE_NAME = "node.pid";
  private static final long OWNER_BYTE = 0;

  /** Locked once the file holds the owner's ID. Probing it cannot make an acquisition fail. */
  private static final long PUBLISHED_BYTE = 1;

  /** Closing any descriptor of a file drops the process's locks, so these are never reopened. */
  private static final Set<Path> FILES_LOCKED_HERE = new HashSet<>();

  private final Path file;
  private final FileChannel channel;

  private DirectoryLock(Path file, FileChannel channel) {
    this.file = file;
    this.channel = channel;
  }

  public static DirectoryLock acquire(Path directory) throws IOException {
    return Objects.requireNonNull(acquireLock(directory, /* isShared= */ false));
  }

  /**
   * Excludes an owner without a write, so {@code directory} can be read-only. Returns null if it
   * has no lock file, or its file system has no locks.
   */
  public static @Nullable DirectoryLock acquireSharedLock(Path directory) throws IOException {
    return Files.exists(directory.resolve(FILE_NAME))
        ? acquireLock(directory, /* isShared= */ true)
        : null;
  }

  private static synchronized @Nullable DirectoryLock acquireLock(Path directory, boolean isShared)
      throws IOException {
    Path file = directory.toRealPath().resolve(FILE_NAME);
    if (!FILES_LOCKED_HERE.contains(file)) {
      FileChannel channel =
          isShared ? FileChannel.open(file, READ) : FileChannel.open(file, CREATE, READ, WRITE);
      try {
        if (channel.tryLock(OWNER_BYTE, 1, isShared) != null) {
          if (!isShared) {
            // A fixed width overwrites in place, which also works on a full disk.
            String line = String.format(Locale.ROOT, "%-19d\n", ProcessHandle.current().pid());
            channel.write(ByteBuffer.wrap(line.getBytes(US_ASCII)), 0);
            channel.lock(PUBLISHED_BYTE, 1, false);
          }
          FILES_LOCKED_HERE.add(file);
          return new DirectoryLock(file, channel);
        }
      } catch (IOException e) {
        if (isShared) {
          // No owner could lock this file system either.
          return null;
        }
        throw DiskErrors.attachPath(file, e);
      } finally {
        if (!FILES_LOCKED_HERE.contains(file)) {
          channel.close();
        }
      }
    }
    OptionalLong owner = findOwnerPid(directory);
    throw new IOException(
        "%s is in use by %s; stop that process first"
            .formatted(
                directory, owner.isPresent() ? "process " + owner.getAsLong() : "another process"));
  }

  /** Returns the ID of the live process that holds {@code directory}, if there is one. */
  public static synchronized OptionalLong findOwnerPid(Path directory) throws IOException {
    Path file = directory.toRealPath().resolve(FILE_NAME);
    if (FILES_LOCKED_HERE.contains(file)) {
      return OptionalLong.of(ProcessHandle.current().pid());
    }
    if (!Files.exists(file)) {
      return OptionalLong.empty();
    }
    try (FileChannel channel = FileChannel.open(file, READ)) {
      return channel.tryLock(PUBLISHED_BYTE, 1, true) != null
          ? OptionalLong.empty()
          : OptionalLong.of(Long.parseLong(Files.readString(file, US_ASCII).strip()));
    }
  }

  @Override
  public void close() throws IOException {
    synchronized (DirectoryLock.class) {
      if (channel.isOpen()) {
        FILES_LOCKED_HERE.remove(file);
        channel.close();
      }
    }
  }
}
