package org.wuhollow.storage;

import java.nio.file.Path;

/** A log record that had been synced is missing, fails its checksum or is malformed. */
public final class DamagedLogException extends DamagedFileException {
  private static final long serialVersionUID = 1L;

  private final long index;

  public DamagedLogException(Path file, long index) {
    this(file, index, "is missing or fails its checksum");
  }

  public DamagedLogException(Path file, long index, String reason) {
    super(file, "record " + index + " " + reason);
    this.index = index;
  }

  public long getIndex() {
    return index;
  }
}
