package org.wuhollow.consensus.simulation;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Path;
import java.time.Instant;
import java.util.Arrays;
import java.util.List;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.atomic.AtomicBoolean;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.orderer.Orderer;
import org.wuhollow.orderer.OrdererWait;
import org.wuhollow.orderer.OrdererWait.Reason;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DirectoryStamp;
import org.wuhollow.testsupport.ExpectedFailure;
import org.wuhollow.testsupport.InMemoryFileSystem;

/** Orderers that return together with their marker holders, from backups or from an outage. */
class RestoredMarkersScenarioTest extends ScriptedScenario {
  private static final long OUTAGE_MS =
      DirectoryStamp.LONG_OUTAGE_MS + TimeUnit.MINUTES.toMillis(1);

  private static final Path STAMP_FILE = Path.of("/data", DirectoryStamp.FILE_NAME);

  private int silentPeerId;

  @Test
  void copiedOrderersDoNotConfirmEachOther() {
    voteWithoutPeersAfterBackups();
    machines.forEach(Machine::restoreBackupFiles);

    startOrderers(1, 2, 3);
    events.runFor(TIMEOUT_MS);
    assertThat(machines).noneMatch(Machine::isCurrent);
    stopOrderers(machines);
    machines.forEach(Machine::start);

    assertWaiting(Reason.MARKER_PEERS, List.of(silentPeerId));
    peers.startAllPeers();
    orderBlocks(3);
  }

  @Test
  void copiedOrderersDoNotConfirmASnapshot() {
    voteWithoutPeersAfterBackups();
    machines.forEach(Machine::restoreBackupFiles);
    machines.getFirst().restoreBackup();

    machines.forEach(Machine::start);

    assertWaiting(Reason.MARKER_PEERS, List.of(silentPeerId));
  }

  @Test
  void copyWaitsForAllPeersAlthoughSnapshotsConfirmIt() {
    voteWithoutPeersAfterBackups();
    machines.forEach(Machine::restoreBackup);
    machines.getFirst().restoreBackupFiles();

    startOrderers(1, 2, 3);

    assertWaiting(Reason.SILENT_PEERS, List.of(silentPeerId));
  }

  @Test
  void copyRefusesAVouchAtEveryStartUntilItHasCaughtUp() {
    voteWithoutPeersAfterBackups();
    machines.forEach(Machine::restoreBackupFiles);
    for (int startCount = 0; startCount < 2; startCount++) {
      stopOrderers(machines);
      machines.forEach(Machine::start);
      events.runFor(6_000);
      machines.forEach(
          machine -> machine.call(orderer -> assertThat(orderer.vouchForDisk()).isFalse()));
    }
    assertWaiting(Reason.MARKER_PEERS, List.of(silentPeerId));
    peers.startAllPeers();
    orderBlocks(3);

    stopOrderers(machines);
    startOrderers(1);

    machines.getFirst().call(orderer -> assertThat(orderer.vouchForDisk()).isTrue());
  }

  @Test
  void emptiedDiskRefusesAVouchAlthoughNoRunningNodeHasABlockOrAMarker() throws IOException {
    startNetwork(4, Topology.Change.NONE);
    stopOrderers(machines);
    listPeerIds().forEach(id -> peers.stopPeer(id, FOREVER_MS));
    for (Machine machine : machines) {
      machine.getDisk().deleteRecursively(Path.of("/data"));
    }

    for (int startCount = 0; startCount < 2; startCount++) {
      stopOrderers(machines);
      machines.forEach(Machine::start);
      events.runFor(6_000);
      machines.forEach(
          machine -> machine.call(orderer -> assertThat(orderer.vouchForDisk()).isFalse()));
    }
    assertWaiting(Reason.MARKER_PEERS, listPeerIds());
  }

  @Test
  @ExpectedFailure("a false vouch for a snapshot is accepted if no running node has a later marker")
  void snapshotRefusesAVouch() {
    voteWithoutPeersAfterBackups();
    machines.forEach(Machine::restoreBackup);
    startOrderers(1);
    events.runFor(TIMEOUT_MS);
    var isAccepted = new AtomicBoolean();

    machines.getFirst().call(orderer -> isAccepted.set(orderer.vouchForDisk()));

    assertThat(isAccepted).isFalse();
  }

