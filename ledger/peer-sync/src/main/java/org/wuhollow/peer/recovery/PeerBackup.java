package org.wuhollow.peer.recovery;

import com.google.common.collect.Iterables;
import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.Set;
import java.util.stream.Collectors;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.node.DirectoryLock;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.commit.LedgerEnvironment;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;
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

  private PeerBackup() {}

  /** Calls {@link #createBackup(NodeDirectory, Path, long)} without a rate limit. */
  public static long createBackup(NodeDirectory peer, Path backupDirectory)
      throws IOException, InterruptedException {
    return createBackup(peer, backupDirectory, Long.MAX_VALUE);
  }

  /**
   * Creates, continues or updates a backup, and returns the height of its last block. An
   * interrupted update leaves a backup that can be restored.
   */
  public static long createBackup(NodeDirectory peer, Path backupDirectory, long bytesPerSecond)
      throws IOException, InterruptedException {
    if (Files.exists(peer.getDataDirectory().resolve("backfill"))) {
      throw new IOException(
          peer.path() + " is still backfilling; wait until first_height in its status is 1");
    }
    var backup = new NodeDirectory(backupDirectory);
    claimDirectory(peer, backup);
    var throttle = new Throttle(1, bytesPerSecond);
    var files = new BackupFiles(throttle);
    try (var _ = DirectoryLock.acquire(backupDirectory);
        BackupLog log = completeAndOpenLog(backup, peer, throttle)) {
      IndexBackup.deleteRunsAbove(backup.getDataDirectory(), log.getLastHeight());
      NetworkConfiguration configuration =
          readConfiguration(peer, backup.path().resolve("configurations"), files);
      long height;
      try (var source = new BackupSource(peer, configuration, throttle)) {
        // This refuses a peer on another chain before any of its other files is copied.
        log.appendBlocks(peer.getDataDirectory(), source.readHeight(), throttle);
        copyNetworkFiles(peer, backup, configuration, files);
        // Before the last blocks, so that the index never describes blocks that the backup lacks.
        IndexBackup.updateIndexes(peer.getDataDirectory(), backup.getDataDirectory(), files);
        files.copyInitialState(peer, backup);
        height =
            source.stageSnapshot(
                getNewSnapshotDirectory(backup),
                readSnapshotHeight(StagedSnapshot.getDirectory(backup.getDataDirectory()), log));
      }
      log.appendBlocks(peer.getDataDirectory(), height, throttle);
      requireIntactSnapshot(getNewSnapshotDirectory(backup), log);
      replaceSnapshot(backup);
      getMarker(backup)
          .write(
              new ByteWriter()
                  .writeUvarint(Math.max(height, readCompleteHeight(backup)))
                  .toByteArray());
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
      long height = readCompleteHeight(backup);
      if (BackupFiles.listNames(backup.getDataDirectory().resolve("blocks"), ".log").isEmpty()) {
        throw new IOException(backup.getDataDirectory() + " holds no blocks; attach its disk");
      }
      Path restoreMarker = startRestore(peer.getDataDirectory());
      restoreNetworkFiles(backup, peer, isOwnBackup, files);
      files.copyInitialState(backup, peer);
      for (String name : FILE_SYSTEM.listNames(backup.getDataDirectory())) {
        if (!Set.of(NEW_SNAPSHOT_NAME, PREVIOUS_SNAPSHOT_NAME).contains(name)
            && (isOwnBackup || !IndexBackup.DIRECTORY_NAMES.contains(name))) {
          files.copyRecursively(
              backup.getDataDirectory().resolve(name), peer.getDataDirectory().resolve(name));
        }
      }
      try (BackupLog log = openLog(peer, peer, height)) {
        IndexBackup.deleteRunsAbove(peer.getDataDirectory(), log.getLastHeight());
        requireIntactSnapshot(StagedSnapshot.getDirectory(peer.getDataDirectory()), log);
      }
      new AtomicFile(FILE_SYSTEM, restoreMarker).delete();
    }
  }

  /** Copies the files that the peer lacks, and removes the copies if the result is not valid. */
  private static void restoreNetworkFiles(
      NodeDirectory backup, NodeDirectory peer, boolean isOwnBackup, BackupFiles files)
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
      if (restoreUpdatesFromBlocks(backup, peer)) {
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

  /** A backup of release 0.2.0 or earlier has no updates file. Returns whether one was written. */
  private static boolean restoreUpdatesFromBlocks(NodeDirectory backup, NodeDirectory peer)
      throws IOException {
    if (Files.exists(peer.path().resolve(UpdatesFile.FILE_NAME))) {
      return false;
    }
    NetworkConfiguration configuration =
        BackupLog.readConfiguration(
            backup.getDataDirectory().resolve("blocks"), peer.loadGenesisConfiguration());
    if (configuration.getNumber() == 0) {
      return false;
    }
    UpdatesFile.writeUpdates(peer.path(), configuration);
    return true;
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

  private static BackupLog completeAndOpenLog(
      NodeDirectory backup, NodeDirectory peer, Throttle throttle)
      throws IOException, InterruptedException {
    BackupLog.prependBlocks(
        backup.getDataDirectory().resolve("blocks"), peer.getDataDirectory(), throttle);
    return openLog(backup, peer, readCompleteHeight(backup));
  }

  /**
   * Verifies the peer's files as a restore does. Its updates can lack some of {@code committed}.
   */
  private static void copyNetworkFiles(
      NodeDirectory peer, NodeDirectory backup, NetworkConfiguration committed, BackupFiles files)
      throws IOException, InterruptedException {
    NetworkConfiguration known = peer.loadApprovedConfiguration(peer.loadGenesisConfiguration());
    files.copyFile(peer.path().resolve(GENESIS_NAME), backup.path().resolve(GENESIS_NAME));
    if (committed.getNumber() > 0 || Files.exists(peer.path().resolve(UpdatesFile.FILE_NAME))) {
      UpdatesFile.writeUpdates(
          backup.path(), known.getNumber() > committed.getNumber() ? known : committed);
    }
    files.copyFile(peer.getGenesisApprovalFile(), backup.getGenesisApprovalFile());
  }

  private static BackupLog openLog(NodeDirectory copy, NodeDirectory peer, long minHeight)
      throws IOException {
    return BackupLog.openVerified(
        copy.getDataDirectory().resolve("blocks"),
        peer.loadGenesisConfiguration().getNetworkId(),
        minHeight);
  }

  /** Returns 0 unless {@code directory} holds an intact snapshot of the chain in {@code log}. */
  private static long readSnapshotHeight(Path directory, BackupLog log) throws IOException {
    return StagedSnapshot.findVerifiedManifest(FILE_SYSTEM, directory)
        .filter(log::containsSnapshot)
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

  private static long readCompleteHeight(NodeDirectory backup) throws IOException {
    try {
      return getMarker(backup)
          .read(bytes -> bytes.length == 0 ? 0 : new ByteReader(bytes).readUvarint())
          .orElse(0L);
    } catch (DamagedFileException e) {
      throw new IOException(e.getMessage(), e);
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

  /** Reads a copy of the peer's configuration history, since opening a log writes to it. */
  private static NetworkConfiguration readConfiguration(
      NodeDirectory peer, Path scratchDirectory, BackupFiles files)
      throws IOException, InterruptedException {
    Path source = peer.getDataDirectory().resolve("configurations");
    for (String name : BackupFiles.listNames(source, ".log")) {
      files.copyFile(source.resolve(name), scratchDirectory.resolve(name));
    }
    try (var log = SegmentedLog.open(FILE_SYSTEM, scratchDirectory, LogOptions.startingAt(1))) {
      return applyUpdates(peer.loadGenesisConfiguration(), log);
    } finally {
      FILE_SYSTEM.deleteRecursively(scratchDirectory);
    }
  }

  static NetworkConfiguration applyUpdates(NetworkConfiguration genesis, SegmentedLog log)
      throws IOException {
    NetworkConfiguration configuration = genesis;
    for (long number = 1; number < log.getNextIndex(); number++) {
      ByteReader reader = new ByteReader(log.read(number));
      try {
        reader.readUvarint();
        configuration = configuration.applyUpdate(reader.readBytes());
      } catch (MalformedDataException | ConfigurationException e) {
        throw new IOException(
            String.format(
                Locale.ROOT,
                "update %d in the peer's configurations directory is damaged; back up another peer",
                number),
            e);
      }
    }
    return configuration;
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
      if (name.matches(MARKER_PREFIX + "[0-9]{1,9}")) {
        throw new UnsupportedVersionException(
            "the format version of " + backupDirectory,
            Long.parseLong(name.substring(MARKER_PREFIX.length())),
            FORMAT_VERSION);
      }
    }
  }
}
