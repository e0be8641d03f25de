package org.wuhollow.orderer.store;

import com.google.protobuf.ByteString;
import java.io.UncheckedIOException;
import java.util.ArrayDeque;
import java.util.Deque;
import java.util.List;
import java.util.NavigableSet;
import java.util.TreeSet;
import java.util.concurrent.ConcurrentNavigableMap;
import java.util.concurrent.ConcurrentSkipListMap;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.ConfigurationException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.orderer.chain.ChainTip;
import org.wuhollow.orderer.chain.LaneCursors;
import org.wuhollow.orderer.consensus.Scheduler;
import org.wuhollow.orderer.runtime.CoalescingTimer;
import org.wuhollow.orderer.runtime.OrdererEnvironment;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.SignedHeader;
import org.wuhollow.protocol.replication.HeaderRecord;
import org.wuhollow.storage.DamagedFileException;
import org.wuhollow.storage.LogOptions;
import org.wuhollow.storage.SegmentedLog;

/**
 * The final blocks. A block is served from memory at once and made durable shortly afterwards,
 * because its decision and its batches are already durable on a quorum.
 *
 * <p>Only the methods of {@link BlockSource} may be called off the event loop.
 */
public final class BlockStore implements BlockSource, AutoCloseable {
  private static final Logger LOG = LoggerFactory.getLogger(BlockStore.class);
  private static final long FLUSH_DELAY_MS = 100;
  private static final int HEADER_SEGMENT_DIVISOR = 16;
  private static final long MAX_REBUILT_BYTES = Runtime.getRuntime().maxMemory() / 3;

  /** Notifications, all on the event loop. */
  public interface Listener {
    void onDurable(ChainTip tip);

    void onDamaged(long height);
  }

  private record Head(ChainTip tip, @Nullable SignedHeader header) {}

  private record UnwrittenRecord(long height, HeaderRecord record) {}

  private final OrdererEnvironment environment;
  private final Listener listener;
  private final PayloadStore payloads;
  private final ConfigurationChain configurations;
  private final SegmentedLog headerLog;
  private final CoalescingTimer flushTimer;
  private final ConcurrentNavigableMap<Long, Block> cache = new ConcurrentSkipListMap<>();
  private final RepairedBlocks repairedBlocks;
  private final FirstHeightFile firstHeightFile;
  private final HeaderScrubber scrubber;

  /** A record is written only after the payloads that it points to are durable. */
  private final Deque<UnwrittenRecord> unwrittenRecords = new ArrayDeque<>();

  private long cachedBytes;
  private boolean isFlushing;
  private boolean isWritingFirstHeight;
  private volatile Head head;
  private volatile long firstHeight = 1;

  /** Opens the logs and repairs whatever a crash or damage left inconsistent. */
  public BlockStore(OrdererEnvironment environment, Listener listener) {
    this.environment = environment;
    this.listener = listener;
    flushTimer = new CoalescingTimer(environment.scheduler(), this::startFlush);
    head = new Head(ChainTip.ofGenesis(environment.genesisConfiguration()), null);
    repairedBlocks = new RepairedBlocks(environment);
    firstHeightFile = new FirstHeightFile(environment);
    payloads = new PayloadStore(environment);
    configurations = new ConfigurationChain(environment);
    headerLog =
        SegmentedLog.open(
            environment.fileSystem(),
            environment.dataDirectory().resolve("headers"),
            LogOptions.startingAt(1)
                .withSegmentBytes(
                    1 + environment.settings().segmentBytes() / HEADER_SEGMENT_DIVISOR)
                .withDamagedTailTruncation());
    scrubber =
        new HeaderScrubber(
            environment.scheduler(),
            headerLog,
            repairedBlocks,
            () -> firstHeight,
            listener::onDamaged,
            this::dropLostBlocks);
    try {
      recoverHead();
    } catch (MalformedDataException | ConfigurationException e) {
      throw headerLog.describeMalformedRecord(headerLog.getNextIndex() - 1, e);
    }
  }

