package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.internal.routing.LatencyEstimator;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.CollectRequest;
import org.wuhollow.protocol.CollectRequest.Disclosure;
import org.wuhollow.protocol.CollectorEvent;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.TransactionStatus;

/**
 * A client's work at one collector. A transaction whose salt is secret can be abandoned at any
 * time. One whose salt the collector has can commit, so if the collector fails, the client cancels
 * its ID and waits for the verdict.
 */
final class CollectorConnection {
  private static final long MAX_SILENCE_BEFORE_PING_MS = 150;
  private static final long MIN_PING_TIMEOUT_MS = 150;
  // One long pause must not slow the detection of the next.
  private static final long MAX_PING_SAMPLE_MS = 500;
  private static final long MAX_USUAL_WAIT_MS = 1_000;
  private static final long SUSPENSION_MS = 2_000;
  // From its first ping, a collector opens its connections to the other organizations.
  private static final long WARM_UP_MS = 500;
  // These two catch a collector that reaches its clients, but not the rest of the network.
  private static final long ENDORSEMENT_TIMEOUT_MS = 2_000;
  private static final long VERDICT_TIMEOUT_MS = 5_000;
  // The backlog of a stall commits within this time.
  private static final long STALL_RECOVERY_MS = 3_000;
  private static final long HEIGHT_CHECK_INTERVAL_MS = 1_000;
  private static final long SWEEP_INTERVAL_MS = 250;
  private static final int PING_CHECK_COUNT = 2;
  private static final long NEVER = Long.MAX_VALUE;

  private record AwaitedProposal(CollectedRound round, int index) {}

  private record DisclosedAttempt(Attempt attempt, long timeMs) {}

  private final Peer peer;
  private final Topology topology;
  private final EventLoop loop;
  private final RoundListener listener;
  private final BundleSubmitter submitter;
  private final Map<Hash, AwaitedProposal> awaitedProposals = new LinkedHashMap<>();
  private final Map<ByteString, DisclosedAttempt> disclosedAttempts = new LinkedHashMap<>();
  private final LatencyEstimator pingLatency = new LatencyEstimator();
  private final LatencyEstimator endorsementLatency = new LatencyEstimator();
  private final LatencyEstimator verdictLatency = new LatencyEstimator();
  private boolean isCheckScheduled;
  private long silenceStartMs;
  private long pingTimeMs = NEVER;
  private int silentCheckCount;
  private long warmTimeMs = NEVER;
  private long suspensionEndMs;
  private long lastEndorsedMs = -1;
  private long sweepTimeMs;
  private long stallRecoveryEndMs;
  private long heightCheckTimeMs;

  CollectorConnection(Peer peer, RoundContext context, BundleSubmitter submitter) {
    this.peer = peer;
    this.topology = context.topology();
    this.loop = topology.getLoop();
    this.listener = context.listener();
    this.submitter = submitter;
  }

  /**
   * Returns whether a request would wait for no handshake, and the collector has not just failed.
   */
  boolean isUsable() {
    return loop.getTimeMs() >= suspensionEndMs
        && peer.isConnected()
        && silentCheckCount <= PING_CHECK_COUNT;
  }

  /** Returns whether the collector can be expected to be warm shortly. */
  boolean isStarting() {
    long nowMs = loop.getTimeMs();
    return nowMs >= suspensionEndMs && nowMs - pingTimeMs < SUSPENSION_MS;
  }

  boolean isWarm() {
    return loop.getTimeMs() >= Math.max(warmTimeMs, suspensionEndMs);
  }

  /** Connects to the collector, and has it connect to the network, unless that has happened. */
  void warmUp() {
    if (warmTimeMs == NEVER && loop.getTimeMs() >= suspensionEndMs && pingTimeMs == NEVER) {
      sendPing();
    }
  }

  void sendRound(CollectedRound round) {
    for (int index = 0; index < round.getSize(); index++) {
      awaitedProposals.put(
          round.getProposal(index).transactionId(), new AwaitedProposal(round, index));
      TraceRecorder trace = round.getOperation(index).getTrace();
      trace.enterStage(Stage.ENDORSEMENT, loop.getTimeMs());
      trace.setPeer(peer.getDefinition().getName());
    }
    if (!isCheckScheduled) {
      silenceStartMs = loop.getTimeMs();
      silentCheckCount = 0;
      scheduleCheck(MAX_SILENCE_BEFORE_PING_MS);
    }
    sendRequest(round.createRequest());
  }

