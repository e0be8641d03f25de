package org.wuhollow.peer.sync;

import static java.util.concurrent.TimeUnit.NANOSECONDS;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.HashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Consumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.sync.SourceSelector.Failure;
import org.wuhollow.peer.validate.ChainVerifier;
import org.wuhollow.protocol.HeadRequest;
import org.wuhollow.protocol.HeadResponse;
import org.wuhollow.protocol.NodeDefinition;

/**
 * Asks other nodes for their heads. The answers expose a source that withholds blocks, establish
 * readiness, and carry commit hashes; the requests report this peer's progress to the orderers. All
 * state but that of the collaborators is confined to the scheduler's thread.
 */
final class HeadMonitor {
  private static final int NONCE_BYTES = 16;
  private static final Duration NOT_READY_INTERVAL = Duration.ofMillis(200);
  private static final Duration IDLE_INTERVAL = Duration.ofSeconds(2);
  private static final Duration IDLE_WITNESS_INTERVAL = Duration.ofSeconds(10);
  private static final Duration IDLE_THRESHOLD = Duration.ofSeconds(5);
  private static final Duration PEER_CHECK_INTERVAL = Duration.ofSeconds(2);

  /** A preferred source's committed head may trail this peer's by the blocks in its pipeline. */
  private static final int MAX_PREFERRED_SOURCE_GAP_BLOCKS = 8;

  /** A response whose nonce matches, and whose head is final or is not ahead of this peer. */
  private record Head(long height, HeadResponse response) {}

  private final int peerId;
  private final Ledger ledger;
  private final ChainVerifier verifier;
  private final DeliveryClient client;
  private final BlockReceiver receiver;
  private final SourceSelector selector;
  private final CommitHashComparator comparator;
  private final ScheduledExecutorService scheduler;
  private final Consumer<Throwable> onFatalError;
  private final ReadinessTracker readiness;
  private final RecentWaste recentWaste = new RecentWaste();
  private final SecureRandom random = new SecureRandom();
  private final Set<Integer> pendingNodeIds = new HashSet<>();

  private NetworkConfiguration configuration;
  private HeadCheckPlan plan;
  private long lastPeerCheckNanos = System.nanoTime();
  private long lastWitnessCheckNanos = System.nanoTime();
  private long lastUnprovenHeadNanos = System.nanoTime();

  HeadMonitor(
      int peerId,
      Ledger ledger,
      ChainVerifier verifier,
      DeliveryClient client,
      BlockReceiver receiver,
      SourceSelector selector,
      CommitHashComparator comparator,
      ScheduledExecutorService scheduler,
      Consumer<Throwable> onFatalError) {
    this.peerId = peerId;
    this.ledger = ledger;
    this.verifier = verifier;
    this.client = client;
    this.receiver = receiver;
    this.selector = selector;
    this.comparator = comparator;
    this.scheduler = scheduler;
    this.onFatalError = onFatalError;
    configuration = verifier.getConfiguration();
    plan = new HeadCheckPlan(peerId, configuration.getOrderers(), configuration.getPeers());
    readiness =
        new ReadinessTracker(
            System::nanoTime, configuration.getNumber(), configuration.getOrdererQuorum());
  }

  void start() {
    ledger.addCommitListener(block -> recentWaste.recordBlock(block.height(), block.storedBlock()));
    schedule(this::checkHeads, Duration.ZERO);
  }

  /** Returns the orderers that could complete the quorum for readiness. Thread-safe. */
  List<NodeDefinition> listAwaitedOrderers() {
    return verifier.getConfiguration().getOrderers().stream()
        .filter(orderer -> readiness.isWaitingFor(orderer.getId()))
        .toList();
  }

  private void checkHeads() {
    updateReadiness();
    List<NodeDefinition> awaitedOrderers = listAwaitedOrderers();
    if (awaitedOrderers.isEmpty()) {
      checkOrderer(plan.takeNextOrdererId());
    }
    awaitedOrderers.forEach(orderer -> checkOrderer(orderer.getId()));
    if (System.nanoTime() - lastPeerCheckNanos >= PEER_CHECK_INTERVAL.toNanos()) {
      lastPeerCheckNanos = System.nanoTime();
      if (!isIdle()
          || lastPeerCheckNanos - lastWitnessCheckNanos >= IDLE_WITNESS_INTERVAL.toNanos()) {
        lastWitnessCheckNanos = lastPeerCheckNanos;
        plan.takeNextWitnessId().ifPresent(this::checkWitness);
      }
      selector.findPreferredSource(receiver.getSourceId()).ifPresent(this::checkPreferredSource);
    }
    schedule(this::checkHeads, getCheckInterval());
  }

  private boolean isIdle() {
    return receiver.getNanosSinceLastBlock() > IDLE_THRESHOLD.toNanos();
  }

