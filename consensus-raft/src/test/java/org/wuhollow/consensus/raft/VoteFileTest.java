package org.wuhollow.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.util.Random;
import org.junit.jupiter.api.Test;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;
import org.wuhollow.testsupport.PayloadMutator;

final class VoteFileTest {
  private static final Path DIRECTORY = Path.of("/current");

  private final InMemoryFileSystem disk = new InMemoryFileSystem();
  private final VoteFile file = new VoteFile(disk, DIRECTORY);

  @Test
  void voteLastsUntilAHigherTerm() throws IOException {
    file.saveVote(5, 2);
    file.saveTerm(5);
    file.saveVote(4, 3);
    assertThat(restoreMetadata(disk))
        .isEqualTo("term=5\nvotedFor=" + Membership.toPeerId(2) + "\n");

    file.saveTerm(6);
    assertThat(restoreMetadata(disk)).isEqualTo("term=6\nvotedFor=\n");
  }

  @Test
  void mutatedPayloadWithACorrectChecksumIsReadOrDamaged() throws IOException {
    file.saveVote(500, 2);
    var mutator = new PayloadMutator(new Random(1));
    int damageCount = 0;
    for (int i = ByteMutator.scaleIterationCount(500); i > 0; i--) {
      InMemoryFileSystem copy = disk.copy();
      mutator.mutateAtomicFile(copy, DIRECTORY.resolve("vote"));
      try {
        assertThat(restoreMetadata(copy)).matches("term=\\d+\nvotedFor=.*\n");
      } catch (DamagedFileException e) {
        damageCount++;
      }
    }
    assertThat(damageCount).isPositive();
  }

  private static String restoreMetadata(InMemoryFileSystem disk) throws IOException {
    new VoteFile(disk, DIRECTORY).restoreRatisMetadata();
    try (FileHandle metadata = disk.openForReading(DIRECTORY.resolve("raft-meta"))) {
      return new String(metadata.readBytes(0, (int) metadata.getSize()), UTF_8);
    }
  }
}
