package org.wuhollow.system.formats;

import static org.assertj.core.api.Assertions.assertThat;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.stream.Stream;
import org.junit.jupiter.api.BeforeEach;
import org.junit.jupiter.api.Test;
import org.junit.jupiter.api.io.TempDir;
import org.junit.jupiter.params.Parameter;
import org.junit.jupiter.params.ParameterizedClass;
import org.junit.jupiter.params.provider.ValueSource;
import org.wuhollow.audit.AuditOptions;
import org.wuhollow.audit.Auditor;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.recovery.PeerBackup;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.UpdatesFile;

/** The audit and {@code restore} share no code, so this compares their verdicts on backups. */
@ParameterizedClass
@ValueSource(strings = {"0.1.0-raft.zip.xz", "0.2.0-raft.zip.xz"})
final class BackupAuditTest {
  private enum AuditMode {
    FROM_GENESIS,
    FROM_CHECKPOINT,
    SUMMARY_BELOW_CHECKPOINT
  }

  private enum Damage {
    DELETED,
    TRUNCATED,
    FIRST_BYTE_CHANGED,
    LAST_BYTE_CHANGED
  }

  @Parameter private String archiveName;
  @TempDir private Path directory;
  private Path backup;
  private Path sourcePeer;

  @BeforeEach
  void unpackBackup() throws IOException {
    Fixture fixture =
        Fixture.unpackArchive(Fixture.ARCHIVE_DIRECTORY.resolve(archiveName), directory);
    backup = fixture.getBackupDirectory();
    sourcePeer = fixture.getCluster().getNode(Fixture.SORTED_RUNS_PEER).path();
  }

  @Test
  void noAuditPassesABackupThatRestoreRefuses() throws Exception {
    assertBackupIsAccepted();
    if (hasOrganizationFile()) {
      // This release adds these files.
      copyFile(sourcePeer, backup, UpdatesFile.FILE_NAME);
      copyFile(sourcePeer, backup, ApprovalFiles.OWN_GENESIS_APPROVAL);
      assertBackupIsAccepted();
    }
    List<String> disagreements = new ArrayList<>();

    for (Path file : Fixture.listFiles(backup)) {
      byte[] content = Files.readAllBytes(file);
      for (Damage damage : Damage.values()) {
        damageFile(file, damage);
        List<AuditMode> modes = isRestorable() ? List.of() : listPassingModes();
        if (!modes.isEmpty()) {
          disagreements.add(backup.relativize(file) + " " + damage + " passes " + modes);
        }
        Files.write(file, content);
      }
    }

    assertThat(disagreements).isEmpty();
    assertBackupIsAccepted();
  }

  private void assertBackupIsAccepted() throws Exception {
    assertThat(isRestorable()).isTrue();
    assertThat(listPassingModes()).containsExactly(AuditMode.values());
  }

  private boolean hasOrganizationFile() {
    return Files.exists(backup.resolve("backup-organization"));
  }

  private static void damageFile(Path file, Damage damage) throws IOException {
    byte[] content = Files.readAllBytes(file);
    switch (damage) {
      case DELETED -> Files.delete(file);
      case TRUNCATED -> Files.write(file, Arrays.copyOf(content, content.length / 2));
      case FIRST_BYTE_CHANGED, LAST_BYTE_CHANGED -> {
        content[damage == Damage.FIRST_BYTE_CHANGED ? 0 : content.length - 1] ^= 1;
        Files.write(file, content);
      }
    }
  }

  private static void copyFile(Path source, Path target, String name) throws IOException {
    Files.createDirectories(target.resolve("keys"));
    Files.copy(source.resolve(name), target.resolve(name));
  }

  /** Restores to a peer that has only the files that the backup cannot supply. */
  private boolean isRestorable() throws IOException, InterruptedException {
    Path peer = directory.resolve("restored-peer");
    LocalFileSystem.INSTANCE.deleteRecursively(peer);
    copyFile(sourcePeer, peer, "keys/tls.pem");
    if (!hasOrganizationFile()
        || !Files.exists(backup.resolve(ApprovalFiles.OWN_GENESIS_APPROVAL))) {
      copyFile(sourcePeer, peer, ApprovalFiles.OWN_GENESIS_APPROVAL);
    }
    try {
      PeerBackup.restoreBackup(backup, new NodeDirectory(peer));
      return true;
    } catch (IOException | RuntimeException _) {
      return false;
    }
  }

  private List<AuditMode> listPassingModes() {
    return Stream.of(AuditMode.values()).filter(this::isAuditPassed).toList();
  }

  private boolean isAuditPassed(AuditMode mode) {
    Path checkpoint = directory.resolve("checkpoint-" + mode);
    Path summary = directory.resolve("summary.json");
    try {
      AuditOptions options =
          switch (mode) {
            case FROM_GENESIS -> AuditOptions.of(backup);
            case FROM_CHECKPOINT -> AuditOptions.of(backup).withCheckpointDirectory(checkpoint);
            case SUMMARY_BELOW_CHECKPOINT -> {
              Auditor.writeSummary(backup, summary);
              yield AuditOptions.of(sourcePeer)
                  .withCheckpointDirectory(checkpoint)
                  .withSummaryFiles(List.of(summary));
            }
          };
      return Auditor.audit(options).isPassed();
    } catch (IOException _) {
      return false;
    }
  }
}
