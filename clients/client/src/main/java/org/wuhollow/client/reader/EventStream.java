package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.BitSet;
import java.util.List;
import java.util.Objects;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.concurrent.CancellationException;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.TimeoutException;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.internal.runtime.Backoff;
import org.wuhollow.core.crypto.Hash;

/**
 * The valid transactions after a cursor, in ledger order, without gaps or repetitions. It changes
 * to another peer of the organization when one fails or stops committing. Streams at about the same
 * height share the work on each block. One thread polls; any thread may close.
 */
public final class EventStream implements AutoCloseable {
  private static final Duration REVEAL_TIMEOUT = Duration.ofSeconds(5);

  /** Between requests for a block that no peer holds. Each opens a connection to every peer. */
  private static final Backoff ABSENT_BLOCK_BACKOFF = new Backoff(100, 5_000);

  /** How far the stream has read the blocks that follow its cursor. */
  private static final class BlockPosition {
    private final SharedBlocks blocks;
    private List<SharedEvent> events = List.of();
    private int eventOffset;

    /** That of the first segment after {@link #events} that can have a match. */
    private int segmentIndex;

    BlockPosition(SharedBlocks blocks) {
      this.blocks = blocks;
    }

    boolean hasEvent() {
      return eventOffset < events.size();
    }

    boolean hasEventAt(long height) {
      return hasEvent() && events.get(eventOffset).getEvent().cursor().height() == height;
    }
  }

  private final PeerCaller caller;
  private final BlockFeeds feeds;
  private final BlockFeed feed;
  private final DecodedSegment.Selector selector;
  private final EventSharing sharing;
  private final SecretRevealer revealer;
  private EventCursor cursor;

  /** That of the cursor's block, once the stream has reached one. */
  private @Nullable Hash blockHash;

  private boolean hasUnrevealedSecret;
  private OptionalLong blockTimeMs = OptionalLong.empty();
  private Optional<String> failure = Optional.empty();

  /** Soft, so that slow consumers cannot fill the heap. The cursor restores it. */
  private SoftReference<BlockPosition> position = new SoftReference<>(null);

  private volatile @Nullable CompletableFuture<SoftReference<SharedBlocks>> request;
  private long requestedHeight;
  private int failedRequestCount;
  private long retryNanos;
  private volatile boolean isClosed;

  EventStream(
      PeerCaller caller,
      BlockFeeds feeds,
      EventCursor cursor,
      List<EventFilter.Condition> conditions,
      EventSharing sharing,
      boolean requiresRecords) {
    try (var blocks = new BlockStream(caller, cursor)) {
      blocks.checkInitialCursor();
    }
    this.caller = caller;
    this.feeds = feeds;
    this.cursor = cursor;
    selector =
        new DecodedSegment.Selector(
            conditions,
            requiresRecords,
            subjects -> feeds.getPartyFinder().findParties(subjects, caller));
    this.sharing = sharing;
    revealer = SecretRevealer.createWithFailover(caller, REVEAL_TIMEOUT);
    feed = feeds.joinFeed(caller, sharing);
  }

  /**
   * Returns the next event. Returns empty after {@code timeout}, and also after a block without a
   * matching event, so that the caller can store the advanced {@link #getCursor}.
   *
   * @throws LedgerException if the stream is closed, its identity is revoked, or the cursor is
   *     above the ledger's height or of a discarded chain
   */
  public Optional<LedgerEvent> pollEvent(Duration timeout) {
    return Optional.ofNullable(pollSharedEvent(timeout)).map(SharedEvent::getEvent);
  }

  /**
   * Like {@link #pollEvent}, but returns what {@code encoder} makes of the event. It runs once for
   * all streams that share the event and pass the same object.
   */
  public Optional<ByteString> pollEncodedEvent(
      Duration timeout, Function<LedgerEvent, ByteString> encoder) {
    SharedEvent event = pollSharedEvent(timeout);
    return event == null ? Optional.empty() : Optional.of(event.encodeEvent(encoder));
  }

  /**
   * Returns the position up to which every matching event has been returned. It {@linkplain
   * EventCursor#isEndOfBlock is the end of the block} once the block has no further one.
   */
  public EventCursor getCursor() {
    return cursor;
  }

