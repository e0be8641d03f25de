package org.wuhollow.peer.sync;

import static java.util.concurrent.TimeUnit.MILLISECONDS;
import static java.util.concurrent.TimeUnit.NANOSECONDS;

import io.micrometer.core.instrument.MeterRegistry;
import java.time.Duration;
import java.util.Locale;
import java.util.OptionalInt;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.concurrent.atomic.AtomicBoolean;
import java.util.concurrent.atomic.AtomicLong;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.ThreadPriorities;
import org.wuhollow.peer.sync.SourceSelector.Failure;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.peer.validate.InvalidBlockException;
import org.wuhollow.peer.validate.VerifiedBlock;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Receives blocks from one source at a time, verifies them, relays them and submits them to the
 * ledger. It abandons a source that fails, lags behind the known head or sends an invalid block.
 */
final class BlockReceiver {
  private static final Logger LOG = LoggerFactory.getLogger(BlockReceiver.class);
  private static final int REQUESTED_BLOCK_COUNT = 4;
  private static final Duration ROOT_GRACE = Duration.ofMillis(400);

  /** Deeper peers wait longer, so that only the peer next to a fault changes its source. */
  private static final Duration GRACE_PER_LEVEL = Duration.ofMillis(400);

  private static final Duration CONNECT_ALLOWANCE = Duration.ofMillis(600);
  private static final int MAX_GRACE_DOUBLINGS = 4;
  private static final long RETRY_DELAY_MS = 25;

  /** A stream that is further behind than this may be served at the rate limit for history. */
  private static final int MAX_LIVE_GAP_BLOCKS = 128;

  /** A peer that is further behind than this replays from the history source. */
  private static final int MAX_STREAMED_GAP_BLOCKS = 512;

  /** After the history source has failed, one stream serves for this long. */
  private static final Duration HISTORY_RETRY_DELAY = Duration.ofSeconds(20);

  private sealed interface Event {}

  private record Received(Block block) implements Event {}

  /** A null failure asks for a new selection without penalizing the source. */
  private record Ended(@Nullable Failure failure, String reason, OptionalInt nextSourceId)
      implements Event {
    Ended(@Nullable Failure failure, String reason) {
      this(failure, reason, OptionalInt.empty());
    }
  }

  private record HeadAdvanced() implements Event {}

  private final int peerId;
  private final Ledger ledger;
  private final ChainVerifier verifier;
  private final DeliveryClient client;
  private final SourceSelector selector;
  private final Consumer<VerifiedBlock> onVerified;
  private final long maxBacklogBytes;
  private final MeterRegistry meters;
  private final AtomicLong knownHeight = new AtomicLong();
  private final WaitClock waitClock = new WaitClock();

  private volatile Inbox inbox = new Inbox();
  private volatile int sourceId;
  private volatile boolean isOnStandby;
  private volatile long lastBlockNanos = System.nanoTime();
  private HistorySource history = HistorySource.NONE;
  private long nextHistoryNanos = System.nanoTime();
  private volatile int treeDepth;
  private int failuresWithoutProgress;

  BlockReceiver(
      int peerId,
      Ledger ledger,
      ChainVerifier verifier,
      DeliveryClient client,
      SourceSelector selector,
      Consumer<VerifiedBlock> onVerified,
      long maxBacklogBytes,
      MeterRegistry meters) {
    this.maxBacklogBytes = maxBacklogBytes;
    this.peerId = peerId;
    this.ledger = ledger;
    this.verifier = verifier;
    this.client = client;
    this.selector = selector;
    this.onVerified = onVerified;
    this.meters = meters;
    updateSources(verifier.getConfiguration());
    sourceId = selector.selectSource();
  }

  /** Must be called before {@link #receiveBlocks}. */
  void setHistorySource(HistorySource newHistory) {
    history = newHistory;
  }

  /** Returns the number of peers between this one and its orderer in the delivery tree. */
  int getTreeDepth() {
    return treeDepth;
  }

  int getSourceId() {
    return sourceId;
  }

