package org.wuhollow.peer.recovery;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.file.NoSuchFileException;
import java.nio.file.Path;
import java.util.List;
import java.util.Locale;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.commit.BlockLinks;
import org.wuhollow.peer.concurrent.Throttle;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SnapshotManifest;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LocalFileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.LogReader;
import org.wuhollow.storage.SegmentWriter;
import org.wuhollow.storage.SegmentedLog;

/** The block log of a backup or a restored peer, verified as one chain from the genesis. */
final class BackupLog implements AutoCloseable {
  private static final FileSystem FILE_SYSTEM = LocalFileSystem.INSTANCE;
  private static final int SYNC_INTERVAL_BYTES = 1 << 20;
  private static final int HEIGHT_DIGITS = 20;

  /** The peer can archive a segment between a listing and the read. */
  private static final int MAX_ATTEMPTS = 10;

  private final Path directory;
  private final SegmentedLog log;
  private long lastHeight;
  private Hash lastHash;

  private BackupLog(Path directory, Hash networkId) throws IOException {
    this.directory = directory;
    log = openLog(directory);
    lastHash = networkId;
  }

  /** Opens or creates the log, and reads all of it. It must reach {@code minHeight}. */
  static BackupLog openVerified(Path directory, Hash networkId, long minHeight) throws IOException {
    var opened = new BackupLog(directory, networkId);
    try {
      opened.verifyBlocks(minHeight);
      opened.repairFileHeaders();
      return opened;
    } catch (IOException | RuntimeException e) {
      opened.close();
      throw e;
    }
  }

  /**
   * Adds the peer's blocks below the first one in {@code directory}. Releases up to 0.2.0 omitted
   * those that were offline. The latest segment comes first, so that an interruption leaves no gap.
   */
  static void prependBlocks(Path directory, Path sourceData, Throttle throttle)
      throws IOException, InterruptedException {
    try (SegmentedLog log = openLog(directory)) {
      if (log.getFirstIndex() > 1 && log.getFirstIndex() == log.getNextIndex()) {
        log.reset(1);
      }
      while (log.getFirstIndex() > 1) {
        prependSegment(log, sourceData, throttle);
      }
    } catch (DamagedFileException e) {
      throw new IOException("the backup's first block is damaged: " + e.getMessage(), e);
    }
  }

  /** Applies the updates in the blocks of {@code directory}, up to the first unreadable block. */
  static NetworkConfiguration readConfiguration(Path directory, NetworkConfiguration genesis)
      throws IOException {
    NetworkConfiguration configuration = genesis;
    try (var reader = new LogReader(FILE_SYSTEM, directory, 1)) {
      for (byte[] payload = reader.readNext(); payload != null; payload = reader.readNext()) {
        Block block = StoredBlock.parseFrom(payload).getBlock();
        if (BlockHeader.decode(block.getSignedHeader().getHeader()).kind()
            == BlockHeader.Kind.CONFIGURATION) {
          configuration = configuration.applyUpdate(block.getPayloads(0));
        }
      }
    }
    return configuration;
  }

  /** Appends the peer's blocks through {@code peerHeight}. */
  void appendBlocks(Path sourceData, long peerHeight, Throttle throttle)
      throws IOException, InterruptedException {
    // A peer that has nothing new must still be on this chain.
    long height = Math.clamp(peerHeight, 1, lastHeight + 1);
    for (int failureCount = 0; height <= peerHeight; ) {
      Map.Entry<Long, Path> segment = listSegments(sourceData).floorEntry(height);
      if (segment == null || failureCount == MAX_ATTEMPTS) {
        throw describeMissingBlock(height, sourceData);
      }
      long nextHeight = appendFromSegment(segment, height, peerHeight, throttle);
      failureCount = nextHeight == height ? failureCount + 1 : 0;
      height = nextHeight;
    }
  }

  long getLastHeight() {
    return lastHeight;
  }

  boolean containsSnapshot(SnapshotManifest manifest) {
    return manifest.getHeight() <= lastHeight
        && readCommitHash(manifest.getHeight()).equals(manifest.getCommitHash());
  }

  @Override
  public void close() {
    log.close();
  }

  private static SegmentedLog openLog(Path directory) throws IOException {
    try {
      return SegmentedLog.open(FILE_SYSTEM, directory, LogOptions.startingAt(1));
    } catch (DamagedFileException e) {
      throw new IOException("the backup's last segment is damaged: " + e.getMessage(), e);
    }
  }

  private static IOException describeMissingBlock(long height, Path sourceData) {
    return new IOException(
        String.format(
            Locale.ROOT,
            "block %d in %s is damaged or offline; bring it online, or back up another peer",
            height,
            sourceData));
  }

