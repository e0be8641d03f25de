package org.wuhollow.orderer.marker;

import java.util.ArrayList;
import java.util.Collections;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.protocol.replication.OrdererMessage;
import org.wuhollow.protocol.replication.SuspensionRequest;
import org.wuhollow.protocol.replication.SuspensionResponse;
import org.wuhollow.protocol.replication.VoteMarker;

/**
 * Holds votes until the peers have their markers, or until other orderers have recorded that the
 * markers are suspended. ordering/models/restart-markers.pml is its model.
 *
 * <pre>
 * marking    -> suspending  a vote has waited too long
 * suspending -> suspended   enough orderers have recorded that; until then, the foreign peers
 *                           alone release votes
 * either     -> marking     the peers answer in time; the records end once they have all states
 * </pre>
 */
final class VoteGate {
  private static final Logger LOG = LoggerFactory.getLogger(VoteGate.class);
  private static final int MAX_WAITING_COUNT = 4_096;

  /**
   * The wait while no peer of any organization is heard. The whole network may be stopping, and a
   * suspended orderer cannot vouch for itself afterwards.
   */
  private static final long OUTAGE_WAIT_MS = 2_000;

  private static final long REQUEST_INTERVAL_MS = 1_000;

  private record Waiter(VoteMarker marker, Runnable action, long startTimeMs) {}

  private final EpochContext context;
  private final MarkerQuorums quorums;
  private final MarkerWriter writer;
  private final List<Waiter> waiters = new ArrayList<>();
  private final Set<Integer> recorderIds = new HashSet<>();
  private final Map<Integer, Long> tokensByOrderer = new HashMap<>();

  /** The records of a suspension may end once the peers have this state. */
  private @Nullable VoteMarker unmarkedState;

  private boolean isSuspending;
  private boolean isReleasedByOperator;
  private boolean hasAcknowledgement;
  private long nonce;
  private long nextRequestTimeMs = Long.MIN_VALUE;
  private long peerContactTimeMs = Long.MIN_VALUE;

  VoteGate(EpochContext context, MarkerClient client, MarkerQuorums quorums) {
    this.context = context;
    this.quorums = quorums;
    writer =
        new MarkerWriter(
            context,
            client,
            quorums,
            () -> {
              hasAcknowledgement = true;
              releaseWaiters();
            });
  }

  boolean hasVoted() {
    return writer.getState() != null;
  }

  boolean isBacklogged() {
    return waiters.size() >= MAX_WAITING_COUNT;
  }

  MarkerState getMarkerState() {
    if (isSuspending
        && !isSuspended()
        && !quorums.foreignPeers().hasWriteQuorum(writer::isHealthy)) {
      return MarkerState.BLOCKED;
    }
    boolean isActive =
        !isSuspending
            && quorums.hasHolders()
            && Collections.frequency(tokensByOrderer.values(), 0L) >= quorums.readerCount();
    return isActive ? MarkerState.ACTIVE : MarkerState.SUSPENDED;
  }

  void recordPeerContact() {
    peerContactTimeMs = context.getTimeMs();
  }

  /** Accepts the current suspension although too few orderers have recorded it. */
  void releaseByOperator() {
    isReleasedByOperator = isSuspending;
    releaseWaiters();
  }

  void runWhenRecorded(VoteMarker state, VoteMarker requiredMarker, Runnable action) {
    if (unmarkedState == null) {
      unmarkedState = state;
    }
    writer.raiseState(state);
    if (mayRelease(requiredMarker)) {
      action.run();
    } else {
      waiters.add(new Waiter(requiredMarker, action, context.getTimeMs()));
    }
  }

  private boolean mayRelease(VoteMarker marker) {
    return !quorums.hasHolders()
        || isSuspended()
        || isRecorded(marker)
        || (isSuspending
            && quorums.foreignPeers().hasWriteQuorum(id -> writer.hasAcknowledged(id, marker)));
  }

  private boolean isRecorded(VoteMarker marker) {
    return quorums.hasWriteQuorum(id -> writer.hasAcknowledged(id, marker));
  }

  private boolean isSuspended() {
    return isSuspending && (isReleasedByOperator || recorderIds.size() >= quorums.recorderCount());
  }

  private void releaseWaiters() {
    List<Waiter> released = waiters.stream().filter(waiter -> mayRelease(waiter.marker())).toList();
    waiters.removeIf(waiter -> mayRelease(waiter.marker()));
    released.forEach(waiter -> waiter.action().run());
  }

  void onTick() {
    if (!hasVoted() || !quorums.hasHolders()) {
      return;
    }
    writer.repeatWrites();
    if (isSuspending ? quorums.hasWriteQuorum(writer::isHealthy) : isWaitOverdue()) {
      switchMode();
    }
    writer.setNeedsForeignMarkers(isSuspending && !isSuspended());
    boolean isDue = context.getTimeMs() >= nextRequestTimeMs;
    if (isDue) {
      nextRequestTimeMs = context.getTimeMs() + REQUEST_INTERVAL_MS;
    }
    quorums.otherOrdererIds().forEach(id -> sendRequest(id, isDue));
  }

  private boolean isWaitOverdue() {
    if (waiters.isEmpty()) {
      return false;
    }
    long startTimeMs = waiters.getFirst().startTimeMs();
    long waitMs = context.getTimeMs() - startTimeMs;
    boolean isOutage =
        hasAcknowledgement && peerContactTimeMs < startTimeMs + MarkerWriter.SLOW_WRITE_MS / 2;
    return waitMs >= (isOutage ? OUTAGE_WAIT_MS : MarkerWriter.SLOW_WRITE_MS);
  }

  private void switchMode() {
    isSuspending = !isSuspending;
    isReleasedByOperator = false;
    unmarkedState = writer.getState();
    nonce = context.getEnvironment().random().nextLong();
    recorderIds.clear();
    if (isSuspending) {
      context.getMetrics().countEvent("markers_suspended");
      LOG.info("Suspending vote markers: too few of the peers {} answer", quorums.listHolderIds());
      releaseWaiters();
    } else {
      LOG.info("Resuming vote markers");
    }
  }

  private void sendRequest(int ordererId, boolean isDue) {
    boolean mayEndRecords = !isSuspending && isRecorded(Objects.requireNonNull(unmarkedState));
    long endedToken = mayEndRecords ? tokensByOrderer.getOrDefault(ordererId, 0L) : 0;
    if (isDue
        || endedToken != 0
        || (isSuspending && !isSuspended() && !recorderIds.contains(ordererId))) {
      context.send(
          ordererId,
          OrdererMessage.newBuilder()
              .setSuspensionRequest(
                  SuspensionRequest.newBuilder()
                      .setNonce(nonce)
                      .setSuspends(isSuspending)
                      .setEndedToken(endedToken)));
    }
  }

  void acceptResponse(int senderId, SuspensionResponse response) {
    if (response.getNonce() == nonce) {
      tokensByOrderer.put(senderId, response.getToken());
      if (isSuspending && recorderIds.add(senderId)) {
        releaseWaiters();
      }
    }
  }
}