  /** A read error at the head throws: it may be transient, and must not discard blocks. */
  private void recoverHead() {
    HeaderRecord record = truncateToLastIntactRecord();
    if (record != null) {
      head =
          new Head(
              ChainTip.ofHeader(record.getSignedHeader().getHeader()), record.getSignedHeader());
      if (getHeight() != headerLog.getNextIndex() - 1) {
        throw new MalformedDataException("its header has height " + getHeight());
      }
      recoverFirstHeight();
      recoverConfigurationBlock();
    }
    if (record != null && getTip().getEpoch() == configurations.getCurrent().getNumber()) {
      // Batches of final blocks whose headers were not durable yet can exceed a lane's budget.
      payloads.recoverLiveBatches(
          record.getMinPayloadIndex(), getTip().getCursors(), MAX_REBUILT_BYTES);
    } else {
      restartAtLastConfiguration();
    }
  }

  private @Nullable HeaderRecord truncateToLastIntactRecord() {
    long height = headerLog.getNextIndex() - 1;
    HeaderRecord record = null;
    for (; height >= headerLog.getFirstIndex(); height--) {
      record = HeaderScrubber.readIntactRecord(headerLog, height);
      if (record != null && record.getSyncedPayloadIndex() <= payloads.getLog().getNextIndex()) {
        break;
      }
    }
    if (height < headerLog.getFirstIndex()) {
      return null;
    }
    if (height + 1 == headerLog.getNextIndex()) {
      return record;
    }
    LOG.warn("The blocks above height {} are damaged and will be fetched again", height);
    headerLog.saveSuffixCopy(height + 1);
    headerLog.truncateSuffix(height + 1);
    return truncateToLastIntactRecord();
  }

  /** Completes a commit that a crash interrupted between the header and configuration logs. */
  private void recoverConfigurationBlock() {
    if (getTip().getEpoch() == configurations.getCurrent().getNumber() + 1) {
      Block block = readIntactBlock(getHeight());
      if (block != null && decodeHeader(block).kind() == BlockHeader.Kind.CONFIGURATION) {
        configurations.append(block);
      }
    }
  }

  private void restartAtLastConfiguration() {
    head = new Head(ChainTip.ofGenesis(environment.genesisConfiguration()), null);
    headerLog.saveSuffixCopy(1);
    firstHeightFile.delete();
    resetHeaderLog(1);
    Block block = configurations.findLastBlock();
    payloads.recoverLiveBatches(
        0,
        LaneCursors.createEmpty(configurations.getCurrent().getNumber()),
        /* unlimitedBytes= */ 0);
    if (block != null) {
      addBlock(block);
      flushNow();
    }
  }

  /**
   * Reports the blocks whose payloads were found damaged at the start, and later those whose
   * headers are.
   */
  public void reportDamagedBlocks() {
    scrubber.queueAllSegments();
    NavigableSet<Long> indexes = new TreeSet<>(payloads.getLog().listSkippedIndexes());
    for (long height = getHeight(); height >= firstHeight && !indexes.isEmpty(); height--) {
      HeaderRecord record = findRecord(height);
      if (record != null) {
        indexes.tailSet(record.getSyncedPayloadIndex()).clear();
        if (record.getPayloadIndexesList().stream().anyMatch(indexes::contains)) {
          var _ = readBlock(height);
        }
      }
    }
  }

  public PayloadStore getPayloads() {
    return payloads;
  }

  public ConfigurationChain getConfigurations() {
    return configurations;
  }

  @Override
  public @Nullable Block findUpdateBlockAfter(long number) {
    return configurations.getBlocksAfter(number).stream().findFirst().orElse(null);
  }

  public ChainTip getTip() {
    return head.tip();
  }