  /** Returns whether the source was chosen by {@link #switchToStandby}. */
  boolean isOnStandby() {
    return isOnStandby;
  }

  /** Returns the total time spent waiting for sources, which excludes the ledger's backpressure. */
  long getWaitedNanos() {
    return waitClock.getTotalNanos();
  }

  /** Returns whether the next blocks are recent enough to be served without a rate limit. */
  boolean isNearHead() {
    return knownHeight.get() - verifier.getHeight() <= MAX_LIVE_GAP_BLOCKS;
  }

  /** Returns the highest height that has been proven final. */
  long getKnownHeight() {
    return Math.max(knownHeight.get(), verifier.getHeight());
  }

  long getNanosSinceLastBlock() {
    return System.nanoTime() - lastBlockNanos;
  }

  /** Records a height whose final header was verified. */
  void reportFinalHeight(long height) {
    if (knownHeight.getAndAccumulate(height, Math::max) < height) {
      inbox.signalHeadAdvanced();
    }
  }

  /** Ends the current stream and selects a source again. */
  void reselectSource(@Nullable Failure failure, String reason) {
    inbox.end(new Ended(failure, reason));
  }

  /** Ends the current stream and continues at a standby that is ahead of it. */
  void switchToStandby(int standbyId) {
    String reason = "standby " + standbyId + " is ahead of it";
    inbox.end(new Ended(Failure.BEHIND_STANDBY, reason, OptionalInt.of(standbyId)));
  }

  /** Runs until the thread is interrupted. */
  void receiveBlocks() throws InterruptedException {
    if (!ThreadPriorities.raiseCurrentThread()) {
      LOG.info("Relaying blocks at normal priority; a higher one needs an RLIMIT_NICE of 30");
    }
    OptionalInt standbyId = OptionalInt.empty();
    while (true) {
      replayHistory();
      Inbox streamInbox = new Inbox();
      inbox = streamInbox;
      // A configuration block can have removed the standby since it answered.
      isOnStandby = standbyId.isPresent() && selector.isUsableStandby(standbyId.getAsInt());
      sourceId = isOnStandby ? standbyId.getAsInt() : selector.selectSource();
      Ended ended;
      try (var stream = client.openStream(sourceId, verifier.getHeight() + 1, streamInbox)) {
        ended = receiveStream(stream, streamInbox);
      }
      recordEnd(ended);
      standbyId = ended.nextSourceId();
    }
  }

  private boolean shouldReplayHistory() {
    return knownHeight.get() - verifier.getHeight() > MAX_STREAMED_GAP_BLOCKS
        && !history.equals(HistorySource.NONE)
        && System.nanoTime() - nextHistoryNanos >= 0;
  }

  private void replayHistory() throws InterruptedException {
    while (shouldReplayHistory()) {
      // Sources may not have committed the last blocks yet.
      long lastHeight = knownHeight.get() - MAX_LIVE_GAP_BLOCKS;
      history.replayBlocks(verifier, lastHeight, block -> acceptBlock(block, 0) == null);
      if (verifier.getHeight() < lastHeight) {
        nextHistoryNanos = System.nanoTime() + HISTORY_RETRY_DELAY.toNanos();
      }
    }
  }

  private Ended receiveStream(DeliveryClient.BlockStream stream, Inbox streamInbox)
      throws InterruptedException {
    // When all sources seem slow, the cause is the network or this machine.
    int doublingCount = Math.clamp(failuresWithoutProgress - 2, 0, MAX_GRACE_DOUBLINGS);
    Duration grace = ROOT_GRACE.plus(GRACE_PER_LEVEL.multipliedBy(treeDepth));
    var lagDetector =
        new LagDetector(grace.toNanos() << doublingCount, CONNECT_ALLOWANCE.toNanos());
    stream.requestBlocks(REQUESTED_BLOCK_COUNT);
    while (true) {
      long timeoutNanos = lagDetector.getTimeoutNanos(verifier.getHeight(), knownHeight.get());
      waitClock.startWait();
      Event event = streamInbox.poll(timeoutNanos);
      lagDetector.recordWait(waitClock.endWait());
      switch (event) {
        case null -> {
          return describeLag();
        }
        case Ended ended -> {
          return ended;
        }
        case HeadAdvanced _ -> {}
        case Received(Block block) -> {
          lagDetector.recordBlock(block.getSerializedSize());
          Ended ended = acceptBlock(block, isNearHead() ? maxBacklogBytes : 0);
          if (ended != null) {
            return ended;
          }
          if (shouldReplayHistory()) {
            return new Ended(null, "this peer is far behind height " + knownHeight.get());
          }
          stream.requestBlocks(1);
        }
      }
    }
  }

