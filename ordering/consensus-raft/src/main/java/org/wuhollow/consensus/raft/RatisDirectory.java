package org.wuhollow.consensus.raft;

import java.io.IOException;
import java.nio.file.Path;
import org.jspecify.annotations.Nullable;
import org.wuhollow.storage.FileSystem;

/**
 * The directory of Ratis's files. Ratis syncs their content but never a directory, so without these
 * syncs a power loss could undo a term, a vote, a new segment or a truncation.
 */
final class RatisDirectory {
  private final FileSystem fileSystem;
  private final Path root;
  private final Path segmentDirectory;
  private final VoteFile voteFile;

  /** Only Ratis's log writer uses it while a server runs. */
  private volatile @Nullable Path syncedOpenSegment;

  RatisDirectory(FileSystem fileSystem, Path root) {
    this.fileSystem = fileSystem;
    this.root = root;
    this.segmentDirectory = root.resolve(RatisServer.GROUP_ID.getUuid().toString(), "current");
    this.voteFile = new VoteFile(fileSystem, segmentDirectory);
  }

  Path getRoot() {
    return root;
  }

  VoteFile getVoteFile() {
    return voteFile;
  }

  /** Deletes the log of a stopped server, and keeps its term and vote. */
  void deleteSegments() throws IOException {
    for (String name : fileSystem.listNames(segmentDirectory)) {
      if (name.startsWith("log_")) {
        fileSystem.deleteIfExists(segmentDirectory.resolve(name));
      }
    }
    syncEntries();
  }

  /** Leaves a stopped server with a durable log that has no gap after {@code baseIndex}. */
  void prepareStart(long baseIndex) throws IOException {
    syncedOpenSegment = null;
    fileSystem.createDirectories(segmentDirectory);
    voteFile.restoreRatisMetadata();
    // This copy of the epoch's membership has no checksum, and would override the configuration.
    fileSystem.deleteIfExists(segmentDirectory.resolve("raft-meta.conf"));
    SegmentRepair.repairLog(
        fileSystem, segmentDirectory, baseIndex, root.resolveSibling("displaced"));
  }

  /** Makes the directories durable that a starting server has created. */
  void syncParents() throws IOException {
    fileSystem.syncDirectory(segmentDirectory.resolveSibling("."));
    fileSystem.syncDirectory(root);
    fileSystem.syncDirectory(root.resolveSibling("."));
  }

  /** Makes every creation, rename and deletion of a file durable. Thread-safe. */
  void syncEntries() throws IOException {
    fileSystem.syncDirectory(segmentDirectory);
  }

  /** Runs before each fsync of the log. Ratis renames a segment before it opens the next one. */
  void syncEntriesIfSegmentIsNew() throws IOException {
    Path segment = syncedOpenSegment;
    if (segment == null || !fileSystem.exists(segment)) {
      syncEntries();
      syncedOpenSegment =
          fileSystem.listNames(segmentDirectory).stream()
              .filter(name -> name.startsWith("log_inprogress_"))
              .map(segmentDirectory::resolve)
              .findAny()
              .orElse(null);
    }
  }
}
