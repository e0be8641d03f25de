package org.wuhollow.peer.sync;

import java.io.IOException;
import java.util.ArrayDeque;
import java.util.ArrayList;
import java.util.List;
import java.util.Queue;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.sync.SourceSelector.Reason;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.SignedHeader;

/**
 * One run of a peer's process: the real monitors over a modelled network, receiver and ledger.
 * Costs are in milliseconds of a reference core; journal/delivery-chains.md derives them.
 */
final class SimulatedPeer implements LocalPeer, DeliveryClient, SyncScheduler {
  private static final double TRANSFER_MS_PER_BYTE = 7e-6;
  private static final double MESSAGE_MS = 0.3;
  private static final double HANDSHAKE_MS = 10;
  private static final long SILENCE_TIMEOUT_MS = 6_000;
  private static final long PIPELINE_BYTES = 4 << 20;
  private static final long MAX_BACKLOG_BYTES = 64 << 20;
  private static final long STREAM_WINDOW_BYTES = 8 << 20;

  final SimulatedNode node;
  final List<Reason> sourceChanges = new ArrayList<>();

  private final DeliverySimulation network;
  private final WaitClock waitClock = new WaitClock(this::getTimeMs);
  private final Queue<Long> receiveTimesMs = new ArrayDeque<>();
  private @Nullable Subscription subscription;
  private boolean isStopped;
  private long knownHeight;
  private long lastBlockTimeMs;
  private double validationBudgetMs;

  SimulatedPeer(SimulatedNode node, DeliverySimulation network) {
    this.node = node;
    this.network = network;
    node.isDown = false;
    node.isSilent = false;
    node.backlog = new BacklogMeter(getTimeMs());
    lastBlockTimeMs = getTimeMs();
    waitClock.startWait();
    int id = node.getId();
    var source =
        new SourceMonitor(id, this, this, this, (_, reason, _) -> sourceChanges.add(reason));
    source.start();
    var monitor =
        new HeadMonitor(
            id,
            this,
            this,
            this,
            source,
            new CommitHashComparator((_, _) -> {}, _ -> {}),
            new RecentWaste());
    node.readLease = monitor.getReadLease();
    monitor.start();
  }

  void stop(boolean isSilent) {
    isStopped = true;
    closeSubscription();
    node.isDown = true;
    node.isSilent = isSilent;
    node.isReady = false;
    node.receivedHeight = node.committedHeight;
    node.lastUseMsByConnection.clear();
    node.subscribers.values().forEach(Runnable::run);
    node.subscribers.clear();
  }

  int getSourceId() {
    return subscription == null ? 0 : subscription.source.getId();
  }

  /** Commits the blocks that {@code budgetMs} pays for after the network's work. */
  void validateBlocks(double budgetMs) {
    validationBudgetMs += budgetMs - node.unchargedWorkMs;
    node.unchargedWorkMs = 0;
    node.backlogAgeMs = getBacklogAgeMs();
    if (node.getRemainingPauseMs() > 0) {
      return;
    }
    while (node.committedHeight < node.receivedHeight
        && validationBudgetMs >= network.getValidationMs(node.committedHeight + 1)) {
      validationBudgetMs -= network.getValidationMs(++node.committedHeight);
      receiveTimesMs.remove();
      if (network.isEnabled(ModelParameter.RELAY_SHEDDING)) {
        node.backlog.recordAge(getBacklogAgeMs(), getTimeMs());
      }
    }
    if (node.committedHeight == node.receivedHeight) {
      validationBudgetMs = Math.min(0, validationBudgetMs);
    }
    acceptBlocks();
  }

  private long getBacklogAgeMs() {
    return receiveTimesMs.isEmpty() ? 0 : getTimeMs() - receiveTimesMs.element();
  }

  private boolean isBacklogFull() {
    boolean isNearHead = knownHeight - node.receivedHeight <= SourceSelector.MAX_LIVE_GAP_BLOCKS;
    return (node.receivedHeight - node.committedHeight) * network.getBlockBytes()
        >= PIPELINE_BYTES + (isNearHead && node.isReady ? MAX_BACKLOG_BYTES : 0);
  }

  private void acceptBlocks() {
    while (subscription != null
        && node.receivedHeight < subscription.arrivedHeight
        && !isBacklogFull()) {
      lastBlockTimeMs = getTimeMs();
      receiveTimesMs.add(lastBlockTimeMs);
      node.publishBlock();
      subscription.run();
    }
    waitClock.endWait();
    if (!isBacklogFull()) {
      waitClock.startWait();
    }
  }

  @Override
  public NetworkConfiguration getConfiguration() {
    return network.configuration;
  }

  @Override
  public long getKnownHeight() {
    return Math.max(knownHeight, node.receivedHeight);
  }

  @Override
  public long getReceivedHeight() {
    return node.receivedHeight;
  }

  @Override
  public long getCommittedHeight() {
    return node.committedHeight;
  }

  @Override
  public long getLastBlockTimeMs() {
    return lastBlockTimeMs;
  }

  @Override
  public long getWaitedMs() {
    return network.isEnabled(ModelParameter.SOURCE_LOOP) ? getTimeMs() : waitClock.getTotalMs();
  }

