package org.wuhollow.storage;

import java.nio.file.FileSystemException;
import java.nio.file.Path;
import java.util.Objects;

/**
 * Gives disk errors one type. A node that stops recognizes a {@link FileSystemException} among the
 * causes, and then reports its path, the root cause and the remedy.
 */
public final class DiskErrors {
  private DiskErrors() {}

  /** Wraps the failure of a file channel or of a library, neither of which names {@code path}. */
  public static FileSystemException attachPath(Path path, Throwable cause) {
    String reason = Objects.requireNonNullElse(cause.getMessage(), cause.toString());
    var error = new FileSystemException(path.toString(), null, reason);
    error.initCause(cause);
    return error;
  }
}
