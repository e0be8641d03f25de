package org.wuhollow.orderer;

import static org.assertj.core.api.Assertions.assertThat;

import com.google.protobuf.ByteString;
import java.nio.file.Path;
import java.util.List;
import java.util.Random;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.orderer.consensus.ConsensusStatus;
import org.wuhollow.orderer.store.BlockSource;
import org.wuhollow.protocol.Block;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.testsupport.ByteMutator;
import org.wuhollow.testsupport.InMemoryFileSystem;
import org.wuhollow.testsupport.PayloadMutator;

/** Mutates an orderer's records, and gives them correct checksums. */
final class StoreFuzzTest {
  @ParameterizedTest
  @ValueSource(strings = {"headers", "payloads", "configurations", EquivocationArchive.FILE_NAME})
  void ordererStartsAndReadsItsBlocksOrNamesTheFile(String name) {
    SimulatedCluster cluster = SimulatedCluster.startByzantine();
    ByteString vote = ByteString.copyFromUtf8("vote");
    cluster.agreement.proofsByEpoch.put(
        0L, List.of(new ConsensusStatus.EquivocationProof(4, 1, vote, vote)));
    cluster.orderBlocks(1, 2, 0);
    cluster
        .orderers
        .get(1)
        .submitConfigurationUpdate(
            1,
            TestNetworks.createUpdate(
                cluster.genesis,
                next -> next.setLimits(next.getLimits().toBuilder().setBlockTimeoutMs(10))),
            _ -> {});
    cluster.assertConvergence();
    cluster.orderBlocks(1, 2, 0);
    cluster.assertConvergence();
    List.of(1, 2, 3, 4).forEach(cluster::crash);
    InMemoryFileSystem original = cluster.disks.get(1);
    Path path = SimulatedCluster.DATA_DIRECTORY.resolve(name);
    var mutator = new PayloadMutator(new Random(1));
    int servedBlockCount = 0;

    for (int i = ByteMutator.scaleIterationCount(150); i > 0; i--) {
      InMemoryFileSystem disk = original.copy();
      cluster.disks.put(1, disk);
      if (name.equals(EquivocationArchive.FILE_NAME)) {
        mutator.mutateAtomicFile(disk, path);
      } else {
        mutator.mutateLogRecord(disk, path);
      }
      try {
        cluster.start(1);
        BlockSource blocks = cluster.orderers.get(1).getBlockSource();
        for (long height : cluster.chain.keySet()) {
          Block block = blocks.readBlock(height);
          if (block != null) {
            assertThat(block.getPayloadsList())
                .isEqualTo(cluster.chain.get(height).getPayloadsList());
            servedBlockCount++;
          }
        }
        assertThat(blocks.getHeight()).isLessThanOrEqualTo(cluster.chain.size());
        cluster.crash(1);
        // Drops the timers that keep the stopped orderer reachable.
        cluster.events.runFor(SimulatedCluster.TIMEOUT_MS);
      } catch (DamagedFileException e) {
        assertThat(e).hasMessageContaining(path.toString());
      } catch (UnsupportedVersionException e) {
        assertThat(e).hasMessageContaining("release");
      }
    }
    assertThat(servedBlockCount).isPositive();
  }
}
