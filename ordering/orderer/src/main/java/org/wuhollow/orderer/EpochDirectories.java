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

  Path getDirectory(long epoch) {
    return root.resolve("epoch-" + epoch);
  }

  void deleteEpochsBefore(long epoch) throws IOException {
    for (long earlier = 0; earlier < epoch; earlier++) {
      fileSystem.deleteRecursively(getDirectory(earlier));
    }
  }
}