  private Duration getCheckInterval() {
    if (!readiness.isReady()) {
      return NOT_READY_INTERVAL;
    }

    Duration busyInterval = plan.getOrdererInterval();
    return isIdle() && busyInterval.compareTo(IDLE_INTERVAL) < 0 ? IDLE_INTERVAL : busyInterval;
  }

  private void updateReadiness() {
    // Read first: the configuration is then at least as new as this height.
    long committedHeight = ledger.getHeight();
    NetworkConfiguration latest = verifier.getConfiguration();
    if (latest.getNumber() != configuration.getNumber()) {
      configuration = latest;
      plan = new HeadCheckPlan(peerId, latest.getOrderers(), latest.getPeers());
      readiness.setConfiguration(latest.getNumber(), latest.getOrdererQuorum());
    }
    ledger.setReady(readiness.updateProgress(committedHeight, receiver.getKnownHeight()));
  }

  private void checkOrderer(int ordererId) {
    if (configuration.getOrderers().stream().noneMatch(orderer -> orderer.getId() == ordererId)) {
      return;
    }
    long round = readiness.getRound();
    boolean isAwaited = readiness.isWaitingFor(ordererId);
    requestHead(
        ordererId,
        answer -> {
          if (answer.isPresent() && answer.get().response().getIsCurrent()) {
            HeadResponse response = answer.get().response();
            if (isAwaited
                && readiness.isSettled(
                    round,
                    ordererId,
                    response.getAcceptedSequence(),
                    response.getFinalSequence())) {
              readiness.recordAnswer(round, ordererId, answer.get().height());
            }
            updateReadiness();
          }
        });
  }

  private void checkWitness(int witnessId) {
    requestHead(
        witnessId,
        answer ->
            answer.ifPresent(
                head ->
                    comparator.recordReport(
                        witnessId, head.height(), head.response().getCommitHash())));
  }

  private void checkPreferredSource(int nodeId) {
    long minHeight = ledger.getHeight() - MAX_PREFERRED_SOURCE_GAP_BLOCKS;
    requestHead(
        nodeId,
        answer -> {
          if (answer.isPresent()
              && answer.get().response().getIsCurrent()
              && answer.get().height() >= minHeight
              && answer.get().response().getFirstHeight() <= verifier.getHeight() + 1) {
            receiver.reselectSource(null, "node " + nodeId + " is preferred and current");
          } else {
            selector.penalize(nodeId, Failure.UNAVAILABLE);
          }
        });
  }

  /** Does nothing while an earlier request to the node is pending. */
  private void requestHead(int nodeId, Consumer<Optional<Head>> onAnswer) {
    if (!pendingNodeIds.add(nodeId)) {
      return;
    }
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    HeadRequest request =
        HeadRequest.newBuilder()
            .setNonce(ByteString.copyFrom(nonce))
            .setCommittedHeight(ledger.getHeight())
            .addAllWaste(
                configuration.findOrderer(nodeId) == null ? List.of() : recentWaste.listPayloads())
            .setNeedsSequences(readiness.isWaitingFor(nodeId))
            .build();
    var _ =
        client
            .getHead(nodeId, request)
            .whenComplete(
                (response, _) ->
                    schedule(
                        () -> {
                          pendingNodeIds.remove(nodeId);
                          onAnswer.accept(verifyResponse(request, response));
                        },
                        Duration.ZERO));
  }

  private Optional<Head> verifyResponse(HeadRequest request, @Nullable HeadResponse response) {
    if (response == null || !response.getNonce().equals(request.getNonce())) {
      return Optional.empty();
    }
    if (!response.hasHead()) {
      return Optional.of(new Head(0, response));
    }
    return switch (verifier.verifyHead(response.getHead())) {
      case ChainVerifier.FinalHead(long height) -> {
        receiver.reportFinalHeight(height);
        yield Optional.of(new Head(height, response));
      }
      case ChainVerifier.LaterConfigurationHead _ -> {
        suspectSource();
        yield Optional.empty();
      }
      case ChainVerifier.InvalidHead _ -> Optional.empty();
    };
  }

  /**
   * A head of a later configuration cannot be verified, but the source may be withholding the
   * update. Trying another source while none delivers is harmless even if the claim is false.
   */
  private void suspectSource() {
    long silenceNanos =
        Math.min(receiver.getNanosSinceLastBlock(), System.nanoTime() - lastUnprovenHeadNanos);
    if (silenceNanos > PEER_CHECK_INTERVAL.toNanos()) {
      lastUnprovenHeadNanos = System.nanoTime();
      receiver.reselectSource(Failure.LAGGING, "another node reports a later configuration");
    }
  }

  private void schedule(Runnable task, Duration delay) {
    Runnable guardedTask =
        () -> {
          try {
            task.run();
          } catch (RuntimeException | Error e) {
            onFatalError.accept(e);
          }
        };
    try {
      var _ = scheduler.schedule(guardedTask, delay.toNanos(), NANOSECONDS);
    } catch (RejectedExecutionException e) {
      // The peer is stopping.
    }
  }
}
