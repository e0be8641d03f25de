package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;

import java.util.SplittableRandom;
import org.junit.jupiter.api.AfterEach;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;

/** A member's only peer starts without its archive disk, and cannot write in its place. */
final class FailingArchiveTest {
  private static final int BLOCK_COUNT = 120;

  private final SimulatedDisks disks = new SimulatedDisks();
  private SimulatedSources sources;
  private SimulatedPeerProcess peer;

  @BeforeEach
  void loseArchiveDisk() throws Exception {
    sources = new SimulatedSources(disks, 1);
    peer = new SimulatedPeerProcess(disks, sources, 1, new SplittableRandom(1));
    sources.appendBlocks(BLOCK_COUNT);
    runSteps();
    peer.stopPeer();
    disks.isArchiveMounted = false;
    disks.mountPoint.setCapacityBytes(0);
    sources.appendBlocks(BLOCK_COUNT);
    runSteps();
    assertThat(peer.ledger.getFirstHeight()).isGreaterThan(BLOCK_COUNT / 2);
    assertThat(peer.progress.isBlocked()).isTrue();
  }

  @AfterEach
  void stopPeer() throws Exception {
    try (var _ = sources) {
      peer.stopPeer();
    }
  }

  @Test
  void backfillsOnlyTheBlocksThatAnIndexNeeds() throws Exception {
    peer.neededHeight = BLOCK_COUNT / 2;

    runSteps();

    assertThat(peer.ledger.getFirstHeight()).isBetween(2L, peer.neededHeight);
  }

  @Test
  void rebuildsALostState() throws Exception {
    peer.stopPeer();
    peer.stateStore.discard();

    runSteps();

    assertThat(peer.ledger.getHeight()).isEqualTo(sources.chain.getHeight());
  }

  private void runSteps() throws Exception {
    for (int index = 0; index < 200; index++) {
      peer.runStep();
      if (peer.ledger != null) {
        peer.replayBlocks(3);
      }
    }
  }
}
