package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Random;
import java.util.Set;
import org.junit.jupiter.api.Test;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.testsupport.ByteMutator;

class SuspensionRecordFuzzTest {
  @Test
  void mutatedFileWithACorrectChecksumDoesNotStopTheStart() {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    List.of(1, 2, 3, 4).forEach(cluster::crash);
    var file =
        new AtomicFile(
            cluster.disks.get(1), SimulatedCluster.DATA_DIRECTORY.resolve("marking_orderers"));
    Set<List<Integer>> keptIds = new HashSet<>();

    new ByteMutator(new Random(1))
        .countRefusals(
            ByteString.fromHex("03020304"),
            100,
            mutated -> {
              file.write(mutated.toByteArray());
              cluster.start(1);
              cluster.crash(1);
              // Drops the timers that keep the stopped orderer reachable.
              cluster.events.runFor(SimulatedCluster.TIMEOUT_MS);
              keptIds.add(new ByteReader(file.read().orElseThrow()).readList(ByteReader::readInt));
            });

    assertThat(keptIds).containsAll(List.of(List.of(), List.of(2, 3, 4)));
  }
}
