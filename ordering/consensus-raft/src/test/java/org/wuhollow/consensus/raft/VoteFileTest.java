package org.wuhollow.consensus.raft;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Path;
import java.util.List;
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
  void powerLossAtAnyOperationKeepsTheConfirmedVoteOrTheNext() throws IOException {
    List<String> expectedStates =
        List.of(
            "term=0\nvotedFor=\n",
            "term=5\nvotedFor=\n",
            "term=5\nvotedFor=" + Membership.toPeerId(2) + "\n",
            "term=6\nvotedFor=" + Membership.toPeerId(3) + "\n");
    for (int seed = 0; seed < 20; seed++) {
      var random = new Random(seed);
      int confirmedCount = 0;
      for (int operationCount = 0; confirmedCount < 3; operationCount++) {
        var failingDisk = new InMemoryFileSystem();
        failingDisk.createDirectories(DIRECTORY);
        failingDisk.failAfterOperations(operationCount);
        confirmedCount = saveVotesUntilFailure(new VoteFile(failingDisk, DIRECTORY));
        failingDisk.crash(random);

        assertThat(restoreMetadata(failingDisk))
            .isIn(expectedStates.stream().skip(confirmedCount).limit(2).toList());
      }
    }
  }

  private static int saveVotesUntilFailure(VoteFile file) {
    int confirmedCount = 0;
    try {
      file.restoreRatisMetadata();
      file.saveTerm(5);
      confirmedCount++;
      file.saveVote(5, 2);
      confirmedCount++;
      file.restoreRatisMetadata();
      file.saveVote(6, 3);
      return confirmedCount + 1;
    } catch (IOException | UncheckedIOException e) {
      return confirmedCount;
    }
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