  void handleUpdate(SessionResponse response) {
    long nowMs = loop.getTimeMs();
    if (pingTimeMs != NEVER && warmTimeMs != NEVER) {
      pingLatency.recordSample(Math.min(MAX_PING_SAMPLE_MS, nowMs - pingTimeMs));
    }
    warmTimeMs = Math.min(warmTimeMs, nowMs + WARM_UP_MS);
    silenceStartMs = nowMs;
    pingTimeMs = NEVER;
    silentCheckCount = 0;
    for (TransactionStatus status : response.getStatus().getStatusesList()) {
      DisclosedAttempt disclosed = disclosedAttempts.remove(status.getTransactionId());
      if (disclosed != null) {
        verdictLatency.recordSample(nowMs - disclosed.timeMs());
      }
    }
    if (response.getCollector().getIsOrderingStalled()) {
      recordStall(response.getHeight(), nowMs);
    }
    handleEvents(response);
  }

  /** A collector whose peer is cut off sees a stall too, so another peer's height must agree. */
  private void recordStall(long collectorHeight, long nowMs) {
    if (topology.getHeight() > collectorHeight) {
      return;
    }
    stallRecoveryEndMs = nowMs + STALL_RECOVERY_MS;
    if (nowMs >= heightCheckTimeMs) {
      heightCheckTimeMs = nowMs + HEIGHT_CHECK_INTERVAL_MS;
      PeerGroup group = topology.getOwnGroup();
      group.getPeers().stream()
          .filter(other -> !other.equals(peer))
          .findFirst()
          .ifPresent(group::probePeer);
    }
  }

  /** Moves all work away from a collector that is dead, silent or not ready. */
  void handleFailure(String reason) {
    suspensionEndMs = loop.getTimeMs() + SUSPENSION_MS;
    warmTimeMs = NEVER;
    if (!peer.isConnected() || silentCheckCount <= PING_CHECK_COUNT) {
      // Only a collector that is merely silent can still answer the last ping.
      pingTimeMs = NEVER;
      silentCheckCount = 0;
    }
    abandonProposals(List.copyOf(awaitedProposals.keySet()), reason);
    recoverAttempts(List.copyOf(disclosedAttempts.keySet()));
  }

  private void handleEvents(SessionResponse response) {
    Map<CollectedRound, Map<Integer, CollectorEvent>> eventsByRound = new LinkedHashMap<>();
    Map<ByteString, ByteString> saltsById = new LinkedHashMap<>();
    List<ByteString> orphanedIds = new ArrayList<>();
    for (CollectorEvent event : response.getCollector().getEventsList()) {
      Hash id = Hash.fromBytes(event.getTransactionId());
      AwaitedProposal awaited =
          event.hasDelay() ? awaitedProposals.get(id) : awaitedProposals.remove(id);
      if (event.hasEndorsed()) {
        lastEndorsedMs = loop.getTimeMs();
        saltsById.put(event.getTransactionId(), ByteString.EMPTY);
      }
      if (awaited == null) {
        orphanedIds.add(event.getTransactionId());
        DisclosedAttempt disclosed = disclosedAttempts.get(event.getTransactionId());
        if (disclosed != null && response.getCollector().getIsOrderingStalled()) {
          // If its cancellation is ordered, the collector is at fault.
          disclosed.attempt().getOwnOperation().avoidCollectors();
        }
      } else if (event.hasDelay()) {
        listener.onDelay(
            awaited.round().getOperation(awaited.index()),
            RetryCause.fromMessage(event.getDelay(), id));
      } else {
        eventsByRound
            .computeIfAbsent(awaited.round(), unused -> new LinkedHashMap<>())
            .put(awaited.index(), event);
      }
    }
    eventsByRound.forEach(
        (round, events) -> {
          endorsementLatency.recordSample(loop.getTimeMs() - round.getSendTimeMs());
          for (Attempt attempt : round.handleEvents(response, events)) {
            ByteString id = attempt.proposal.transactionId().toByteString();
            saltsById.put(id, attempt.proposal.salt());
            disclosedAttempts.put(id, new DisclosedAttempt(attempt, loop.getTimeMs()));
            submitter.trackCollectedAttempt(attempt);
          }
        });
    sendDisclosures(saltsById);
    recoverAttempts(orphanedIds);
  }

  private void sendDisclosures(Map<ByteString, ByteString> saltsById) {
    if (!saltsById.isEmpty()) {
      CollectRequest.Builder request = CollectRequest.newBuilder();
      saltsById.forEach(
          (id, salt) ->
              request.addDisclosures(Disclosure.newBuilder().setTransactionId(id).setSalt(salt)));
      sendRequest(request.build());
    }
  }

  private void sendPing() {
    pingTimeMs = loop.getTimeMs();
    sendRequest(CollectRequest.getDefaultInstance());
  }

  private void sendRequest(CollectRequest request) {
    if (!peer.trySendOneWay(topology.createRequest().setCollect(request).build())) {
      loop.execute(() -> handleFailure("its connection is closed or full"));
    }
  }

