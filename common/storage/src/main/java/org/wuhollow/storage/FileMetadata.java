package org.wuhollow.storage;

import java.time.Instant;

/**
 * What a file system records about a file beside its content. It has no device number, which a
 * reboot can change, and no change time, which a mount with another group does.
 *
 * @param creationTime the modification time if the file system records no creation
 */
public record FileMetadata(long inode, Instant creationTime, Instant modificationTime) {}
