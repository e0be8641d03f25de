package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.nio.ByteBuffer;
import java.util.Optional;
import org.wuhollow.storage.AtomicFile;

/**
 * The highest end that the log had before entries were replaced. A marker only rises, so without it
 * an intact disk would look like an old copy until the log had passed that end again.
 * ordering/models/truncated-log.pml is its model.
 */
final class ReplacedLogEnd {
  private static final byte VERSION = 1;
  private static final int PAYLOAD_BYTES = 25;

  private final AtomicFile file;
  private LogPosition position = LogPosition.EMPTY;

  /** A log that ends before this index has also lost entries that nothing replaced. */
  private long keptIndex;

  ReplacedLogEnd(AtomicFile file) {
    this.file = file;
  }

  void loadFile() throws IOException {
    Optional<byte[]> payload = file.read();
    if (payload.isPresent()) {
      ByteBuffer input = ByteBuffer.wrap(payload.get());
      if (input.remaining() != PAYLOAD_BYTES || input.get() != VERSION) {
        throw new IOException("The file replaced_log_end is not of version " + VERSION);
      }
      position = new LogPosition(input.getLong(), input.getLong());
      keptIndex = input.getLong();
    }
  }

  /** Must precede the replacement of the entries above {@code lastKeptIndex}. */
  void saveLogEnd(LogPosition durableLogEnd, long lastKeptIndex) {
    position = getMarkerPosition(durableLogEnd);
    keptIndex = Math.min(lastKeptIndex, durableLogEnd.index());
    file.write(
        ByteBuffer.allocate(PAYLOAD_BYTES)
            .put(VERSION)
            .putLong(position.term())
            .putLong(position.index())
            .putLong(keptIndex)
            .array());
  }

  /** Returns the position up to which a disk with {@code durableLogEnd} has forgotten nothing. */
  LogPosition getMarkerPosition(LogPosition durableLogEnd) {
    return durableLogEnd.index() >= keptIndex && durableLogEnd.isBefore(position)
        ? position
        : durableLogEnd;
  }
}