  /**
   * Makes a verified block the head. After a gap, the blocks below it are discarded. A
   * configuration block is durable on return.
   */
  public void append(Block block) {
    addBlock(block);
    if (getTip().getEpoch() > configurations.getCurrent().getNumber()) {
      flushNow();
      configurations.append(block);
    } else {
      flushTimer.scheduleWithin(FLUSH_DELAY_MS);
    }
  }

  private void addBlock(Block block) {
    ChainTip tip = ChainTip.ofHeader(block.getSignedHeader().getHeader());
    if (tip.height() != getHeight() + 1) {
      resetHeaderLog(tip.height());
    }
    HeaderRecord record =
        HeaderRecord.newBuilder()
            .setSignedHeader(block.getSignedHeader())
            .setMinPayloadIndex(payloads.getMinLiveIndex())
            .addAllPayloadIndexes(
                payloads.commitPayloads(
                    decodeHeader(block), block.getPayloadsList(), tip.getCursors()))
            .setSyncedPayloadIndex(payloads.getLog().getNextIndex())
            .build();
    unwrittenRecords.add(new UnwrittenRecord(tip.height(), record));
    cache.put(tip.height(), block);
    cachedBytes += block.getSerializedSize();
    head = new Head(tip, block.getSignedHeader());
    evictWrittenBlocks();
  }

  private void resetHeaderLog(long nextHeight) {
    firstHeight = nextHeight;
    unwrittenRecords.clear();
    cache.clear();
    cachedBytes = 0;
    headerLog.reset(nextHeight);
  }

  private void evictWrittenBlocks() {
    while (cachedBytes > environment.settings().blockCacheBytes()
        && cache.firstKey() < headerLog.getNextIndex()) {
      cachedBytes -= cache.pollFirstEntry().getValue().getSerializedSize();
    }
  }

  /** Returns whether appends have outrun the disk, so that catch-up should pause. */
  public boolean isBacklogged() {
    return !unwrittenRecords.isEmpty() && cachedBytes > environment.settings().blockCacheBytes();
  }

  private void startFlush() {
    if (isFlushing || unwrittenRecords.isEmpty()) {
      return;
    }
    isFlushing = true;
    ChainTip tip = getTip();
    payloads
        .getSyncer()
        .requestSync(
            () -> {
              writeRecords(tip.height());
              environment.scheduler().executeBlocking(headerLog::sync, () -> finishFlush(tip));
            });
  }

  private void finishFlush(ChainTip tip) {
    isFlushing = false;
    if (!unwrittenRecords.isEmpty()) {
      flushTimer.scheduleWithin(FLUSH_DELAY_MS);
    }
    if (tip.height() >= firstHeight) {
      listener.onDurable(tip);
    }
  }

  /** Blocks until every block is durable. */
  public void flushNow() {
    payloads.getLog().sync();
    writeRecords(getHeight());
    headerLog.sync();
  }

  private void writeRecords(long maxHeight) {
    while (!unwrittenRecords.isEmpty() && unwrittenRecords.getFirst().height() <= maxHeight) {
      headerLog.append(unwrittenRecords.removeFirst().record().toByteArray());
    }
    evictWrittenBlocks();
  }

  /**
   * Deletes the payload segments that hold only blocks up to {@code committedHeight}, except the
   * latest {@code retainedSegmentCount} of them.
   */
  public void prune(long committedHeight) {
    List<Long> segments = payloads.getLog().listSegmentFirstIndexes();
    if (segments.size() > 3) {
      payloads.relocateLiveBatches(segments.get(segments.size() - 3));
    }
    HeaderRecord record = findRecord(Math.min(committedHeight, headerLog.getSyncedNextIndex() - 1));
    if (record == null || isWritingFirstHeight) {
      return;
    }
    long neededSegment =
        segments.stream().filter(index -> index <= record.getMinPayloadIndex()).count() - 1;
    int firstRetainedSegment = (int) neededSegment - environment.settings().retainedSegmentCount();
    if (firstRetainedSegment > 0) {
      long retainedIndex = segments.get(firstRetainedSegment);
      deleteBlocksBelow(findFirstHeightFrom(retainedIndex), retainedIndex);
    } else if (firstHeight > Math.max(firstHeightFile.getHeight(), headerLog.getFirstIndex())
        && firstHeight <= committedHeight) {
      // The file is damaged, or an earlier release pruned without it.
      deleteBlocksBelow(firstHeight, segments.getFirst());
    }
  }