  /** Returns the time of the last block that the stream has reached, if there is one. */
  public OptionalLong findBlockTimeMs() {
    return blockTimeMs;
  }

  /**
   * Returns whether the last event has a secret of the organization that no peer revealed. If a
   * private key was missing, a later read of the state can show it.
   */
  public boolean hasUnrevealedSecret() {
    return hasUnrevealedSecret;
  }

  /** Returns the hash of the block at the cursor's height, once the cursor has advanced. */
  public Optional<Hash> findBlockHash() {
    return Optional.ofNullable(blockHash);
  }

  /** Returns why the stream has no peer or must wait at the moment, or empty if it need not. */
  public Optional<String> findFailure() {
    return failure.or(() -> feed.findFailure(cursor.getNextHeight()));
  }

  @Override
  public synchronized void close() {
    if (!isClosed) {
      isClosed = true;
      cancelRequest();
      feeds.leaveFeed(feed);
    }
  }

  private @Nullable SharedEvent pollSharedEvent(Duration timeout) {
    checkOpen();
    BlockPosition current = position.get();
    if (current != null && current.hasEvent()) {
      return readEvent(current);
    }
    long startNanos = System.nanoTime();
    do {
      try {
        if (current == null) {
          current = receiveBlock(timeout.toNanos() - (System.nanoTime() - startNanos));
        }
        if (current != null) {
          return readEvent(current);
        }
      } catch (LedgerException e) {
        recordFailure(e);
        PeerCaller.sleepBeforeRetry();
      } catch (MissingFormatterException e) {
        recordFailure(e.toUnavailable());
        expireSegment(Objects.requireNonNull(current));
        PeerCaller.sleepBeforeRetry();
      }
      checkOpen();
    } while (System.nanoTime() - startNanos < timeout.toNanos());
    return null;
  }

  private void expireSegment(BlockPosition current) {
    try {
      current.blocks.expireSegment(current.segmentIndex);
    } catch (LedgerException e) {
      recordFailure(e);
    }
  }

  private @Nullable BlockPosition receiveBlock(long timeoutNanos) {
    CompletableFuture<SoftReference<SharedBlocks>> pending = request;
    if (pending == null || requestedHeight != cursor.getNextHeight()) {
      if (failedRequestCount > 0 && System.nanoTime() - retryNanos < 0) {
        PeerCaller.sleepBeforeRetry();
        return null;
      }
      pending = requestBlock(cursor);
      failure = failedRequestCount > 0 ? failure : Optional.empty();
    }
    if (timeoutNanos <= 0 && !pending.isDone()) {
      return null;
    }
    SharedBlocks blocks;
    try {
      blocks = pending.get(timeoutNanos, TimeUnit.NANOSECONDS).get();
    } catch (TimeoutException | CancellationException e) {
      return null;
    } catch (InterruptedException e) {
      throw PeerCaller.handleInterrupt();
    } catch (ExecutionException e) {
      request = null;
      long delayMs = ABSENT_BLOCK_BACKOFF.getDelayMs(failedRequestCount++);
      retryNanos = System.nanoTime() + TimeUnit.MILLISECONDS.toNanos(delayMs);
      throw PeerCaller.unwrapFailure(e);
    }
    request = null;
    if (blocks == null) {
      return null;
    }
    failedRequestCount = 0;
    checkChain(blocks.getHash(cursor.height()));
    var received = new BlockPosition(blocks);
    position = new SoftReference<>(received);
    blockTimeMs = OptionalLong.of(blocks.getTimeMs(cursor.getNextHeight()));
    try {
      // Its source then receives and decodes the next blocks while these are read.
      var unused = requestBlock(EventCursor.atEndOfBlock(blocks.getLastHeight()));
    } catch (LedgerException e) {
      // The stream asks again when it needs that block.
    }
    return received;
  }

