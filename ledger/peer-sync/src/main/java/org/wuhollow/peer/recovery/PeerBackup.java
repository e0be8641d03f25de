package org.wuhollow.peer.recovery;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.stream.Collectors;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.node.DirectoryLock;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.commit.ManifestFile;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.transport.ApprovalFiles;
import org.wuhollow.transport.TlsCredential;
import org.wuhollow.transport.UpdatesFile;

/**
 * Copies a running peer's ledger, and restores such a copy. A backup has the layout of a node
 * directory: the genesis, the initial state, every block, and a staged snapshot. It has no keys. A
 * later backup to the same directory adds what is new.
 */
public final class PeerBackup {
  private static final FileSystem FILE_SYSTEM = LocalFileSystem.INSTANCE;
  private static final String GENESIS_NAME = "genesis.bin";
  private static final List<String> NETWORK_FILE_NAMES =
      List.of(GENESIS_NAME, ApprovalFiles.OWN_GENESIS_APPROVAL, UpdatesFile.FILE_NAME);
  private static final int FORMAT_VERSION = 1;
  private static final String MARKER_PREFIX = "backup-complete-";

  /** Written last. It holds the height of the last block, or nothing up to release 0.2.0. */
  private static final String MARKER_NAME = MARKER_PREFIX + FORMAT_VERSION;

  /** Written first. It holds the name of the organization, whose indexes the backup has. */
  private static final String ORGANIZATION_NAME = "backup-organization";

  /** In a peer's data directory, from the start of a restore until the copy is verified. */
  private static final String RESTORE_MARKER_NAME = "restore-unfinished";

  // An update renames these within the data directory, which can be on another file system.
  private static final String NEW_SNAPSHOT_NAME = "new-snapshot";
  private static final String PREVIOUS_SNAPSHOT_NAME = "previous-snapshot";

  private static final String DAMAGE_REMEDY =
      "repair it with 'wuhollow backup' at a running peer, restore another backup, or copy its data/ by hand";

  private PeerBackup() {}

  /** Calls {@link #createBackup(NodeDirectory, Path, long)} without a rate limit. */
  public static long createBackup(NodeDirectory peer, Path backupDirectory)
      throws IOException, InterruptedException {
    return createBackup(peer, backupDirectory, Long.MAX_VALUE);
  }

  /**
   * Creates, continues, repairs or updates a backup, and returns the height of its last block. An
   * interrupted update leaves a backup that can be restored.
   */
  public static long createBackup(NodeDirectory peer, Path backupDirectory, long bytesPerSecond)
      throws IOException, InterruptedException {
    var backup = new NodeDirectory(backupDirectory);
    Path data = backup.getDataDirectory();
    refuseOtherVersion(backupDirectory);
    claimDirectory(peer, backup);
    backup.createPrivateDataDirectory();
    var throttle = new Throttle(1, bytesPerSecond);
    var files = new BackupFiles(throttle);
    var blocks =
        new LogFileSupplier(peer.getDataDirectory(), List.of("blocks", "archive"), throttle);
    NetworkConfiguration genesis = peer.loadGenesisConfiguration();
    try (var _ = DirectoryLock.acquire(backupDirectory);
        var log = new BackupLog(data, genesis, blocks)) {
      long completeHeight = readCompleteHeight(backup).orElse(0L);
      log.verifyBlocks(completeHeight);
      long height;
      try (var source = new BackupSource(peer, loadLatestConfiguration(peer, log), throttle)) {
        // This refuses a peer on another chain before any of its other files is copied.
        log.appendBlocks(source.readHeight());
        copyNetworkFiles(peer, backup, loadLatestConfiguration(peer, log), files);
        // Before the last blocks, so that the index never describes blocks that the backup lacks.
        IndexBackup.updateIndexes(peer.getDataDirectory(), data, files);
        files.copyInitialState(peer, backup);
        height =
            source.stageSnapshot(
                getNewSnapshotDirectory(backup),
                readSnapshotHeight(StagedSnapshot.getDirectory(data), log));
      }
      log.appendBlocks(height);
      log.sealBlocks();
      requireIntactSnapshot(getNewSnapshotDirectory(backup), log);
      replaceSnapshot(backup);
      getMarker(backup)
          .write(new ByteWriter().writeUvarint(Math.max(height, completeHeight)).toByteArray());
      return height;
    }
  }

