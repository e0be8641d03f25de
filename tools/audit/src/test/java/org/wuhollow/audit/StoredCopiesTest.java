package org.wuhollow.audit;

import static org.assertj.core.api.Assertions.assertThat;
import static org.assertj.core.api.Assertions.assertThatThrownBy;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.ParameterizedTest;
import org.junit.jupiter.params.provider.CsvSource;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.FieldWriter;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.LocalFileSystem;

/** Which blocks the audit expects in a peer's directories, in a backup and in a summary. */
class StoredCopiesTest extends AuditTestBase {
  @TempDir Path otherHost;
  private Path blockDirectory;
  private Path archiveDirectory;
  private List<Path> segments;

  @BeforeEach
  void storeSegments() throws IOException {
    for (int index = 0; index < 12; index++) {
      network.commit(TestNetwork.BANK, "deposit_cash owner=buyer account=main amount=1");
    }
    blockDirectory = storePeer("archiving");
    archiveDirectory = Files.createDirectory(blockDirectory.resolveSibling("archive"));
    try (Stream<Path> files = Files.list(blockDirectory)) {
      segments = files.filter(file -> file.toString().endsWith(".log")).sorted().toList();
    }
    assertThat(segments).hasSizeGreaterThan(4);
  }

  private Path archiveSegment(int index) throws IOException {
    Path segment = segments.get(index);
    return Files.move(segment, archiveDirectory.resolve(segment.getFileName()));
  }

  private AuditReport auditSummary(int localHeight) throws IOException {
    Path summary = cluster.resolve("summary.json");
    Auditor.writeSummary(cluster, summary);
    network.storePeer(otherHost, "local", 1, network.blocks.subList(0, localHeight));
    return Auditor.audit(AuditOptions.of(otherHost).withSummaryFiles(List.of(summary)));
  }

  @ParameterizedTest
  @CsvSource({"1, 1200", "1, 20", "0, 1200", "0, 20"})
  void truncatedNewestArchivedSegmentFails(int newestIndex, int length) throws IOException {
    for (int index = 0; index < newestIndex; index++) {
      archiveSegment(index);
    }
    Path newest = archiveSegment(newestIndex);
    Files.write(newest, Arrays.copyOf(Files.readAllBytes(newest), length));
    storePeer("intact");

    for (AuditReport report : List.of(runAudit(), auditSummary(network.blocks.size()))) {
      assertThat(report.failures())
          .singleElement()
          .asString()
          .startsWith("peer archiving")
          .contains("archive is missing");
    }
  }

  @Test
  void segmentBetweenArchivedSegmentsPasses() throws IOException {
    archiveSegment(0);
    archiveSegment(2);

    for (AuditReport report : List.of(runAudit(), auditSummary(network.blocks.size()))) {
      assertThat(report.failures()).isEmpty();
      assertThat(report.warnings()).isEmpty();
      assertThat(report.peerHeights()).containsEntry("archiving", 19L);
    }
  }