  private void scheduleCheck(long delayMs) {
    isCheckScheduled = true;
    loop.schedule(delayMs, this::checkProgress);
  }

  private void checkProgress() {
    isCheckScheduled = false;
    long nowMs = loop.getTimeMs();
    if (nowMs >= sweepTimeMs) {
      sweepTimeMs = nowMs + SWEEP_INTERVAL_MS;
      sweepProposals(nowMs);
      sweepAttempts(nowMs);
    }
    if (isCheckScheduled || (awaitedProposals.isEmpty() && disclosedAttempts.isEmpty())) {
      return;
    }
    long pingDelayMs =
        Math.max(silenceStartMs + MAX_SILENCE_BEFORE_PING_MS, computeOverdueTimeMs()) - nowMs;
    if (pingDelayMs > 0) {
      scheduleCheck(Math.min(pingDelayMs, MAX_SILENCE_BEFORE_PING_MS));
    } else if (++silentCheckCount <= PING_CHECK_COUNT) {
      if (pingTimeMs == NEVER) {
        sendPing();
      }
      // In two steps, so that a client that was paused itself reads its messages in between.
      scheduleCheck(
          Math.max(MIN_PING_TIMEOUT_MS, pingLatency.getUpperBoundMs()) / PING_CHECK_COUNT);
    } else {
      pingLatency.recordSample(MAX_PING_SAMPLE_MS);
      peer.recordFailure();
      handleFailure("no response to a ping");
    }
  }

  /** Pings during every usual wait would double the collector's messages. */
  private long computeOverdueTimeMs() {
    long timeMs = NEVER;
    if (!awaitedProposals.isEmpty()) {
      timeMs =
          awaitedProposals.values().iterator().next().round().getSendTimeMs()
              + computeUsualWaitMs(endorsementLatency);
    }
    if (!disclosedAttempts.isEmpty()) {
      timeMs =
          Math.min(
              timeMs,
              disclosedAttempts.values().iterator().next().timeMs()
                  + computeUsualWaitMs(verdictLatency));
    }
    return timeMs;
  }

  private static long computeUsualWaitMs(LatencyEstimator latency) {
    return Math.min(MAX_USUAL_WAIT_MS, latency.getSmoothedMs() * 3 / 2);
  }

  private void sweepProposals(long nowMs) {
    List<Hash> ids = new ArrayList<>();
    awaitedProposals.forEach(
        (id, awaited) -> {
          CollectedRound round = awaited.round();
          OpenOperation operation = round.getOperation(awaited.index());
          if (operation.isDone()) {
            ids.add(id);
          } else if (nowMs - round.getSendTimeMs() > ENDORSEMENT_TIMEOUT_MS
              && !round.callsInstalledContract()) {
            ids.add(id);
            operation.avoidCollectors();
            if (lastEndorsedMs < round.getSendTimeMs()) {
              suspensionEndMs = nowMs + SUSPENSION_MS;
            }
          }
        });
    abandonProposals(ids, "no endorsement within " + ENDORSEMENT_TIMEOUT_MS + " ms");
  }

  private void sweepAttempts(long nowMs) {
    disclosedAttempts.values().removeIf(disclosed -> !disclosed.attempt().isPending());
    List<ByteString> ids = new ArrayList<>();
    disclosedAttempts.forEach(
        (id, disclosed) -> {
          if (nowMs - disclosed.timeMs() > VERDICT_TIMEOUT_MS && nowMs >= stallRecoveryEndMs) {
            ids.add(id);
            disclosed.attempt().getOwnOperation().avoidCollectors();
            suspensionEndMs = nowMs + SUSPENSION_MS;
          }
        });
    recoverAttempts(ids);
  }

  private void abandonProposals(List<Hash> ids, String reason) {
    String message = "collector " + peer.getDefinition().getName() + " failed: " + reason;
    var cause = new RetryCause(RetryCause.Kind.REROUTE, message, 0);
    Map<ByteString, ByteString> withdrawals = new LinkedHashMap<>();
    for (Hash id : ids) {
      AwaitedProposal awaited = Objects.requireNonNull(awaitedProposals.remove(id));
      withdrawals.put(id.toByteString(), ByteString.EMPTY);
      listener.retry(awaited.round().getOperation(awaited.index()), cause);
    }
    if (peer.isConnected()) {
      sendDisclosures(withdrawals);
    }
  }

  private void recoverAttempts(List<ByteString> ids) {
    List<Attempt> attempts =
        ids.stream()
            .map(disclosedAttempts::remove)
            .filter(Objects::nonNull)
            .map(DisclosedAttempt::attempt)
            .toList();
    if (!attempts.isEmpty()) {
      submitter.recoverAttempts(attempts);
    }
  }
}
