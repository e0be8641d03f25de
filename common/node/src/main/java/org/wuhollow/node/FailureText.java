package org.wuhollow.node;

import java.nio.file.AccessDeniedException;
import java.nio.file.FileAlreadyExistsException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.NotDirectoryException;
import java.nio.file.Path;
import java.util.Objects;
import java.util.Optional;
import java.util.stream.Stream;

/** Describes a failure in one line for an operator. */
public final class FailureText {
  private static final int MAX_CAUSES = 16;

  private FailureText() {}

  /** Appends the root cause, since libraries often name a full disk only there. */
  public static String describeFailure(Throwable failure) {
    return appendRootCause(getMessage(failure), failure);
  }

  /** Describes why a node stops. A disk error gets its path, its root cause and the remedy. */
  public static String describeNodeFailure(Throwable failure) {
    return describeWithRemedy(failure)
        + (findDiskError(failure).isPresent() ? ", then restart the node." : "");
  }

  /** Like {@link #describeNodeFailure}, for a failure after which the node goes on. */
  public static String describeWithRemedy(Throwable failure) {
    FileSystemException diskError = findDiskError(failure).orElse(null);
    if (diskError == null) {
      return describeFailure(failure);
    }
    String text = appendRootCause(appendMessage(getMessage(failure), diskError), failure);
    return text + (text.endsWith(".") ? " " : ". ") + getRemedy(diskError);
  }

  /** Returns the innermost disk error among the causes, which has the most specific path. */
  public static Optional<FileSystemException> findDiskError(Throwable failure) {
    return listCauses(failure)
        .filter(FileSystemException.class::isInstance)
        .map(FileSystemException.class::cast)
        .reduce((_, inner) -> inner);
  }

  /** Returns {@code failure} and then its causes. */
  public static Stream<Throwable> listCauses(Throwable failure) {
    return Stream.iterate(failure, Objects::nonNull, Throwable::getCause).limit(MAX_CAUSES);
  }

  private static String getRemedy(FileSystemException diskError) {
    Path path = diskError.getFile() == null ? null : Path.of(diskError.getFile());
    if (path != null && Files.isSymbolicLink(path) && Files.notExists(path)) {
      return "That path is a link whose target is absent. Mount its disk";
    }
    if ("Read-only file system".equals(diskError.getReason())) {
      return "Mount it writable, or pass it as --config-dir beside a writable --dir";
    }
    return switch (diskError) {
      case AccessDeniedException _ ->
          "Permission is denied. Give the node's user access to that path";
      case NoSuchFileException _ -> "That path does not exist. Mount its disk or restore it";
      case FileAlreadyExistsException _, NotDirectoryException _ ->
          "That path must be a directory. Rename the file there";
      default -> "Free or repair the disk";
    };
  }

  private static String appendRootCause(String text, Throwable failure) {
    return appendMessage(text, listCauses(failure).toList().getLast());
  }

  private static String appendMessage(String text, Throwable cause) {
    String message = getMessage(cause);
    return text.contains(message) ? text : text + " (" + message + ")";
  }

  private static String getMessage(Throwable failure) {
    boolean isExplained = failure.getMessage() != null && failure instanceof Exception;
    return isExplained ? String.valueOf(failure.getMessage()) : failure.toString();
  }
}
