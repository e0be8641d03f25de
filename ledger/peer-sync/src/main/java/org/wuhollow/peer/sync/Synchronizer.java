package org.wuhollow.peer.sync;

import io.grpc.BindableService;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.time.Clock;
import java.util.List;
import java.util.Locale;
import java.util.concurrent.TimeUnit;
import java.util.function.BooleanSupplier;
import java.util.function.Consumer;
import java.util.function.Supplier;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.commit.BlockLinks;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.validate.VerifiedBlock;
import org.wuhollow.protocol.NodeDefinition;

/** Keeps a ledger at the network's head, and serves its blocks to others. */
public final class Synchronizer implements AutoCloseable {
  /**
   * Where the peer stands.
   *
   * @param knownHeight the highest height that is proven final
   * @param isKnownHeadAbsent whether this peer lacks that block, and no node shows it any more
   * @param awaitedOrderers the names of orderers that could complete the quorum for readiness
   */
  public record SyncStatus(
      long receivedHeight,
      long knownHeight,
      boolean isKnownHeadAbsent,
      int sourceId,
      int subscriberCount,
      List<String> awaitedOrderers,
      boolean isCutOff,
      List<CommitHashComparator.Mismatch> commitHashMismatches,
      ForkDetector.@Nullable Fork fork) {}

  private static final Logger LOG = LoggerFactory.getLogger(Synchronizer.class);

  /** An outage is logged only at its start. */
  private static final int MAX_LOGGED_CHANGES_PER_HEIGHT = 8;

  private static final long OLD_HEAD_RETRY_INTERVAL_MS = 2_000;

  private final DeliveryClient client;
  private final MeterRegistry meters;
  private final PeerDeliveryService service;
  private final ForkDetector forkDetector;
  private final BlockReceiver receiver;
  private final SourceMonitor sourceMonitor;
  private final HeadMonitor monitor;
  private final CommitHashComparator comparator;
  private final HistoryReader comparisonReader;
  private final SyncScheduler scheduler;
  private final Thread receiverThread;
  private final Consumer<NetworkConfiguration> onConfiguration;
  private long lastChangeHeight;
  private int changeCountAtHeight;

  /**
   * Creates a synchronizer, which is the only submitter of the ledger's blocks.
   *
   * @param onConfiguration called with each verified configuration, before its nodes are contacted
   */
  public Synchronizer(
      int peerId,
      Ledger ledger,
      DeliveryClient client,
      Clock wallClock,
      long maxRecentBytes,
      MeterRegistry meters,
      Consumer<NetworkConfiguration> onConfiguration,
      Consumer<Throwable> onFatalError) {
    this(
        peerId,
        ledger,
        client,
        new ThreadSyncScheduler(wallClock, onFatalError),
        maxRecentBytes,
        meters,
        onConfiguration,
        onFatalError);
  }

  Synchronizer(
      int peerId,
      Ledger ledger,
      DeliveryClient client,
      SyncScheduler scheduler,
      long maxRecentBytes,
      MeterRegistry meters,
      Consumer<NetworkConfiguration> onConfiguration,
      Consumer<Throwable> onFatalError) {
    this.onConfiguration = onConfiguration;
    var head = ledger.getHead();
    this.client = client;
    this.meters = meters;
    this.scheduler = scheduler;
    comparisonReader = new HistoryReader(ledger, System::nanoTime, TimeUnit.NANOSECONDS::sleep);
    BlockLookup storedBlocks = BlockLookup.createBounded(comparisonReader);
    Supplier<NetworkConfiguration> latestConfiguration =
        () -> client.getReachableConfiguration(ledger.getConfiguration());
    comparator =
        new CommitHashComparator(
            storedBlocks,
            mismatches ->
                CommitHashComparator.findHalt(latestConfiguration.get(), mismatches)
                    .ifPresent(ledger::haltPeer));
    forkDetector =
        new ForkDetector(
            ledger.getGenesisConfiguration(),
            latestConfiguration,
            (height, onHash) ->
                ledger
                    .getBlockHashes()
                    .findHash(height)
                    .ifPresentOrElse(
                        onHash,
                        () ->
                            storedBlocks.readBlock(
                                height, block -> onHash.accept(BlockLinks.computeHash(block)))),
            ledger::haltPeer);
    receiver =
        new BlockReceiver(
            ledger,
            client,
            scheduler::getTimeMs,
            forkDetector,
            new DiscardedChainFilter(
                ledger.resolveLastHalt(scheduler.getWallTimeMs()),
                latestConfiguration,
                scheduler::getWallTimeMs,
                ledger::correctResolutionTime),
            this::announceBlock,
            4 * maxRecentBytes);
    sourceMonitor = new SourceMonitor(peerId, receiver, client, scheduler, this::recordChange);
    var recentWaste = new RecentWaste();
    ledger.addCommitListener(block -> recentWaste.recordBlock(block.height(), block.storedBlock()));
    monitor =
        new HeadMonitor(
            peerId, receiver, client, scheduler, sourceMonitor, comparator, recentWaste);
    ledger.setReadLease(monitor.getReadLease()::isValid, monitor.getReadLease()::getRemainingMs);
    service =
        new PeerDeliveryService(
            peerId,
            ledger,
            maxRecentBytes,
            receiver::getSourceId,
            monitor.getReadLease()::getRemainingMs,
            scheduler::getTimeMs);
    receiverThread = Threads.createLoop("block-receiver", receiver::receiveBlocks, onFatalError);
    comparator.recordLocalHash(head.height(), head.commitHash().toByteString());
    ledger.addCommitListener(
        block -> comparator.recordLocalHash(block.height(), block.storedBlock().getCommitHash()));
    registerGauges(meters);
    Gauge.builder("wuhollow.peer.halted", () -> ledger.findHalt().isPresent() ? 1 : 0)
        .register(meters);
  }