  /** The segment appears only if its blocks link to each other and to the log's first one. */
  private static void prependSegment(SegmentedLog log, Path sourceData, Throttle throttle)
      throws IOException, InterruptedException {
    long endHeight = log.getFirstIndex();
    Map.Entry<Long, Path> segment = listSegments(sourceData).lowerEntry(endHeight);
    if (segment == null) {
      throw describeMissingBlock(endHeight - 1, sourceData);
    }
    try (var reader = new LogReader(FILE_SYSTEM, segment.getValue(), segment.getKey());
        SegmentWriter writer = log.writeSealedSegment(segment.getKey())) {
      StoredBlock previous = null;
      for (long height = segment.getKey(); height <= endHeight; height++) {
        long startNanos = System.nanoTime();
        byte[] payload = height < endHeight ? reader.readNext() : log.read(endHeight);
        if (payload == null) {
          throw describeMissingBlock(height, sourceData);
        }
        StoredBlock block = StoredBlock.parseFrom(payload);
        if (previous != null) {
          BlockLinks.requireLink(height - 1, previous, block);
        }
        if (height < endHeight) {
          writer.append(payload);
        }
        previous = block;
        throttle.pauseAfter(startNanos, payload.length);
      }
      writer.finish();
    }
  }

  private void verifyBlocks(long minHeight) throws IOException {
    try (var reader = new LogReader(FILE_SYSTEM, directory, 1)) {
      while (lastHeight < Math.max(minHeight, log.getNextIndex() - 1)) {
        byte[] payload = reader.readNext();
        if (payload == null) {
          throw new IOException(
              "block "
                  + (lastHeight + 1)
                  + " of the backup is missing or damaged; back up to a new directory, or restore another backup");
        }
        extendChain(StoredBlock.parseFrom(payload));
      }
    }
  }

  /** Rewrites each sealed segment whose file header is damaged. Its blocks must be verified. */
  private void repairFileHeaders() throws IOException {
    List<Long> segments = log.listSegmentFirstIndexes();
    for (int i = 0; i < segments.size() - 1; i++) {
      long firstHeight = segments.get(i);
      if (log.hasIntactFileHeader(firstHeight)) {
        continue;
      }
      try (var reader = new LogReader(FILE_SYSTEM, directory, firstHeight);
          SegmentWriter writer = log.writeSealedSegment(firstHeight)) {
        for (long height = firstHeight; height < segments.get(i + 1); height++) {
          byte[] payload = reader.readNext();
          if (payload == null) {
            throw describeMissingBlock(height, directory);
          }
          writer.append(payload);
        }
        writer.finish();
      }
    }
  }

  private void extendChain(StoredBlock block) throws IOException {
    requireSameChain(BlockLinks.getPreviousHash(block).equals(lastHash), lastHeight + 1);
    lastHash = BlockLinks.computeHash(block);
    lastHeight++;
  }

  private void requireSameChain(boolean isSameChain, long height) throws IOException {
    if (!isSameChain) {
      throw new IOException(
          String.format(
              Locale.ROOT,
              "block %d is not on the chain in %s; audit the backup and the peer",
              height,
              directory));
    }
  }

  private ByteString readCommitHash(long height) {
    return log.read(height, StoredBlock::parseFrom).getCommitHash();
  }

  /**
   * Continues into the directory's later segments, and returns the first height that it did not
   * read.
   */
  private long appendFromSegment(
      Map.Entry<Long, Path> segment, long firstHeight, long peerHeight, Throttle throttle)
      throws IOException, InterruptedException {
    long height = segment.getKey();
    try (var reader = new LogReader(FILE_SYSTEM, segment.getValue(), height)) {
      for (long unsyncedBytes = 0; height <= peerHeight; height++) {
        long startNanos = System.nanoTime();
        byte[] payload = reader.readNext();
        if (payload == null) {
          break;
        }
        if (height > lastHeight) {
          extendChain(StoredBlock.parseFrom(payload));
          log.append(payload);
          unsyncedBytes += payload.length;
        } else if (height == firstHeight) {
          requireSameChain(
              StoredBlock.parseFrom(payload).getCommitHash().equals(readCommitHash(height)),
              height);
        }
        if (unsyncedBytes >= SYNC_INTERVAL_BYTES) {
          log.sync();
          unsyncedBytes = 0;
        }
        throttle.pauseAfter(startNanos, payload.length);
      }
    } catch (NoSuchFileException archived) {
      // The caller lists the segments again.
    }
    log.sync();
    return Math.max(height, firstHeight);
  }

  /** Returns each segment's directory by its first height. */
  private static NavigableMap<Long, Path> listSegments(Path data) throws IOException {
    NavigableMap<Long, Path> segments = new TreeMap<>();
    // In this order, a segment that moves to the archive meanwhile is not missed.
    for (Path directory : List.of(data.resolve("blocks"), data.resolve("archive"))) {
      for (String name : BackupFiles.listNames(directory, ".log")) {
        if (name.matches("0[0-9]{19}\\.log")) {
          segments.putIfAbsent(Long.parseLong(name, 0, HEIGHT_DIGITS, 10), directory);
        }
      }
    }
    return segments;
  }
}
