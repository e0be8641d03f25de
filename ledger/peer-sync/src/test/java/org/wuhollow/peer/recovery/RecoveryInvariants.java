package org.wuhollow.peer.recovery;

import static org.assertj.core.api.Assertions.assertThat;
import static org.wuhollow.peer.recovery.SimulatedDisks.ARCHIVE;
import static org.wuhollow.peer.recovery.SimulatedDisks.BLOCKS;

import com.google.common.collect.Sets;
import java.io.IOException;
import java.nio.file.Path;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.LongStream;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.BlockManifest;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.Segment;
import org.wuhollow.protocol.TransactionStatus;

/** One checker for each invariant of {@link RecoverySimulation}. */
record RecoveryInvariants(SimulatedPeerProcess peer) {
  /** Returns the heights of which some segment file has an intact copy. */
  Set<Long> listStoredHeights() throws IOException {
    Set<Long> heights = new TreeSet<>();
    peer.disks
        .listSegments(BLOCKS, ARCHIVE)
        .forEach(file -> heights.addAll(peer.disks.scanHeights(file)));
    return heights;
  }

  void checkLastCopyIsKept(Set<Long> earlierHeights) throws IOException {
    assertThat(Sets.difference(earlierHeights, listStoredHeights())).as("LastCopyIsKept").isEmpty();
  }

  void checkCommittedBlocksSurvive(long committedHeight) {
    assertThat(peer.ledger.getHeight())
        .as("CommittedBlocksSurvive")
        .isGreaterThanOrEqualTo(committedHeight);
  }

  void checkNoFalseHalt() {
    assertThat(peer.ledger.findHalt()).as("NoFalseHalt").isEmpty();
  }

  void checkManifestHasNoGap() {
    long nextHeight = 1;
    for (Segment segment : getManifest().segmentByFirstHeight().values()) {
      assertThat(segment.firstHeight()).as("ManifestHasNoGap").isEqualTo(nextHeight);
      nextHeight = segment.lastHeight() + 1;
    }
  }

  /** A block or a status may be unavailable, but never wrong. */
  void checkAnswersAreRight(long height) {
    Ledger source = peer.sources.ledger.get();
    assertThat(peer.ledger.getBlockLog().checkBlock(height))
        .as("AnswersAreRight: block %d", height)
        .isIn(Optional.empty(), source.findBlock(height));
    Hash id = peer.sources.chain.computeId(peer.sources.transactions.get((int) height - 1));
    TransactionStatus status = peer.ledger.getTransactionStatus(id, height, Long.MAX_VALUE);
    if (status.getState() != TransactionStatus.State.UNKNOWN) {
      assertThat(status.getHeight()).as("AnswersAreRight: %s", status).isEqualTo(height);
    }
  }

  /** For a peer that has run without a fault, and with no block offline. */
  void checkRecoveryCompletes() throws IOException {
    long height = peer.sources.chain.getHeight();
    assertThat(peer.progress.describe()).as("RecoveryCompletes").isEqualTo(Map.of("phase", "none"));
    assertThat(peer.ledger.getHead().commitHash())
        .as("RecoveryCompletes")
        .isEqualTo(peer.sources.ledger.get().getHead().commitHash());
    assertThat(
            LongStream.rangeClosed(1, height).filter(next -> peer.ledger.findBlock(next).isEmpty()))
        .as("RecoveryCompletes: unserved blocks of %s", getManifest())
        .isEmpty();
  }

  /** The audit and release 0.3.0 read the files without the manifest. */
  void checkFilesFormOneLog() throws IOException {
    long nextHeight = 1;
    for (Path file : peer.disks.listSegments(BLOCKS, ARCHIVE)) {
      assertThat(SimulatedDisks.parseFirstHeight(file))
          .as("FilesFormOneLog: %s", file)
          .isEqualTo(nextHeight);
      nextHeight += peer.disks.scanHeights(file).size();
    }
    assertThat(nextHeight - 1).as("FilesFormOneLog").isEqualTo(peer.sources.chain.getHeight());
    if (peer.archiveAfterSegments > 0) {
      assertThat(peer.disks.listSegments(BLOCKS))
          .as("FilesFormOneLog: online segments")
          .hasSizeLessThanOrEqualTo(peer.archiveAfterSegments + 1);
    }
  }

  private BlockManifest getManifest() {
    return peer.ledger.getBlockLog().getSegmentStore().getManifest();
  }
}
