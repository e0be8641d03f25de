package org.wuhollow.transport;

import static java.nio.file.attribute.PosixFilePermission.GROUP_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.GROUP_READ;
import static java.nio.file.attribute.PosixFilePermission.GROUP_WRITE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_EXECUTE;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_READ;
import static java.nio.file.attribute.PosixFilePermission.OTHERS_WRITE;

import java.io.IOException;
import java.nio.file.FileSystemException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.attribute.PosixFileAttributeView;
import java.nio.file.attribute.PosixFileAttributes;
import java.nio.file.attribute.PosixFilePermission;
import java.nio.file.attribute.PosixFilePermissions;
import java.util.Collections;
import java.util.HashSet;
import java.util.Set;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;

/** Keeps keys and plain amounts from a host's other users, whatever the umask. */
public final class FileModes {
  private static final Logger LOG = LoggerFactory.getLogger(FileModes.class);
  private static final Set<PosixFilePermission> GROUP_PERMISSIONS =
      Set.of(GROUP_READ, GROUP_WRITE, GROUP_EXECUTE);
  private static final Set<PosixFilePermission> OTHERS_PERMISSIONS =
      Set.of(OTHERS_READ, OTHERS_WRITE, OTHERS_EXECUTE);

  private FileModes() {}

  /** Creates {@code file}, which must not exist, with mode 0600. */
  public static Path createPrivateFile(Path file) throws IOException {
    return Files.createFile(
        file, PosixFilePermissions.asFileAttribute(PosixFilePermissions.fromString("rw-------")));
  }

  /**
   * Gives an existing directory that is open to all users mode 0700. A mode such as 0750 is an
   * operator's choice, and stays.
   */
  public static void restrictDirectory(Path directory) throws IOException {
    if (Collections.disjoint(Files.getPosixFilePermissions(directory), OTHERS_PERMISSIONS)) {
      return;
    }
    try {
      Files.setPosixFilePermissions(directory, PosixFilePermissions.fromString("rwx------"));
    } catch (FileSystemException e) {
      // Only the owner of a mounted volume can change its mode, and some file systems have none.
      LOG.warn(
          "All users of this host can read {}; remove that access: {}", directory, e.getMessage());
    }
  }

  /** Gives {@code replacement} the owner, group and mode of {@code file}, if that exists. */
  public static void copyOwnerAndMode(Path file, Path replacement) throws IOException {
    copyOwnerAndMode(file, replacement, Set.of());
  }

  /** Like {@link #copyOwnerAndMode(Path, Path)}, but never opens the replacement to all users. */
  static void copyOwnerAndPrivateMode(Path file, Path replacement) throws IOException {
    copyOwnerAndMode(file, replacement, OTHERS_PERMISSIONS);
  }

  private static void copyOwnerAndMode(
      Path file, Path replacement, Set<PosixFilePermission> forbiddenPermissions)
      throws IOException {
    if (!Files.exists(file)) {
      return;
    }
    PosixFileAttributes original = Files.readAttributes(file, PosixFileAttributes.class);
    var view = Files.getFileAttributeView(replacement, PosixFileAttributeView.class);
    Set<PosixFilePermission> permissions = new HashSet<>(original.permissions());
    if (permissions.removeAll(forbiddenPermissions)) {
      permissions.removeAll(GROUP_PERMISSIONS);
    }
    try {
      view.setGroup(original.group());
    } catch (FileSystemException notAMember) {
      // The permissions would apply to the caller's group instead.
      if (Collections.disjoint(permissions, OTHERS_PERMISSIONS)) {
        permissions.removeAll(GROUP_PERMISSIONS);
      }
    }
    view.setPermissions(permissions);
    try {
      view.setOwner(original.owner());
    } catch (FileSystemException unprivileged) {
      // Only root can give a file away. The former owner would lose a private file.
      if (!permissions.contains(GROUP_READ)) {
        throw unprivileged;
      }
    }
  }
}
