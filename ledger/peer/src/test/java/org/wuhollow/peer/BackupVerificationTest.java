package org.wuhollow.peer;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;
import static org.wuhollow.peer.fixture.Conditions.waitUntil;

import com.google.protobuf.ByteString;
import java.nio.file.Files;
import java.nio.file.Path;
import java.nio.file.StandardCopyOption;
import java.util.Arrays;
import java.util.List;
import java.util.stream.LongStream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.Auditor;
import org.wuhollow.core.config.GenesisApprovals;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.node.DirectoryLock;
import org.wuhollow.node.NodeContext;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.fixture.TestChain;
import org.wuhollow.peer.fixture.TestTransaction;
import org.wuhollow.peer.recovery.PeerBackup;
import org.wuhollow.protocol.DescribeLedgerRequest;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.PrepareSnapshotRequest;
import org.wuhollow.protocol.RecoveryServiceGrpc;
import org.wuhollow.protocol.SnapshotRange;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;
import org.wuhollow.storage.StateFileWriter;
import org.wuhollow.storage.StateRecord;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.UpdatesFile;

/** A backup or a restore succeeds only with a complete, intact copy. */
class BackupVerificationTest extends PeerNetworkTestBase {
  @TempDir Path directory;
  private NodeDirectory peer;
  private NodeDirectory backup;

  @BeforeEach
  void startArchivingPeer() throws Exception {
    specification
        .setNodeSetting("archive_after_segments", 1)
        .setInitialStateWriter(
            (_, target) -> {
              try (var writer =
                  new StateFileWriter(LocalFileSystem.INSTANCE, target.getInitialStateFile())) {
                writer.add(
                    new StateRecord(
                        TestTransaction.createKey("open/initial"),
                        1,
                        OrganizationSet.of(),
                        ByteString.copyFrom(new byte[64])));
                return writer.finish();
              }
            });
    startNetwork(directory, 2, 1);
    commitBlocks(60);
    waitUntilArchived(leaf);
    peer = getDirectory(leaf);
    waitUntil(
        "the initial state is archived", () -> Files.isSymbolicLink(peer.getInitialStateFile()));
    backup = new NodeDirectory(directory.resolve("backup"));
  }

  private void createBackup() throws Exception {
    assertThat(PeerBackup.createBackup(peer, backup.path())).isEqualTo(60);
  }

  private void restoreAndStartPeer() throws Exception {
    PeerBackup.restoreBackup(backup.path(), peer);
    areOldBlocksWithheld = true;
    startPeer(leaf);
    assertThat(runningPeers.get(leaf).context().getStatus().height()).isEqualTo(60);
  }

  @Test
  void newBackupNeedsTheOfflineBlocks() throws Exception {
    Files.delete(listSegments(getArchiveDirectory(leaf)).getFirst());

    assertThatThrownBy(this::createBackup).hasMessageContainingAll("block 1 ", "offline");
  }

  /** Release 0.2.0 made such a backup while the first two segments were offline. */
  @Test
  void updateAddsTheFirstBlocksOnceTheyAreOnline() throws Exception {
    createBackup();
    List<Path> archived = listSegments(getArchiveDirectory(leaf));
    long firstHeight = Long.parseLong(archived.get(2).getFileName().toString().replace(".log", ""));
    try (var log =
        SegmentedLog.open(
            LocalFileSystem.INSTANCE,
            backup.getDataDirectory().resolve("blocks"),
            LogOptions.startingAt(1))) {
      List<byte[]> payloads = LongStream.rangeClosed(firstHeight, 60).mapToObj(log::read).toList();
      log.reset(firstHeight);
      payloads.forEach(log::append);
      log.sync();
    }
    Path offline = Files.move(archived.getFirst(), directory.resolve("offline.log"));
    assertThatThrownBy(this::createBackup).hasMessageContainingAll("block ", "offline");

    Files.move(offline, archived.getFirst());
    createBackup();

    wipePeer(leaf);
    restoreAndStartPeer();
  }

