package org.wuhollow.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.junit.jupiter.api.Assertions.assertDoesNotThrow;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;

import io.grpc.StatusRuntimeException;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.List;
import java.util.concurrent.FutureTask;
import java.util.concurrent.TimeUnit;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.AuditReport;
import org.wuhollow.audit.Auditor;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.recovery.PeerBackup;
import org.wuhollow.protocol.DeliverRequest;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.PrepareSnapshotRequest;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SnapshotRange;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.LogReader;
import org.wuhollow.storage.SegmentedLog;

/**
 * Combines empty disks, damage, forks and archives that are offline or absent, in three
 * organizations.
 */
class HistoryRecoveryTest extends PeerNetworkTestBase {
  @TempDir Path directory;

  private void startArchivingNetwork(int peersPerOrganization) throws Exception {
    specification.setNodeSetting("archive_after_segments", 1);
    startNetwork(directory, 3, peersPerOrganization);
    commitBlocks(80);
    waitUntilArchived(leaf);
    waitUntilArchived(relay);
  }

  /** No client signs the transactions of a test chain, which the audit reports. */
  private void assertAuditAcceptsAllFiles() throws Exception {
    AuditReport report = Auditor.audit(AuditOptions.of(getDirectory(leaf).path()));
    assertThat(report.failures())
        .allMatch(failure -> failure.toString().contains("did not sign it"));
    assertThat(report.peerHeights()).containsEntry(leaf.getName(), chain.getHeight());
  }