  @Test
  void copyIsVerifiedOnDiskWhenItsOrdererBecomesCurrent() {
    startNetwork(4, Topology.Change.NONE);
    Machine moved = machines.getFirst();
    stopOrderers(List.of(moved));
    moved.takeBackup();
    moved.restoreBackupFiles();
    moved.start();
    waitUntil(moved::isCurrent);

    stopOrderers(machines);
    stopOwnPeers(4);
    startOrderers(1);

    moved.call(orderer -> assertThat(orderer.vouchForDisk()).isTrue());
  }

  @Test
  void peerThatInventsAnUpdateDoesNotKeepIntactDisksWaiting() {
    startNetwork(4, Topology.Change.NONE);
    stopOrderers(machines);
    peers.setKnownConfigurationNumber(listPeerIds().getLast(), Long.MAX_VALUE);

    startOrderers(1, 2, 3);

    orderBlocks(3);
  }

  @Test
  void oldSnapshotsWaitForThePeerWithTheirBlocksAlsoAfterARestart() {
    voteWithoutPeersAfterBackups();
    machines.forEach(Machine::restoreBackup);
    events.runFor(OUTAGE_MS);

    machines.forEach(Machine::start);
    assertWaiting(Reason.SILENT_PEERS, List.of(silentPeerId));
    stopOrderers(machines);
    machines.forEach(Machine::start);

    assertWaiting(Reason.SILENT_PEERS, List.of(silentPeerId));
    peers.startAllPeers();
    orderBlocks(3);
  }

  /** restored-nodes.pml shows that a rule that waits here also waits after a power loss. */
  @Test
  @ExpectedFailure("recent snapshots of orderers and their marker holders look like a power loss")
  void recentSnapshotsWaitForThePeerWithTheirBlocks() {
    voteWithoutPeersAfterBackups();
    machines.forEach(Machine::restoreBackup);

    machines.forEach(Machine::start);

    assertThat(events.runUntil(machines.getFirst()::isCurrent, TIMEOUT_MS)).isFalse();
  }

