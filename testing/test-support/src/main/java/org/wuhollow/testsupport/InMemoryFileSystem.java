package org.wuhollow.testsupport;

import java.io.EOFException;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.channels.ClosedChannelException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.TreeMap;
import java.util.random.RandomGenerator;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileMetadata;
import org.wuhollow.storage.FileSystem;

/**
 * A deterministic, thread-safe file system that models a power loss, a full disk and I/O errors.
 * File content is durable after a file sync, and directory entries after a directory sync.
 */
public final class InMemoryFileSystem implements FileSystem {
  private static final Path ROOT = Path.of("");

  private final Map<Path, Directory> directories = new LinkedHashMap<>();
  private long capacityBytes = Long.MAX_VALUE;
  private long remainingOperationCount = Long.MAX_VALUE;
  private long syncCount;
  private long readOpenCount;
  private long readCount;
  private long lastInode;

  /** Rises at each crash, which invalidates the open handles. */
  private int generation;

  public InMemoryFileSystem() {
    directories.put(ROOT, new Directory());
  }

  /** A power loss that drops everything unsynced. Ends {@link #failAfterOperations}. */
  public synchronized void crash() {
    for (Directory directory : directories.values()) {
      directory.restoreDurableEntries();
      directory.cached.values().forEach(InMemoryFile::dropUnsyncedWrites);
    }
    restart();
  }

  /** A power loss that keeps a random part of what is unsynced, with torn writes. */
  public synchronized void crash(RandomGenerator random) {
    for (Directory directory : directories.values()) {
      if (random.nextBoolean()) {
        directory.sync();
      }
      directory.restoreDurableEntries();
      directory.cached.values().forEach(file -> file.tearUnsyncedWrites(random));
    }
    restart();
  }

  /** Replaces the disk with an empty one. */
  public synchronized void deleteAllFiles() {
    directories.clear();
    directories.put(ROOT, new Directory());
    restart();
  }

  /** Like {@link #copy}, but each file has another inode, as after {@code cp -a}. */
  public synchronized InMemoryFileSystem copyFiles() {
    InMemoryFileSystem copy = copy();
    for (Directory directory : copy.directories.values()) {
      for (InMemoryFile file : directory.cached.values()) {
        file.setMetadata(++copy.lastInode, file.getMetadata().modificationTime());
      }
    }
    return copy;
  }

  /** Returns a snapshot: an independent disk with the files that {@link #crash()} would leave. */
  public synchronized InMemoryFileSystem copy() {
    InMemoryFileSystem copy = new InMemoryFileSystem();
    copy.lastInode = lastInode;
    directories.forEach(
        (path, directory) -> {
          Directory target = new Directory();
          directory.durable.forEach(
              (name, file) -> target.cached.put(name, file.copyDurableContent()));
          target.sync();
          copy.directories.put(path, target);
        });
    return copy;
  }

  /** Makes a write that would exceed this total size store a prefix and fail. */
  public synchronized void setCapacityBytes(long newCapacityBytes) {
    capacityBytes = newCapacityBytes;
  }

  /** Lets this many more changes and syncs succeed, then fails all of them until a crash. */
  public synchronized void failAfterOperations(long operationCount) {
    remainingOperationCount = operationCount;
  }

  public synchronized long getUsedBytes() {
    return directories.values().stream()
        .flatMap(directory -> directory.cached.values().stream())
        .mapToLong(InMemoryFile::getSize)
        .sum();
  }

  /** Returns the number of calls of {@link #openForReading} so far. */
  public synchronized long getReadOpenCount() {
    return readOpenCount;
  }

  /** Returns the number of successful calls of {@link FileHandle#readFully} so far. */
  public synchronized long getReadCount() {
    return readCount;
  }

  /** Returns the number of file and directory syncs so far. */
  public synchronized long getSyncCount() {
    return syncCount;
  }

  /**
   * Leaves the unsynced end of {@code file} as Linux does after a failed fsync: it stays readable,
   * but later syncs succeed without writing it.
   */
  public synchronized void failWriteback(Path file) throws IOException {
    getFile(file).failWriteback();
  }

  /** Fails every read of {@code file}, also after a crash, until another file replaces it. */
  public synchronized void failReads(Path file) throws IOException {
    getFile(file).failReads();
  }

  /** Damages one stored byte. */
  public synchronized void flipBit(Path file, long offset) throws IOException {
    getFile(file).flipBit(Math.toIntExact(offset));
  }

  @Override
  public synchronized FileHandle openForReading(Path file) throws IOException {
    readOpenCount++;
    return new Handle(getFile(file), false);
  }

  @Override
  public synchronized FileHandle openForWriting(Path file) throws IOException {
    countOperation();
    return new Handle(
        getDirectory(getParent(file))
            .cached
            .computeIfAbsent(getName(file), _ -> new InMemoryFile(++lastInode)),
        true);
  }

  @Override
  public synchronized boolean exists(Path path) {
    Directory parent = directories.get(getParent(path));
    return directories.containsKey(path)
        || (parent != null && parent.cached.containsKey(getName(path)));
  }

