package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatCode;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;

class SuspensionRecordFuzzTest {
  /** Empty, confirmed markers of the orderers 2, 3 and 4, and the stamp flag. */
  private static final String MARKERS_HEX = "0302000003000004000001";

  @ParameterizedTest
  @CsvSource({"marking_orderers, 03020304", "orderer_markers, " + MARKERS_HEX})
  void mutatedFileWithACorrectChecksumDoesNotStopTheStart(String fileName, String contentHex) {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    List.of(1, 2, 3, 4).forEach(cluster::crash);
    InMemoryFileSystem disk = cluster.disks.get(1);
    Path path = SimulatedCluster.DATA_DIRECTORY.resolve("orderer_markers");
    Set<ByteString> keptContents = new HashSet<>();

    new ByteMutator(new Random(1))
        .countRefusals(
            ByteString.fromHex(contentHex),
            100,
            mutated -> {
              assertThatCode(() -> disk.deleteIfExists(path)).doesNotThrowAnyException();
              new AtomicFile(disk, path.resolveSibling(fileName)).write(mutated.toByteArray());
              cluster.start(1);
              cluster.crash(1);
              // Drops the timers that keep the stopped orderer reachable.
              cluster.events.runFor(SimulatedCluster.TIMEOUT_MS);
              keptContents.add(
                  ByteString.copyFrom(new AtomicFile(disk, path).read().orElseThrow()));
            });

    assertThat(keptContents).contains(ByteString.fromHex("0001"), ByteString.fromHex(MARKERS_HEX));
  }
}
