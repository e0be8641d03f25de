package org.wuhollow.peer.commit;

import java.util.Optional;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;

/**
 * Records when the operator ended the last {@link Halt}. The file lies outside the data directory,
 * since moving that away also ends a halt. It holds no time until the first start without the halt.
 */
final class HaltResolution {
  private final AtomicFile file;

  HaltResolution(LedgerEnvironment environment) {
    file =
        new AtomicFile(
            environment.fileSystem(),
            environment.initialStateFile().resolveSibling("halt-resolution"));
  }

  void recordHalt() {
    file.write(new byte[0]);
  }

  void recordTime(long timeMs) {
    file.write(new ByteWriter().writeUvarint(timeMs).toByteArray());
  }

  /** Returns the recorded time, which becomes {@code nowMs} if the file is empty or damaged. */
  Optional<Long> readOrRecordTimeMs(long nowMs) {
    try {
      return file.read(bytes -> new ByteReader(bytes).readUvarint());
    } catch (DamagedFileException hasNoTime) {
      recordTime(nowMs);
      return Optional.of(nowMs);
    }
  }
}
