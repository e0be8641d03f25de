package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.Path;
import java.util.List;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.BlockLinks;
import org.wuhollow.peer.commit.BlockLog;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentDirectory;

/**
 * The block log of a backup or a restored peer, verified as one chain from the genesis. It has a
 * manifest, and is repaired, like that of a running peer.
 */
final class BackupLog implements AutoCloseable {
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;

  private final Path dataDirectory;
  private final BlockSupplier source;
  private final BlockLog log;
  private NetworkConfiguration configuration;
  private long lastHeight;
  private Hash lastHash;
  private long unsyncedBytes;

  /** Opens or creates the log. {@code source} supplies new, missing and damaged blocks. */
  BackupLog(Path dataDirectory, NetworkConfiguration genesis, BlockSupplier source)
      throws IOException {
    this.dataDirectory = dataDirectory;
    this.source = source;
    configuration = genesis;
    lastHash = genesis.getNetworkId();
    // The backup's marker states the format, so any other version in a file header is damage.
    var files = new SegmentDirectory(LocalFileSystem.INSTANCE, dataDirectory.resolve("blocks"));
    for (long segment : files.listFirstIndexes()) {
      files.repairFileHeader(segment);
    }
    try {
      log = new BlockLog(LocalFileSystem.INSTANCE, dataDirectory, null, LogOptions.startingAt(1));
    } catch (DamagedFileException e) {
      throw new IOException(
          e.getMessage() + "; back up to a new directory, or restore another backup", e);
    }
  }

  /**
   * Reads the whole log, which must reach {@code minHeight}, and deletes the index runs above it.
   */
  void verifyBlocks(long minHeight) throws IOException, InterruptedException {
    if (minHeight > 0 && log.getLastHeight() == 0) {
      throw new IOException(
          dataDirectory
              + " is damaged or lacks its disk, since it holds no blocks; attach the disk, or use another backup directory");
    }
    if (log.findBlock(Math.max(minHeight, log.getLastHeight())).isEmpty()) {
      // No later block proves that the source's blocks are those that the runs describe.
      IndexBackup.deleteRunsAbove(dataDirectory, 0);
    }
    var repairer = new LogRepairer(log, source);
    while (log.getFirstHeight() > 1) {
      repairer.backfillSegment(_ -> {});
    }
    var reader =
        new LogFileSupplier(dataDirectory, List.of("blocks"), new Throttle(1, Long.MAX_VALUE));
    for (long repairedHeight = 0; lastHeight < log.getLastHeight(); ) {
      try {
        reader.fetchBlocks(lastHeight + 1, log.getLastHeight(), this::extendChain);
      } catch (SourcesUnavailableException e) {
        if (repairedHeight == lastHeight + 1) {
          throw new IOException(
              "block %s in %s stays damaged; use another disk"
                  .formatted(repairedHeight, dataDirectory),
              e);
        }
        repairedHeight = lastHeight + 1;
        repairer.repairBlock(repairedHeight);
      }
    }
    source.fetchBlocks(lastHeight + 1, minHeight, this::appendBlock);
    IndexBackup.deleteRunsAbove(dataDirectory, lastHeight);
  }

  /** Appends the source's blocks through {@code sourceHeight}. */
  void appendBlocks(long sourceHeight) throws IOException, InterruptedException {
    // A source that has nothing new must still be on this chain.
    if (sourceHeight > 0 && sourceHeight <= lastHeight) {
      source.fetchBlocks(
          sourceHeight,
          sourceHeight,
          block ->
              requireSameChain(hasCommitHash(sourceHeight, block.getCommitHash()), sourceHeight));
    }
    source.fetchBlocks(lastHeight + 1, sourceHeight, this::appendBlock);
    log.sync();
  }

  /**
   * Records every block in the manifest. Any later damage is then in a segment that can be
   * repaired.
   */
  void sealBlocks() throws IOException {
    log.getSegmentStore().sealAllBlocks();
    log.getSegmentStore().saveManifest();
  }

  /** Returns the configuration after the last block. */
  NetworkConfiguration getConfiguration() {
    return configuration;
  }

  boolean hasCommitHash(long height, ByteString commitHash) {
    return log.findBlock(height)
        .filter(block -> block.getCommitHash().equals(commitHash))
        .isPresent();
  }

  @Override
  public void close() {
    log.close();
  }

  private void appendBlock(StoredBlock block) throws IOException {
    extendChain(block);
    log.appendBlock(lastHeight, block);
    unsyncedBytes += block.getSerializedSize();
    if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
      log.sync();
      unsyncedBytes = 0;
    }
  }

  private void extendChain(StoredBlock stored) throws IOException {
    BlockHeader header = BlockHeader.decode(stored.getBlock().getSignedHeader().getHeader());
    requireSameChain(header.previousHash().equals(lastHash), lastHeight + 1);
    if (header.kind() == BlockHeader.Kind.CONFIGURATION) {
      configuration = configuration.applyUpdate(stored.getBlock().getPayloads(0));
    }
    lastHash = BlockLinks.computeHash(stored);
    lastHeight++;
  }

  private void requireSameChain(boolean isSameChain, long height) throws IOException {
    if (!isSameChain) {
      throw new IOException(
          "block %s is not on the chain in %s; audit the backup and the peer"
              .formatted(height, dataDirectory));
    }
  }
}