  @Test
  void archiveThatOverlapsWithOtherSegmentBoundariesPasses() throws IOException {
    Files.delete(archiveDirectory);
    Files.move(
        network.storePeer(otherHost, "old", 2, network.blocks.subList(1, 12)), archiveDirectory);

    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void deletedLastSegmentFails() throws IOException {
    storePeer("intact");
    Files.delete(segments.getLast());

    assertThat(runAudit().failures())
        .singleElement()
        .asString()
        .endsWith("the log must reach block 19");
  }

  @Test
  void truncatedOffsetFileIsReportedAndHidesNoDamage() throws IOException {
    Path segment = archiveSegment(0);
    String name = "00000000000000000001.offsets";
    Files.write(
        archiveDirectory.resolve(name),
        Arrays.copyOf(Files.readAllBytes(blockDirectory.resolve(name)), 12));
    assertThat(runAudit().failures()).isEmpty();
    assertThat(runAudit().warnings()).singleElement().asString().contains(name + " lacks entries");

    byte[] bytes = Files.readAllBytes(segment);
    bytes[bytes.length - 1] ^= 1;
    Files.write(segment, bytes);

    assertThat(runAudit().failures()).first().asString().contains("fails its checksum");
  }

  @ParameterizedTest
  @ValueSource(strings = {"0.chunk", "manifest", "complete"})
  void backupWithoutAFileOfItsSnapshotFails(String fileName) throws IOException {
    Path backup = convertToBackup();
    Path snapshot = Files.createDirectory(backup.resolve("data/snapshot"));
    new AtomicFile(LocalFileSystem.INSTANCE, snapshot.resolve("manifest"))
        .write(writeSnapshot(snapshot).toByteArray());
    assertThat(Auditor.audit(AuditOptions.of(backup)).failures()).isEmpty();

    Files.delete(snapshot.resolve(fileName));

    assertThat(Auditor.audit(AuditOptions.of(backup)).failures())
        .singleElement()
        .asString()
        .contains(fileName);
  }

  /** Writes the network's state as one chunk of format version 1, and returns its manifest. */
  private SnapshotManifest writeSnapshot(Path directory) throws IOException {
    var chunk = new FieldWriter();
    IntStream.range(0, 256)
        .forEach(
            contractId ->
                network.state.scan(
                    contractId,
                    new byte[0],
                    new byte[0],
                    (key, value) -> {
                      chunk
                          .writeBytes(ReplayState.buildStateKey(contractId, key))
                          .writeUvarint(value.version())
                          .writeUvarint(value.guards().size());
                      value.guards().forEach(chunk::writeUvarint);
                      chunk.writeBytes(value.value());
                      return true;
                    }));
    Files.write(directory.resolve("0.chunk"), chunk.toByteString().toByteArray());
    Files.createFile(directory.resolve("complete"));
    return SnapshotManifest.newBuilder()
        .setFormatVersion(1)
        .setHeight(network.blocks.size())
        .setCommitHash(network.blocks.getLast().getCommitHash())
        .addStateChunkHashes(Digest.compute(Digest.STATE_CHUNK, chunk.toByteString()))
        .build();
  }

  @Test
  void backupWithoutItsFirstBlocksFailsFromACheckpointAndInASummary() throws IOException {
    Path backup = cluster.resolve("nodes/archiving");
    Files.delete(backup.resolve("node.yaml"));
    new AtomicFile(LocalFileSystem.INSTANCE, backup.resolve("backup-complete-1"))
        .write(new byte[0]);
    AuditOptions options =
        AuditOptions.of(backup).withCheckpointDirectory(cluster.resolve("checkpoint"));
    assertThat(Auditor.audit(options).failures()).isEmpty();

    Files.delete(segments.getFirst());
    Path summary = cluster.resolve("summary.json");
    Auditor.writeSummary(backup, summary);
    network.storePeer(otherHost, "local", 1, network.blocks);

    for (AuditOptions audit :
        List.of(options, AuditOptions.of(otherHost).withSummaryFiles(List.of(summary)))) {
      assertThat(Auditor.audit(audit).failures())
          .singleElement()
          .asString()
          .startsWith("peer backup: block 1: the backup lacks the blocks");
    }
  }

  @ParameterizedTest
  @ValueSource(strings = {"updates.bin", "backup-organization", "keys/genesis.approval"})
  void backupWithDamagedNetworkFilesFails(String name) throws IOException {
    Path backup = convertToAuditedBackup();
    Files.createDirectory(backup.resolve("keys"));
    Files.write(backup.resolve(name), new byte[] {9, 1});

    assertEveryAuditFails(backup, name + " is damaged");
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup-organization", "keys/genesis.approval"})
  void backupWithoutAFileThatANewPeerNeedsFails(String name) throws IOException {
    Path backup = convertToAuditedBackup();
    writeBackupMarker(backup, (byte) 19);
    assertThat(Auditor.audit(AuditOptions.of(backup)).failures()).isEmpty();
    Files.delete(backup.resolve(name));

    assertEveryAuditFails(backup, name + " is missing");
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup-complete-1.tmp", "backup-complete-2"})
  void backupWithoutAMarkerOfVersion1Fails(String markerName) throws IOException {
    Path backup = convertToAuditedBackup();
    Files.move(backup.resolve("backup-complete-1"), backup.resolve(markerName));

    assertEveryAuditFails(backup, "lacks backup-complete-1");
  }

  @Test
  void backupWithAnArchivedSegmentFails() throws IOException {
    Path backup = convertToAuditedBackup();
    archiveSegment(0);

    assertEveryAuditFails(backup, "the backup lacks the blocks");
  }

  @Test
  void backupWithoutAnySegmentFails() throws IOException {
    Path backup = convertToAuditedBackup();
    LocalFileSystem.INSTANCE.deleteRecursively(blockDirectory);
    Files.createDirectory(blockDirectory);

    assertEveryAuditFails(backup, "holds no segment");
  }

  @Test
  void backupWhoseRecordedLastBlockIsTornFails() throws IOException {
    Path backup = convertToAuditedBackup();
    writeBackupMarker(backup, (byte) 19);
    byte[] bytes = Files.readAllBytes(segments.getLast());
    bytes[bytes.length - 1] ^= 1;
    Files.write(segments.getLast(), bytes);
    Files.write(Path.of(segments.getLast().toString().replace(".log", ".offsets")), new byte[0]);

    assertEveryAuditFails(backup, "block 19: its record is torn");
  }

  @ParameterizedTest
  @CsvSource({"format_version, false", "commit hash, false", "commit hash, true"})
  void backupWithAWrongManifestFails(String field, boolean hasSettings) throws IOException {
    Path backup = convertToAuditedBackup();
    Path snapshot = Files.createDirectory(backup.resolve("data/snapshot"));
    SnapshotManifest.Builder manifest = writeSnapshot(snapshot).toBuilder();
    if (field.equals("format_version")) {
      manifest.setFormatVersion(3);
    } else {
      manifest.setHeight(18);
    }
    new AtomicFile(LocalFileSystem.INSTANCE, snapshot.resolve("manifest"))
        .write(manifest.build().toByteArray());
    if (hasSettings) {
      Files.writeString(backup.resolve("node.yaml"), "role: peer\nname: archiving");
    }

    assertEveryAuditFails(backup, field);
  }

  @Test
  void backupWithABlockOfAnotherChainFails(@TempDir Path otherCluster) throws IOException {
    Path backup = convertToAuditedBackup();
    var otherNetwork = new TestNetwork();
    otherNetwork.commit(TestNetwork.BANK, "open_account account=main owner=buyer");
    var blocks = new ArrayList<>(network.blocks);
    blocks.set(0, otherNetwork.blocks.getFirst());
    LocalFileSystem.INSTANCE.deleteRecursively(blockDirectory);
    Files.move(network.storePeer(otherCluster, "mixed", 1, blocks), blockDirectory);

    assertEveryAuditFails(backup, "does not link to the previous block");
  }

  private Path convertToBackup() throws IOException {
    Path backup = cluster.resolve("nodes/archiving");
    Files.delete(backup.resolve("node.yaml"));
    writeBackupMarker(backup);
    return backup;
  }

  /** Also leaves a checkpoint at the backup's height. */
  private Path convertToAuditedBackup() throws IOException {
    Path backup = convertToBackup();
    network.storePeer(otherHost, "local", 1, network.blocks);
    assertThat(auditBackup(backup)).allSatisfy(report -> assertThat(report.failures()).isEmpty());
    return backup;
  }

  /** The releases that write a height to the marker also copy the genesis approval. */
  private void writeBackupMarker(Path backup, byte... payload) throws IOException {
    if (payload.length > 0) {
      new AtomicFile(LocalFileSystem.INSTANCE, backup.resolve("backup-organization"))
          .write(
              network.genesis.getConfiguration().getOrganizations(0).getNameBytes().toByteArray());
      Files.write(
          Files.createDirectories(backup.resolve("keys")).resolve("genesis.approval"),
          network.encodeGenesisApproval(1));
    }
    new AtomicFile(LocalFileSystem.INSTANCE, backup.resolve("backup-complete-1")).write(payload);
  }

  /** Audits from the genesis, from a checkpoint, and by a summary below that checkpoint. */
  private List<AuditReport> auditBackup(Path backup) throws IOException {
    Path checkpoint = cluster.resolve("checkpoint");
    Path summary = cluster.resolve("summary.json");
    Auditor.writeSummary(backup, summary);
    return List.of(
        Auditor.audit(AuditOptions.of(backup)),
        Auditor.audit(AuditOptions.of(backup).withCheckpointDirectory(checkpoint)),
        Auditor.audit(
            AuditOptions.of(otherHost)
                .withCheckpointDirectory(checkpoint)
                .withSummaryFiles(List.of(summary))));
  }

  private void assertEveryAuditFails(Path backup, String expectedMessage) throws IOException {
    assertThat(auditBackup(backup))
        .allSatisfy(report -> assertThat(report.failures()).asString().contains(expectedMessage));
  }

  @Test
  void nodeThatIsADanglingLinkIsRefused() throws IOException {
    Path link =
        Files.createSymbolicLink(cluster.resolve("nodes/detached"), otherHost.resolve("absent"));

    assertThatThrownBy(this::runAudit).hasMessageContaining(link + " is a dangling link");
    assertThatThrownBy(() -> Auditor.writeSummary(cluster, cluster.resolve("summary.json")))
        .hasMessageContaining(link + " is a dangling link");
  }

  @ParameterizedTest
  @ValueSource(strings = {"", "role: pear\nname: archiving"})
  void nodeWithoutAKnownRoleIsRefused(String settings) throws IOException {
    storePeer("intact");
    Path file = Files.writeString(cluster.resolve("nodes/archiving/node.yaml"), settings);

    assertThatThrownBy(this::runAudit).hasMessageContaining("the role in " + file);
  }

  @ParameterizedTest
  @ValueSource(strings = {"data", "data/blocks", "data/state"})
  void danglingLinkIsRefused(String name) throws IOException {
    Path link = cluster.resolve("nodes/archiving").resolve(name);
    LocalFileSystem.INSTANCE.deleteRecursively(link);
    Files.createSymbolicLink(link, otherHost.resolve("absent"));

    assertThatThrownBy(this::runAudit).hasMessageContaining(link + " is a dangling link");
    assertThatThrownBy(() -> Auditor.writeSummary(cluster, cluster.resolve("summary.json")))
        .hasMessageContaining(link + " is a dangling link");
  }

  @Test
  void danglingArchiveLinkCountsAsOffline() throws IOException {
    Files.delete(archiveDirectory);
    Files.createSymbolicLink(archiveDirectory, otherHost.resolve("absent"));

    assertThat(runAudit().failures()).isEmpty();
  }

  @Test
  void auditThatComparesNoBlockFails() throws IOException {
    LocalFileSystem.INSTANCE.deleteRecursively(blockDirectory);

    assertThat(runAudit().failures()).isNotEmpty();
  }

  /** An empty mount point looks like a peer that has not started yet. */
  @Test
  void peerWithoutBlocksGetsAWarning() throws IOException {
    LocalFileSystem.INSTANCE.deleteRecursively(blockDirectory);

    for (AuditReport report : List.of(runAudit(), auditSummary(network.blocks.size()))) {
      assertThat(report.warnings()).singleElement().asString().contains("holds no blocks");
    }
  }

  @Test
  void summaryAboveTheLocalLedgerFails() throws IOException {
    assertThat(auditSummary(10).failures())
        .singleElement()
        .asString()
        .startsWith("peer archiving: block 11: this and later blocks were not compared");
  }

  @ParameterizedTest
  @ValueSource(strings = {"backup-organization", "data/restore-unfinished"})
  void unfinishedBackupOrRestoreFails(String startMarker) throws IOException {
    Path copy = cluster.resolve("nodes/archiving");
    if (startMarker.startsWith("backup")) {
      Files.delete(copy.resolve("node.yaml"));
    }
    Files.createFile(copy.resolve(startMarker));

    assertThat(Auditor.audit(AuditOptions.of(copy)).failures())
        .singleElement()
        .asString()
        .contains("did not finish");
  }

  @ParameterizedTest
  @ValueSource(booleans = {false, true})
  void backupBelowItsRecordedHeightFails(boolean hasHeightInMarker) throws IOException {
    Path backup = convertToBackup();
    if (hasHeightInMarker) {
      writeBackupMarker(backup, (byte) 19);
    } else {
      Path snapshot = Files.createDirectory(backup.resolve("data/snapshot"));
      new AtomicFile(LocalFileSystem.INSTANCE, snapshot.resolve("manifest"))
          .write(writeSnapshot(snapshot).toByteArray());
    }
    assertThat(Auditor.audit(AuditOptions.of(backup)).failures()).isEmpty();

    for (Path segment : segments.subList(2, segments.size())) {
      Files.delete(segment);
    }

    assertThat(Auditor.audit(AuditOptions.of(backup)).failures())
        .singleElement()
        .asString()
        .endsWith("the log must reach block 19");

    Path summary = otherHost.resolve("summary.json");
    Auditor.writeSummary(backup, summary);
    network.storePeer(otherHost, "local", 1, network.blocks);
    assertThat(
            Auditor.audit(AuditOptions.of(otherHost).withSummaryFiles(List.of(summary))).failures())
        .singleElement()
        .asString()
        .endsWith("the log must reach block 19");
  }
}
