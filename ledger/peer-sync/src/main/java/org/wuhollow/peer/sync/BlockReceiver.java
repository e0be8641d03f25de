package org.wuhollow.peer.sync;

import static org.wuhollow.peer.sync.SourceSelector.MAX_LIVE_GAP_BLOCKS;

import java.util.Base64;
import java.util.List;
import java.util.concurrent.BlockingQueue;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ExecutionException;
import java.util.concurrent.LinkedBlockingQueue;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.LongSupplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.FinalityVerifier;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.ThreadPriorities;
import org.wuhollow.peer.sync.SourceSelector.Reason;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.peer.validate.InvalidBlockException;
import org.wuhollow.peer.validate.VerifiedBlock;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;
import org.wuhollow.protocol.SignedHeader;

/** Receives blocks from one source at a time, verifies them, relays them and submits them. */
final class BlockReceiver implements LocalPeer {
  private static final Logger LOG = LoggerFactory.getLogger(BlockReceiver.class);
  private static final int REQUESTED_BLOCK_COUNT = 4;

  /** A peer that starts a stream further behind than this replays from the history source. */
  private static final int MAX_STREAMED_GAP_BLOCKS = 512;

  /** After the history source has failed, one stream serves for this long. */
  private static final long HISTORY_RETRY_DELAY_MS = 20_000;

  /** After this long without a block, a commit or readiness, the orderers may have changed. */
  private static final long CONFIGURATION_LEASE_MS = 10_000;

  private static final Failed HALTED = new Failed(Reason.UNAVAILABLE, "this peer is halted");

  private sealed interface Event {}

  private record Received(Block block) implements Event {}

  private record Failed(Reason reason, String description) implements Event {}

  private record Replaced() implements Event {}

  /** One stream. Its events are at most the requested blocks, one failure and one replacement. */
  private record Subscription(
      int sourceId, BiConsumer<Reason, String> onFailure, BlockingQueue<Event> events)
      implements DeliveryClient.BlockObserver {
    @Override
    public void onBlock(Block block) {
      events.add(new Received(block));
    }

    @Override
    public void onEnd(String reason) {
      events.add(new Failed(Reason.UNAVAILABLE, reason));
    }
  }

  private final Ledger ledger;
  private final ChainVerifier verifier;
  private final DeliveryClient client;
  private final LongSupplier clockMs;
  private final Consumer<VerifiedBlock> onVerified;
  private final long maxBacklogBytes;
  private final KnownHead knownHead;
  private final VouchTracker vouches = new VouchTracker();
  private final WaitClock waitClock;
  private final ForkDetector forkDetector;
  private final DiscardedChainFilter discardedChains;

  /** Has no stream, and only receives the first replacement. */
  private final Subscription initialSubscription =
      new Subscription(0, (_, _) -> {}, new LinkedBlockingQueue<>());

  private volatile Subscription subscription = initialSubscription;
  private volatile DeliveryClient.@Nullable BlockStream openStream;
  private volatile long lastBlockTimeMs;
  private volatile long configurationLeaseEndMs = Long.MIN_VALUE;
  private long leaseCommittedHeight;
  private HistorySource history = HistorySource.NONE;
  private long nextHistoryTimeMs;

  /** The peer keeps relaying while up to {@code maxBacklogBytes} wait for its own validation. */
  BlockReceiver(
      Ledger ledger,
      DeliveryClient client,
      LongSupplier clockMs,
      ForkDetector forkDetector,
      DiscardedChainFilter discardedChains,
      Consumer<VerifiedBlock> onVerified,
      long maxBacklogBytes) {
    this.ledger = ledger;
    this.client = client;
    this.clockMs = clockMs;
    this.forkDetector = forkDetector;
    this.discardedChains = discardedChains;
    this.onVerified = onVerified;
    this.maxBacklogBytes = maxBacklogBytes;
    verifier = ledger.createChainVerifier();
    var head = ledger.getHead();
    forkDetector.recordBlock(head.height(), head.blockHash());
    ledger.findHalt().ifPresent(halt -> forkDetector.checkHeader(halt.conflictingHeader()));
    knownHead = new KnownHead(clockMs);
    waitClock = new WaitClock(clockMs);
    lastBlockTimeMs = clockMs.getAsLong();
    nextHistoryTimeMs = clockMs.getAsLong();
  }

  /** Must be called before {@link #receiveBlocks}. */
  void setHistorySource(HistorySource newHistory) {
    history = newHistory;
  }

  ForkDetector.@Nullable Fork findFork() {
    return forkDetector.findFork();
  }

  void copyEvidenceFrom(BlockReceiver previous) {
    forkDetector.copyEvidenceFrom(previous.forkDetector);
    knownHead.copyFrom(previous.knownHead);
  }

  boolean isKnownHeadAbsent() {
    return knownHead.isAbsent(getConfiguration(), verifier.getHeight());
  }

  boolean needsKnownHeadConfirmation() {
    return knownHead.needsConfirmation(getConfiguration(), verifier.getHeight());
  }

  /** Returns 0 before the first stream. */
  int getSourceId() {
    return subscription.sourceId();
  }