  private @Nullable Ended acceptBlock(Block block, long backlogBytes) throws InterruptedException {
    VerifiedBlock verified;
    try {
      verified = verifier.verifyNextBlock(block);
    } catch (InvalidBlockException e) {
      return new Ended(Failure.INVALID_BLOCK, String.valueOf(e.getMessage()));
    }
    failuresWithoutProgress = 0;
    lastBlockNanos = System.nanoTime();
    onVerified.accept(verified);
    ledger.submitBlock(verified, backlogBytes);
    if (verified.isConfigurationBlock()) {
      updateSources(verified.nextConfiguration());
      if (selector.selectSource() != sourceId) {
        return new Ended(null, "the configuration changed the delivery tree");
      }
    }
    return null;
  }

  private Ended describeLag() {
    Failure failure = isOnStandby ? Failure.LAGGING_STANDBY : Failure.LAGGING;
    return new Ended(
        isNearHead() ? failure : Failure.UNAVAILABLE,
        "it is slow, and height " + knownHeight.get() + " is final");
  }

  private void recordEnd(Ended ended) throws InterruptedException {
    Failure failure = ended.failure();
    if (failuresWithoutProgress < 8 || failure == Failure.INVALID_BLOCK) {
      LOG.info(
          "Leaving source {} at height {}: {}", sourceId, verifier.getHeight(), ended.reason());
    }
    String reason = failure == null ? "preferred" : failure.name().toLowerCase(Locale.ROOT);
    meters.counter("wuhollow.delivery.source.changes", "reason", reason).increment();
    if (failure != null) {
      selector.penalize(sourceId, failure);
      // The first few alternatives are tried at once; an outage is retried at a low rate.
      MILLISECONDS.sleep(RETRY_DELAY_MS * Math.clamp(failuresWithoutProgress - 2, 0, 10));
      failuresWithoutProgress = Math.min(failuresWithoutProgress + 1, 1_000);
    }
  }

  private void updateSources(NetworkConfiguration verified) {
    NetworkConfiguration configuration = client.getReachableConfiguration(verified);
    var tree = new DeliveryTree(configuration.getOrderers(), configuration.getPeers());
    treeDepth = Math.max(0, tree.getAncestors(peerId).size() - 1);
    selector.setSources(tree.listSources(peerId).stream().map(NodeDefinition::getId).toList());
  }

  /** One stream's events: at most the requested blocks, one end and one head signal. */
  private static final class Inbox implements DeliveryClient.BlockObserver {
    private final BlockingQueue<Event> events = new LinkedBlockingQueue<>();
    private final AtomicBoolean isHeadSignalQueued = new AtomicBoolean();
    private final AtomicBoolean isEnded = new AtomicBoolean();

    @Override
    public void onBlock(Block block) {
      events.add(new Received(block));
    }

    @Override
    public void onEnd(String reason) {
      end(new Ended(Failure.UNAVAILABLE, reason));
    }

    void end(Ended ended) {
      if (isEnded.compareAndSet(false, true)) {
        events.add(ended);
      }
    }

    void signalHeadAdvanced() {
      if (isHeadSignalQueued.compareAndSet(false, true)) {
        events.add(new HeadAdvanced());
      }
    }

    @Nullable Event poll(long timeoutNanos) throws InterruptedException {
      Event event = events.poll(timeoutNanos, NANOSECONDS);
      if (event instanceof HeadAdvanced) {
        isHeadSignalQueued.set(false);
      }
      return event;
    }
  }
}
