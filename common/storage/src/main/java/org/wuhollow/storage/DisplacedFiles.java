package org.wuhollow.storage;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Objects;

/** Keeps the content that a recovery removes, since it may have no other copy. */
public final class DisplacedFiles {
  static final String SUFFIX = ".displaced";

  private DisplacedFiles() {}

  /** Durably copies {@code file} within its directory, and returns the copy. */
  public static Path saveCopy(FileSystem fileSystem, Path file) throws IOException {
    return saveCopy(fileSystem, file, Objects.requireNonNull(file.getParent()));
  }

  public static Path saveCopy(FileSystem fileSystem, Path file, Path targetDirectory)
      throws IOException {
    fileSystem.createDirectories(targetDirectory);
    Path copy = findUnusedPath(fileSystem, targetDirectory.resolve(file.getFileName()));
    FileCopier.copyFile(fileSystem, file, copy);
    fileSystem.syncDirectory(targetDirectory);
    return copy;
  }

  private static Path findUnusedPath(FileSystem fileSystem, Path file) {
    Path path = file.resolveSibling(file.getFileName() + SUFFIX);
    for (int number = 2; fileSystem.exists(path); number++) {
      path = file.resolveSibling(file.getFileName() + "." + number + SUFFIX);
    }
    return path;
  }
}
