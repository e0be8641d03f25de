package org.wuhollow.peer.commit;

import com.google.protobuf.CodedOutputStream;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.ExecutorService;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.DamagePolicy;
import org.wuhollow.storage.DamagedLogException;
import org.wuhollow.storage.FileSystem;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/**
 * The blocks with their flags: the ledger itself, and the write-ahead log of everything else. It
 * serves the blocks from {@link #getFirstHeight} on. One thread appends, one other thread uses
 * {@link #getSegmentStore}, and any thread reads. An append never waits for the archive.
 */
public final class BlockLog implements AutoCloseable {
  /** Subscribers that lag read these segments. The state has better use for the others' memory. */
  private static final int CACHED_SEGMENT_COUNT = 4;

  /** A larger block is encoded in the heap. */
  private static final int MAX_APPEND_BUFFER_BYTES = 4 << 20;

  private final ExecutorService evictionExecutor = Threads.createPool("block-log-evict", 1);
  private final Path blockDirectory;
  private final long segmentBytes;
  private final SegmentedLog tail;
  private final SegmentFiles files;
  private final SegmentStore store;

  /** Reused by the appending thread. The JDK would copy a heap buffer to a direct one. */
  private ByteBuffer appendBuffer = ByteBuffer.allocate(0);

  public BlockLog(LedgerEnvironment environment) throws IOException {
    this(
        environment.fileSystem(),
        environment.dataDirectory(),
        environment.getArchiveDirectory(),
        new LogOptions(
            1,
            environment.settings().segmentBytes(),
            // A network's only peer may hold the only copy of a block, and so never drops one.
            environment.genesisConfiguration().getPeers().size() > 1
                ? DamagePolicy.TRUNCATE
                : DamagePolicy.FAIL));
  }

  /** Opens the log in {@code dataDirectory}. A backup has no {@code archiveDirectory}. */
  public BlockLog(
      FileSystem fileSystem,
      Path dataDirectory,
      @Nullable Path archiveDirectory,
      LogOptions options)
      throws IOException {
    blockDirectory = dataDirectory.resolve("blocks");
    segmentBytes = options.segmentBytes();
    tail = SegmentedLog.open(fileSystem, blockDirectory, options);
    files = new SegmentFiles(fileSystem, blockDirectory, archiveDirectory, tail);
    try {
      store = new SegmentStore(tail, files, new ManifestFile(fileSystem, dataDirectory));
    } catch (IOException | RuntimeException e) {
      tail.close();
      if (e instanceof ChainMismatchException && archiveDirectory != null) {
        throw new IOException(
            archiveDirectory + " holds another chain than the block log; detach it", e);
      }
      throw e;
    }
  }

  public SegmentStore getSegmentStore() {
    return store;
  }

  public long getFirstHeight() {
    return store.getManifest().firstHeight();
  }

  public long getLastHeight() {
    return tail.getNextIndex() - 1;
  }

  public long getSegmentBytes() {
    return segmentBytes;
  }

  /**
   * Throws {@link DamagedLogException} if the block is damaged, unreadable or below the first
   * height. Damage is reported for repair.
   */
  public StoredBlock readBlock(long height) {
    try {
      return readServedBlock(height);
    } catch (DamagedLogException e) {
      if (height >= getFirstHeight()) {
        store.reportDamage(height);
      }
      throw e;
    }
  }

  /** Like {@link #findBlock}, but reports damage for repair. */
  public Optional<StoredBlock> checkBlock(long height) {
    try {
      return Optional.of(readBlock(height));
    } catch (DamagedLogException reported) {
      return Optional.empty();
    }
  }

  /** Returns nothing unless the log holds an intact block at {@code height}. Reports no damage. */
  public Optional<StoredBlock> findBlock(long height) {
    try {
      return height > getLastHeight() ? Optional.empty() : Optional.of(readServedBlock(height));
    } catch (DamagedLogException e) {
      return Optional.empty();
    }
  }

  /**
   * Estimates the bytes of the blocks above {@code height} in whole sealed segments, those below
   * the first height too.
   */
  public long estimateBytesAbove(long height) {
    BlockManifest manifest = store.getManifest();
    long startHeight = Math.max(height + 1, manifest.firstHeight());
    long tailHeight = Math.max(startHeight, manifest.getLastHeight() + 1);
    long heldBytes =
        manifest
                .streamSegments()
                .filter(segment -> segment.lastHeight() >= startHeight)
                .mapToLong(Segment::sizeBytes)
                .sum()
            + tail.listSegmentFirstIndexes().stream().filter(first -> first > tailHeight).count()
                * segmentBytes;
    double heldFraction =
        (double) Math.max(1, getLastHeight() - startHeight + 1)
            / Math.max(1, getLastHeight() - height);
    return (long) (heldBytes / heldFraction);
  }

  public void appendBlock(long height, StoredBlock block) {
    if (height != tail.getNextIndex()) {
      throw new IllegalStateException("height is " + height + ", not " + tail.getNextIndex());
    }
    long segmentFirstHeight = tail.getActiveSegmentFirstIndex();
    tail.append(encodeBlock(block));
    if (tail.getActiveSegmentFirstIndex() != segmentFirstHeight) {
      evictionExecutor.execute(this::evictOldSegment);
    }
  }

  public void sync() {
    tail.sync();
  }

  DamagedLogException describeMalformedBlock(long height, MalformedDataException cause) {
    return tail.describeMalformedRecord(height, cause);
  }

  @Override
  public void close() {
    evictionExecutor.close();
    tail.close();
  }

  private ByteBuffer encodeBlock(StoredBlock block) {
    int length = block.getSerializedSize();
    if (length > MAX_APPEND_BUFFER_BYTES) {
      return ByteBuffer.wrap(block.toByteArray());
    }
    if (length > appendBuffer.capacity()) {
      appendBuffer = ByteBuffer.allocateDirect(Math.min(2 * length, MAX_APPEND_BUFFER_BYTES));
    }
    CodedOutputStream output = CodedOutputStream.newInstance(appendBuffer.clear());
    try {
      block.writeTo(output);
      output.flush();
    } catch (IOException e) {
      throw new IllegalStateException("a block exceeds its serialized size of " + length, e);
    }
    return appendBuffer.flip();
  }

  private StoredBlock readServedBlock(long height) {
    while (true) {
      BlockManifest manifest = store.getManifest();
      if (height < manifest.firstHeight()) {
        throw new DamagedLogException(blockDirectory, height);
      }
      try {
        return files.readBlock(manifest, height);
      } catch (DamagedLogException e) {
        // The segment can have moved to the archive meanwhile.
        if (store.getManifest().findSegment(height).equals(manifest.findSegment(height))) {
          throw e;
        }
      }
    }
  }

  private void evictOldSegment() {
    List<Long> firstHeights = tail.listSegmentFirstIndexes();
    if (firstHeights.size() > CACHED_SEGMENT_COUNT) {
      tail.evictSegmentFromCache(firstHeights.get(firstHeights.size() - CACHED_SEGMENT_COUNT - 1));
    }
  }
}
