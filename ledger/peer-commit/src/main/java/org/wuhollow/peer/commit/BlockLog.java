package org.wuhollow.peer.commit;

import com.google.protobuf.CodedInputStream;
import com.google.protobuf.InvalidProtocolBufferException;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeSet;
import java.util.concurrent.ExecutorService;
import java.util.function.LongConsumer;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.protocol.StoredBlock;
import org.wuhollow.storage.ArchiveOverlaps;
import org.wuhollow.storage.AtomicFile;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.DamagedLogException;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentWriter;
import org.wuhollow.storage.SegmentedLog;

/**
 * The blocks with their flags: the ledger itself, and the write-ahead log of everything else. It
 * holds every block from {@link #getFirstHeight} on. After a snapshot, older segments can remain
 * below a gap, until the backfill reaches them. One thread appends, one other thread changes sealed
 * segments, and any thread reads.
 */
public final class BlockLog implements AutoCloseable {
  /** The heights of a segment, both inclusive. */
  public record HeightRange(long firstHeight, long lastHeight) {}

  /** Subscribers that lag read these segments. The state has better use for the others' memory. */
  private static final int CACHED_SEGMENT_COUNT = 4;

  private final ExecutorService evictionExecutor = Threads.createPool("block-log-evict", 1);

  private final SegmentedLog log;
  private final long segmentBytes;

  /** Holds the first height and {@link #backfillTargetHeight} while a backfill is unfinished. */
  private final AtomicFile backfillFile;

  /** The segments up to this one are known to be archived. */
  private long archivedSegmentHeight;

  /** The first height before the gap. Older blocks were offline, and stay so. */
  private long backfillTargetHeight = 1;

  private volatile long firstHeight;
  private volatile boolean isBackfillPending;
  private volatile LongConsumer damageListener = _ -> {};

  public BlockLog(LedgerEnvironment environment) {
    segmentBytes = environment.settings().segmentBytes();
    LogOptions options = LogOptions.startingAt(1).withSegmentBytes(segmentBytes);
    // A network's only peer may hold the only copy of a block, and so never drops a damaged one.
    boolean canRefetchBlocks = environment.genesisConfiguration().getPeers().size() > 1;
    try {
      new ArchiveOverlaps(
              environment.fileSystem(),
              environment.getBlockDirectory(),
              environment.getArchiveDirectory(),
              BlockLog::haveSameCommitHash)
          .removeOverlaps();
    } catch (IOException e) {
      throw new UncheckedIOException("Cannot open the block log: " + e, e);
    }
    log =
        SegmentedLog.openWithArchive(
            environment.fileSystem(),
            environment.getBlockDirectory(),
            environment.getArchiveDirectory(),
            canRefetchBlocks ? options.withDamagedTailTruncation() : options);
    backfillFile =
        new AtomicFile(environment.fileSystem(), environment.dataDirectory().resolve("backfill"));
    firstHeight = Math.clamp(readBackfillHeight(), log.getFirstIndex(), log.getNextIndex());
  }

  public long getFirstHeight() {
    return firstHeight;
  }

  public long getLastHeight() {
    return log.getNextIndex() - 1;
  }

  public long getSegmentBytes() {
    return segmentBytes;
  }

  public boolean isBackfillPending() {
    return isBackfillPending;
  }

  /** {@code listener} gets the height of each block that a read finds damaged. */
  public void setDamageListener(LongConsumer listener) {
    damageListener = listener;
  }

  /**
   * Throws {@link DamagedLogException} if the block is damaged, unreadable or below the first
   * height.
   */
  public StoredBlock readBlock(long height) {
    try {
      return readRecord(height);
    } catch (DamagedLogException e) {
      if (height >= firstHeight) {
        damageListener.accept(height);
      }
      throw e;
    }
  }

  /** Returns nothing unless the log holds an intact block at {@code height}. Reports no damage. */
  public Optional<StoredBlock> findBlock(long height) {
    try {
      return height > getLastHeight() ? Optional.empty() : Optional.of(readRecord(height));
    } catch (DamagedLogException e) {
      return Optional.empty();
    }
  }

  /** An archive can outlive its log, and so belong to a chain that the members have discarded. */
  void requireLinkedArchive() throws IOException {
    long height = getArchiveEndHeight();
    Optional<StoredBlock> archived = findBlock(height);
    Optional<StoredBlock> next = archived.flatMap(_ -> findBlock(height + 1));
    if (archived.isPresent() && next.isPresent()) {
      BlockLinks.requireLink(height, archived.get(), next.get());
    }
  }

  /** Returns the height at which the latest archived segment must end, or 0 if there is none. */
  public long getArchiveEndHeight() {
    List<Long> segments = log.listSegmentFirstIndexes();
    for (int i = segments.size() - 1; i > 0; i--) {
      if (log.isArchived(segments.get(i - 1))) {
        return segments.get(i) - 1;
      }
    }
    return 0;
  }

