package org.wuhollow.chaos.node;

import java.io.IOException;
import java.lang.foreign.Arena;
import java.lang.foreign.MemorySegment;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.SplittableRandom;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicLong;
import java.util.concurrent.locks.LockSupport;
import java.util.concurrent.locks.ReadWriteLock;
import java.util.concurrent.locks.ReentrantReadWriteLock;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;

/**
 * The local file system with a slow fsync and a power loss on demand. A power loss truncates each
 * file at a random offset among the bytes that were appended since its last fsync.
 */
final class FaultyFileSystem implements FileSystem {
  private static final FileSystem LOCAL = LocalFileSystem.INSTANCE;
  private static final int MAX_CHANGES_BEFORE_POWER_LOSS = 40;

  /** An idle node makes no change that the power loss could interrupt. */
  private static final Duration MAX_POWER_LOSS_DELAY = Duration.ofMillis(500);

  private interface Change {
    void apply() throws IOException;
  }

  private final Runnable halt;
  private final Map<Path, AtomicLong> syncedSizes = new ConcurrentHashMap<>();

  /** Changes hold the read lock, and the power loss the write lock. */
  private final ReadWriteLock lock = new ReentrantReadWriteLock();

  private final AtomicLong remainingChangeCount = new AtomicLong(Long.MAX_VALUE);
  private volatile long powerLossSeed;
  private volatile long syncDelayMs;

  FaultyFileSystem(Runnable halt) {
    this.halt = halt;
  }

  void setSyncDelayMs(long syncDelayMs) {
    this.syncDelayMs = syncDelayMs;
  }

  void losePowerSoon(long seed) throws IOException, InterruptedException {
    powerLossSeed = seed;
    remainingChangeCount.set(Math.floorMod(seed, MAX_CHANGES_BEFORE_POWER_LOSS));
    Thread.sleep(MAX_POWER_LOSS_DELAY);
    losePower();
  }

  private void losePower() throws IOException {
    lock.writeLock().lock();
    try {
      var random = new SplittableRandom(powerLossSeed);
      for (var entry : syncedSizes.entrySet()) {
        if (LOCAL.exists(entry.getKey())) {
          try (FileHandle file = LOCAL.openForWriting(entry.getKey())) {
            long syncedSize = Math.min(entry.getValue().get(), file.getSize());
            file.truncate(random.nextLong(syncedSize, file.getSize() + 1));
          }
        }
      }
    } finally {
      halt.run();
      lock.writeLock().unlock();
    }
  }

  private void applyChange(Change change) throws IOException {
    if (remainingChangeCount.getAndDecrement() == 0) {
      losePower();
    }
    lock.readLock().lock();
    try {
      change.apply();
    } finally {
      lock.readLock().unlock();
    }
  }

  private void delaySync() {
    LockSupport.parkNanos(Duration.ofMillis(syncDelayMs).toNanos());
  }

  @Override
  public FileHandle openForReading(Path file) throws IOException {
    return LOCAL.openForReading(file);
  }

  @Override
  public FileHandle openForWriting(Path file) throws IOException {
    FileHandle handle = LOCAL.openForWriting(file);
    long size = handle.getSize();
    return new Handle(handle, syncedSizes.computeIfAbsent(file, _ -> new AtomicLong(size)));
  }

  @Override
  public boolean exists(Path path) {
    return LOCAL.exists(path);
  }

  @Override
  public List<String> listNames(Path directory) throws IOException {
    return LOCAL.listNames(directory);
  }

  @Override
  public void createDirectories(Path directory) throws IOException {
    applyChange(() -> LOCAL.createDirectories(directory));
  }

  @Override
  public void rename(Path source, Path target) throws IOException {
    applyChange(
        () -> {
          LOCAL.rename(source, target);
          syncedSizes.keySet().removeIf(file -> file.startsWith(target));
          for (Path file : List.copyOf(syncedSizes.keySet())) {
            if (file.startsWith(source)) {
              syncedSizes.put(target.resolve(source.relativize(file)), syncedSizes.remove(file));
            }
          }
        });
  }

  @Override
  public void deleteIfExists(Path file) throws IOException {
    applyChange(
        () -> {
          LOCAL.deleteIfExists(file);
          syncedSizes.remove(file);
        });
  }

  @Override
  public void deleteRecursively(Path directory) throws IOException {
    applyChange(
        () -> {
          LOCAL.deleteRecursively(directory);
          syncedSizes.keySet().removeIf(file -> file.startsWith(directory));
        });
  }

  @Override
  public void syncDirectory(Path directory) throws IOException {
    delaySync();
    applyChange(() -> LOCAL.syncDirectory(directory));
  }

  @Override
  public MemorySegment mapForRandomReads(Path file, Arena arena) throws IOException {
    return LOCAL.mapForRandomReads(file, arena);
  }

  @Override
  public void evictFromCache(Path file, long sizeBytes) {
    LOCAL.evictFromCache(file, sizeBytes);
  }

  private final class Handle implements FileHandle {
    private final FileHandle file;
    private final AtomicLong syncedSize;

    Handle(FileHandle file, AtomicLong syncedSize) {
      this.file = file;
      this.syncedSize = syncedSize;
    }

    @Override
    public long getSize() throws IOException {
      return file.getSize();
    }

    @Override
    public void readFully(long offset, ByteBuffer destination) throws IOException {
      file.readFully(offset, destination);
    }

    @Override
    public void write(long offset, ByteBuffer source) throws IOException {
      applyChange(() -> file.write(offset, source));
    }

    @Override
    public void truncate(long sizeBytes) throws IOException {
      applyChange(
          () -> {
            file.truncate(sizeBytes);
            syncedSize.accumulateAndGet(sizeBytes, Math::min);
          });
    }

    @Override
    public void sync() throws IOException {
      long size = file.getSize();
      delaySync();
      applyChange(
          () -> {
            file.sync();
            syncedSize.accumulateAndGet(size, Math::max);
          });
    }

    @Override
    public void close() throws IOException {
      file.close();
    }
  }
}
