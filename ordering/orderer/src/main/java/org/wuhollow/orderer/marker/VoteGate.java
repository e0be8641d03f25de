package org.wuhollow.orderer.marker;

import java.util.ArrayList;
import java.util.List;
import java.util.function.BooleanSupplier;
import java.util.function.Predicate;
import org.slf4j.Logger;
import org.slf4j.LoggerFactory;
import org.wuhollow.core.block.MarkerQuorums;
import org.wuhollow.orderer.runtime.EpochContext;
import org.wuhollow.protocol.replication.VoteMarker;

/**
 * Holds votes until enough holders have their markers. ordering/models/restart-markers.pml is its
 * model.
 *
 * <pre>
 * marking    -> suspending  a vote has waited too long; the foreign peers alone, or the other
 *                           orderers alone, then release votes
 * suspending -> marking     the usual holders answer in time
 * </pre>
 */
final class VoteGate {
  private static final Logger LOG = LoggerFactory.getLogger(VoteGate.class);
  private static final int MAX_WAITING_COUNT = 4_096;

  private record Waiter(VoteMarker marker, Runnable action, long startTimeMs) {}

  private final EpochContext context;
  private final MarkerQuorums quorums;
  private final BooleanSupplier isOwnPeerChangeRecorded;
  private final MarkerWriter writer;
  private final List<Waiter> waiters = new ArrayList<>();
  private boolean isSuspending;
  private boolean isReleasedByOperator;

  VoteGate(
      EpochContext context,
      MarkerClient client,
      MarkerQuorums quorums,
      BooleanSupplier isOwnPeerChangeRecorded) {
    this.context = context;
    this.quorums = quorums;
    this.isOwnPeerChangeRecorded = isOwnPeerChangeRecorded;
    writer = new MarkerWriter(context, client, quorums, this::releaseWaiters);
  }

  boolean isBacklogged() {
    return waiters.size() >= MAX_WAITING_COUNT;
  }

  MarkerState getMarkerState() {
    if (isBlocked()) {
      return MarkerState.BLOCKED;
    }
    return !isSuspending && writer.canConfirmDisk() ? MarkerState.ACTIVE : MarkerState.SUSPENDED;
  }

  List<Integer> listFailingPeerIds() {
    return quorums.listPeerIds().stream().filter(id -> !writer.isAnswering(id)).toList();
  }

  private boolean hasUsualWriteQuorum(Predicate<Integer> containsPeerId) {
    return quorums.hasWriteQuorum(containsPeerId) && isOwnPeerChangeRecorded.getAsBoolean();
  }

  private boolean isBlocked() {
    return isSuspending && !isReleasedByOperator && !canRecordMarkers();
  }

  private boolean canRecordMarkers() {
    return hasUsualWriteQuorum(writer::isAnswering)
        || quorums.hasFallbackWriteQuorum(writer::isAnswering);
  }

  /** Lets votes leave without markers for as long as too few holders answer. */
  void releaseByOperator() {
    isReleasedByOperator = isSuspending && !canRecordMarkers();
    releaseWaiters();
  }

  void setLearnedState(VoteMarker state) {
    writer.setLearnedState(state);
  }

  void runWhenRecorded(VoteMarker state, VoteMarker requiredMarker, Runnable action) {
    writer.raiseState(state);
    if (mayRelease(requiredMarker)) {
      action.run();
    } else {
      waiters.add(new Waiter(requiredMarker, action, context.getTimeMs()));
    }
  }

  private boolean mayRelease(VoteMarker marker) {
    Predicate<Integer> hasMarker = id -> writer.hasAcknowledged(id, marker);
    return !quorums.hasHolders()
        || isReleasedByOperator
        || hasUsualWriteQuorum(hasMarker)
        || (isSuspending && quorums.hasFallbackWriteQuorum(hasMarker));
  }

  private void releaseWaiters() {
    List<Waiter> released = waiters.stream().filter(waiter -> mayRelease(waiter.marker())).toList();
    waiters.removeIf(waiter -> mayRelease(waiter.marker()));
    released.forEach(waiter -> waiter.action().run());
  }

  void onTick() {
    writer.repeatWrites();
    isReleasedByOperator = isReleasedByOperator && !canRecordMarkers();
    if (isSuspending ? hasUsualWriteQuorum(writer::isHealthy) : isWaitOverdue()) {
      switchMode();
    }
  }

  private boolean isWaitOverdue() {
    return !waiters.isEmpty()
        && context.getTimeMs() - waiters.getFirst().startTimeMs() >= MarkerWriter.SLOW_WRITE_MS;
  }

  private void switchMode() {
    isSuspending = !isSuspending;
    writer.setNeedsFallbackMarkers(isSuspending);
    if (isSuspending) {
      context.getMetrics().countEvent("markers_suspended");
      LOG.info("Suspending vote markers: too few of the peers {} answer", quorums.listPeerIds());
      releaseWaiters();
    } else {
      LOG.info("Resuming vote markers");
    }
  }
}
