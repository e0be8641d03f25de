package org.wuhollow.audit;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.format.AtomicFiles;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Header;
import org.wuhollow.audit.format.SignatureVerifier;
import org.wuhollow.audit.log.BlockLog;
import org.wuhollow.audit.log.BlockReader;
import org.wuhollow.audit.log.PeerLedger;
import org.wuhollow.audit.validate.Epoch;
import org.wuhollow.audit.validate.UpdateChecker;
import org.wuhollow.protocol.Approval;
import org.wuhollow.protocol.ApprovalFile;
import org.wuhollow.protocol.Genesis;
import org.wuhollow.protocol.NetworkHistory;
import org.wuhollow.protocol.Organization;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.StoredBlock;

/**
 * Checks what a restore requires of a finished backup, beyond the checks of any peer's ledger. It
 * needs no replay, so its result is the same from the genesis, from a checkpoint and in a summary.
 */
final class BackupCheck {
  private static final String ORGANIZATION_FILE = "backup-organization";
  private static final String APPROVAL_FILE = "keys/genesis.approval";

  private interface FileCheck {
    void checkFile(Path file) throws IOException;
  }

  private final PeerLedger backup;
  private final Genesis genesis;
  private final SignatureVerifier verifier;
  private final Findings findings;

  /** Of the genesis and of each verified update. */
  private final Set<Organization> organizations;

  BackupCheck(PeerLedger backup, Genesis genesis, SignatureVerifier verifier, Findings findings) {
    this.backup = backup;
    this.genesis = genesis;
    this.verifier = verifier;
    this.findings = findings;
    organizations = new HashSet<>(genesis.getConfiguration().getOrganizationsList());
  }

  void checkBackup(StoredStates states) throws IOException {
    boolean isOrganizationIntact = checkOptionalFile(ORGANIZATION_FILE, AtomicFiles::readPayload);
    boolean areUpdatesIntact = checkOptionalFile("updates.bin", this::checkUpdates);
    if (isOrganizationIntact && areUpdatesIntact) {
      checkOptionalFile(APPROVAL_FILE, this::checkApproval);
    }
    checkRequiredFiles();
    Path initialState = backup.directory().resolve(Auditor.INITIAL_STATE_FILE);
    if (!genesis.getInitialStateHash().isEmpty() && !Files.exists(initialState)) {
      addFailure(null, initialState + " is missing; copy it from any peer");
    }
    if (backup.logs().isEmpty()
        && BlockLog.findLog(backup.directory().resolve("data/blocks"))
            .filter(log -> log.getFirstHeight() == 1)
            .isEmpty()) {
      addFailure(1L, "data/blocks holds no segment for it; attach the backup's disk");
    }
    for (StoredStates.Entry entry : states.getEntries()) {
      if (entry.peerName().equals(backup.name())) {
        checkRequiredBlock(entry.state().getHeight(), entry.state().getCommitHash());
      }
    }
    try {
      checkRequiredBlock(backup.readRequiredHeight(), null);
    } catch (IOException _) {
      // The check of the required height reports a damaged marker.
    }
  }

  /** Without these, a restore cannot supply the approval that a new peer needs. */
  private void checkRequiredFiles() throws IOException {
    try {
      if (!backup.hasHeightInMarker()) {
        return;
      }
    } catch (BadDataException _) {
      // The check of the required height reports a damaged marker.
      return;
    }
    for (String name : List.of(ORGANIZATION_FILE, APPROVAL_FILE)) {
      Path file = backup.directory().resolve(name);
      if (!Files.exists(file)) {
        addFailure(null, file + " is missing; run 'wuhollow backup' again");
      }
    }
  }

  /** Returns false if the file is damaged. */
  private boolean checkOptionalFile(String name, FileCheck check) {
    Path file = backup.directory().resolve(name);
    try {
      if (Files.exists(file)) {
        check.checkFile(file);
      }
      return true;
    } catch (BadDataException | IOException e) {
      addFailure(
          null,
          "%s is damaged (%s); delete it, and run 'wuhollow backup' again"
              .formatted(file, e.getMessage()));
      return false;
    }
  }

