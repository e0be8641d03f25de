package org.wuhollow.orderer.rejoin;

import java.io.IOException;
import java.nio.file.Path;
import org.wuhollow.storage.FileSystem;

/**
 * The file that records that a consensus directory was found empty. Without it, a second restart
 * before the orderer has caught up would make the empty disk look like a surviving one.
 */
public final class DiskLostMarker {
  private static final String FILE_NAME = "disk_lost";

  private final FileSystem fileSystem;
  private final Path directory;
  private boolean isSet;

  private DiskLostMarker(FileSystem fileSystem, Path directory, boolean isSet) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.isSet = isSet;
  }

  /**
   * Reads the marker, and durably sets it if {@code directory} is absent or empty. Call this before
   * writing anything else to {@code directory}.
   */
  public static DiskLostMarker open(FileSystem fileSystem, Path directory) throws IOException {
    fileSystem.createDirectories(directory);
    Path file = directory.resolve(FILE_NAME);
    if (fileSystem.listNames(directory).isEmpty()) {
      fileSystem.openForWriting(file).close();
      fileSystem.syncDirectory(directory);
    }
    return new DiskLostMarker(fileSystem, directory, fileSystem.exists(file));
  }

  /** Returns the rejoin status of an orderer that has not yet completed the rule and caught up. */
  public RejoinStatus getInitialRejoinStatus() {
    return isSet ? RejoinStatus.DISK_LOST : RejoinStatus.REJOINING;
  }

  /** Durably removes the marker, once the orderer has caught up or an operator has vouched. */
  public void clear() throws IOException {
    if (isSet) {
      fileSystem.deleteIfExists(directory.resolve(FILE_NAME));
      fileSystem.syncDirectory(directory);
      isSet = false;
    }
  }
}