  /** Returns the first height of the latest sealed segment whose file has disappeared. */
  public Optional<Long> findLastAbsentSegment() throws IOException {
    return log.findLastAbsentSegment();
  }

  public List<Long> listSealedSegmentHeights() {
    List<Long> segments = log.listSegmentFirstIndexes();
    return segments.subList(0, segments.size() - 1);
  }

  /** No read of a block checks the file header. Returns false for an absent or unreadable file. */
  public boolean hasDamagedFileHeader(long segmentHeight) {
    try {
      return !log.hasIntactFileHeader(segmentHeight) && log.hasSegmentFile(segmentHeight);
    } catch (IOException reportedByTheReadOfABlock) {
      return false;
    }
  }

  /** Returns whether a segment file has appeared among the blocks that this log serves. */
  public boolean hasUnknownSegment() {
    try {
      return log.hasUnknownSegmentFrom(firstHeight);
    } catch (IOException unreadableArchive) {
      return false;
    }
  }

  /** Estimates the bytes of the blocks above {@code height}, those below the first height too. */
  public long estimateBytesAbove(long height) {
    List<Long> segments = log.listSegmentFirstIndexes();
    long startHeight = Math.max(height + 1, firstHeight);
    long heldBytes = segments.stream().filter(first -> first > startHeight).count() * segmentBytes;
    double heldFraction =
        (double) Math.max(1, getLastHeight() - startHeight + 1)
            / Math.max(1, getLastHeight() - height);
    return (long) (heldBytes / heldFraction);
  }

  /** Seals the segment that holds {@code height}, if it is the last one, and returns its range. */
  public HeightRange sealSegmentOf(long height) {
    log.sealThrough(height);
    var segments = new TreeSet<>(log.listSegmentFirstIndexes());
    return new HeightRange(
        Objects.requireNonNull(segments.floor(height)),
        Objects.requireNonNull(segments.higher(height)) - 1);
  }

  /** Starts a segment that replaces a sealed one, or that ends just below the first height. */
  public SegmentWriter writeSegment(long segmentHeight) throws IOException {
    // The new file can be outside the archive.
    archivedSegmentHeight = Math.min(archivedSegmentHeight, segmentHeight - 1);
    return log.writeSealedSegment(segmentHeight);
  }

  /** Returns whether this segment or an earlier one has its file. */
  public boolean hasSegmentFileThrough(long segmentHeight) {
    try {
      log.refreshSegmentsBelow(firstHeight);
    } catch (IOException unreadableArchive) {
      // Only the known segments count.
    }
    return log.listSegmentFirstIndexes().stream()
        .anyMatch(first -> first <= segmentHeight && log.hasSegmentFile(first));
  }

  /** Returns the intact blocks of the nearest segment below the first height. They can be none. */
  public Optional<HeightRange> findDetachedSegment() throws IOException {
    log.refreshSegmentsBelow(firstHeight);
    Long segment = new TreeSet<>(log.listSegmentFirstIndexes()).lower(firstHeight);
    return segment == null
        ? Optional.empty()
        : Optional.of(new HeightRange(segment, log.findSegmentEndIndex(segment, firstHeight) - 1));
  }

  /**
   * Lowers the first height to a detached segment that ends just below it, if its chain is this
   * one.
   */
  public void attachSegment(HeightRange segment) throws IOException {
    BlockLinks.requireLink(
        segment.lastHeight(),
        log.read(segment.lastHeight(), BlockLog::decodeBlock),
        readBlock(firstHeight));
    log.trimSealedSegment(segment.firstHeight(), firstHeight);
    lowerFirstHeight(segment.firstHeight());
  }

  /** Records durably that the backfill must reach {@code targetHeight}, unless one is pending. */
  public void startBackfill(long targetHeight) {
    if (!isBackfillPending) {
      backfillTargetHeight = targetHeight;
      isBackfillPending = true;
    }
    lowerFirstHeight(firstHeight);
  }

  /** Records that the sealed segments hold every block from {@code height} on. */
  public void lowerFirstHeight(long height) {
    if (isBackfillPending && height > backfillTargetHeight) {
      backfillFile.write(
          new ByteWriter().writeUvarint(height).writeUvarint(backfillTargetHeight).toByteArray());
    } else {
      backfillFile.delete();
      isBackfillPending = false;
    }
    archivedSegmentHeight = 0;
    firstHeight = height;
  }

  /** Stops serving the blocks below {@code height}, whose archived segments were taken offline. */
  public void raiseFirstHeight(long height) {
    firstHeight = Math.max(firstHeight, height);
  }

