package org.wuhollow.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Optional;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;

/**
 * The term and the vote, with a checksum. Ratis's {@code raft-meta} has none, so each start writes
 * that file from this one. A change is durable here before any message depends on it.
 */
final class VoteFile {
  private static final String NAME = "vote";
  private static final int FORMAT_VERSION = 1;

  /** A {@code candidateId} of 0 means that the replica has not voted in {@code term}. */
  private record Vote(long term, int candidateId) {}

  private final FileSystem fileSystem;
  private final Path directory;
  private final AtomicFile file;
  private Vote saved = new Vote(0, 0);

  VoteFile(FileSystem fileSystem, Path directory) {
    this.fileSystem = fileSystem;
    this.directory = directory;
    this.file = new AtomicFile(fileSystem, directory.resolve(NAME));
  }

  /** Throws {@link DamagedFileException} unless the file is intact or the directory is new. */
  void restoreRatisMetadata() throws IOException {
    Optional<Vote> stored = file.read(VoteFile::decodeVote);
    if (stored.isPresent()) {
      saved = stored.get();
    } else if (fileSystem.listNames(directory).stream().allMatch(name -> name.startsWith(NAME))) {
      writeVote(saved);
    } else {
      throw new DamagedFileException(directory.resolve(NAME), "it is missing");
    }
    String votedFor =
        saved.candidateId == 0 ? "" : Membership.toPeerId(saved.candidateId).toString();
    try (FileHandle metadata = fileSystem.openForWriting(directory.resolve("raft-meta"))) {
      metadata.truncate(0);
      metadata.write(0, UTF_8.encode("term=" + saved.term + "\nvotedFor=" + votedFor + "\n"));
    }
  }

  /** Keeps a vote in {@code term}. Also syncs the directory. */
  void saveTerm(long term) throws IOException {
    saveVote(term, term == saved.term ? saved.candidateId : 0);
  }

  /** Keeps a higher term, which a cancelled candidacy can have left. Also syncs the directory. */
  void saveVote(long term, int candidateId) throws IOException {
    var vote = new Vote(term, candidateId);
    if (term < saved.term || vote.equals(saved)) {
      fileSystem.syncDirectory(directory);
    } else {
      writeVote(vote);
    }
  }

  private void writeVote(Vote vote) {
    file.write(
        new ByteWriter()
            .writeUvarint(FORMAT_VERSION)
            .writeUvarint(vote.term)
            .writeUvarint(vote.candidateId)
            .toByteArray());
    saved = vote;
  }

  private static Vote decodeVote(byte[] payload) {
    ByteReader reader = new ByteReader(payload);
    reader.readInt("the format version", FORMAT_VERSION, FORMAT_VERSION);
    var vote = new Vote(reader.readUvarint(), reader.readInt());
    reader.requireEnd();
    return vote;
  }
}
