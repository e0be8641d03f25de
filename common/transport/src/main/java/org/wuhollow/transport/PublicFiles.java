package org.wuhollow.transport;

import java.io.IOException;
import java.io.OutputStream;
import java.nio.channels.FileChannel;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.nio.file.attribute.PosixFilePermissions;

/** Writes files that hold no secret. */
public final class PublicFiles {
  /** Supplies the contents of a file. */
  public interface Contents {
    void writeTo(OutputStream output) throws IOException;
  }

  private PublicFiles() {}

  public static void writeFile(Path file, byte[] bytes) throws IOException {
    writeFile(file, output -> output.write(bytes));
  }

  /** Creates or replaces {@code file} atomically and durably. */
  public static void writeFile(Path file, Contents contents) throws IOException {
    Path directory = createParentDirectories(file);
    Path temporaryFile =
        Files.createTempFile(
            directory,
            ".",
            ".tmp",
            PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-r--r--")));
    try {
      try (OutputStream output = Files.newOutputStream(temporaryFile)) {
        contents.writeTo(output);
      }
      FileModes.copyOwnerAndMode(file, temporaryFile);
      forceToDisk(temporaryFile);
      Files.move(temporaryFile, file, StandardCopyOption.ATOMIC_MOVE);
    } finally {
      Files.deleteIfExists(temporaryFile);
    }
    forceToDisk(directory);
  }

  /** Returns the directory of {@code path}. A file is durable only if all its directories are. */
  static Path createParentDirectories(Path path) throws IOException {
    Path directory = path.toAbsolutePath().resolveSibling("");
    if (!Files.isDirectory(directory)) {
      Path parent = createParentDirectories(directory);
      Files.createDirectories(directory);
      forceToDisk(parent);
    }
    return directory;
  }

  /** Blocks until the content of a file, or the entries of a directory, are durable. */
  public static void forceToDisk(Path path) throws IOException {
    try (FileChannel channel = FileChannel.open(path)) {
      channel.force(true);
    }
  }
}
