package org.wuhollow.audit.log;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import org.wuhollow.protocol.SnapshotManifest;

/** A peer's directory and its block logs, by first height. */
public record PeerLedger(String name, Path directory, List<BlockLog> logs) {

  private static final int ATOMIC_FILE_HEADER_BYTES = 12;

  /**
   * Finds the peers of a cluster's directory, or the one peer whose directory or backup this is.
   */
  public static List<PeerLedger> findAll(Path directory) throws IOException {
    Path dataDirectory = directory.resolve("data");
    if (!Files.exists(directory.resolve(StoredNode.SETTINGS_FILE))
        && Files.isDirectory(dataDirectory.resolve("blocks"))) {
      return List.of(new PeerLedger("backup", directory, findLogs(dataDirectory)));
    }
    List<PeerLedger> peers = new ArrayList<>();
    for (StoredNode node : StoredNode.findAll(directory, "peer")) {
      peers.add(
          new PeerLedger(
              node.name(), node.directory(), findLogs(node.directory().resolve("data"))));
    }
    return peers;
  }

  public long getHeight() {
    return logs.stream().mapToLong(BlockLog::lastHeight).max().orElse(0);
  }

  /**
   * Returns the height that a backup's marker and snapshot require of its log. It is 0 for a peer.
   */
  public long readRequiredHeight() throws IOException {
    if (Files.exists(directory.resolve(StoredNode.SETTINGS_FILE))) {
      return 0;
    }
    return Math.max(
        readHeight(directory.resolve("backup-complete-1")),
        SnapshotManifest.parseFrom(readAtomicFile(directory.resolve("data/snapshot/manifest")))
            .getHeight());
  }

  private static List<BlockLog> findLogs(Path dataDirectory) throws IOException {
    // During a backfill, a gap can separate the segments below this height from the others.
    long minHeight = readHeight(dataDirectory.resolve("backfill"));
    return SegmentListing.listLogs(
        dataDirectory.resolve("blocks"), dataDirectory.resolve("archive"), minHeight);
  }

  /** Returns 0 if the file is missing or has no content. */
  private static long readHeight(Path file) throws IOException {
    ByteString content = readAtomicFile(file);
    return content.isEmpty() ? 0 : content.newCodedInput().readUInt64();
  }

  private static ByteString readAtomicFile(Path file) throws IOException {
    try {
      ByteString bytes = ByteString.copyFrom(Files.readAllBytes(file));
      return bytes.substring(Math.min(bytes.size(), ATOMIC_FILE_HEADER_BYTES));
    } catch (NoSuchFileException e) {
      return ByteString.EMPTY;
    }
  }
}