  /**
   * Fills the empty data directory of a stopped peer. Its next start installs the snapshot. After a
   * failure the peer does not start, and the call can be repeated.
   */
  public static void restoreBackup(Path backupDirectory, NodeDirectory peer)
      throws IOException, InterruptedException {
    if (!Files.exists(backupDirectory.resolve(MARKER_NAME))) {
      refuseOtherVersion(backupDirectory);
      throw new IOException(backupDirectory + " is not a complete backup: it lacks " + MARKER_NAME);
    }
    var backup = new NodeDirectory(backupDirectory);
    if (Files.exists(peer.path().resolve(GENESIS_NAME))) {
      requireSameNetwork(peer, backup);
    }
    var files = new BackupFiles(new Throttle(1, Long.MAX_VALUE));
    boolean isOwnBackup = isSameOrganization(peer, backup);
    try (var _ = DirectoryLock.acquire(peer.path());
        var _ = DirectoryLock.acquireSharedLock(backupDirectory)) {
      long height =
          readCompleteHeight(backup)
              .orElseThrow(
                  () ->
                      new IOException(
                          backupDirectory.resolve(MARKER_NAME) + " is damaged; " + DAMAGE_REMEDY));
      if (BackupFiles.listNames(backup.getDataDirectory().resolve("blocks"), ".log").isEmpty()) {
        throw new IOException(backup.getDataDirectory() + " holds no blocks; attach its disk");
      }
      Path restoreMarker = startRestore(peer.getDataDirectory());
      peer.createPrivateDataDirectory();
      files.copyInitialState(backup, peer);
      for (String name : FILE_SYSTEM.listNames(backup.getDataDirectory())) {
        if (!Set.of(NEW_SNAPSHOT_NAME, PREVIOUS_SNAPSHOT_NAME).contains(name)
            && (isOwnBackup || !IndexBackup.DIRECTORY_NAMES.contains(name))) {
          files.copyRecursively(
              backup.getDataDirectory().resolve(name), peer.getDataDirectory().resolve(name));
        }
      }
      try (var log =
          new BackupLog(
              peer.getDataDirectory(),
              backup.loadGenesisConfiguration(),
              PeerBackup::refuseRepair)) {
        log.verifyBlocks(height);
        requireIntactSnapshot(StagedSnapshot.getDirectory(peer.getDataDirectory()), log);
        restoreNetworkFiles(backup, peer, isOwnBackup, log.getConfiguration(), files);
      }
      new AtomicFile(FILE_SYSTEM, restoreMarker).delete();
    }
  }

  /** A restore has no source for blocks that the backup lacks. */
  private static void refuseRepair(
      long firstHeight, long lastHeight, BlockDownload.BlockConsumer unused) throws IOException {
    if (firstHeight <= lastHeight) {
      throw new IOException(
          "block " + firstHeight + " of the backup is missing or damaged; " + DAMAGE_REMEDY);
    }
  }

  /** Copies the files that the peer lacks, and removes the copies if the result is not valid. */
  private static void restoreNetworkFiles(
      NodeDirectory backup,
      NodeDirectory peer,
      boolean isOwnBackup,
      NetworkConfiguration committed,
      BackupFiles files)
      throws IOException, InterruptedException {
    List<String> names =
        NETWORK_FILE_NAMES.stream()
            .filter(name -> Files.exists(backup.path().resolve(name)))
            .filter(name -> !Files.exists(peer.path().resolve(name)))
            .filter(name -> isOwnBackup || !name.equals(ApprovalFiles.OWN_GENESIS_APPROVAL))
            .collect(Collectors.toCollection(ArrayList::new));
    for (String name : names) {
      files.copyFile(backup.path().resolve(name), peer.path().resolve(name));
    }
    try {
      // A backup of release 0.2.0 or earlier has no updates file.
      if (committed.getNumber() > 0 && !Files.exists(peer.path().resolve(UpdatesFile.FILE_NAME))) {
        UpdatesFile.writeUpdates(peer.path(), committed);
        names.add(UpdatesFile.FILE_NAME);
      }
      var _ = peer.loadApprovedConfiguration(peer.loadGenesisConfiguration());
    } catch (IOException | RuntimeException e) {
      if (names.isEmpty()) {
        throw e;
      }
      for (String name : names) {
        new AtomicFile(FILE_SYSTEM, peer.path().resolve(name)).delete();
      }
      throw new IOException(
          "the peer cannot use %s of the backup %s, so the copies were removed: %s"
              .formatted(String.join(", ", names), backup.path(), e.getMessage()),
          e);
    }
  }

