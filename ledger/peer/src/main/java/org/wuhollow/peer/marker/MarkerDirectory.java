package org.wuhollow.peer.marker;

import static java.util.concurrent.TimeUnit.MILLISECONDS;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.storage.DirectoryStamp;
import org.wuhollow.storage.FileSystem;

/**
 * The directory of a peer's markers, with its {@link DirectoryStamp}. It deletes copied markers,
 * which would confirm the disk of an orderer that was restored from the same backup. Thread-safe.
 */
final class MarkerDirectory implements AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(MarkerDirectory.class);

  private final FileSystem fileSystem;
  private final Path directory;
  private final Clock clock;
  private final ScheduledExecutorService executor =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("marker-stamp").daemon().factory());

  /** Null until the copied markers are gone. */
  private volatile @Nullable DirectoryStamp stamp;

  private boolean hasFailed;

  MarkerDirectory(FileSystem fileSystem, Path directory, Clock clock) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.clock = clock;
    var _ =
        executor.scheduleWithFixedDelay(
            this::refreshStamp, 0, DirectoryStamp.WRITE_INTERVAL_MS, MILLISECONDS);
  }

  MarkerFile openFile(int ordererId) throws IOException {
    openStamp();
    return new MarkerFile(fileSystem, directory, ordererId);
  }

  long getContinuousMs() {
    DirectoryStamp opened = stamp;
    return opened == null ? 0 : opened.getContinuousMs(clock.millis());
  }

  private synchronized void openStamp() throws IOException {
    if (stamp == null) {
      fileSystem.createDirectories(directory);
      DirectoryStamp opened;
      try {
        opened = DirectoryStamp.open(fileSystem, directory, clock.millis());
      } catch (UncheckedIOException e) {
        throw e.getCause();
      }
      deleteCopiedMarkers(opened);
      // A marker that preceded the stamp would look like part of the copy at the next start.
      writeStamp(opened);
      stamp = opened;
    }
  }

  private void deleteCopiedMarkers(DirectoryStamp opened) throws IOException {
    for (String name : fileSystem.listNames(directory)) {
      Path file = directory.resolve(name);
      if (name.startsWith(MarkerFile.NAME_PREFIX) && opened.isCopy(file)) {
        LOG.warn("Deleting {}, which is a copy; its orderer will write the marker again", file);
        fileSystem.deleteIfExists(file);
      }
    }
    fileSystem.syncDirectory(directory);
  }

  private synchronized void refreshStamp() {
    DirectoryStamp opened = stamp;
    if (opened != null) {
      writeStamp(opened);
      return;
    }
    try {
      openStamp();
    } catch (IOException e) {
      logFailure(e);
    }
  }

  /** A full disk must not stop the markers, which are overwritten. An older stamp is safe. */
  private void writeStamp(DirectoryStamp opened) {
    try {
      opened.write(clock.millis(), /* verifiedTimeMs= */ 0);
      hasFailed = false;
    } catch (UncheckedIOException e) {
      logFailure(e);
    }
  }

  private void logFailure(Exception failure) {
    if (!hasFailed) {
      LOG.warn("Cannot write the stamp of {}: {}", directory, failure.getMessage());
    }
    hasFailed = true;
  }

  @Override
  public void close() {
    executor.close();
  }
}
