package org.wuhollow.peer.recovery;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.time.Clock;
import java.util.List;
import java.util.Locale;
import java.util.Objects;
import java.util.Set;
import java.util.TreeSet;
import java.util.stream.Stream;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.node.DirectoryLock;
import org.wuhollow.node.NodeDirectory;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.FileHandle;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;
import org.wuhollow.transport.Transport;

/**
 * Copies a running peer's ledger, and restores such a copy. A backup has the layout of a node
 * directory: the genesis, the initial state, every block, and a staged snapshot. It has no keys.
 */
public final class PeerBackup {
  private static final FileSystem FILE_SYSTEM = LocalFileSystem.INSTANCE;
  private static final String GENESIS_NAME = "genesis.bin";
  private static final int MAX_SNAPSHOT_ATTEMPTS = 5;

  private static final int FORMAT_VERSION = 1;
  private static final String MARKER_PREFIX = "backup-complete-";

  /** Written last. */
  private static final String MARKER_NAME = MARKER_PREFIX + FORMAT_VERSION;

  private PeerBackup() {}

  /** Returns the height of the backup's last block. */
  public static long createBackup(NodeDirectory peer, Path backupDirectory)
      throws IOException, InterruptedException {
    requireEmpty(backupDirectory);
    if (Files.exists(peer.getDataDirectory().resolve("backfill"))) {
      throw new IOException(
          peer.path() + " is still backfilling; wait until first_height in its status is 1");
    }
    var backup = new NodeDirectory(backupDirectory);
    Path data = backup.getDataDirectory();
    stageOwnSnapshot(peer, readConfiguration(peer, data.resolve("configurations")), data);
    copySegments(peer.getDataDirectory(), data.resolve("blocks"));
    long height = verifyBlocks(data.resolve("blocks"));
    copyFile(peer.path().resolve(GENESIS_NAME), backupDirectory.resolve(GENESIS_NAME));
    if (Files.exists(peer.getInitialStateFile())) {
      copyFile(peer.getInitialStateFile(), backup.getInitialStateFile());
    }
    new AtomicFile(FILE_SYSTEM, backupDirectory.resolve(MARKER_NAME)).write(new byte[0]);
    return height;
  }

  /** Fills the empty data directory of a stopped peer. Its next start installs the snapshot. */
  public static void restoreBackup(Path backupDirectory, NodeDirectory peer) throws IOException {
    if (!Files.exists(backupDirectory.resolve(MARKER_NAME))) {
      refuseOtherVersion(backupDirectory);
      throw new IOException(backupDirectory + " is not a complete backup: it lacks " + MARKER_NAME);
    }
    var backup = new NodeDirectory(backupDirectory);
    if (!backup
        .loadGenesisConfiguration()
        .getNetworkId()
        .equals(peer.loadGenesisConfiguration().getNetworkId())) {
      throw new IOException(backupDirectory + " belongs to another network than " + peer.path());
    }
    try (var _ = DirectoryLock.acquire(peer.path())) {
      requireEmpty(peer.getDataDirectory());
      if (Files.exists(backup.getInitialStateFile()) && !Files.exists(peer.getInitialStateFile())) {
        copyFile(backup.getInitialStateFile(), peer.getInitialStateFile());
      }
      // In name order, an interrupted restore leaves a prefix of the blocks.
      try (Stream<Path> files = Files.walk(backup.getDataDirectory())) {
        for (Path file : files.filter(Files::isRegularFile).sorted().toList()) {
          copyFile(
              file, peer.getDataDirectory().resolve(backup.getDataDirectory().relativize(file)));
        }
      }
    }
  }

  /** Reads a copy of the peer's configuration history, since opening a log writes to it. */
  private static NetworkConfiguration readConfiguration(NodeDirectory peer, Path scratchDirectory)
      throws IOException {
    Path source = peer.getDataDirectory().resolve("configurations");
    for (String name : listSegments(source)) {
      copyFile(source.resolve(name), scratchDirectory.resolve(name));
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

  private static void stageOwnSnapshot(
      NodeDirectory peer, NetworkConfiguration configuration, Path data)
      throws IOException, InterruptedException {
    int nodeId = peer.loadSettings().nodeId();
    List<NodeDefinition> self = Stream.ofNullable(configuration.findPeer(nodeId)).toList();
    try (var transport =
            new Transport(peer.getCredentialFile(), () -> configuration, Clock.systemUTC());
        var connections = new PeerConnections(transport)) {
      var survey = new PeerSurvey(nodeId, () -> configuration, connections);
      var download =
          new SnapshotDownload(
              FILE_SYSTEM,
              peer.loadGenesisConfiguration(),
              connections,
              survey,
              _ -> new TrustRule(1, survey.getOwnOrganizationId(), true),
              new RecoveryProgress());
      for (int attempt = 1; ; attempt++) {
        try {
          if (survey.describeLedgers(self, 0).values().stream()
              .noneMatch(ledger -> ledger.getIsReady() && ledger.getHeight() == 0)) {
            download.stageSnapshot(Recovery.getStagingDirectory(data), self, 0, null);
          }
          return;
        } catch (SourcesUnavailableException e) {
          if (attempt == MAX_SNAPSHOT_ATTEMPTS) {
            throw new IOException(
                peer.path() + " gave no snapshot; a backup needs a running, ready peer", e);
          }
        }
      }
    }
  }

  private static void copySegments(Path data, Path target) throws IOException {
    // In this order, a segment that moves to the archive meanwhile is not missed.
    Set<String> names = new TreeSet<>(listSegments(data.resolve("blocks")));
    names.addAll(listSegments(data.resolve("archive")));
    for (String name : names) {
      try {
        copyFile(data.resolve("blocks").resolve(name), target.resolve(name));
      } catch (NoSuchFileException archived) {
        copyFile(data.resolve("archive").resolve(name), target.resolve(name));
      }
    }
  }

  /** Drops the block that was being written, checks all others, and returns the last height. */
  private static long verifyBlocks(Path directory) {
    try (var log = SegmentedLog.open(FILE_SYSTEM, directory, LogOptions.startingAt(1))) {
      for (long height = log.getFirstIndex(); height < log.getNextIndex(); height++) {
        log.read(height);
      }
      return log.getNextIndex() - 1;
    }
  }

  private static List<String> listSegments(Path directory) throws IOException {
    return Files.isDirectory(directory)
        ? FILE_SYSTEM.listNames(directory).stream().filter(name -> name.endsWith(".log")).toList()
        : List.of();
  }

  private static void copyFile(Path source, Path target) throws IOException {
    Path directory = Objects.requireNonNull(target.toAbsolutePath().getParent());
    FILE_SYSTEM.createDirectories(directory);
    Files.copy(source, target);
    try (FileHandle file = FILE_SYSTEM.openForWriting(target)) {
      file.sync();
    }
    FILE_SYSTEM.syncDirectory(directory);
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
