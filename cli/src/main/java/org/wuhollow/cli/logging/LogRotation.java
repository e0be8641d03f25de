package org.wuhollow.cli.logging;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;

/**
 * Rotates the file to which standard error appends. It copies and truncates the file, since the JVM
 * writes its own errors to that descriptor, which would follow a renamed file.
 */
public final class LogRotation {
  /** The system property by which a launcher names the file. */
  public static final String FILE_PROPERTY = "wuhollow.log_file";

  static final int MAX_FILE_BYTES = 16 << 20;
  static final int OLD_FILE_COUNT = 4;

  private final Path file;
  private long rotationSizeBytes = MAX_FILE_BYTES;

  LogRotation(Path file) {
    this.file = file;
  }

  /** Only the thread that writes the records may call this, or the truncation could lose one. */
  void rotateIfFull() throws IOException {
    long sizeBytes = file.toFile().length();
    if (sizeBytes < rotationSizeBytes) {
      return;
    }
    // After a failure, as on a full disk, not every record must start another copy.
    rotationSizeBytes = sizeBytes + MAX_FILE_BYTES / 16;
    Files.copy(file, getOldFile(0), StandardCopyOption.REPLACE_EXISTING);
    for (int index = OLD_FILE_COUNT; index > 0; index--) {
      if (Files.exists(getOldFile(index - 1))) {
        Files.move(getOldFile(index - 1), getOldFile(index), StandardCopyOption.REPLACE_EXISTING);
      }
    }
    Files.write(file, new byte[0]);
    rotationSizeBytes = MAX_FILE_BYTES;
  }

  private Path getOldFile(int index) {
    return Path.of(file + "." + index);
  }
}
