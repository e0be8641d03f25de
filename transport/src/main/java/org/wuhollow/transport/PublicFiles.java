package org.wuhollow.transport;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that hold no secret. */
public final class PublicFiles {
  private PublicFiles() {}

  /** Creates or replaces {@code file} atomically and durably. */
  public static void writeFile(Path file, byte[] contents) throws IOException {
    Path directory = Files.createDirectories(file.toAbsolutePath().resolveSibling(""));
    Path temporaryFile =
        Files.createTempFile(
            directory,
            ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r--r--")));
    try {
      PemFiles.forceToDisk(Files.write(temporaryFile, contents));
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    PemFiles.forceToDisk(directory);
  }
}