  static void requireNoUnfinishedRestore(LedgerEnvironment environment) throws IOException {
    if (environment.fileSystem().exists(environment.dataDirectory().resolve(RESTORE_MARKER_NAME))) {
      throw new IOException(
          "the restore of %s did not finish; run it again, or empty that directory"
              .formatted(environment.dataDirectory()));
    }
  }

  /**
   * Accepts an empty directory, apart from an archive and empty mount points, or removes the files
   * of an unfinished restore. Returns the marker.
   */
  private static Path startRestore(Path dataDirectory) throws IOException {
    Path marker = dataDirectory.resolve(RESTORE_MARKER_NAME);
    FILE_SYSTEM.createDirectories(dataDirectory);
    if (Files.exists(marker)) {
      for (String name :
          Iterables.concat(List.of("blocks", "snapshot"), IndexBackup.DIRECTORY_NAMES)) {
        for (String entry : BackupFiles.listNames(dataDirectory.resolve(name), "")) {
          FILE_SYSTEM.deleteRecursively(dataDirectory.resolve(name).resolve(entry));
        }
      }
    } else {
      boolean hasBlocks = !BackupFiles.listNames(dataDirectory.resolve("blocks"), "").isEmpty();
      requireEmpty(dataDirectory, hasBlocks ? Set.of() : Set.of("archive", "blocks"));
      Files.createFile(marker);
      FILE_SYSTEM.syncDirectory(dataDirectory);
    }
    return marker;
  }

  /** Verifies the peer's files as a restore does. Its updates can lack some of those in the log. */
  private static NetworkConfiguration loadLatestConfiguration(NodeDirectory peer, BackupLog log)
      throws IOException {
    NetworkConfiguration known = peer.loadApprovedConfiguration(peer.loadGenesisConfiguration());
    return known.getNumber() > log.getConfiguration().getNumber() ? known : log.getConfiguration();
  }

  private static void copyNetworkFiles(
      NodeDirectory peer, NodeDirectory backup, NetworkConfiguration latest, BackupFiles files)
      throws IOException, InterruptedException {
    files.copyFile(peer.path().resolve(GENESIS_NAME), backup.path().resolve(GENESIS_NAME));
    if (latest.getNumber() > 0 || Files.exists(peer.path().resolve(UpdatesFile.FILE_NAME))) {
      UpdatesFile.writeUpdates(backup.path(), latest);
    }
    files.copyFile(peer.getGenesisApprovalFile(), backup.getGenesisApprovalFile());
  }

  /** Returns 0 unless {@code directory} holds an intact snapshot of the chain in {@code log}. */
  private static long readSnapshotHeight(Path directory, BackupLog log) throws IOException {
    return StagedSnapshot.findVerifiedManifest(FILE_SYSTEM, directory)
        .filter(manifest -> log.hasCommitHash(manifest.getHeight(), manifest.getCommitHash()))
        .map(SnapshotManifest::getHeight)
        .orElse(0L);
  }

  /** A copy without a snapshot is complete too, since the blocks give the state. */
  private static void requireIntactSnapshot(Path directory, BackupLog log) throws IOException {
    if (!BackupFiles.listNames(directory, "").isEmpty()
        && readSnapshotHeight(directory, log) == 0) {
      throw new IOException(
          "the backup's snapshot is damaged; update the backup, or delete its data/snapshot to restore only the blocks");
    }
  }

  private static AtomicFile getMarker(NodeDirectory backup) {
    return new AtomicFile(FILE_SYSTEM, backup.path().resolve(MARKER_NAME));
  }

