package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.nio.file.Path;
import java.util.SplittableRandom;
import java.util.concurrent.Semaphore;
import org.junit.jupiter.api.Test;
import org.wuhollow.peer.fixture.Conditions;

final class MaintenanceLoopTest {
  @Test
  void stalledPeerAsksForUpdatesOnlyIfItsPipelineIsEmpty() throws Exception {
    var disks = new SimulatedDisks();
    try (var sources = new SimulatedSources(disks, 1)) {
      var peer = new SimulatedPeerProcess(disks, sources, 0, new SplittableRandom(1));
      sources.appendBlocks(2);
      peer.runStep();
      sources.updateRequestCount = 0;
      var commitPermits = new Semaphore(0);
      peer.ledger.addCommitListener(_ -> commitPermits.acquireUninterruptibly());
      try {
        peer.ledger.submitBlock(
            peer.ledger.createChainVerifier().verifyNextBlock(sources.chain.getBlock(1)));
        Conditions.waitUntil("block 1 is in its commit", commitPermits::hasQueuedThreads);
        runSteps(peer);
        assertThat(sources.updateRequestCount).isZero();

        commitPermits.release();
        peer.ledger.awaitCommit();
        runSteps(peer);
        assertThat(sources.updateRequestCount).isPositive();
      } finally {
        commitPermits.release();
        peer.stopPeer();
      }
    }
  }

  @Test
  void scrubReachesOldBlocksWhileNewOnesArriveFasterThanItReads() throws Exception {
    var disks = new SimulatedDisks();
    try (var sources = new SimulatedSources(disks, 1)) {
      var peer = new SimulatedPeerProcess(disks, sources, 0, new SplittableRandom(1));
      sources.appendBlocks(100);
      peer.runStep();
      peer.replayBlocks(100);
      peer.stopPeer();
      peer.runStep();
      Path segment = disks.listSegments(SimulatedDisks.BLOCKS).getFirst();
      byte[] intactBytes = disks.readFile(segment);
      byte[] damagedBytes = intactBytes.clone();
      damagedBytes[20] ^= 1;
      disks.writeFile(segment, damagedBytes);
      try {
        for (int step = 0; step < 6; step++) {
          sources.appendBlocks(70);
          peer.replayBlocks(70);
          peer.runStep();
        }

        assertThat(disks.readFile(segment)).isEqualTo(intactBytes);
      } finally {
        peer.stopPeer();
      }
    }
  }

  private static void runSteps(SimulatedPeerProcess peer) throws Exception {
    for (int index = 0; index < 20; index++) {
      peer.runStep();
    }
  }
}
