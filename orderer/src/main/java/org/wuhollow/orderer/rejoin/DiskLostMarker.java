package org.wuhollow.orderer.rejoin;

import java.io.IOException;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardOpenOption;
import java.util.stream.Stream;

/**
 * The file that records that a consensus directory was found empty. Without it, a second restart
 * before the orderer has caught up would make the empty disk look like a surviving one.
 */
public final class DiskLostMarker {
  private static final String FILE_NAME = "disk_lost";

  private final Path directory;
  private boolean isSet;

  private DiskLostMarker(Path directory, boolean isSet) {
    this.directory = directory;
    this.isSet = isSet;
  }

  /**
   * Reads the marker, and durably sets it if {@code directory} is absent or empty. Call this before
   * writing anything else to {@code directory}.
   */
  public static DiskLostMarker open(Path directory) throws IOException {
    Files.createDirectories(directory);
    try (Stream<Path> entries = Files.list(directory)) {
      if (entries.findAny().isEmpty()) {
        Files.createFile(directory.resolve(FILE_NAME));
        syncDirectory(directory);
      }
    }
    return new DiskLostMarker(directory, Files.exists(directory.resolve(FILE_NAME)));
  }

  /** Returns the standing of an orderer that has not yet completed the rule and caught up. */
  public Standing getInitialStanding() {
    return isSet ? Standing.DISK_LOST : Standing.REJOINING;
  }

  /** Durably removes the marker, once the orderer has caught up or an operator has vouched. */
  public void clear() throws IOException {
    if (isSet) {
      Files.deleteIfExists(directory.resolve(FILE_NAME));
      syncDirectory(directory);
      isSet = false;
    }
  }

  private static void syncDirectory(Path directory) throws IOException {
    try (FileChannel channel = FileChannel.open(directory, StandardOpenOption.READ)) {
      channel.force(true);
    }
  }
}
