package org.wuhollow.audit.log;

import static org.wuhollow.audit.log.StoredNode.BACKUP_MARKER_NAME;

import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import org.wuhollow.audit.format.AtomicFiles;
import org.wuhollow.audit.format.BadDataException;
import org.wuhollow.audit.format.Decoder;

/**
 * A peer's directory and its block logs, by first height.
 *
 * @param syncedHeight the last height in its offset files, before the logs were listed
 */
public record PeerLedger(
    String name, int nodeId, Path directory, long syncedHeight, List<BlockLog> logs) {
  /**
   * Finds the peers of a cluster's directory, or the one peer whose directory or backup this is.
   */
  public static List<StoredNode> findNodes(Path directory) throws IOException {
    StoredNode.requireAttachedData(directory.resolve("data"));
    var node = new StoredNode("backup", 0, directory);
    return !node.hasSettings() && Files.isDirectory(directory.resolve("data/blocks"))
        ? List.of(node)
        : StoredNode.findAll(directory, "peer");
  }

  public static List<PeerLedger> listLedgers(List<StoredNode> nodes) throws IOException {
    List<PeerLedger> peers = new ArrayList<>();
    for (StoredNode node : nodes) {
      long syncedHeight = BlockLog.readSyncedHeight(node.directory().resolve("data/blocks"));
      peers.add(
          new PeerLedger(
              node.name(), node.nodeId(), node.directory(), syncedHeight, findLogs(node)));
    }
    return peers;
  }

  public boolean hasBlockDirectory() {
    return Files.isDirectory(directory.resolve("data/blocks"));
  }

  public boolean isFinishedBackup() {
    return new StoredNode(name, nodeId, directory).isFinishedBackup();
  }

  /** Returns 1 if there is no block. */
  public long getFirstHeight() {
    return logs.isEmpty() ? 1 : logs.getFirst().getFirstHeight();
  }

  public long getHeight() {
    return logs.stream().mapToLong(BlockLog::lastHeight).max().orElse(0);
  }

  /** Returns the height that the offset files and a backup's marker require of the log. */
  public long readRequiredHeight() throws IOException {
    return Math.max(syncedHeight, readHeight(directory.resolve(BACKUP_MARKER_NAME)));
  }

  /**
   * Returns whether this is a backup of release 0.3.0 or later. Throws if its marker is damaged.
   */
  public boolean hasHeightInMarker() throws IOException {
    return AtomicFiles.readPayload(directory.resolve(BACKUP_MARKER_NAME)).length > 0;
  }

  /** Returns a message if a backup or a restore began to fill the directory and did not finish. */
  public Optional<String> describeUnfinishedCommand() {
    var node = new StoredNode(name, nodeId, directory);
    if (Files.exists(directory.resolve("data/restore-unfinished"))) {
      return Optional.of("'wuhollow restore' did not finish; run it again");
    }
    // Release 0.1.0 wrote no backup-organization.
    boolean needsMarker =
        Files.exists(directory.resolve("backup-organization"))
            || (node.isBackup() && !node.wasOpenedByPeer());
    return needsMarker && !node.hasBackupMarker()
        ? Optional.of(
            "it lacks "
                + BACKUP_MARKER_NAME
                + ", so it is of a later release, or 'wuhollow backup' did not finish; run it again")
        : Optional.empty();
  }

  /** Returns the offset files that lack entries of a sealed segment. */
  public List<Path> listShortOffsetFiles() throws IOException {
    List<Path> files = new ArrayList<>();
    for (BlockLog log : logs) {
      List<Long> heights = new ArrayList<>(log.segmentHeights());
      if (log.isSealed()) {
        heights.add(log.lastHeight() + 1);
      }
      for (int index = 0; index + 1 < heights.size(); index++) {
        long recordCount = heights.get(index + 1) - heights.get(index);
        if (BlockLog.countSyncedRecords(log.directory(), heights.get(index)).orElse(recordCount)
            < recordCount) {
          files.add(BlockLog.getOffsetsPath(log.directory(), heights.get(index)));
        }
      }
    }
    return files;
  }

  private static List<BlockLog> findLogs(StoredNode node) throws IOException {
    Path dataDirectory = node.directory().resolve("data");
    if (node.isFinishedBackup()) {
      // A restore needs every block in this directory.
      return BlockLog.findLog(dataDirectory.resolve("blocks")).stream()
          .filter(log -> log.holdsHeight(log.getFirstHeight()))
          .toList();
    }
    // During a backfill, a gap can separate the segments below this height from the others.
    long minHeight = readHeight(dataDirectory.resolve("backfill"));
    return SegmentListing.listLogs(
        dataDirectory.resolve("blocks"), dataDirectory.resolve("archive"), minHeight);
  }

  /** Returns 0 if the file is missing or has no content. */
  private static long readHeight(Path file) throws IOException {

    try {
      var content = new Decoder(AtomicFiles.readPayload(file));
      return content.hasRemaining() ? content.readUvarint() : 0;
    } catch (BadDataException e) {
      throw new IOException(e.getMessage(), e);
    }
  }
}