  /**
   * Lets the oldest blocks count as pruned as far as their headers are lost, up to {@code
   * maxHeight}. The peers must have committed that height, and no orderer may retain it.
   */
  public void allowDroppingLostBlocks(long maxHeight) {
    scrubber.setMaxDroppedHeight(maxHeight);
  }

  private void dropLostBlocks(long retainedHeight) {
    if (!isWritingFirstHeight && retainedHeight > firstHeight) {
      LOG.warn(
          "Dropping the damaged blocks {} to {}, which all other orderers have pruned",
          firstHeight,
          retainedHeight - 1);
      deleteBlocksBelow(retainedHeight, payloads.getLog().getFirstIndex());
    }
  }

  /** Stores {@code retainedHeight} first, since damaged records would not show it. */
  private void deleteBlocksBelow(long retainedHeight, long retainedPayloadIndex) {
    isWritingFirstHeight = true;
    Scheduler scheduler = environment.scheduler();
    scheduler.executeBlocking(
        () -> firstHeightFile.writeHeight(retainedHeight),
        () -> {
          isWritingFirstHeight = false;
          // A gap can have raised it meanwhile.
          firstHeight = Math.max(firstHeight, retainedHeight);
          repairedBlocks.deleteBlocksBelow(retainedHeight);
          scheduler.executeBlocking(
              () -> payloads.getLog().deletePrefix(retainedPayloadIndex),
              () -> headerLog.deletePrefix(retainedHeight));
        });
  }

  private void recoverFirstHeight() {
    if (firstHeightFile.getHeight() > getHeight()) {
      firstHeightFile.delete();
    }
    firstHeight = firstHeightFile.getHeight();
    // Completes an interrupted pruning, or replacement of the first segment.
    headerLog.deletePrefix(firstHeight);
    firstHeight = findFirstHeightFrom(payloads.getLog().getFirstIndex());
  }

  /** Returns the lowest height from which no block has a payload below {@code payloadIndex}. */
  private long findFirstHeightFrom(long payloadIndex) {
    long low = Math.max(firstHeight, headerLog.getFirstIndex());
    long high = headerLog.getSyncedNextIndex() - 1;
    while (low < high) {
      long middle = (low + high) >>> 1;
      if (findMinPayloadIndex(middle) >= payloadIndex) {
        high = middle;
      } else {
        low = middle + 1;
      }
    }
    return low;
  }

  /**
   * For a damaged record, returns the upper bound that a later intact one gives, so that a block
   * counts as pruned only if that is certain. A failed read scans its segment, so this finds the
   * end of the damage by exponential search.
   */
  private long findMinPayloadIndex(long height) {
    long minPayloadIndex = Long.MAX_VALUE;
    long low = height;
    long high = headerLog.getNextIndex();
    while (low < high) {
      long probedHeight = low + Math.min(low - height, high - low) / 2;
      HeaderRecord record = findRecord(probedHeight);
      if (record == null) {
        low = probedHeight + 1;
      } else {
        high = probedHeight;
        minPayloadIndex = record.getMinPayloadIndex();
      }
    }
    return minPayloadIndex;
  }

  private @Nullable HeaderRecord findRecord(long height) {
    return HeaderScrubber.findRecord(headerLog, height);
  }

