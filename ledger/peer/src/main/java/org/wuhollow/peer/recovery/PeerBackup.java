package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.charset.StandardCharsets;
import java.nio.file.Files;
import java.nio.file.Path;
import java.time.Clock;
import java.util.Arrays;
import java.util.List;
import java.util.Locale;
import java.util.stream.Stream;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.node.DirectoryLock;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.LedgerDescription;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;
import org.wuhollow.transport.TlsCredential;
import org.wuhollow.transport.Transport;

/**
 * Copies a running peer's ledger, and restores such a copy. A backup has the layout of a node
 * directory: the genesis, the initial state, every block, and a staged snapshot. It has no keys. A
 * later backup to the same directory adds what is new.
 */
public final class PeerBackup {
  private static final FileSystem FILE_SYSTEM = LocalFileSystem.INSTANCE;
  private static final String GENESIS_NAME = "genesis.bin";
  private static final int MAX_SNAPSHOT_ATTEMPTS = 5;

  private static final int FORMAT_VERSION = 1;
  private static final String MARKER_PREFIX = "backup-complete-";

  /** Written last. */
  private static final String MARKER_NAME = MARKER_PREFIX + FORMAT_VERSION;

  /** Written first. It holds the name of the organization, whose reference index the backup has. */
  private static final String ORGANIZATION_NAME = "backup-organization";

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
    try (var _ = DirectoryLock.acquire(backupDirectory)) {
      files.copyFile(peer.path().resolve(GENESIS_NAME), backupDirectory.resolve(GENESIS_NAME));
      NetworkConfiguration configuration =
          readConfiguration(peer, backup.path().resolve("configurations"), files);
      // First, so that the index never describes blocks that the backup lacks.
      files.updateReferenceIndex(peer.getDataDirectory(), backup.getDataDirectory());
      long height = stageOwnSnapshot(peer, configuration, backup, throttle);
      files.appendBlocks(
          peer.getDataDirectory(), backup.getDataDirectory().resolve("blocks"), height);
      replaceSnapshot(backup);

      if (Files.exists(peer.getInitialStateFile()) && !Files.exists(backup.getInitialStateFile())) {
        files.copyFile(peer.getInitialStateFile(), backup.getInitialStateFile());
      }
      new AtomicFile(FILE_SYSTEM, backupDirectory.resolve(MARKER_NAME)).write(new byte[0]);
      return height;
    }
  }

  /** Fills the empty data directory of a stopped peer. Its next start installs the snapshot. */
  public static void restoreBackup(Path backupDirectory, NodeDirectory peer)
      throws IOException, InterruptedException {
    if (!Files.exists(backupDirectory.resolve(MARKER_NAME))) {
      refuseOtherVersion(backupDirectory);
      throw new IOException(backupDirectory + " is not a complete backup: it lacks " + MARKER_NAME);
    }
    var backup = new NodeDirectory(backupDirectory);
    requireSameNetwork(peer, backup);
    var files = new BackupFiles(new Throttle(1, Long.MAX_VALUE));
    Path referenceIndex = backup.getDataDirectory().resolve(BackupFiles.REFERENCE_INDEX_NAME);
    boolean isOwnBackup = isSameOrganization(peer, backup);
    try (var _ = DirectoryLock.acquire(peer.path())) {
      requireEmpty(peer.getDataDirectory());
      if (Files.exists(backup.getInitialStateFile()) && !Files.exists(peer.getInitialStateFile())) {
        files.copyFile(backup.getInitialStateFile(), peer.getInitialStateFile());
      }
      // In name order, an interrupted restore leaves a prefix of the blocks.
      try (Stream<Path> paths = Files.walk(backup.getDataDirectory())) {
        for (Path file : paths.filter(Files::isRegularFile).sorted().toList()) {
          if (isOwnBackup || !file.startsWith(referenceIndex)) {
            files.copyFile(
                file, peer.getDataDirectory().resolve(backup.getDataDirectory().relativize(file)));
          }
        }
      }
    }
  }

  /** Accepts an empty directory, or one with a backup of the peer's network and organization. */
  private static void claimDirectory(NodeDirectory peer, NodeDirectory backup) throws IOException {
    Path organizationFile = backup.path().resolve(ORGANIZATION_NAME);
    if (!Files.exists(organizationFile)) {
      requireEmpty(backup.path());
      FILE_SYSTEM.createDirectories(backup.path());
      new AtomicFile(FILE_SYSTEM, organizationFile).write(readOrganizationName(peer));
    } else if (Files.exists(backup.path().resolve(GENESIS_NAME))) {
      requireSameNetwork(peer, backup);
    }
    if (!isSameOrganization(peer, backup)) {
      throw new IOException(backup.path() + " holds the backup of another organization");
    }
  }

  private static boolean isSameOrganization(NodeDirectory peer, NodeDirectory backup)
      throws IOException {
    return Arrays.equals(
        readOrganizationName(peer),
        new AtomicFile(FILE_SYSTEM, backup.path().resolve(ORGANIZATION_NAME)).read().orElse(null));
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

  /** Fetches a new snapshot if one is due, and returns the peer's height after that. */
  private static long stageOwnSnapshot(
      NodeDirectory peer,
      NetworkConfiguration configuration,
      NodeDirectory backup,
      Throttle throttle)
      throws IOException, InterruptedException {
    FILE_SYSTEM.deleteRecursively(getNewSnapshotDirectory(backup));
    long snapshotHeight =
        StagedSnapshot.readHeight(
            FILE_SYSTEM, Recovery.getStagingDirectory(backup.getDataDirectory()));
    int nodeId = peer.loadSettings().nodeId();
    List<NodeDefinition> self = Stream.ofNullable(configuration.findPeer(nodeId)).toList();
    try (var transport =
            new Transport(peer.getCredentialFile(), () -> configuration, Clock.systemUTC());
        var connections = new PeerConnections(transport, throttle)) {
      var survey = new PeerSurvey(nodeId, () -> configuration, connections);
      var download =
          new SnapshotDownload(
              FILE_SYSTEM,
              peer.loadGenesisConfiguration(),
              connections,
              survey,
              _ ->
                  new TrustRule(
                      OrganizationSet.of(survey.getOwnOrganizationId()),
                      survey.getOwnOrganizationId(),
                      true),
              new RecoveryProgress());
      for (int attempt = 1; ; attempt++) {
        try {
          LedgerDescription ledger = describeLedger(survey, self, snapshotHeight);
          if (!isSnapshotDue(ledger, snapshotHeight)) {
            return ledger.getHeight();
          }
          download.stageSnapshot(getNewSnapshotDirectory(backup), self, snapshotHeight, 0, null);
          return describeLedger(survey, self, snapshotHeight).getHeight();
        } catch (SourcesUnavailableException e) {
          if (attempt == MAX_SNAPSHOT_ATTEMPTS) {
            throw new IOException(
                peer.path() + " gave no snapshot; a backup needs a running, ready peer", e);
          }
        }
      }
    }
  }

  private static LedgerDescription describeLedger(
      PeerSurvey survey, List<NodeDefinition> self, long snapshotHeight)
      throws SourcesUnavailableException, InterruptedException {
    return survey.describeLedgers(self, snapshotHeight).values().stream()
        .filter(LedgerDescription::getIsReady)
        .findAny()
        .orElseThrow(() -> new SourcesUnavailableException("the peer is not ready"));
  }

  /**
   * A snapshot is replaced once the blocks above it are as large as the state. Snapshots therefore
   * at most double what backups copy, and a restore replays at most that much.
   */
  private static boolean isSnapshotDue(LedgerDescription ledger, long snapshotHeight) {
    return ledger.getHeight() > snapshotHeight
        && (snapshotHeight == 0 || ledger.getLaterBlockBytes() >= ledger.getStateBytes());
  }

  /** Between the two moves the backup has no snapshot, and a restored peer rebuilds its state. */
  private static void replaceSnapshot(NodeDirectory backup) throws IOException {
    Path current = Recovery.getStagingDirectory(backup.getDataDirectory());
    Path previous = backup.path().resolve("previous-snapshot");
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
    return backup.path().resolve("new-snapshot");
  }

  private static void requireEmpty(Path directory) throws IOException {
    if (Files.exists(directory) && !FILE_SYSTEM.listNames(directory).isEmpty()) {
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
