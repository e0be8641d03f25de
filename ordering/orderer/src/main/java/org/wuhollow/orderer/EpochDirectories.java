package org.wuhollow.orderer;

import java.io.IOException;
import java.nio.file.Path;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.storage.FileSystem;

/** The directories that consensus plugins write to, one per epoch. */
final class EpochDirectories {
  private final FileSystem fileSystem;
  private final Path root;

  EpochDirectories(OrdererEnvironment environment) {
    fileSystem = environment.fileSystem();
    root = environment.dataDirectory().resolve("consensus");
  }

  private Path getDirectory(long epoch) {
    return root.resolve("epoch-" + epoch);
  }

  /** Makes the next {@link #prepareDirectory} of {@code epoch} empty it, also after a crash. */
  void markDiscarded(long epoch) throws IOException {
    fileSystem.openForWriting(getDiscardFile(epoch)).close();
    fileSystem.syncDirectory(root);
  }

  /** Returns the directory for a plugin that is about to start. */
  Path prepareDirectory(long epoch) throws IOException {
    if (fileSystem.exists(getDiscardFile(epoch))) {
      fileSystem.deleteRecursively(getDirectory(epoch));
      fileSystem.syncDirectory(root);
      fileSystem.deleteIfExists(getDiscardFile(epoch));
      fileSystem.syncDirectory(root);
    }
    return getDirectory(epoch);
  }

  private Path getDiscardFile(long epoch) {
    return root.resolve("discarded-" + epoch);
  }

  void deleteEpochsBefore(long epoch) throws IOException {
    for (long earlier = 0; earlier < epoch; earlier++) {
      fileSystem.deleteRecursively(getDirectory(earlier));
    }
  }
}