  /** Heights alone would continue on the new chain, after the members have discarded blocks. */
  private void checkChain(Hash ledgerHash) {
    EventCursor expected = blockHash == null ? cursor : cursor.withBlockHash(blockHash);
    if (!expected.blockHash().isEmpty()
        && !expected.blockHash().equals(EventCursor.abbreviateHash(ledgerHash))) {
      throw new LedgerException(
          ErrorCode.INVALID_REQUEST,
          "cursor %s is of a discarded chain or another network: the ledger's block %s has the hash %s"
              .formatted(expected, cursor.height(), ledgerHash.toHex()));
    }
  }

  private synchronized CompletableFuture<SoftReference<SharedBlocks>> requestBlock(
      EventCursor start) {
    checkOpen();
    cancelRequest();
    request = null;
    CompletableFuture<SoftReference<SharedBlocks>> pending = feed.requestBlock(caller, start);
    request = pending;
    requestedHeight = start.getNextHeight();
    return pending;
  }

  /** Returns null if the cursor's next block has no further match, and then passes that block. */
  private @Nullable SharedEvent readEvent(BlockPosition current) {
    if (cursor.isEndOfBlock()) {
      blockTimeMs = OptionalLong.of(current.blocks.getTimeMs(cursor.getNextHeight()));
    }
    if (!current.hasEvent()) {
      readSegment(current);
    }
    if (!current.hasEventAt(cursor.getNextHeight())) {
      endBlock(current);
      return null;
    }
    SharedEvent event = current.events.get(current.eventOffset++);
    cursor = event.getEvent().cursor();
    hasUnrevealedSecret = event.hasUnrevealedSecret();
    blockHash = current.blocks.getHash(cursor.height());
    try {
      if (current.hasEvent()
          ? !current.hasEventAt(cursor.height())
          : skipToMatches(current).isEmpty()) {
        endBlock(current);
      }
    } catch (LedgerException | MissingFormatterException e) {
      // The cursor has passed the event, so it must be returned. The next poll fails again.
    }
    return event;
  }

  private void readSegment(BlockPosition current) {
    BitSet matches = skipToMatches(current);
    if (!matches.isEmpty()) {
      // Without its secrets, an event would show the organization's own amounts as unreadable.
      current.events =
          current
              .blocks
              .getSegment(current.segmentIndex)
              .selectVariant(selector, cursor)
              .listEvents(
                  matches,
                  revealer,
                  sharing != EventSharing.PUBLIC_CONTENTS && feed.hasSeveralStreams());
      current.eventOffset = 0;
      current.segmentIndex++;
    }
    failure = Optional.empty();
  }

  /**
   * Moves to the next segment with a match in the cursor's next block, and returns all its matches,
   * which can extend to later blocks. Returns none if there is no such segment.
   */
  private BitSet skipToMatches(BlockPosition current) {
    SharedBlocks blocks = current.blocks;
    long height = cursor.getNextHeight();
    for (;
        current.segmentIndex < blocks.getSegmentCount()
            && blocks.getSegmentStartHeight(current.segmentIndex) <= height;
        current.segmentIndex++) {
      if (blocks.getSegmentEnd(current.segmentIndex).isAfter(cursor)) {
        DecodedSegment segment =
            blocks.getSegment(current.segmentIndex).selectVariant(selector, cursor);
        BitSet matches = segment.findMatches(selector, cursor);
        if (!matches.isEmpty()) {
          return segment.getCursor(matches.nextSetBit(0)).height() == height
              ? matches
              : new BitSet();
        }
      }
    }
    return new BitSet();
  }

  private void endBlock(BlockPosition current) {
    cursor = current.blocks.getBlockEnd(cursor.getNextHeight());
    blockHash = current.blocks.getHash(cursor.height());
    if (cursor.height() == current.blocks.getLastHeight()) {
      position.clear();
    }
  }

  /** Throws {@code cause} unless waiting can remove it. */
  private void recordFailure(LedgerException cause) {
    if (cause.getCode() != ErrorCode.UNAVAILABLE) {
      throw cause;
    }
    failure = Optional.of(String.valueOf(cause.getMessage()));
  }

  private void cancelRequest() {
    CompletableFuture<SoftReference<SharedBlocks>> pending = request;
    if (pending != null) {
      pending.cancel(false);
    }
  }

  private void checkOpen() {
    if (isClosed) {
      throw new LedgerException(ErrorCode.CLOSED, "the event stream was closed");
    }
  }
}
