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
  private static final Duration STANDBY_INTERVAL = Duration.ofMillis(100);

  /** Under one interval, so that two consecutive answers of a standby suffice for a switch. */
  private static final Duration STANDBY_GRACE = Duration.ofMillis(70);

  /** Longer, so that an orderer gains a stream only if the standby is behind too. */
  private static final Duration ORDERER_STANDBY_GRACE = Duration.ofMillis(200);

  /** Less than a standby's lead at a switch, so that a peer does not return to a slow source. */
  private static final int MAX_PREFERRED_SOURCE_GAP_BLOCKS = 2;

  /** A response whose nonce matches, and whose head is final or is not ahead of this peer. */
  private record Head(long height, HeadResponse response) {}

  private enum Purpose {
    /** Reports progress to an orderer, or fetches a peer's committed head with its commit hash. */
    ROUTINE,
    STANDBY,
    PREFERRED_SOURCE
  }

  private record Check(int nodeId, Purpose purpose) {}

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
  private final StandbyComparator standbyComparator = new StandbyComparator();
  private final Set<Check> pendingChecks = new HashSet<>();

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
    schedule(this::checkStandby, Duration.ZERO);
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
      // Only the parent is better than a standby: any other ancestor would exceed its fan-out.
      selector
          .findPreferredSource(receiver.getSourceId())
          .filter(nodeId -> plan.isParent(nodeId) || !receiver.isOnStandby())
          .ifPresent(this::checkPreferredSource);
    }
    schedule(this::checkHeads, getCheckInterval());
  }

  private void checkStandby() {
    if (!isIdle()) {
      plan.findStandbyId(receiver.getSourceId())
          .ifPresent(
              nodeId ->
                  requestHead(
                      new Check(nodeId, Purpose.STANDBY),
                      answer ->
                          answer.ifPresent(head -> compareSource(nodeId, head, STANDBY_GRACE))));
    }
    schedule(this::checkStandby, isIdle() ? IDLE_INTERVAL : STANDBY_INTERVAL);
  }

  private void compareSource(int standbyId, Head head, Duration grace) {
    var sample =
        new StandbyComparator.Sample(
            head.height(), verifier.getHeight(), receiver.getWaitedNanos());
    if (standbyId != receiver.getSourceId()
        && receiver.isNearHead()
        && canServe(head)
        && selector.isUsableStandby(standbyId)
        && standbyComparator.recordSample(sample, grace)) {
      receiver.switchToStandby(standbyId);
    }
  }

  private boolean canServe(Head head) {
    return head.response().getIsCurrent()
        && head.response().getFirstHeight() <= verifier.getHeight() + 1;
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
        new Check(ordererId, Purpose.ROUTINE),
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
            if (plan.isFedByOrderer()) {
              compareSource(ordererId, answer.get(), ORDERER_STANDBY_GRACE);
            }
          }
        });
  }

  private void checkWitness(int witnessId) {
    requestHead(
        new Check(witnessId, Purpose.ROUTINE),
        answer ->
            answer.ifPresent(
                head ->
                    comparator.recordReport(
                        witnessId, head.height(), head.response().getCommitHash())));
  }

  private void checkPreferredSource(int nodeId) {
    long minHeight = verifier.getHeight() - MAX_PREFERRED_SOURCE_GAP_BLOCKS;
    requestHead(
        new Check(nodeId, Purpose.PREFERRED_SOURCE),
        answer -> {
          if (answer.isPresent() && canServe(answer.get()) && answer.get().height() >= minHeight) {
            receiver.reselectSource(null, "node " + nodeId + " is preferred and current");
          } else {
            selector.penalize(nodeId, Failure.UNAVAILABLE);
          }
        });
  }

  /** Does nothing while an equal check is pending. */
  private void requestHead(Check check, Consumer<Optional<Head>> onAnswer) {
    if (!pendingChecks.add(check)) {
      return;
    }
    HeadRequest request = createRequest(check);
    var _ =
        client
            .getHead(check.nodeId(), request)
            .whenComplete(
                (response, _) ->
                    schedule(
                        () -> {
                          pendingChecks.remove(check);
                          onAnswer.accept(verifyResponse(check.purpose(), request, response));
                        },
                        Duration.ZERO));
  }

  private HeadRequest createRequest(Check check) {
    byte[] nonce = new byte[NONCE_BYTES];
    random.nextBytes(nonce);
    boolean isOrderer = configuration.findOrderer(check.nodeId()) != null;
    boolean isRoutine = check.purpose() == Purpose.ROUTINE;
    return HeadRequest.newBuilder()
        .setNonce(ByteString.copyFrom(nonce))
        .setCommittedHeight(ledger.getHeight())
        .setWallTimeMs(System.currentTimeMillis())
        .addAllWaste(isOrderer ? recentWaste.listPayloads() : List.of())
        .setNeedsSequences(isRoutine && readiness.isWaitingFor(check.nodeId()))
        .setNeedsReceivedHead(!isRoutine)
        .build();
  }

  private Optional<Head> verifyResponse(
      Purpose purpose, HeadRequest request, @Nullable HeadResponse response) {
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
        // A standby is asked so often that its false claim would displace every source in turn.
        if (purpose != Purpose.STANDBY) {
          suspectSource();
        }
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