  @Override
  public NetworkConfiguration getConfiguration() {
    return verifier.getConfiguration();
  }

  @Override
  public long getKnownHeight() {
    return Math.max(knownHead.getHeight(getConfiguration()), verifier.getHeight());
  }

  @Override
  public long getReceivedHeight() {
    return verifier.getHeight();
  }

  @Override
  public long getCommittedHeight() {
    return ledger.getHeight();
  }

  @Override
  public long getLastBlockTimeMs() {
    return lastBlockTimeMs;
  }

  @Override
  public long getWaitedMs() {
    return waitClock.getTotalMs();
  }

  @Override
  public long getStreamedBytes() {
    DeliveryClient.BlockStream stream = openStream;
    return stream == null ? 0 : stream.getReceivedBytes();
  }

  @Override
  public long getPartialBytes() {
    DeliveryClient.BlockStream stream = openStream;
    return stream == null ? 0 : stream.getPartialBytes();
  }

  @Override
  public boolean isNextBlock(Block block) {
    return verifier.isNextBlock(block);
  }

  @Override
  public ChainVerifier.HeadVerdict verifyHead(int nodeId, SignedHeader head) {
    if (!discardedChains.admitHead(nodeId, head)) {
      ChainVerifier.HeadVerdict verdict = verifier.verifyHead(head);
      return verdict instanceof ChainVerifier.FinalHead ? new ChainVerifier.InvalidHead() : verdict;
    }
    forkDetector.checkHead(nodeId, head, clockMs.getAsLong());
    NetworkConfiguration configuration = getConfiguration();
    ChainVerifier.HeadVerdict verdict = verifier.verifyHead(head);
    // The head of another configuration can be on another chain, whose blocks then show the fork.
    if (!(verdict instanceof ChainVerifier.FinalHead)
        && FinalityVerifier.hasCorrectSigner(configuration, head)) {
      try {
        verdict = new ChainVerifier.FinalHead(BlockHeader.decode(head.getHeader()).height());
      } catch (MalformedDataException _) {
        return verdict;
      }
    }
    if (verdict instanceof ChainVerifier.FinalHead(long height)) {
      knownHead.recordHeader(height, head, configuration);
    } else if (verdict instanceof ChainVerifier.LaterConfigurationHead) {
      NetworkConfiguration latest = client.getReachableConfiguration(configuration);
      if (latest.getNumber() > configuration.getNumber()
          && FinalityVerifier.hasCorrectSigner(latest, head)) {
        knownHead.recordHeader(BlockHeader.decode(head.getHeader()).height(), head, latest);
      }
    }
    return verdict;
  }

  @Override
  public void recordVouch(int nodeId, long requestTimeMs, HeadResponse response) {
    vouches
        .recordResponse(
            client.getReachableConfiguration(getConfiguration()), nodeId, requestTimeMs, response)
        .ifPresent(this::discardHeads);
  }

  private void discardHeads(long vouchTimeMs) {
    forkDetector.discardPendingHeads(vouchTimeMs);
    knownHead
        .discardHeader(verifier.getHeight(), vouchTimeMs)
        .ifPresent(
            signed ->
                LOG.error(
                    "'wuhollow vouch --continue-from-peers' has given up final blocks up to height"
                        + " {}, whose transactions can have been confirmed. This peer no longer"
                        + " waits for them. Their last SignedHeader in Base64: {}",
                    BlockHeader.decode(signed.getHeader()).height(),
                    Base64.getEncoder().encodeToString(signed.toByteArray())));
  }

  /** The first block after a vouch can arrive before the regular requests have learned of it. */
  private void fetchVouches() throws InterruptedException {
    long requestTimeMs = clockMs.getAsLong();
    HeadRequest request = HeadRequest.newBuilder().setNeedsReceivedHead(true).build();
    List<CompletableFuture<Void>> calls =
        client.getReachableConfiguration(getConfiguration()).getOrderers().stream()
            .map(NodeDefinition::getId)
            .map(
                id ->
                    client
                        .getHead(id, request)
                        .thenAccept(response -> recordVouch(id, requestTimeMs, response)))
            .toList();
    for (CompletableFuture<Void> call : calls) {
      try {
        call.get();
      } catch (ExecutionException _) {
        // An orderer that does not answer reports no vouch.
      }
    }
  }

  @Override
  public void setReady(boolean isReady) {
    long nowMs = clockMs.getAsLong();
    // A peer that works through its backlog accepts no block meanwhile, but is not isolated.
    long committedHeight = ledger.getHeight();
    if ((isReady || committedHeight > leaseCommittedHeight) && nowMs < configurationLeaseEndMs) {
      configurationLeaseEndMs = nowMs + CONFIGURATION_LEASE_MS;
    }
    leaseCommittedHeight = committedHeight;
    ledger.setReady(isReady);
  }

  @Override
  public void streamFrom(int sourceId, BiConsumer<Reason, String> onFailure) {
    if (ledger.findHalt().isPresent()) {
      return;
    }
    Subscription previous = subscription;
    subscription = new Subscription(sourceId, onFailure, new LinkedBlockingQueue<>());
    previous.events().add(new Replaced());
  }