  @Test
  void quorumResumesAfterAShortPowerLossWithoutTwoOrderersAndTheirPeers() {
    startNetwork(7, Topology.Change.NONE);
    stopOrderers(machines);
    stopOwnPeers(6);
    stopOwnPeers(7);
    events.runFor(DirectoryStamp.LONG_OUTAGE_MS - TimeUnit.MINUTES.toMillis(1));

    startOrderers(1, 2, 3, 4, 5);

    orderBlocks(3);
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void quorumResumesAfterALongPowerLossOnceItHasWaitedAsLongOrIsVouchedFor(boolean isVouched) {
    startNetwork(4, Topology.Change.NONE);
    stopOrderers(machines);
    stopOwnPeers(4);
    events.runFor(OUTAGE_MS);
    peers.recordLongOutage();
    startOrderers(1, 2, 3);
    assertWaiting(Reason.SILENT_PEERS, listOwnPeerIds(4));

    if (isVouched) {
      machines.forEach(machine -> machine.call(Orderer::vouchForDisk));
    } else {
      events.runFor(OUTAGE_MS - 2 * TIMEOUT_MS);
      assertThat(machines.getFirst().getStatus().currentWait())
          .isEqualTo(new OrdererWait(Reason.SILENT_PEERS, listOwnPeerIds(4)));
      events.runFor(2 * TIMEOUT_MS);
    }

    orderBlocks(3);
  }

  @Test
  void ordererResumesAtOnceAfterItsOwnLongOutageIfItsHoldersKeptRunning() {
    startNetwork(4, Topology.Change.NONE);
    events.runFor(TimeUnit.MINUTES.toMillis(1));
    stopOrderers(selectMachines(1));
    events.runFor(OUTAGE_MS);
    stopOrderers(selectMachines(4));
    stopOwnPeers(4);

    startOrderers(1);

    orderBlocks(3);
  }

  @Test
  void quorumResumesOnTheDisksOfAReleaseWithoutStamps() throws IOException {
    startNetwork(4, Topology.Change.NONE);
    stopOrderers(machines);
    stopOwnPeers(4);
    for (Machine machine : machines) {
      machine.getDisk().deleteIfExists(STAMP_FILE);
      writeProbe(machine.getDisk(), getWallTime());
    }

    startOrderers(1, 2, 3);

    orderBlocks(3);
  }

  @Test
  void timeUnderAReleaseWithoutStampsIsNoOutage() throws IOException {
    startNetwork(4, Topology.Change.NONE);
    stopOrderers(machines);
    stopOwnPeers(4);
    events.runFor(OUTAGE_MS);
    peers.recordLongOutage();
    for (Machine machine : machines) {
      writeProbe(machine.getDisk(), getWallTime());
    }

    startOrderers(1, 2, 3);

    orderBlocks(3);
  }

  /** The simulated files are created at {@link Instant#EPOCH}. */
  @ParameterizedTest
  @ValueSource(ints = {-60, 0})
  void copiesOfAReleaseWithoutStampsDoNotConfirmEachOther(int writeDelayS) throws IOException {
    voteWithoutPeersAfterBackups();
    for (Machine machine : machines) {
      machine.restoreBackupFiles();
      machine.getDisk().deleteIfExists(STAMP_FILE);
      writeProbe(machine.getDisk(), Instant.EPOCH.plusSeconds(writeDelayS));
    }

    machines.forEach(Machine::start);

    assertWaiting(Reason.MARKER_PEERS, List.of(silentPeerId));
  }

  @ParameterizedTest
  @ValueSource(ints = {-60, 60})
  void backupThatOverwritesAllFilesButTheStampIsACopy(int writeDelayS) throws IOException {
    voteWithoutPeersAfterBackups();
    for (Machine machine : machines) {
      machine.restoreBackup();
      machine
          .getDisk()
          .setModificationTime(
              Path.of("/data/orderer_markers"), Instant.EPOCH.plusSeconds(writeDelayS));
    }

    machines.forEach(Machine::start);

    assertWaiting(Reason.MARKER_PEERS, List.of(silentPeerId));
  }

  /** As by rsync without -t, right after the stop. With --checksum, it skips the equal probe. */
  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupWhoseNewFilesReplaceAllButTheStampIsACopy(boolean isProbeReplaced) throws IOException {
    voteWithoutPeersAfterBackups();
    for (Machine machine : machines) {
      machine.restoreBackup();
      writeRegistryOfEarlierRelease(machine.getDisk());
      writeProbe(machine.getDisk(), isProbeReplaced ? Instant.EPOCH : getStampTime(machine));
    }

    machines.forEach(Machine::start);

    assertWaiting(Reason.MARKER_PEERS, List.of(silentPeerId));
  }

  @Test
  void shortRunOfAReleaseWithoutStampsIsNoCopy() throws IOException {
    startNetwork(4, Topology.Change.NONE);
    stopOrderers(machines);
    stopOwnPeers(4);
    events.runFor(20_000);
    for (Machine machine : machines) {
      writeRegistryOfEarlierRelease(machine.getDisk());
      writeProbe(machine.getDisk(), getWallTime());
    }

    startOrderers(1, 2, 3);

    orderBlocks(3);
  }

  private static Instant getStampTime(Machine machine) throws IOException {
    return Instant.ofEpochMilli(
        DirectoryStamp.open(machine.getDisk(), Path.of("/data"), 0).getUseTimeMs());
  }

  /** Release 0.4.0 writes nothing after the list of entries. */
  private static void writeRegistryOfEarlierRelease(InMemoryFileSystem disk) {
    var file = new AtomicFile(disk, Path.of("/data/orderer_markers"));
    var reader = new ByteReader(file.read().orElseThrow());
    for (int count = reader.readCount(); count > 0; count--) {
      var _ = List.of(reader.readInt(), reader.readBytes());
      if (reader.readByte() != 0) {
        var _ = reader.readBytes();
      }
    }
    file.writeWithMetadata(_ -> Arrays.copyOf(reader.getArray(), reader.getPosition()));
  }

  private Instant getWallTime() {
    return Instant.ofEpochMilli(Machine.WALL_CLOCK_ORIGIN_MS + events.getTimeMs());
  }

  private static void writeProbe(InMemoryFileSystem disk, Instant time) throws IOException {
    Path file = Path.of("/data/disk_probe");
    disk.openForWriting(file).close();
    disk.setModificationTime(file, time);
  }

  /** Only the orderers get markers of the later votes, and only the silent peer their blocks. */
  private void voteWithoutPeersAfterBackups() {
    startNetwork(4, Topology.Change.NONE);
    silentPeerId = listOwnPeerIds(2).getLast();
    for (int peerId : listPeerIds()) {
      peers.setMaxHeight(peerId, peerId == silentPeerId ? Long.MAX_VALUE : 1);
      peers.stopPeer(peerId, FOREVER_MS);
    }
    machines.forEach(Machine::takeBackup);
    orderBlocks(5);
    stopOrderers(machines);
    events.runFor(1_000);
    peers.startAllPeers();
    peers.stopPeer(silentPeerId, FOREVER_MS);
  }
}