  @ParameterizedTest
  @ValueSource(strings = {"updates.bin", "keys/genesis.approval"})
  void damagedNetworkFileDoesNotReplaceThatOfTheBackup(String name) throws Exception {
    UpdatesFile.writeUpdates(peer.path(), chain.getConfiguration());
    createBackup();
    byte[] content = Files.readAllBytes(backup.path().resolve(name));
    Files.write(peer.path().resolve(name), Arrays.copyOf(content, content.length - 1));

    assertThatThrownBy(this::createBackup).hasMessageContaining(name);

    assertThat(backup.path().resolve(name)).hasBinaryContent(content);
  }

  @Test
  void failedRestoreLeavesNoDamagedUpdatesFile() throws Exception {
    createBackup();
    Path damagedFile = Files.write(backup.path().resolve(UpdatesFile.FILE_NAME), new byte[] {9, 1});
    wipePeer(leaf);
    Files.deleteIfExists(peer.path().resolve(UpdatesFile.FILE_NAME));

    assertThatThrownBy(() -> PeerBackup.restoreBackup(backup.path(), peer))
        .hasMessageContainingAll(backup.path().toString(), UpdatesFile.FILE_NAME);

    Files.delete(damagedFile);
    restoreAndStartPeer();
  }

  /** As release 0.2.0 made it. Only block 61 has the key of its approval. The peer is emptied. */
  private void createBackupWithoutUpdatesFile() throws Exception {
    SigningKey laterKey = SigningKey.generate();
    var next = chain.getGenesis().getMessage().toBuilder();
    next.getOrganizationsBuilder(0).setAdminKeys(0, laterKey.getVerifyingKey().getBytes());
    chain.appendSignedUpdate(approveFirstUpdate(next));
    orderer.deliverBlocks();
    commitBlocks(0);
    waitUntil(
        "the update is recorded", () -> Files.exists(peer.path().resolve(UpdatesFile.FILE_NAME)));
    ApprovalFiles.writeApproval(
        peer.getGenesisApprovalFile(),
        GenesisApprovals.createApproval(chain.getGenesis().getNetworkId(), 1, laterKey));
    assertThat(PeerBackup.createBackup(peer, backup.path())).isEqualTo(61);
    wipePeer(leaf);
    Files.delete(backup.path().resolve(UpdatesFile.FILE_NAME));
    Files.delete(peer.path().resolve(UpdatesFile.FILE_NAME));
  }

  @Test
  void auditTakesMissingUpdatesFromTheBlocks() throws Exception {
    createBackupWithoutUpdatesFile();

    assertThat(auditBackup()).noneMatch(failure -> failure.contains("genesis.approval"));

    ApprovalFiles.writeApproval(
        backup.getGenesisApprovalFile(),
        GenesisApprovals.createApproval(
            chain.getGenesis().getNetworkId(), 1, SigningKey.generate()));
    assertThat(auditBackup()).anyMatch(failure -> failure.contains("genesis.approval"));
  }

  /** No client signs the transactions of a test chain, which the audit reports. */
  private List<String> auditBackup() throws Exception {
    return Auditor.audit(AuditOptions.of(backup.path())).failures().stream()
        .map(String::valueOf)
        .filter(failure -> !failure.contains("did not sign it"))
        .toList();
  }

  @Test
  void failedRestoreLeavesNoPartialUpdatesFile() throws Exception {
    createBackupWithoutUpdatesFile();
    flipBit(backup.getDataDirectory().resolve("snapshot/manifest"), 100);

    assertThatThrownBy(() -> PeerBackup.restoreBackup(backup.path(), peer))
        .hasMessageContaining("damaged");

    assertThat(peer.path().resolve(UpdatesFile.FILE_NAME)).doesNotExist();
  }