  /** Runs until the thread is interrupted. */
  void receiveBlocks() throws InterruptedException {
    if (!ThreadPriorities.raiseCurrentThread()) {
      LOG.info("Relaying blocks at normal priority; a higher one needs an RLIMIT_NICE of 30");
    }
    Subscription current = initialSubscription;
    while (true) {
      while (current.equals(subscription)) {
        current.events().take();
      }
      replayHistory();
      current = subscription;
      Failed failure;
      try (var stream = client.openStream(current.sourceId(), verifier.getHeight() + 1, current)) {
        openStream = stream;
        failure = receiveStream(stream, current.events());
      } finally {
        openStream = null;
      }
      if (failure != null) {
        current.onFailure().accept(failure.reason(), failure.description());
      }
    }
  }

  private long getGapBlocks() {
    return getKnownHeight() - verifier.getHeight();
  }

  private boolean shouldReplayHistory() {
    return getGapBlocks() > MAX_STREAMED_GAP_BLOCKS
        && !history.equals(HistorySource.NONE)
        && clockMs.getAsLong() >= nextHistoryTimeMs;
  }

  private void replayHistory() throws InterruptedException {
    while (shouldReplayHistory()) {
      // Sources may not have committed the last blocks yet.
      long lastHeight = getKnownHeight() - MAX_LIVE_GAP_BLOCKS;
      history.replayBlocks(verifier, lastHeight, block -> acceptBlock(block, 0) == null);
      if (verifier.getHeight() < lastHeight) {
        nextHistoryTimeMs = clockMs.getAsLong() + HISTORY_RETRY_DELAY_MS;
      }
    }
  }

  /** Returns null once the subscription is replaced. */
  private @Nullable Failed receiveStream(
      DeliveryClient.BlockStream stream, BlockingQueue<Event> events) throws InterruptedException {
    // A peer that falls behind without leaving its source is slow itself: more sources cannot help.
    boolean wasReady = false;
    stream.requestBlocks(REQUESTED_BLOCK_COUNT);
    while (true) {
      waitClock.startWait();
      Event event = events.take();
      waitClock.endWait();
      if (!(event instanceof Received(Block block))) {
        return event instanceof Failed failure ? failure : null;
      }
      // A peer that catches up would fill its backlog in one burst, at its source's expense.
      boolean isReady = getGapBlocks() <= MAX_LIVE_GAP_BLOCKS && ledger.isReady();
      wasReady |= isReady;
      Failed failure = acceptBlock(block, isReady ? maxBacklogBytes : 0);
      if (failure != null) {
        return failure;
      }
      if (!wasReady && shouldReplayHistory()) {
        return new Failed(Reason.PREFERRED, "this peer is far behind height " + getKnownHeight());
      }
      stream.requestBlocks(1);
    }
  }

  private @Nullable Failed acceptBlock(Block block, long backlogBytes) throws InterruptedException {
    if (ledger.findHalt().isPresent()) {
      return HALTED;
    }
    renewConfigurationLease();
    boolean needsConfirmation = needsConfirmation(block.getSignedHeader());
    if (needsConfirmation
        && !history.confirmBlock(
            verifier.getHeight() + 1,
            BlockHeader.computeHash(block.getSignedHeader().getHeader()))) {
      return new Failed(
          Reason.UNAVAILABLE,
          "too few peers and orderers confirm its block " + (verifier.getHeight() + 1));
    }
    VerifiedBlock verified;
    try {
      verified = verifier.verifyNextBlock(block);
    } catch (InvalidBlockException e) {
      if (!discardedChains.mayBeDiscarded(block.getSignedHeader())) {
        if (needsConfirmation) {
          forkDetector.checkConfirmedHeader(block.getSignedHeader());
        } else {
          forkDetector.checkHeader(block.getSignedHeader());
        }
      }
      return new Failed(Reason.INVALID_BLOCK, String.valueOf(e.getMessage()));
    }
    lastBlockTimeMs = clockMs.getAsLong();
    if (forkDetector.contradictsPendingHead(verified.height(), verified.blockHash())) {
      fetchVouches();
    }
    forkDetector.recordBlock(verified.height(), verified.blockHash());
    if (ledger.findHalt().isPresent()) {
      return HALTED;
    }
    onVerified.accept(verified);
    ledger.submitBlock(verified, backlogBytes);
    return null;
  }

  private void renewConfigurationLease() throws InterruptedException {
    if (clockMs.getAsLong() >= configurationLeaseEndMs) {
      history.learnConfiguration(discardedChains::mayBeDiscarded);
    }
    configurationLeaseEndMs = clockMs.getAsLong() + CONFIGURATION_LEASE_MS;
  }

  private boolean needsConfirmation(SignedHeader header) {
    NetworkConfiguration signing = getConfiguration();
    return discardedChains.mayStartDiscardedChain(header)
        || !FinalityVerifier.isProvenBySignatures(
            header, signing, client.getReachableConfiguration(signing));
  }
}
