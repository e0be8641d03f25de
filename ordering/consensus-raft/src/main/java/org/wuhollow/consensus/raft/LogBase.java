package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.wuhollow.storage.AtomicFile;

/**
 * The durable position up to which the log may be missing, because final blocks replace it. To
 * Ratis it is a snapshot without files.
 */
final class LogBase {
  private static final byte VERSION = 1;
  private static final int PAYLOAD_BYTES = 18;

  private final AtomicFile file;
  private volatile LogPosition position = LogPosition.EMPTY;
  private boolean isLogObsolete;

  LogBase(AtomicFile file) {
    this.file = file;
  }

  void load() throws IOException {
    Optional<byte[]> payload = file.read();
    if (payload.isEmpty()) {
      return;
    }
    ByteBuffer input = ByteBuffer.wrap(payload.get());
    if (input.remaining() != PAYLOAD_BYTES || input.get() != VERSION) {
      throw new IOException("The Raft log base file is not of version " + VERSION);
    }
    position = new LogPosition(input.getLong(), input.getLong());
    if (position.term() < 1 || position.index() < 0) {
      throw new IOException("The Raft log base file holds the impossible position " + position);
    }
    isLogObsolete = input.get() != 0;
  }

  /** Thread-safe. */
  LogPosition getPosition() {
    return position;
  }

  /** Returns whether the segment files do not lead to the position, and must be deleted. */
  boolean isLogObsolete() {
    return isLogObsolete;
  }

  void save(LogPosition newPosition, boolean isObsolete) {
    file.write(
        ByteBuffer.allocate(PAYLOAD_BYTES)
            .put(VERSION)
            .putLong(newPosition.term())
            .putLong(newPosition.index())
            .put((byte) (isObsolete ? 1 : 0))
            .array());
    position = newPosition;
    isLogObsolete = isObsolete;
  }
}