  /** A simulated block arrives whole. */
  @Override
  public long getPartialBytes() {
    return 0;
  }

  @Override
  public long getStreamedBytes() {
    return 0;
  }

  @Override
  public boolean isNextBlock(Block block) {
    return false;
  }

  @Override
  public ChainVerifier.HeadVerdict verifyHead(int nodeId, SignedHeader head) {
    if (head.getHeader().equals(SimulatedNode.LATER_CONFIGURATION_HEADER)) {
      return new ChainVerifier.LaterConfigurationHead();
    }
    long height = Long.parseLong(head.getHeader().toStringUtf8());
    knownHeight = Math.max(knownHeight, height);
    return new ChainVerifier.FinalHead(height);
  }

  @Override
  public void setReady(boolean isReady) {
    node.isReady = isReady;
  }

  @Override
  public void streamFrom(int sourceId, BiConsumer<Reason, String> onFailure) {
    closeSubscription();
    var opened = new Subscription(network.getNode(sourceId), onFailure);
    subscription = opened;
    node.sourceId = sourceId;
    schedule(connect(opened.source, true), opened::start);
  }

  private void closeSubscription() {
    if (subscription != null) {
      subscription.source.subscribers.remove(node.getId());
      subscription = null;
    }
  }

  /** Returns the delay until a request arrives at {@code server}. */
  private long connect(SimulatedNode server, boolean isForBlocks) {
    var connection = new SimulatedNode.Connection(node.getId(), server.getId(), isForBlocks);
    long delayMs = DeliverySimulation.getLatencyMs(node, server);
    if (server.isDown) {
      return delayMs;
    }
    if (!node.isOpen(connection) || !server.isOpen(connection)) {
      node.handshakeCount++;
      delayMs =
          5 * delayMs + node.addNetworkWork(HANDSHAKE_MS) + server.addNetworkWork(HANDSHAKE_MS);
    }
    node.lastUseMsByConnection.put(connection, getTimeMs());
    server.lastUseMsByConnection.put(connection, getTimeMs());
    return delayMs;
  }

  @Override
  public BlockStream openStream(int nodeId, long startHeight, BlockObserver observer) {
    throw new UnsupportedOperationException("the monitors open streams through streamFrom");
  }

  @Override
  public CompletableFuture<HeadResponse> getHead(int nodeId, HeadRequest request) {
    SimulatedNode server = network.getNode(nodeId);
    var result = new CompletableFuture<HeadResponse>();
    Runnable respond =
        () -> {
          if (server.isDown) {
            schedule(
                server.isSilent ? SILENCE_TIMEOUT_MS : 1,
                () -> result.completeExceptionally(new IOException("the node is down")));
            return;
          }
          HeadResponse response = server.getHead(request);
          network.recordRequest(node, server, request);
          schedule(
              server.addNetworkWork(MESSAGE_MS) + DeliverySimulation.getLatencyMs(node, server),
              () -> result.complete(response));
        };
    schedule(node.addNetworkWork(MESSAGE_MS) + connect(server, false), respond);
    return result;
  }

  @Override
  public long getTimeMs() {
    return network.events.getTimeMs();
  }

  @Override
  public long getWallTimeMs() {
    return getTimeMs();
  }

  @Override
  public void schedule(long delayMs, Runnable task) {
    network.events.schedule(
        delayMs,
        () -> {
          if (!isStopped) {
            task.run();
          }
        });
  }

  /** Running it sends the blocks that the source has and the stream's window allows. */
  private final class Subscription implements Runnable {
    private final SimulatedNode source;
    private final BiConsumer<Reason, String> onFailure;
    private long sentHeight = node.receivedHeight;
    private long arrivedHeight = node.receivedHeight;
    private boolean isOpen;

    Subscription(SimulatedNode source, BiConsumer<Reason, String> onFailure) {
      this.source = source;
      this.onFailure = onFailure;
    }

    void start() {
      if (!source.admission.isAdmitted(
          network.configuration, node.getId(), List.copyOf(source.subscribers.keySet()))) {
        onFailure.accept(Reason.UNAVAILABLE, "the node has no spare stream");
      } else if (equals(subscription)) {
        isOpen = true;
        source.subscribers.put(node.getId(), this);
        run();
      }
    }

    @Override
    public void run() {
      if (isOpen && source.isDown) {
        isOpen = false;
        schedule(
            source.isSilent ? SILENCE_TIMEOUT_MS : 1,
            () -> onFailure.accept(Reason.UNAVAILABLE, "the node is down"));
      }
      double transferMs = network.getBlockBytes() * TRANSFER_MS_PER_BYTE;
      while (isOpen
          && !source.isWithholding
          && sentHeight < source.receivedHeight
          && (sentHeight - node.receivedHeight) * network.getBlockBytes() < STREAM_WINDOW_BYTES) {
        sentHeight++;
        schedule(
            source.addNetworkWork(transferMs) + connect(source, true),
            () -> schedule(node.addNetworkWork(transferMs), this::receiveBlock));
      }
    }

    private void receiveBlock() {
      arrivedHeight++;
      acceptBlocks();
    }
  }
}
