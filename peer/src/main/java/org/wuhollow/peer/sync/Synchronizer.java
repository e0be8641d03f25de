package org.wuhollow.peer.sync;

import io.grpc.BindableService;
import io.micrometer.core.instrument.Gauge;
import io.micrometer.core.instrument.MeterRegistry;
import java.util.List;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.concurrent.Threads;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.peer.validate.VerifiedBlock;
import org.wuhollow.protocol.NodeDefinition;

/** Keeps a ledger at the network's head, and serves its blocks to others. */
public final class Synchronizer implements AutoCloseable {
  /**
   * Where the peer stands.
   *
   * @param knownHeight the highest height that is proven final
   * @param awaitedOrderers the names of orderers that could complete the quorum for readiness
   */
  public record SyncStatus(
      long receivedHeight,
      long knownHeight,
      int sourceId,
      int subscriberCount,
      List<String> awaitedOrderers,
      List<CommitHashComparator.Mismatch> commitHashMismatches) {}

  private final ChainVerifier verifier;
  private final PeerDeliveryService service;
  private final BlockReceiver receiver;
  private final HeadMonitor monitor;
  private final CommitHashComparator comparator = new CommitHashComparator();
  private final ScheduledExecutorService scheduler =
      Executors.newSingleThreadScheduledExecutor(Threads.createFactory("head-monitor"));
  private final Thread receiverThread;
  private final Consumer<NetworkConfiguration> onConfiguration;

  /**
   * Creates a synchronizer, which is the only submitter of the ledger's blocks.
   *
   * @param onConfiguration called with each verified configuration, before its nodes are contacted
   */
  public Synchronizer(
      int peerId,
      Ledger ledger,
      DeliveryClient client,
      long maxRecentBytes,
      MeterRegistry meters,
      Consumer<NetworkConfiguration> onConfiguration,
      Consumer<Throwable> onFatalError) {
    this.onConfiguration = onConfiguration;
    var head = ledger.getHead();
    verifier = ledger.createChainVerifier();
    service = new PeerDeliveryService(ledger, maxRecentBytes);
    var selector = new SourceSelector(System::nanoTime);
    receiver =
        new BlockReceiver(
            peerId,
            ledger,
            verifier,
            client,
            selector,
            this::announceBlock,
            4 * maxRecentBytes,
            meters);
    monitor =
        new HeadMonitor(
            peerId,
            ledger,
            verifier,
            client,
            receiver,
            selector,
            comparator,
            scheduler,
            onFatalError);
    receiverThread = Threads.createLoop("block-receiver", receiver::receiveBlocks, onFatalError);
    comparator.recordLocalHash(head.height(), head.commitHash().toByteString());
    ledger.addCommitListener(
        block -> comparator.recordLocalHash(block.height(), block.storedBlock().getCommitHash()));
    registerGauges(meters);
  }

  public BindableService getDeliveryService() {
    return service;
  }

  /** Starts with one stream as the only source of blocks. */
  public void start() {
    start(HistorySource.NONE);
  }

  public void start(HistorySource history) {
    receiver.setHistorySource(history);
    receiverThread.start();
    monitor.start();
  }

  public SyncStatus getStatus() {
    return new SyncStatus(
        verifier.getHeight(),
        receiver.getKnownHeight(),
        receiver.getSourceId(),
        service.getSubscriberCount(),
        monitor.listAwaitedOrderers().stream().map(NodeDefinition::getName).toList(),
        comparator.listMismatches());
  }

  @Override
  public void close() {
    scheduler.shutdownNow();
    scheduler.close();
    Threads.stopLoop(receiverThread);
    service.close();
  }

  private void announceBlock(VerifiedBlock block) {
    service.relayBlock(block.height(), block.block());
    if (block.isConfigurationBlock()) {
      onConfiguration.accept(block.nextConfiguration());
    }
  }

  private void registerGauges(MeterRegistry meters) {
    Gauge.builder("wuhollow.delivery.received.height", verifier::getHeight).register(meters);
    Gauge.builder("wuhollow.delivery.known.height", receiver::getKnownHeight).register(meters);
    Gauge.builder("wuhollow.delivery.tree.depth", receiver::getTreeDepth).register(meters);
    Gauge.builder("wuhollow.delivery.subscribers", service::getSubscriberCount).register(meters);
    Gauge.builder("wuhollow.commit.hash.mismatches", () -> comparator.listMismatches().size())
        .register(meters);
  }
}
