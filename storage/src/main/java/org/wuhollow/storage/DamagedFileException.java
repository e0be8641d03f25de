package org.wuhollow.storage;

import java.nio.file.Path;

/** Stored bytes fail their checksum or format check. Retrying does not help. */
public class DamagedFileException extends RuntimeException {
  private static final long serialVersionUID = 1L;

  public DamagedFileException(Path file, String reason) {
    super(file + " is damaged: " + reason);
  }
}
