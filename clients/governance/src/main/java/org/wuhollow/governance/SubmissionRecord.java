package org.wuhollow.governance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.transport.PublicFiles;

/**
 * Records in a member's directory that an update may have reached an orderer, which keeps it until
 * it is ordered. A check that fails at a repeat is then no refusal. A directory that is read-only,
 * as a gateway's may be, holds no record.
 */
record SubmissionRecord(Path memberDirectory, Hash configurationHash) {
  boolean exists() {
    return Files.exists(getFile());
  }

  void create() throws IOException {
    if (Files.isWritable(memberDirectory)) {
      PublicFiles.writeFile(getFile(), new byte[0]);
    }
  }

  void delete() throws IOException {
    if (Files.isWritable(memberDirectory)) {
      Files.deleteIfExists(getFile());
    }
  }

  /** A name with a leading dot is never linked from a read-only configuration directory. */
  private Path getFile() {
    return memberDirectory.resolve(".submitted-" + configurationHash.toHex());
  }
}
