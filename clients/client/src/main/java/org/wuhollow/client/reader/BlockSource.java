package org.wuhollow.client.reader;

import java.lang.ref.SoftReference;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Semaphore;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import org.wuhollow.client.LedgerException;

/**
 * Receives consecutive blocks on a thread of its own, each once a stream has requested it. It reads
 * as the identity of the stream that started it, and as that of another once a peer denies that.
 *
 * <p>The feed's lock guards {@link #requests}, so that a request is for the height at which the
 * feed lists this source.
 */
final class BlockSource {
  private static final Duration IDLE_TIMEOUT = Duration.ofSeconds(10);
  private static final Duration MIN_IDLE_TIME = Duration.ofSeconds(1);

  private record Request(PeerCaller caller, CompletableFuture<SoftReference<SharedBlocks>> block) {}

  private final BlockFeed feed;
  private final RecordDecoders records;
  private final Thread thread = Thread.ofVirtual().name("block-source").unstarted(this::run);
  private final Semaphore demand = new Semaphore(0);
  private List<Request> requests = new ArrayList<>();
  private PeerCaller caller;
  private EventCursor cursor;
  private volatile BlockStream stream;
  private volatile Optional<String> failure = Optional.empty();
  private volatile long idleStartNanos = System.nanoTime();
  private volatile boolean isClosed;

  BlockSource(BlockFeed feed, PeerCaller caller, EventCursor cursor, RecordDecoders records) {
    this.feed = feed;
    this.caller = caller;
    this.cursor = cursor;
    this.records = records;
    stream = new BlockStream(caller, cursor);
  }

  void start() {
    thread.start();
  }

  /** The caller holds the feed's lock. A stream that closes cancels the future. */
  CompletableFuture<SoftReference<SharedBlocks>> requestBlock(PeerCaller requester) {
    var request = new Request(requester, new CompletableFuture<>());
    if (requests.isEmpty()) {
      demand.release();
    }
    requests.add(request);
    return request.block();
  }

  Optional<String> findFailure() {
    return failure;
  }

  /** The caller holds the feed's lock. */
  boolean isUnused() {
    return requests.isEmpty() && System.nanoTime() - idleStartNanos > MIN_IDLE_TIME.toNanos();
  }

  void close() {
    isClosed = true;
    thread.interrupt();
  }

  private void run() {
    try {
      while (demand.tryAcquire(IDLE_TIMEOUT.toNanos(), TimeUnit.NANOSECONDS)) {
        if (!serveRequests()) {
          break;
        }
      }
    } catch (InterruptedException e) {
      // The feed has closed this source.
    } catch (RuntimeException e) {
      failRequests(e);
    } finally {
      stream.close();
      takeFinalRequests().forEach(request -> request.block().complete(new SoftReference<>(null)));
    }
  }

  /** Returns whether the source is still needed. */
  private boolean serveRequests() {
    List<BlockStream.ReceivedBlock> received = stream.pollBlocks();
    while (received.isEmpty()) {
      failure = stream.findFailure();
      List<Request> open = listOpenRequests();
      if (open.isEmpty() || isClosed) {
        return false;
      }
      if (stream.wasDenied()) {
        replaceIdentity(open);
      }
      received = stream.pollBlocks();
    }
    failure = Optional.empty();
    var blocks = new SharedBlocks(received, caller.getOrganizationId(), records);
    cursor = EventCursor.atEndOfBlock(blocks.getLastHeight());
    idleStartNanos = System.nanoTime();
    List<Request> served;
    boolean isNeeded;
    synchronized (feed) {
      isNeeded = feed.publishBlocks(this, blocks);
      served = takeRequests();
    }
    var reference = new SoftReference<>(blocks);
    served.forEach(request -> request.block().complete(reference));
    blocks.prepareFirstSegment();
    return isNeeded;
  }

  /** The streams of a revoked identity must not delay those of the others. */
  private void replaceIdentity(List<Request> open) {
    List<Request> others = open.stream().filter(request -> !hasOwnIdentity(request)).toList();
    if (!others.isEmpty()) {
      // At random, since several of the identities can be revoked.
      caller = others.get(ThreadLocalRandom.current().nextInt(others.size())).caller();
      stream.close();
      stream = new BlockStream(caller, cursor);
      PeerCaller.sleepBeforeRetry();
    }
  }

  /** A refusal concerns only the streams of this source's identity. The others ask again. */
  private void failRequests(RuntimeException cause) {
    for (Request request : takeFinalRequests()) {
      if (!isClosed && (hasOwnIdentity(request) || !(cause instanceof LedgerException))) {
        request.block().completeExceptionally(cause);
      } else {
        request.block().complete(new SoftReference<>(null));
      }
    }
  }

  private boolean hasOwnIdentity(Request request) {
    return request.caller().getIdentityKey().equals(caller.getIdentityKey());
  }

  private List<Request> listOpenRequests() {
    synchronized (feed) {
      requests.removeIf(request -> request.block().isDone());
      return List.copyOf(requests);
    }
  }

  private List<Request> takeFinalRequests() {
    synchronized (feed) {
      feed.removeSource(this);
      return takeRequests();
    }
  }

  private List<Request> takeRequests() {
    List<Request> taken = requests;
    requests = new ArrayList<>();
    return taken;
  }
}