  /** Offset 7 is in the version of a file header. */
  @ParameterizedTest
  @ValueSource(
      strings = {
        "data/blocks/00000000000000000001.log",
        "backup-complete-1",
        "data/blocks/manifest"
      })
  void damageOutsideTheBlocksPreventsNeitherRestoreNorUpdate(String name) throws Exception {
    createBackup();
    flipBit(backup.path().resolve(name), 7);
    wipePeer(leaf);

    restoreAndStartPeer();
    commitBlocks(0);
    createBackup();

    assertThat(auditBackup()).isEmpty();
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void updateRepairsADamagedOrDeletedSegment(boolean isDeleted) throws Exception {
    createBackup();
    Path segment = listSegments(backup.getDataDirectory().resolve("blocks")).getFirst();
    flipBit(segment, 10_000);
    if (isDeleted) {
      Files.delete(segment);
    }
    assertThat(auditBackup()).isNotEmpty();

    createBackup();

    assertThat(auditBackup()).isEmpty();
    wipePeer(leaf);
    restoreAndStartPeer();
  }

  @Test
  void restoreTakesMissingUpdatesFromTheBlocks() throws Exception {
    createBackupWithoutUpdatesFile();
    Files.delete(peer.path().resolve("genesis.bin"));

    PeerBackup.restoreBackup(backup.path(), peer);

    assertThat(peer.loadApprovedConfiguration(peer.loadGenesisConfiguration()).listUpdates())
        .isEqualTo(chain.getConfiguration().listUpdates());
  }

  @Test
  void restoreRefusesABackupThatIsBeingUpdated() throws Exception {
    createBackup();
    wipePeer(leaf);

    try (var _ = DirectoryLock.acquire(backup.path())) {
      assertThatThrownBy(() -> PeerBackup.restoreBackup(backup.path(), peer))
          .hasMessageContaining(backup.path() + " is in use");
    }

    restoreAndStartPeer();
  }

  @Test
  void updateRepairsTheFileHeaderOfASealedSegment() throws Exception {
    createBackup();
    Path blocks = backup.getDataDirectory().resolve("blocks");
    try (var log = SegmentedLog.open(LocalFileSystem.INSTANCE, blocks, LogOptions.startingAt(1))) {
      log.sealThrough(60);
    }
    assertThat(listSegments(blocks)).hasSize(2);
    Path segment = listSegments(blocks).getFirst();
    byte[] content = Files.readAllBytes(segment);
    flipBit(segment, 2);

    createBackup();

    assertThat(segment).hasBinaryContent(content);
  }

  @Test
  void errorForADamagedOrganizationFileNamesTheRemedy() throws Exception {
    createBackup();
    Path file = backup.path().resolve("backup-organization");
    flipBit(file, 12);
    wipePeer(leaf);

    assertThatThrownBy(() -> PeerBackup.restoreBackup(backup.path(), peer))
        .hasMessageContainingAll(file.toString(), "delete that file");

    Files.delete(file);
    restoreAndStartPeer();
  }

  /** An empty file is a well-formed history without updates. */
  @Test
  void backupHasTheUpdatesThatThePeersFileLacks() throws Exception {
    var next = chain.getGenesis().getMessage().toBuilder();
    next.getLimitsBuilder().setExpiryWindowBlocks(30);
    chain.appendSignedUpdate(approveFirstUpdate(next));
    commitBlocks(1);
    Files.write(peer.path().resolve(UpdatesFile.FILE_NAME), new byte[0]);

    PeerBackup.createBackup(peer, backup.path());

    assertThat(UpdatesFile.readConfiguration(backup.path()).getNumber()).isEqualTo(1);
  }

  @Test
  void damagedInitialStateIsRefusedAtThePeerAndReplacedInTheBackup() throws Exception {
    Path file = peer.getInitialStateFile().toRealPath();
    flipBit(file, 30);
    assertThatThrownBy(this::createBackup)
        .hasMessageContaining("initial-state.bin is missing or damaged");

    flipBit(file, 30);
    createBackup();
    flipBit(backup.getInitialStateFile(), 30);
    createBackup();
    assertThat(backup.getInitialStateFile()).hasSameBinaryContentAs(file);
  }

  @Test
  void damagedReferenceRunIsReplacedInTheBackupAndNotCopiedFromThePeer() throws Exception {
    // A stop writes the reference index.
    stopPeer(leaf);
    startPeer(leaf);
    commitBlocks(0);
    createBackup();
    Path directory = backup.getDataDirectory().resolve("reference-index");
    Path copy = directory.resolve(LocalFileSystem.INSTANCE.listNames(directory).getFirst());
    Path original = peer.path().resolve(backup.path().relativize(copy));

    flipBit(copy, 5_000);
    createBackup();
    assertThat(copy).hasSameBinaryContentAs(original);

    flipBit(copy, 5_000);
    flipBit(original, 5_000);
    createBackup();
    assertThat(copy).doesNotExist();
  }

  /**
   * The index cannot be rebuilt, since the peer's first blocks are offline and nobody serves them.
   */
  @Test
  void peerThatLacksReferencesStillUpdatesItsBackup() throws Exception {
    createBackup();
    stopPeer(leaf);
    refusedPeerMethods.add("SummarizeBlocks");
    Files.delete(listSegments(getArchiveDirectory(leaf)).getFirst());
    LocalFileSystem.INSTANCE.deleteRecursively(peer.getDataDirectory().resolve("reference-index"));
    startPeer(leaf);
    chain.appendEmptyBlocks(1);
    orderer.deliverBlocks();
    var foreignCaller = connectAs(chain.getGenesis().getPeers(2).getFirst()).withWaitForReady();
    waitUntil(
        "the peer is current",
        () -> {
          LedgerDescription ledger =
              foreignCaller.describeLedger(DescribeLedgerRequest.getDefaultInstance());
          return ledger.getIsReady() && ledger.getHeight() == 61;
        });

    assertThat(PeerBackup.createBackup(peer, backup.path())).isEqualTo(61);

    assertThat(getDetail(leaf, "missing_reference_heights")).isNotEqualTo(List.of());
  }

  @Test
  void backupIsRepeatedAfterItsFirstWriteFailed() throws Exception {
    Files.createFile(Files.createDirectory(backup.path()).resolve("backup-organization.tmp"));

    createBackup();
  }

  @Test
  void restoreFollowsALinkedDataDirectory() throws Exception {
    createBackup();
    Files.createSymbolicLink(
        backup.getDataDirectory(),
        Files.move(backup.getDataDirectory(), directory.resolve("disk")));
    wipePeer(leaf);

    restoreAndStartPeer();
  }

  @ParameterizedTest
  @ValueSource(strings = {"blocks/00000000000000000001.log", "snapshot/manifest"})
  void restoreOfADamagedBackupFailsAndCanBeRepeated(String name) throws Exception {
    createBackup();
    wipePeer(leaf);
    flipBit(backup.getDataDirectory().resolve(name), 100);

    assertThatThrownBy(() -> PeerBackup.restoreBackup(backup.path(), peer))
        .hasMessageContaining("damaged");
    try (NodeContext context = openContext(leaf)) {
      assertThatThrownBy(() -> PeerNode.start(context)).hasMessageContaining("did not finish");
    }

    flipBit(backup.getDataDirectory().resolve(name), 100);
    restoreAndStartPeer();
  }

  private RecoveryServiceGrpc.RecoveryServiceBlockingStub connectAs(NodeDefinition caller) {
    return RecoveryServiceGrpc.newBlockingStub(
        runningPeers.get(caller).context().getTransport().getChannel(leaf.getId()));
  }

  private void requestSnapshot(NodeDefinition caller, long height) {
    var _ =
        connectAs(caller)
            .prepareSnapshot(
                PrepareSnapshotRequest.newBuilder()
                    .setSnapshot(SnapshotRange.newBuilder().setHeight(height))
                    .build());
  }

  @Test
  void anotherMemberCannotReleaseASharedSnapshot() throws Exception {
    NodeDefinition foreignPeer = chain.getGenesis().getPeers(2).getFirst();
    requestSnapshot(foreignPeer, 60);
    requestSnapshot(leaf, 60);
    requestSnapshot(foreignPeer, 1_000);
    assertThat(
            connectAs(leaf)
                .describeLedger(DescribeLedgerRequest.getDefaultInstance())
                .getSnapshotsList())
        .extracting(SnapshotRange::getHeight)
        .contains(60L);

    createBackup();
  }

  @Test
  void backupKeysAndSettingsSufficeForARestore() throws Exception {
    createBackup();
    wipePeer(leaf);
    Files.delete(peer.path().resolve("genesis.bin"));
    Files.delete(peer.getGenesisApprovalFile());

    restoreAndStartPeer();
  }

  @Test
  void peerOnAnotherChainAddsNoFileToTheBackup() throws Exception {
    createBackup();
    for (NodeDefinition node : chain.getGenesis().getPeers()) {
      wipePeer(node);
    }
    chain = new TestChain(chain.getGenesisBytes(), keyByNodeId::get);
    chain.setClockOffsetMs(1);
    Files.copy(
        backup.getInitialStateFile(),
        peer.getInitialStateFile(),
        StandardCopyOption.REPLACE_EXISTING);
    startPeer(leaf);
    commitBlocks(3);
    UpdatesFile.writeUpdates(peer.path(), chain.getConfiguration());
    String indexFile = "reference-index/other-chain.run";
    Files.createFile(peer.getDataDirectory().resolve(indexFile));

    assertThatThrownBy(this::createBackup).hasMessageContaining("not on the chain");

    assertThat(backup.path().resolve(UpdatesFile.FILE_NAME)).doesNotExist();
    assertThat(backup.getDataDirectory().resolve(indexFile)).doesNotExist();
  }

  /** Only root can read that directory of a volume. */
  @Test
  void restoreDoesNotReadLostAndFound() throws Exception {
    createBackup();
    wipePeer(leaf);
    Files.createDirectories(getBlockDirectory(leaf).resolve("lost+found"));
    Files.createFile(
        Files.createDirectory(backup.getDataDirectory().resolve("lost+found")).resolve("#12"));

    restoreAndStartPeer();

    assertThat(peer.getDataDirectory().resolve("lost+found")).doesNotExist();
  }

  /** An interrupted update leaves such a file. The chain can continue with other blocks. */
  @Test
  void referencesAboveTheLastBlockAreNeitherRestoredNorKept() throws Exception {
    createBackup();
    String name = "reference-index/00000000000000000001-00000000000000000061.run";
    Files.createDirectories(backup.getDataDirectory().resolve("reference-index"));
    Files.createFile(backup.getDataDirectory().resolve(name));
    createBackup();
    assertThat(backup.getDataDirectory().resolve(name)).doesNotExist();

    Files.createFile(backup.getDataDirectory().resolve(name));
    wipePeer(leaf);
    PeerBackup.restoreBackup(backup.path(), peer);
    assertThat(peer.getDataDirectory().resolve(name)).doesNotExist();
  }

  @Test
  void snapshotIsReplacedInADataDirectoryOnAnotherFileSystem() throws Exception {
    createBackup();
    Path disk = Files.createTempDirectory(Path.of("/dev/shm"), "backup");
    try {
      Path blockDirectory = Files.createDirectory(disk.resolve("blocks"));
      for (Path segment : listSegments(backup.getDataDirectory().resolve("blocks"))) {
        Files.copy(segment, blockDirectory.resolve(segment.getFileName()));
      }
      LocalFileSystem.INSTANCE.deleteRecursively(backup.getDataDirectory());
      Files.createSymbolicLink(backup.getDataDirectory(), disk);

      createBackup();

      assertThat(disk.resolve("snapshot/manifest")).exists();
    } finally {
      LocalFileSystem.INSTANCE.deleteRecursively(disk);
    }
  }
}