  /**
   * Returns the hash of the block at {@code height}, or null if neither its header nor the next one
   * can be read.
   */
  public @Nullable Hash findBlockHash(long height) {
    ByteString header = findHeader(height);
    if (header != null) {
      return BlockHeader.computeHash(header);
    }
    ByteString nextHeader = findHeader(height + 1);
    return nextHeader == null ? null : BlockHeader.decode(nextHeader).previousHash();
  }

  /**
   * Returns {@code height} if its header is intact. Otherwise returns the last height of a run of
   * lost headers, at or above {@code height}, for which the next header holds the block's hash.
   */
  public long findHeightWithKnownHash(long height) {
    long low = height;
    long high = findBlockHash(height) == null ? getHeight() : height;
    while (low + 1 < high) {
      long middle = (low + high) >>> 1;
      if (findHeader(middle) == null) {
        low = middle;
      } else {
        high = middle;
      }
    }
    return low;
  }

  public boolean isHeaderLost(long height) {
    return height >= firstHeight && height <= getHeight() && findHeader(height) == null;
  }

  private @Nullable ByteString findHeader(long height) {
    Block block = cache.containsKey(height) ? cache.get(height) : repairedBlocks.findBlock(height);
    if (block != null) {
      return block.getSignedHeader().getHeader();
    }
    HeaderRecord record = findRecord(height);
    if (record == null) {
      return null;
    }
    ByteString header = record.getSignedHeader().getHeader();
    try {
      return BlockHeader.decode(header).height() == height ? header : null;
    } catch (MalformedDataException _) {
      return null;
    }
  }

  /** Serves a verified copy in place of a damaged block, until pruning removes the damage. */
  public void addRepairedBlock(long height, Block block) {
    repairedBlocks.addBlock(height, block);
    scrubber.queueSegmentOf(height);
  }

  @Override
  public @Nullable SignedHeader getHeadHeader() {
    return head.header();
  }

  @Override
  public long getHeight() {
    return head.tip().height();
  }

  @Override
  public long getFirstHeight() {
    return firstHeight;
  }

  @Override
  public @Nullable Block findCachedBlock(long height) {
    return cache.get(height);
  }

  @Override
  public @Nullable Block readBlock(long height) {
    try {
      return readIntactBlock(height);
    } catch (UncheckedIOException e) {
      reportDamage(height, e);
      return null;
    }
  }

  private @Nullable Block readIntactBlock(long height) {
    if (height < firstHeight || height > getHeight()) {
      return null;
    }
    Block cachedBlock = findCachedBlock(height);
    try {
      return cachedBlock != null ? cachedBlock : readStoredBlock(height);
    } catch (DamagedFileException | MalformedDataException | IndexOutOfBoundsException e) {
      reportDamage(height, e);
      return null;
    }
  }

  private void reportDamage(long height, RuntimeException cause) {
    // Pruning can remove the block during the read.
    if (height >= firstHeight) {
      LOG.warn(
          "Cannot read block {}; fetching it from another node: {}", height, cause.getMessage());
      environment.scheduler().execute(() -> listener.onDamaged(height));
    }
  }

  private Block readStoredBlock(long height) {
    Block repaired = repairedBlocks.findBlock(height);
    if (repaired != null) {
      return repaired;
    }
    HeaderRecord record = headerLog.read(height, HeaderRecord::parseFrom);
    Block.Builder builder = Block.newBuilder().setSignedHeader(record.getSignedHeader());
    record
        .getPayloadIndexesList()
        .forEach(index -> builder.addPayloads(payloads.readPayload(index)));
    Block block = builder.build();
    BlockVerifier.verifyPayloads(decodeHeader(block), block);
    return block;
  }

  private static BlockHeader decodeHeader(Block block) {
    return BlockHeader.decode(block.getSignedHeader().getHeader());
  }

  /** Closes the files without syncing. */
  @Override
  public void close() {
    headerLog.close();
    configurations.close();
    payloads.close();
  }
}