  /**
   * Archives the oldest segment that is not archived, unless it is one of the {@code
   * retainedSegmentCount} latest sealed ones. Returns whether it did.
   */
  public boolean archiveOldestSegment(int retainedSegmentCount) throws IOException {
    List<Long> segments = log.listSegmentFirstIndexes();
    int endIndex = segments.size() - 1 - retainedSegmentCount;
    for (int i = 0; i < endIndex; i++) {
      long segment = segments.get(i);
      if (segment > archivedSegmentHeight) {
        boolean isMoved = log.moveToArchive(segment);
        archivedSegmentHeight = segment;
        if (isMoved) {
          return true;
        }
      }
    }
    return false;
  }

  /**
   * Ends the log before the segment that holds {@code height}, so that the peer validates the later
   * blocks again. Their files stay until {@link #deleteDisplacedBlocks}. Returns false, and changes
   * nothing, if that segment or a later one is archived.
   */
  public boolean displaceBlocksFrom(long height) {
    if (sealSegmentOf(height).firstHeight() <= getArchiveEndHeight()) {
      return false;
    }
    log.displaceSegmentsFrom(height);
    return true;
  }

  public void deleteDisplacedBlocks() throws IOException {
    log.deleteDisplacedSegments();
  }

  /** Continues at {@code nextHeight}, above a gap. */
  void skipTo(long nextHeight) {
    if (!isBackfillPending) {
      backfillTargetHeight = firstHeight;
      isBackfillPending = true;
    }
    // The file goes first: it is clamped to the log's end, so a crash between the two is harmless.
    lowerFirstHeight(nextHeight);
    log.skipTo(nextHeight);
  }

  void appendBlock(long height, StoredBlock block) {
    if (height != log.getNextIndex()) {
      throw new IllegalStateException("height is " + height + ", not " + log.getNextIndex());
    }
    long segmentFirstHeight = log.getActiveSegmentFirstIndex();
    log.append(block.toByteArray());
    if (log.getActiveSegmentFirstIndex() != segmentFirstHeight) {
      evictionExecutor.execute(this::evictOldSegment);
    }
  }

  DamagedLogException describeMalformedBlock(long height, MalformedDataException cause) {
    return log.describeMalformedRecord(height, cause);
  }

  void sync() {
    log.sync();
  }

  @Override
  public void close() {
    evictionExecutor.close();
    log.close();
  }

  private StoredBlock readRecord(long height) {
    try {
      if (height >= firstHeight) {
        return log.read(height, BlockLog::decodeBlock);
      }
    } catch (UncheckedIOException e) {
      throw log.describeUnreadableRecord(height, e);
    } catch (IndexOutOfBoundsException e) {
      // Its segment can have gone offline meanwhile.
      if (height >= firstHeight) {
        throw e;
      }
    }
    throw log.describeDamage(height);
  }

  /** Two peers' copies of a block can have different signatures. */
  private static boolean haveSameCommitHash(byte[] payload, byte[] otherPayload) {
    try {
      return decodeBlock(payload).getCommitHash().equals(decodeBlock(otherPayload).getCommitHash());
    } catch (InvalidProtocolBufferException | MalformedDataException e) {
      return false;
    }
  }

  private static StoredBlock decodeBlock(byte[] payload) throws InvalidProtocolBufferException {
    CodedInputStream input = UnsafeByteOperations.unsafeWrap(payload).newCodedInput();
    input.enableAliasing(true);
    StoredBlock block = StoredBlock.parser().parseFrom(input);
    if (block.getCommitHash().size() != Hash.BYTES) {
      throw new MalformedDataException(
          "commit_hash has " + block.getCommitHash().size() + " bytes");
    }
    return block;
  }

  private void evictOldSegment() {
    List<Long> firstHeights = log.listSegmentFirstIndexes();
    if (firstHeights.size() > CACHED_SEGMENT_COUNT) {
      log.evictSegmentFromCache(firstHeights.get(firstHeights.size() - CACHED_SEGMENT_COUNT - 1));
    }
  }

  private long decodeBackfillFile(byte[] payload) {
    var reader = new ByteReader(payload);
    long height = reader.readUvarint();
    // Releases up to 0.2.0 store no target.
    backfillTargetHeight = reader.getRemaining() > 0 ? Math.max(1, reader.readUvarint()) : 1;
    return height;
  }

  private long readBackfillHeight() {
    try {
      Optional<Long> height = backfillFile.read(this::decodeBackfillFile);
      isBackfillPending = height.isPresent();
      return Math.min(height.orElse(1L), log.listSegmentFirstIndexes().getLast());
    } catch (DamagedFileException e) {
      // The backfill finds the complete segments again, from the last one down.
      isBackfillPending = true;
      return log.listSegmentFirstIndexes().getLast();
    }
  }
}
