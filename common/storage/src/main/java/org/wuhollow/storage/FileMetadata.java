package org.wuhollow.storage;

import java.time.Duration;
import java.time.Instant;

/**
 * What a file system records about a file beside its content. It has no device number, which a
 * reboot can change, and no change time, which a mount with another group does.
 *
 * @param creationTime the modification time if the file system records no creation
 */
public record FileMetadata(long inode, Instant creationTime, Instant modificationTime) {
  /** Far above the time between the creation of a small file and its only write. */
  private static final Duration MIN_LATER_WRITE_DELAY = Duration.ofSeconds(1);

  /** Returns false for a fresh copy, whether or not it has kept the modification time. */
  public boolean isWrittenAfterCreation() {
    return modificationTime.isAfter(creationTime.plus(MIN_LATER_WRITE_DELAY));
  }

  /** Returns true for a copy that has kept the modification time of an older file. */
  public boolean isBackdated() {
    return modificationTime.isBefore(creationTime);
  }
}
