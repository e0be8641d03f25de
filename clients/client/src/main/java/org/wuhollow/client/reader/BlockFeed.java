package org.wuhollow.client.reader;

import com.google.common.cache.Cache;
import com.google.common.cache.CacheBuilder;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;

/**
 * Fetches each block once for all event streams that need it at about the same time. A stream takes
 * its next block from the cache, or waits for the source that is at its height, or starts one. No
 * source waits for a stream, so a slow one delays no other. Thread-safe.
 */
final class BlockFeed {
  /** Each has a connection. That of the newest blocks is exempt. */
  private static final int MAX_SOURCE_COUNT = 64;

  private static final long MAX_CACHE_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 8, 256 << 20);

  private record BlockKey(BlockFeed feed, long height) {}

  /** Shared by the process. One segment, since each would get a share of the weight. */
  private static final Cache<BlockKey, SharedBlocks> CACHE =
      CacheBuilder.newBuilder()
          .concurrencyLevel(1)
          .maximumWeight(MAX_CACHE_BYTES)
          .<BlockKey, SharedBlocks>weigher((key, blocks) -> blocks.getEstimatedBytesPerBlock())
          .expireAfterWrite(Duration.ofSeconds(10))
          .softValues()
          .build();

  private final RecordDecoders records;
  private final AtomicInteger streamCount = new AtomicInteger();

  /** By the height of the next block. Changed only under this object's lock. */
  private final Map<Long, BlockSource> sourcesByHeight = new ConcurrentHashMap<>();

  BlockFeed(RecordDecoders records) {
    this.records = records;
  }

  void addStream() {
    streamCount.incrementAndGet();
  }

  /** Returns whether it was the last stream, after which the feed holds nothing. */
  boolean removeStream() {
    if (streamCount.decrementAndGet() > 0) {
      return false;
    }
    List<BlockSource> sources;
    synchronized (this) {
      sources = new ArrayList<>(sourcesByHeight.values());
      sourcesByHeight.clear();
    }
    sources.forEach(BlockSource::close);
    CACHE.asMap().keySet().removeIf(key -> key.feed().equals(this));
    return true;
  }

  boolean hasSeveralStreams() {
    return streamCount.get() > 1;
  }

  /**
   * Returns the future of blocks that include the one after {@code cursor}. Its reference is empty
   * if the request must be repeated, and fails if peers refuse the identity of {@code caller} or
   * the cursor.
   *
   * @throws LedgerException with {@code UNAVAILABLE} if the feed has too many sources
   */
  CompletableFuture<SoftReference<SharedBlocks>> requestBlock(
      PeerCaller caller, EventCursor cursor) {
    var key = new BlockKey(this, cursor.getNextHeight());
    SharedBlocks block = CACHE.getIfPresent(key);
    if (block == null) {
      synchronized (this) {
        block = CACHE.getIfPresent(key);
        if (block == null) {
          return openSource(caller, cursor).requestBlock(caller);
        }
      }
    }
    return CompletableFuture.completedFuture(new SoftReference<>(block));
  }

  /** Returns why no peer delivers the block at {@code height}, if a source has tried. */
  Optional<String> findFailure(long height) {
    return Optional.ofNullable(sourcesByHeight.get(height)).flatMap(BlockSource::findFailure);
  }

  /** Moves {@code source} to the next height. Returns false if another source supplies that. */
  synchronized boolean publishBlocks(BlockSource source, SharedBlocks blocks) {
    if (!sourcesByHeight.remove(blocks.getFirstHeight(), source)) {
      return false;
    }
    long nextHeight = blocks.getLastHeight() + 1;
    // A cached block outlives a young collection, which a single stream has no reason to pay for.
    if (hasSeveralStreams()) {
      for (long height = blocks.getFirstHeight(); height < nextHeight; height++) {
        CACHE.put(new BlockKey(this, height), blocks);
      }
    }
    return !CACHE.asMap().containsKey(new BlockKey(this, nextHeight))
        && sourcesByHeight.putIfAbsent(nextHeight, source) == null;
  }

  synchronized void removeSource(BlockSource source) {
    sourcesByHeight.values().remove(source);
  }

  private BlockSource openSource(PeerCaller caller, EventCursor cursor) {
    long height = cursor.getNextHeight();
    BlockSource source = sourcesByHeight.get(height);
    if (source == null) {
      if (sourcesByHeight.size() >= MAX_SOURCE_COUNT && height < caller.getClientHeight()) {
        closeUnusedSource();
      }
      source = new BlockSource(this, caller, cursor, records);
      sourcesByHeight.put(height, source);
      source.start();
    }
    return source;
  }

  private void closeUnusedSource() {
    BlockSource unused =
        sourcesByHeight.values().stream().filter(BlockSource::isUnused).findAny().orElse(null);
    if (unused == null) {
      throw new LedgerException(
          ErrorCode.UNAVAILABLE,
          "other streams are reading earlier blocks at " + MAX_SOURCE_COUNT + " heights");
    }
    removeSource(unused);
    unused.close();
  }
}