  @Override
  public synchronized List<String> listNames(Path directory) throws IOException {
    List<String> names = new ArrayList<>(getDirectory(directory).cached.keySet());
    for (Path path : directories.keySet()) {
      if (directory.equals(path.getParent())) {
        names.add(getName(path));
      }
    }
    names.sort(null);
    return names;
  }

  @Override
  public synchronized void createDirectories(Path directory) {
    for (Path path = directory; !directories.containsKey(path); path = getParent(path)) {
      directories.put(path, new Directory());
    }
  }

  @Override
  public synchronized void rename(Path source, Path target) throws IOException {
    countOperation();
    getDirectory(getParent(target)).cached.put(getName(target), getFile(source));
    getDirectory(getParent(source)).cached.remove(getName(source));
  }

  @Override
  public synchronized void deleteIfExists(Path file) throws IOException {
    countOperation();
    if (exists(file)) {
      getDirectory(getParent(file)).cached.remove(getName(file));
    }
  }

  @Override
  public synchronized void deleteRecursively(Path directory) throws IOException {
    countOperation();
    directories.keySet().removeIf(path -> path.startsWith(directory));
  }

  @Override
  public synchronized void syncDirectory(Path directory) throws IOException {
    countOperation();
    getDirectory(directory).sync();
    syncCount++;
  }

  @Override
  public synchronized FileMetadata readMetadata(Path file) throws IOException {
    return getFile(file).getMetadata();
  }

  @Override
  public synchronized void setModificationTime(Path file, Instant time) throws IOException {
    countOperation();
    getFile(file).setMetadata(readMetadata(file).inode(), time);
  }

  private void restart() {
    generation++;
    remainingOperationCount = Long.MAX_VALUE;
  }

  private void countOperation() throws IOException {
    if (remainingOperationCount == 0) {
      throw new IOException("Input/output error");
    }
    remainingOperationCount--;
  }

  private Directory getDirectory(Path path) throws NoSuchFileException {
    Directory directory = directories.get(path.toString().equals(".") ? ROOT : path);
    if (directory == null) {
      throw new NoSuchFileException(path.toString());
    }
    return directory;
  }

  private InMemoryFile getFile(Path path) throws NoSuchFileException {
    InMemoryFile file = getDirectory(getParent(path)).cached.get(getName(path));
    if (file == null) {
      throw new NoSuchFileException(path.toString());
    }
    return file;
  }

  private static Path getParent(Path path) {
    return Objects.requireNonNullElse(path.getParent(), ROOT);
  }

  private static String getName(Path path) {
    return Objects.toString(path.getFileName(), "");
  }

  private static final class Directory {
    final Map<String, InMemoryFile> cached = new TreeMap<>();
    final Map<String, InMemoryFile> durable = new HashMap<>();

    void sync() {
      durable.clear();
      durable.putAll(cached);
    }

    void restoreDurableEntries() {
      cached.clear();
      cached.putAll(durable);
    }
  }

  private final class Handle implements FileHandle {
    private final InMemoryFile file;
    private final boolean writable;
    private final int openedGeneration = generation;
    private boolean closed;

    Handle(InMemoryFile file, boolean writable) {
      this.file = file;
      this.writable = writable;
    }

    @Override
    public long getSize() throws IOException {
      synchronized (InMemoryFileSystem.this) {
        checkOpen();
        return file.getSize();
      }
    }

    @Override
    public void readFully(long offset, ByteBuffer destination) throws IOException {
      synchronized (InMemoryFileSystem.this) {
        checkOpen();
        if (offset + destination.remaining() > file.getSize()) {
          throw new EOFException("The file ends at offset " + file.getSize());
        }
        if (file.isUnreadable()) {
          throw new IOException("Input/output error");
        }
        readCount++;
        file.read((int) offset, destination);
      }
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      synchronized (InMemoryFileSystem.this) {
        checkWritable();
        long maxEnd =
            capacityBytes == Long.MAX_VALUE
                ? Long.MAX_VALUE
                : file.getSize() + Math.max(0, capacityBytes - getUsedBytes());
        file.write(
            Math.toIntExact(offset), source, Math.clamp(maxEnd - offset, 0, source.remaining()));
        if (source.hasRemaining()) {
          throw new IOException("No space left on device");
        }
      }
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      synchronized (InMemoryFileSystem.this) {
        checkWritable();
        if (sizeBytes < file.getSize()) {
          file.truncate((int) sizeBytes);
        }
      }
    }

    @Override
    public void sync() throws IOException {
      synchronized (InMemoryFileSystem.this) {
        checkOpen();
        countOperation();
        file.sync();
        syncCount++;
      }
    }

    @Override
    public void close() {
      synchronized (InMemoryFileSystem.this) {
        closed = true;
      }
    }

    private void checkOpen() throws IOException {
      if (closed || openedGeneration != generation) {
        throw new ClosedChannelException();
      }
    }

    private void checkWritable() throws IOException {
      checkOpen();
      if (!writable) {
        throw new IllegalStateException("The file is open for reading only");
      }
      countOperation();
    }
  }
}
