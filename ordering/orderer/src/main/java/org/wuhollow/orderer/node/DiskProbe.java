package org.wuhollow.orderer.node;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/**
 * Overwrites and syncs one byte periodically, so that an idle orderer also has an operation that a
 * hung disk stalls. A failed write stops the node, like any other.
 */
final class DiskProbe implements AutoCloseable {
  private static final long INTERVAL_MS = 5_000;

  private final Path path;
  private final Scheduler scheduler;

  /** Stays open, so that a lack of file descriptors is no disk failure. */
  private final FileHandle file;

  DiskProbe(FileSystem fileSystem, Path dataDirectory, Scheduler scheduler) throws IOException {
    this.scheduler = scheduler;
    path = dataDirectory.resolve("disk_probe");
    file = fileSystem.openForWriting(path);
  }

  void scheduleProbe() {
    scheduler.schedule(
        INTERVAL_MS, () -> scheduler.executeBlocking(this::writeByte, this::scheduleProbe));
  }

  private void writeByte() {
    try {
      file.write(0, ByteBuffer.allocate(1));
      file.sync();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot write " + path + ": " + e.getMessage(), e);
    }
  }

  @Override
  public void close() {
    try {
      file.close();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot close " + path + ": " + e.getMessage(), e);
    }
  }
}
