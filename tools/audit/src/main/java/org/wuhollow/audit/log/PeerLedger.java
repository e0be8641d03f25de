package org.wuhollow.audit.log;

import com.google.protobuf.CodedInputStream;
import java.io.IOException;
import java.nio.file.Files;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.stream.Stream;

/** A peer's directory and its block logs: the archived ones, then the current one. */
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

  private static List<BlockLog> findLogs(Path dataDirectory) throws IOException {
    Path archive = dataDirectory.resolve("archive");
    long minHeight = readBackfillHeight(dataDirectory.resolve("backfill"));
    // The current log is listed first, so that a segment on its way to the archive is not missed.
    Optional<BlockLog> current = BlockLog.find(dataDirectory.resolve("blocks"), archive, minHeight);
    return Stream.concat(BlockLog.find(archive, archive, minHeight).stream(), current.stream())
        .filter(log -> log.holdsHeight(log.getFirstHeight()))
        .toList();
  }

  /** During a backfill, a gap can separate the segments below this height from the others. */
  private static long readBackfillHeight(Path file) throws IOException {
    try {
      byte[] content = Files.readAllBytes(file);
      return CodedInputStream.newInstance(
              content, ATOMIC_FILE_HEADER_BYTES, content.length - ATOMIC_FILE_HEADER_BYTES)
          .readUInt64();
    } catch (NoSuchFileException e) {
      return 0;
    }
  }
}