  /** Returns the height at which the consecutive blocks from the directory's first one end. */
  private static long readLastHeight(Path logDirectory) {
    String name = listSegments(logDirectory).getFirst().getFileName().toString();
    long nextHeight = Long.parseLong(name.replace(".log", ""));
    try (var reader = new LogReader(LocalFileSystem.INSTANCE, logDirectory, nextHeight)) {
      while (reader.readNext() != null) {
        nextHeight++;
      }
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return nextHeight - 1;
  }

  /** Mounts {@code disk} over the archive, and waits until it has the blocks that it hides. */
  private void mountArchiveLate(Path disk) throws Exception {
    Path mountPoint = getArchiveDirectory(leaf).toRealPath();
    assertThat(readLastHeight(mountPoint)).isGreaterThan(readLastHeight(disk));
    Files.move(
        Files.createSymbolicLink(directory.resolve("link"), disk),
        getArchiveDirectory(leaf),
        StandardCopyOption.ATOMIC_MOVE);
    waitUntil(
        "the hidden blocks are archived again",
        () -> readLastHeight(disk) >= readLastHeight(mountPoint));
  }

  private void takeOldestSegmentOffline(NodeDefinition peer) throws IOException {
    Files.move(
        listSegments(getArchiveDirectory(peer)).getFirst(), directory.resolve(peer.getName()));
  }

  /** The peer's last block is below the snapshot's window, or within it. */
  @ParameterizedTest
  @ValueSource(ints = {80, 20})
  void snapshotOfAnotherChainHaltsThePeer(int height) throws Exception {
    startNetwork(directory, 3, 2);
    commitBlocks(3);
    stopPeer(leaf);
    List<NodeDefinition> others = List.copyOf(runningPeers.keySet());
    for (NodeDefinition peer : others) {
      wipePeer(peer);
    }
    chain = new TestChain(chain.getGenesisBytes(), keyByNodeId::get);
    chain.setClockOffsetMs(1);
    for (NodeDefinition peer : others) {
      startPeer(peer);
    }
    commitBlocks(height);
    // Its head would halt the sources of the snapshot.
    isLeafHeadWithheld = true;
    areOldBlocksWithheld = true;

    startPeer(leaf);
    NodeContext context = runningPeers.get(leaf).context();
    waitUntil(
        "the recovery ends",
        () -> context.getStatus().isReady() || getDetail(leaf, "halt") != null);
    assertThat(context.getStatus().isReady()).isFalse();
    assertThat(context.getStatus().height()).isEqualTo(3);

    wipePeer(leaf);
    startPeer(leaf);
    waitUntilAllBlocksAreServed(leaf);
  }

  @Test
  void repairAndBackfillOfOneOrganizationDoNotWaitForEachOther() throws Exception {
    startNetwork(directory, 3, 2);
    commitBlocks(80);
    flipBit(listSegments(getBlockDirectory(relay)).getFirst(), 100);
    wipePeer(leaf);
    startPeer(leaf);

    waitUntilAllBlocksAreServed(leaf);
    waitUntilAllBlocksAreServed(relay);
  }

  @Test
  void backfillFindsThePeersThatKeepTheOldestBlocksOnline() throws Exception {
    startArchivingNetwork(3);
    for (int organizationId = 1; organizationId <= 3; organizationId++) {
      for (NodeDefinition peer : chain.getGenesis().getPeers(organizationId).subList(1, 3)) {
        waitUntilArchived(peer);
        stopPeer(peer);
        takeOldestSegmentOffline(peer);
        startPeer(peer);
      }
    }
    commitBlocks(0);
    wipePeer(leaf);
    startPeer(leaf);

    waitUntilAllBlocksAreServed(leaf);
    assertThat(listSegments(getBlockDirectory(leaf))).hasSizeLessThanOrEqualTo(4);
  }

  @Test
  void backfillLeavesOfflineSegmentsOffline() throws Exception {
    startArchivingNetwork(2);
    stopPeer(leaf);
    takeOldestSegmentOffline(leaf);
    Path oldestSegment = listSegments(getArchiveDirectory(leaf)).getFirst();
    commitBlocks(80);
    areOldBlocksWithheld = true;
    startPeer(leaf);
    commitBlocks(0);

    waitUntil(
        "the backfill ends",
        () -> !Files.exists(getBlockDirectory(leaf).resolveSibling("backfill")));
    waitUntilArchived(leaf);
    assertThat(listSegments(getArchiveDirectory(leaf)).getFirst()).isEqualTo(oldestSegment);
  }

  @Test
  void archiveIsServedAgainOnceItReturns() throws Exception {
    startArchivingNetwork(1);
    stopPeer(leaf);
    startPeer(leaf);
    commitBlocks(0);
    Files.move(getArchiveDirectory(leaf), directory.resolve("absent"));
    var request = DeliverRequest.newBuilder().setStartHeight(1).setEndHeight(1).build();
    assertThatThrownBy(() -> connectTo(leaf).deliver(request).next())
        .isInstanceOf(StatusRuntimeException.class);
    waitUntil("the segment is offline", () -> !getDetail(leaf, "first_height").equals(1L));

    Files.move(directory.resolve("absent"), getArchiveDirectory(leaf));

    waitUntilAllBlocksAreServed(leaf);
  }

  /** Without its disk, the archive's mount point receives segments, which the disk then hides. */
  @Test
  void segmentsThatAReturnedArchiveHidesAreRepairedWithoutARead() throws Exception {
    startArchivingNetwork(1);
    stopPeer(leaf);
    Path disk = Files.move(getArchiveDirectory(leaf), directory.resolve("absent"));
    Path mountPoint = Files.createDirectory(directory.resolve("mount-point"));
    Files.createSymbolicLink(getArchiveDirectory(leaf), mountPoint);
    startPeer(leaf);
    commitBlocks(80);
    waitUntilArchived(leaf);
    // The scrub's passes after a start would find the gap too.
    Thread.sleep(6_000);

    mountArchiveLate(disk);

    waitUntilAllBlocksAreServed(leaf);
  }

  /** Empty orderers need those blocks, and no peer becomes ready without the orderers. */
  @Test
  void returnedArchiveIsServedByAPeerThatIsNotReady() throws Exception {
    startArchivingNetwork(1);
    stopPeer(leaf);
    ordererServer.close();
    Path disk = Files.move(getArchiveDirectory(leaf), directory.resolve("absent"));
    startPeer(leaf);
    assertThat(getDetail(leaf, "first_height")).isNotEqualTo(1L);

    Files.move(disk, getArchiveDirectory(leaf));

    waitUntilAllBlocksAreServed(leaf);
    assertThat(runningPeers.get(leaf).context().getStatus().isReady()).isFalse();
  }

  @ParameterizedTest
  @ValueSource(strings = {"state", "reference-index"})
  void onlyPeerFetchesOfflineBlocksThatItCannotDoWithout(String lostName) throws Exception {
    startArchivingNetwork(1);
    stopPeer(leaf);
    takeOldestSegmentOffline(leaf);
    LocalFileSystem.INSTANCE.deleteRecursively(getBlockDirectory(leaf).resolveSibling(lostName));

    startPeer(leaf);

    commitBlocks(1);
    waitUntilAllBlocksAreServed(leaf);
  }

  @Test
  void unreadableSegmentIsRepaired() throws Exception {
    startNetwork(directory, 3, 1);
    commitBlocks(80);
    stopPeer(leaf);
    startPeer(leaf);
    Path segment = listSegments(getBlockDirectory(leaf)).getFirst();
    // Opening a link to itself fails with an I/O error.
    Files.move(
        Files.createSymbolicLink(directory.resolve("link"), segment),
        segment,
        StandardCopyOption.ATOMIC_MOVE);

    waitUntilAllBlocksAreServed(leaf);
  }

  /** No read of a block checks the file header, but the audit does. */
  @Test
  void damagedFileHeaderOfASealedSegmentIsRepaired() throws Exception {
    startNetwork(directory, 3, 1);
    commitBlocks(80);
    stopPeer(leaf);
    Path segment = listSegments(getBlockDirectory(leaf)).get(1);
    Path original = Files.copy(segment, directory.resolve("original"));
    flipBit(segment, 0);

    startPeer(leaf);

    waitUntil(
        "the segment is repaired",
        () -> assertDoesNotThrow(() -> Files.mismatch(segment, original)) < 0);
    assertAuditAcceptsAllFiles();
  }

  @Test
  void restoredPeerAlignsItsSegmentsWithTheSurvivingArchive() throws Exception {
    startArchivingNetwork(1);
    Path backup = directory.resolve("backup");
    PeerBackup.createBackup(getDirectory(leaf), backup);
    stopPeer(leaf);
    Files.move(getArchiveDirectory(leaf), directory.resolve("disk"));
    LocalFileSystem.INSTANCE.deleteRecursively(getDirectory(leaf).getDataDirectory());
    PeerBackup.restoreBackup(backup, getDirectory(leaf));
    Files.move(directory.resolve("disk"), getArchiveDirectory(leaf));

    startPeer(leaf);
    commitBlocks(30);
    waitUntilArchived(leaf);

    waitUntilAllBlocksAreServed(leaf);
    AuditReport report = Auditor.audit(AuditOptions.of(getDirectory(leaf).path()));
    assertThat(report.peerHeights()).containsEntry(leaf.getName(), 110L);
  }

  /** A repair writes such a segment after a late mount has hidden one with other boundaries. */
  @Test
  void segmentsThatOverlapWithinTheArchiveAreAligned() throws Exception {
    startArchivingNetwork(1);
    stopPeer(leaf);
    List<Path> segments = listSegments(getArchiveDirectory(leaf));
    Path longSegmentDirectory = directory.resolve("long-segment");
    try (var reader = new LogReader(LocalFileSystem.INSTANCE, getArchiveDirectory(leaf), 1);
        var log =
            SegmentedLog.open(
                LocalFileSystem.INSTANCE, longSegmentDirectory, LogOptions.startingAt(1))) {
      for (byte[] block = reader.readNext(); block != null; block = reader.readNext()) {
        log.append(block);
      }
      log.sealThrough(1);
    }
    for (String suffix : List.of(".log", ".offsets")) {
      String name = segments.getFirst().getFileName().toString().replace(".log", suffix);
      Files.copy(
          longSegmentDirectory.resolve(name),
          getArchiveDirectory(leaf).resolve(name),
          StandardCopyOption.REPLACE_EXISTING);
    }

    startPeer(leaf);
    waitUntilAllBlocksAreServed(leaf);

    assertAuditAcceptsAllFiles();
  }

  @Test
  void auditReadsAllBlocksOnceABackfillHasClosedItsGap() throws Exception {
    startArchivingNetwork(1);
    stopPeer(leaf);

    new AtomicFile(
            LocalFileSystem.INSTANCE, getDirectory(leaf).getDataDirectory().resolve("backfill"))
        .write(new ByteWriter().writeUvarint(2).toByteArray());

    assertAuditAcceptsAllFiles();
  }

  @Test
  void archiveWithOtherBoundariesIsAlignedWithoutARestart() throws Exception {
    startArchivingNetwork(1);
    Path backup = directory.resolve("backup");
    PeerBackup.createBackup(getDirectory(leaf), backup);
    stopPeer(leaf);
    Path disk = Files.move(getArchiveDirectory(leaf), directory.resolve("absent"));
    LocalFileSystem.INSTANCE.deleteRecursively(getDirectory(leaf).getDataDirectory());
    PeerBackup.restoreBackup(backup, getDirectory(leaf));
    Files.createSymbolicLink(
        getArchiveDirectory(leaf), Files.createDirectory(directory.resolve("mount-point")));
    startPeer(leaf);
    commitBlocks(40);
    waitUntilArchived(leaf);

    mountArchiveLate(disk);

    waitUntilAllBlocksAreServed(leaf);
    assertAuditAcceptsAllFiles();
  }

  @Test
  void stateWithoutItsLogIsKeptWhileOnlyOneOtherMemberClaimsTheBlocks() throws Exception {
    startNetwork(directory, 3, 1);
    commitBlocks(5);
    NodeDefinition thirdPeer = chain.getGenesis().getPeers(3).getFirst();
    stopPeer(leaf);
    stopPeer(thirdPeer);
    LocalFileSystem.INSTANCE.deleteRecursively(getBlockDirectory(leaf));
    NodeContext context = openContext(leaf);
    var start = new FutureTask<>(() -> PeerNode.start(context));
    Thread.ofPlatform().daemon().start(start);

    waitUntil(
        "the start ends or waits",
        () -> start.isDone() || context.getStatus().details().containsKey("recovery_failure"));
    boolean hasWaited = !start.isDone();
    startPeer(thirdPeer);
    runningPeers.put(leaf, new RunningPeer(context, start.get(2, TimeUnit.MINUTES)));

    assertThat(hasWaited).as("the start has waited").isTrue();
    commitBlocks(1);
  }

  @Test
  void backupKeepsTheSnapshotOfARecoveringPeer() throws Exception {
    startNetwork(directory, 2, 2);
    commitBlocks(5);
    var source =
        RecoveryServiceGrpc.newBlockingStub(
            runningPeers.get(relay).context().getTransport().getChannel(leaf.getId()));
    var range = SnapshotRange.newBuilder().setFirstHeight(3).setHeight(5).build();
    var _ = source.prepareSnapshot(PrepareSnapshotRequest.newBuilder().setSnapshot(range).build());

    PeerBackup.createBackup(getDirectory(leaf), directory.resolve("backup"));

    assertThat(source.describeLedger(DescribeLedgerRequest.getDefaultInstance()).getSnapshotsList())
        .contains(range);
  }
}
