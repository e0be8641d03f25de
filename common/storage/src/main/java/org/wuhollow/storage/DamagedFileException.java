package org.wuhollow.storage;

import java.nio.file.Path;
import java.util.Locale;

/** Stored bytes fail their checksum or format check. Retrying does not help. */
public class DamagedFileException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DamagedFileException(Path file, String reason) {
    super(file + " is damaged: " + reason);
  }

  /** A changed version field and a later format look alike, so the message names both. */
  static void checkVersion(Path file, int version, int supportedVersion) {
    if (version != supportedVersion) {
      throw new DamagedFileException(
          file,
          String.format(
              Locale.ROOT,
              "its format version is %d, not %d. If a later release wrote it, run that release instead",
              version,
              supportedVersion));
    }
  }
}
