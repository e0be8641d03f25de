package org.wuhollow.storage;

import java.nio.file.Path;

/** A log record that had been synced is missing or fails its checksum. */
public final class DamagedLogException extends DamagedFileException {
  private static final long serialVersionUID = 1L;

  private final long index;

  DamagedLogException(Path file, long index) {
    super(file, "record " + index + " is missing or fails its checksum");
    this.index = index;
  }

  public long getIndex() {
    return index;
  }
}