  public BindableService getDeliveryService() {
    return service;
  }

  /** Every answer to {@code GetHead} calls {@code isBehind}, which must not block. */
  public void setHistoryLagCheck(BooleanSupplier isBehind) {
    service.setHistoryLagCheck(isBehind);
  }

  public ForkDetector getForkDetector() {
    return forkDetector;
  }

  /** Takes the heads and the fork alarm of the closed {@code previous}, before {@link #start}. */
  public void copyEvidenceFrom(Synchronizer previous) {
    receiver.copyEvidenceFrom(previous.receiver);
  }

  public void start(HistorySource history) {
    receiver.setHistorySource(history);
    receiverThread.start();
    sourceMonitor.start();
    monitor.start();
    retryOldHeads();
    confirmKnownHead();
  }

  /** A peer with a delegate asks no orderer by itself, and the peers that it asks can lag too. */
  private void confirmKnownHead() {
    scheduler.schedule(
        SourceMonitor.SLOW_INTERVAL_MS,
        () -> {
          if (receiver.needsKnownHeadConfirmation()) {
            monitor.checkOrderers();
          }
          confirmKnownHead();
        });
  }

  private void retryOldHeads() {
    forkDetector.retryOldHeads();
    scheduler.schedule(OLD_HEAD_RETRY_INTERVAL_MS, this::retryOldHeads);
  }

  public SyncStatus getStatus() {
    return new SyncStatus(
        receiver.getReceivedHeight(),
        receiver.getKnownHeight(),
        receiver.isKnownHeadAbsent(),
        receiver.getSourceId(),
        service.getSubscriberCount(),
        monitor.listAwaitedOrderers().stream().map(NodeDefinition::getName).toList(),
        monitor.isCutOff(),
        comparator.listMismatches(),
        receiver.findFork());
  }

  @Override
  public void close() {
    scheduler.stop();
    sourceMonitor.close();
    Threads.stopLoop(receiverThread);
    client.close();
    service.close();
    comparisonReader.close();
  }

  private void announceBlock(VerifiedBlock block) {
    service.relayBlock(block.height(), block.block());
    if (block.isConfigurationBlock()) {
      onConfiguration.accept(block.nextConfiguration());
    }
  }

  private void recordChange(int sourceId, SourceSelector.Reason reason, String description) {
    long height = receiver.getReceivedHeight();
    changeCountAtHeight = height == lastChangeHeight ? changeCountAtHeight + 1 : 1;
    lastChangeHeight = height;
    if (changeCountAtHeight <= MAX_LOGGED_CHANGES_PER_HEIGHT
        || reason == SourceSelector.Reason.INVALID_BLOCK) {
      LOG.info("Leaving source {} at height {}: {}", sourceId, height, description);
    }
    String tag = reason.name().toLowerCase(Locale.ROOT);
    meters.counter("wuhollow.delivery.source.changes", "reason", tag).increment();
  }

  private void registerGauges(MeterRegistry meters) {
    Gauge.builder("wuhollow.delivery.received.height", receiver::getReceivedHeight)
        .register(meters);
    Gauge.builder("wuhollow.delivery.known.height", receiver::getKnownHeight).register(meters);
    Gauge.builder("wuhollow.delivery.tree.depth", sourceMonitor::getTreeDepth).register(meters);
    Gauge.builder("wuhollow.delivery.subscribers", service::getSubscriberCount).register(meters);
    Gauge.builder("wuhollow.chain.forked", () -> receiver.findFork() == null ? 0 : 1)
        .register(meters);
    Gauge.builder("wuhollow.commit.hash.mismatches", () -> comparator.listMismatches().size())
        .register(meters);
  }
}
