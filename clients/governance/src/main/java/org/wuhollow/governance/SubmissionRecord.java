package org.wuhollow.governance;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Optional;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.transport.PublicFiles;

/**
 * Records in a member's directory that an update may have reached an orderer, which keeps it until
 * it is ordered. A check that fails at a repeat is then no refusal. A directory that is read-only,
 * as a gateway's may be, holds no record, so it cannot rule out an earlier submission.
 */
record SubmissionRecord(Path memberDirectory, Hash configurationHash) {
  /** Returns why an orderer may have the update. Empty if this directory has never sent it. */
  Optional<String> describeEarlierSubmission() {
    if (Files.exists(getFile())) {
      return Optional.of("the update was submitted earlier");
    }
    return Files.isWritable(memberDirectory)
        ? Optional.empty()
        : Optional.of(
            "the update may have been submitted earlier, which a read-only directory does not record");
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