  /** The file can have fewer updates than the blocks, or more. */
  private void checkUpdates(Path file) throws IOException {
    NetworkHistory history = NetworkHistory.parseFrom(Files.readAllBytes(file));
    require(history.getFormatVersion() <= 1, "its format_version is unknown");
    var epoch = new Epoch(genesis.getConfiguration(), verifier.getNetworkId());
    for (SignedConfigurationUpdate update : history.getUpdatesList()) {
      // An update's height affects only the validation of transactions.
      epoch = UpdateChecker.applyUpdate(epoch, 0, update.toByteString(), verifier);
      organizations.addAll(epoch.getConfiguration().getOrganizationsList());
    }
  }

  /** As a restore does, this takes the updates from the blocks if the backup has no updates.bin. */
  private void readUpdatesFromBlocks() throws IOException {
    if (Files.exists(backup.directory().resolve("updates.bin"))
        || backup.logs().isEmpty()
        || backup.getFirstHeight() > 1) {
      return;
    }
    var epoch = new Epoch(genesis.getConfiguration(), verifier.getNetworkId());
    try (var reader = new BlockReader(backup.logs().getFirst(), 1)) {
      for (StoredBlock stored = reader.readBlock(); stored != null; stored = reader.readBlock()) {
        if (Header.decode(stored.getBlock()).isConfiguration()) {
          require(stored.getBlock().getPayloadsCount() == 1, "a block lacks its update");
          epoch = UpdateChecker.applyUpdate(epoch, 0, stored.getBlock().getPayloads(0), verifier);
          organizations.addAll(epoch.getConfiguration().getOrganizationsList());
        }
      }
    }
  }

  private boolean isAdminKeyKnown(String name, Approval approval) {
    return organizations.stream()
        .filter(organization -> name.isEmpty() || organization.getName().equals(name))
        .filter(organization -> organization.getId() == approval.getOrganizationId())
        .anyMatch(
            organization -> organization.getAdminKeysList().contains(approval.getPublicKey()));
  }

  private void checkApproval(Path file) throws IOException {
    ApprovalFile content = ApprovalFile.parseFrom(Files.readAllBytes(file));
    require(content.getFormatVersion() == 1, "its format_version is unknown");
    Approval approval = content.getApproval();
    String name =
        new String(AtomicFiles.readPayload(backup.directory().resolve(ORGANIZATION_FILE)), UTF_8);
    try {
      if (!isAdminKeyKnown(name, approval)) {
        readUpdatesFromBlocks();
      }
    } catch (BadDataException | IOException e) {
      if (!isAdminKeyKnown(name, approval)) {
        addFailure(null, "a damaged block hides its configuration updates: " + e.getMessage());
        return;
      }
    }
    require(
        isAdminKeyKnown(name, approval),
        "neither genesis.bin nor an update gives its key to the backup's organization");
    require(
        verifier.verify(
            approval.getPublicKey(),
            SignatureVerifier.GENESIS_APPROVAL,
            ByteString.EMPTY,
            approval.getSignature()),
        "its signature is wrong");
  }

  /** The other checks would take a damaged record without an offset entry for a torn tail. */
  private void checkRequiredBlock(long height, @Nullable ByteString snapshotCommitHash) {
    if (backup.logs().isEmpty() || !backup.logs().getFirst().holdsHeight(height)) {
      return;
    }
    try (var reader = new BlockReader(backup.logs().getFirst(), height)) {
      StoredBlock block = reader.readBlock();
      if (block == null) {
        addFailure(reader.getNextHeight(), "its record is torn, but the backup needs it");
      } else if (snapshotCommitHash != null && !block.getCommitHash().equals(snapshotCommitHash)) {
        addFailure(height, "its commit hash differs from the snapshot's");
      }
    } catch (BadDataException | IOException _) {
      // The check of all blocks reports a damaged record.
    }
  }

  private void addFailure(@Nullable Long height, String message) {
    findings.addFailure(backup.name(), height, message);
  }
}
