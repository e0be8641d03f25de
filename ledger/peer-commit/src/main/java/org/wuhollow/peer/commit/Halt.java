package org.wuhollow.peer.commit;

import com.google.protobuf.ByteString;
import java.util.Optional;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;

/**
 * Why a peer no longer commits or answers. It is stored in the data directory, and only the
 * operator removes it.
 *
 * @param conflictingHeader the proof of a fork, or the default instance for another reason
 */
public record Halt(String reason, SignedHeader conflictingHeader) {
  private static final Logger LOG = LoggerFactory.getLogger(Halt.class);
  private static final String FILE_NAME = "halt";

  public Halt(String reason) {
    this(reason, SignedHeader.getDefaultInstance());
  }

  /** A damaged file counts as a halt too. */
  public static Optional<Halt> readFile(LedgerEnvironment environment) {
    try {
      return getFile(environment)
          .read(
              bytes -> {
                var reader = new ByteReader(bytes);
                return new Halt(
                    reader.readBytes().toStringUtf8(), SignedHeader.parseFrom(reader.readBytes()));
              });
    } catch (DamagedFileException e) {
      return Optional.of(new Halt("the reason is unknown, because " + e.getMessage()));
    }
  }

  /** Logs the halt, and stores it durably. */
  public void writeFile(LedgerEnvironment environment) {
    LOG.error(formatMessage(environment));
    getFile(environment)
        .write(
            new ByteWriter()
                .writeBytes(ByteString.copyFromUtf8(reason))
                .writeBytes(conflictingHeader.toByteString())
                .toByteArray());
    new HaltResolution(environment).recordHalt();
  }

  /** Returns the reason and the remedy. */
  public String formatMessage(LedgerEnvironment environment) {
    return ("The peer is halted: %s. Stop the orderers, and audit them with the peers. If the members keep this"
            + " peer's chain, delete %s and restart it; otherwise move %s away. See \"Halt\" in docs/reference/peer.md.")
        .formatted(
            reason, environment.dataDirectory().resolve(FILE_NAME), environment.dataDirectory());
  }

  private static AtomicFile getFile(LedgerEnvironment environment) {
    return new AtomicFile(environment.fileSystem(), environment.dataDirectory().resolve(FILE_NAME));
  }
}