  /** The manifest stands in for a damaged marker. Returns nothing if neither has the height. */
  private static Optional<Long> readCompleteHeight(NodeDirectory backup) {
    try {
      return getMarker(backup)
          .read(bytes -> bytes.length == 0 ? 0 : new ByteReader(bytes).readUvarint());
    } catch (DamagedFileException e) {
      var manifestFile = new ManifestFile(FILE_SYSTEM, backup.getDataDirectory());
      return Optional.of(manifestFile.readManifest().getLastHeight()).filter(height -> height > 0);
    }
  }

  /** Accepts an empty directory, or one with a backup of the peer's network and organization. */
  private static void claimDirectory(NodeDirectory peer, NodeDirectory backup) throws IOException {
    Path organizationFile = backup.path().resolve(ORGANIZATION_NAME);
    // A backup of release 0.1.0 has only the marker.
    if (!Files.exists(organizationFile) && !Files.exists(backup.path().resolve(MARKER_NAME))) {
      requireEmpty(backup.path(), Set.of(ORGANIZATION_NAME + ".tmp"));
    } else if (Files.exists(backup.path().resolve(GENESIS_NAME))) {
      requireSameNetwork(peer, backup);
    }
    if (!Files.exists(organizationFile)) {
      new AtomicFile(FILE_SYSTEM, organizationFile).write(readOrganizationName(peer));
    }
    if (!isSameOrganization(peer, backup)) {
      throw new IOException(backup.path() + " holds the backup of another organization");
    }
  }

  private static boolean isSameOrganization(NodeDirectory peer, NodeDirectory backup)
      throws IOException {
    var file = new AtomicFile(FILE_SYSTEM, backup.path().resolve(ORGANIZATION_NAME));
    try {
      return Arrays.equals(readOrganizationName(peer), file.read().orElse(null));
    } catch (DamagedFileException e) {
      throw new IOException(e.getMessage() + "; delete that file, and run the command again", e);
    }
  }

  private static byte[] readOrganizationName(NodeDirectory peer) throws IOException {
    return TlsCredential.read(peer.getCredentialFile())
        .getOrganizationName()
        .getBytes(StandardCharsets.UTF_8);
  }

  private static void requireSameNetwork(NodeDirectory peer, NodeDirectory backup)
      throws IOException {
    if (!backup
        .loadGenesisConfiguration()
        .getNetworkId()
        .equals(peer.loadGenesisConfiguration().getNetworkId())) {
      throw new IOException(backup.path() + " belongs to another network than " + peer.path());
    }
  }

  /** Between the two moves the backup has no snapshot, and a restored peer rebuilds its state. */
  private static void replaceSnapshot(NodeDirectory backup) throws IOException {
    Path current = StagedSnapshot.getDirectory(backup.getDataDirectory());
    Path previous = backup.getDataDirectory().resolve(PREVIOUS_SNAPSHOT_NAME);
    FILE_SYSTEM.deleteRecursively(previous);
    if (!Files.exists(getNewSnapshotDirectory(backup))) {
      return;
    }
    if (Files.exists(current)) {
      Files.move(current, previous);
    }
    Files.move(getNewSnapshotDirectory(backup), current);
    FILE_SYSTEM.syncDirectory(backup.getDataDirectory());
    FILE_SYSTEM.deleteRecursively(previous);
  }

  private static Path getNewSnapshotDirectory(NodeDirectory backup) {
    return backup.getDataDirectory().resolve(NEW_SNAPSHOT_NAME);
  }

  private static void requireEmpty(Path directory, Set<String> ignoredNames) throws IOException {
    if (Files.exists(directory) && !ignoredNames.containsAll(FILE_SYSTEM.listNames(directory))) {
      throw new IOException(directory + " is not empty; move its content away first");
    }
  }

  private static void refuseOtherVersion(Path backupDirectory) throws IOException {
    if (!Files.isDirectory(backupDirectory)) {
      return;
    }
    for (String name : FILE_SYSTEM.listNames(backupDirectory)) {
      if (name.matches(MARKER_PREFIX + "[0-9]{1,9}") && !name.equals(MARKER_NAME)) {
        throw new UnsupportedVersionException(
            "the format version of " + backupDirectory,
            Long.parseLong(name.substring(MARKER_PREFIX.length())),
            FORMAT_VERSION);
      }
    }
  }
}
