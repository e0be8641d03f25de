package org.wuhollow.consensus.raft;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.Arrays;
import java.util.List;
import java.util.Random;
import org.apache.ratis.proto.RaftProtos.LogEntryProto;
import org.apache.ratis.server.raftlog.segmented.SegmentedRaftLogOutputStream;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.testsupport.ByteMutator;

final class SegmentRepairTest {
  private static final List<String> NAMES = List.of("log_0-2", "log_3-5", "log_inprogress_6");

  @TempDir private Path directory;
  @TempDir private Path displacedDirectory;

  @ParameterizedTest
  @CsvSource({
    "-1, none, log_0-2 log_3-5 log_inprogress_6",
    "-1, log_0-2, ''",
    "-1, log_3-5, log_0-2",
    "2, log_0-2, log_3-5 log_inprogress_6",
    "5, log_3-5, log_inprogress_6",
    "8, none, log_inprogress_6",
    "9, none, ''"
  })
  void keepsTheSegmentsThatContinueFromTheBase(
      long baseIndex, String missingName, String expectedNames) throws IOException {
    writeSegments();
    Files.deleteIfExists(directory.resolve(missingName));

    assertThat(String.join(" ", repairLog(baseIndex))).isEqualTo(expectedNames);
  }

  @Test
  void mutatedClosedSegmentEndsTheLog() throws IOException {
    writeSegments();
    Path file = directory.resolve(NAMES.get(1));
    ByteString valid = ByteString.copyFrom(Files.readAllBytes(file));

    new ByteMutator(new Random(1))
        .countRefusals(
            valid,
            100,
            mutated -> {
              Files.write(file, mutated.toByteArray());
              assertThat(repairLog(-1)).startsWith(NAMES.getFirst());
              assertThat(Files.exists(file)).isEqualTo(mutated.startsWith(valid));
            });
  }

  @ParameterizedTest
  @ValueSource(strings = {"log_3-5", "log_inprogress_6"})
  void entriesAfterADamagedOneAreKept(String damagedName) throws IOException {
    writeSegments();
    byte[] content = Files.readAllBytes(directory.resolve(damagedName));
    content[10] ^= 1;
    Files.write(directory.resolve(damagedName), content);
    byte[] lastSegment = Files.readAllBytes(directory.resolve(NAMES.getLast()));

    repairLog(-1);

    assertThat(displacedDirectory.resolve(NAMES.getLast() + ".displaced"))
        .hasBinaryContent(lastSegment);
  }

  @Test
  void openSegmentIsCopiedAfterEveryBitFlipAndOnlyThen() throws IOException {
    writeSegments();
    Path file = directory.resolve(NAMES.getLast());
    Path copy = displacedDirectory.resolve(NAMES.getLast() + ".displaced");
    byte[] intact = Files.readAllBytes(file);
    Files.write(file, Arrays.copyOf(intact, 1024));
    repairLog(-1);
    assertThat(copy).doesNotExist();

    for (int bitIndex = 0; bitIndex < intact.length * Byte.SIZE; bitIndex++) {
      byte[] damaged = intact.clone();
      damaged[bitIndex / Byte.SIZE] ^= (byte) (1 << (bitIndex % Byte.SIZE));
      Files.write(file, damaged);

      repairLog(-1);

      assertThat(copy).as("copy after a flip of bit %d", bitIndex).hasBinaryContent(damaged);
      Files.delete(copy);
    }
  }

  @Test
  void killBetweenTruncationAndRenameKeepsTheRemainingEntries() throws IOException {
    writeSegments();
    Files.delete(directory.resolve(NAMES.getLast()));
    byte[] content = Files.readAllBytes(directory.resolve("log_3-5"));
    Files.move(directory.resolve("log_3-5"), directory.resolve("log_3-9"));

    assertThat(repairLog(-1)).containsExactly("log_0-2", "log_inprogress_3");
    assertThat(directory.resolve("log_inprogress_3")).hasBinaryContent(content);
  }

  @Test
  void killBeforeTheFirstWriteOfASegmentIsNoDamage() throws IOException {
    writeSegments();
    Files.write(directory.resolve(NAMES.getLast()), new byte[0]);

    assertThat(repairLog(-1)).containsExactly("log_0-2", "log_3-5");
    assertThat(displacedDirectory).isEmptyDirectory();
  }

  @Test
  void killAtAnyByteOfTheOpenSegmentKeepsTheClosedOnes() throws IOException {
    writeSegments();
    Path file = directory.resolve(NAMES.getLast());
    byte[] intact = Files.readAllBytes(file);

    for (int length = 0; length < intact.length; length++) {
      for (int paddedLength : List.of(length, 1024)) {
        Files.write(file, Arrays.copyOf(Arrays.copyOf(intact, length), paddedLength));

        assertThat(repairLog(-1)).as("%d bytes", length).startsWith("log_0-2", "log_3-5");
      }
    }
  }

  private List<String> repairLog(long baseIndex) throws IOException {
    SegmentRepair.repairLog(LocalFileSystem.INSTANCE, directory, baseIndex, displacedDirectory);
    return LocalFileSystem.INSTANCE.listNames(directory);
  }

  /** Each segment has three entries. */
  private void writeSegments() throws IOException {
    long index = 0;
    for (String name : NAMES) {
      try (var output =
          new SegmentedRaftLogOutputStream(
              directory.resolve(name).toFile(), false, 1024, 1024, ByteBuffer.allocate(1024))) {
        for (int i = 0; i < 3; i++) {
          output.write(LogEntryProto.newBuilder().setTerm(1).setIndex(index++).build());
        }
      }
    }
  }
}
