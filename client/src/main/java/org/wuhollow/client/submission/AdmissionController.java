package org.wuhollow.client.submission;

import java.util.ArrayDeque;
import java.util.Deque;
import java.util.LinkedHashSet;
import java.util.SequencedSet;
import java.util.function.Consumer;
import org.wuhollow.client.routing.Peer;
import org.wuhollow.client.runtime.EventLoop;
import org.wuhollow.protocol.SessionResponse;

/**
 * Bounds the operations in flight by an {@link InFlightLimit}. Excess load waits briefly and is
 * then refused here, before it costs a signature.
 */
final class AdmissionController implements Peer.Listener {
  static final long MAX_QUEUE_WAIT_MS = 500;

  // About 0.3 s of the commit rate, so draining a backlog adds at most that much latency.
  private static final int BACKLOG_LIMIT_DIVISOR = 8;

  private record Waiter(OpenOperation operation, long deadlineMs) {}

  private final EventLoop loop;
  private final InFlightLimit limit;
  private final Consumer<OpenOperation> admitter;
  private final Consumer<OpenOperation> refuser;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  // Operations whose organization has returned from an outage. Their timeouts bound the queue.
  private final SequencedSet<OpenOperation> backlog = new LinkedHashSet<>();
  private int inFlightCount;
  private int readmittedCount;
  private long lastRefusalMs = -MAX_QUEUE_WAIT_MS;
  private boolean isTimerSet;

  AdmissionController(
      EventLoop loop,
      InFlightLimit limit,
      Consumer<OpenOperation> admitter,
      Consumer<OpenOperation> refuser) {
    this.loop = loop;
    this.limit = limit;
    this.admitter = admitter;
    this.refuser = refuser;
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  @Override
  public void onMessage(SessionResponse response) {
    if (response.hasLoad()) {
      limit.setReport(response.getLoad());
    }
  }

  void requestAdmission(OpenOperation operation) {
    long nowMs = loop.getTimeMs();
    if (inFlightCount == 0) {
      limit.recordIdle(nowMs);
    }
    waiters.add(new Waiter(operation, nowMs + MAX_QUEUE_WAIT_MS));
    serveWaiters();
  }

  /** Queues an operation after an outage. It is never refused, and new operations go first. */
  void requestReadmission(OpenOperation operation) {
    backlog.add(operation);
    serveWaiters();
  }

  void release(OpenOperation operation) {
    if (!operation.isAdmitted) {
      backlog.remove(operation);
    } else {
      operation.isAdmitted = false;
      inFlightCount--;
      if (operation.isReadmitted) {
        operation.isReadmitted = false;
        readmittedCount--;
      }
      serveWaiters();
    }
  }

  void recordVerdict(OpenOperation operation) {
    limit.recordVerdict(operation.admissionTimeMs, loop.getTimeMs());
  }

  void recordOverload() {
    limit.recordOverload(loop.getTimeMs());
  }

  private void serveWaiters() {
    long nowMs = loop.getTimeMs();
    // While some must be refused, the newest go first: the oldest would all have waited in full.
    boolean isShedding = nowMs - lastRefusalMs < MAX_QUEUE_WAIT_MS;
    while (!waiters.isEmpty() && inFlightCount < limit.getLimit()) {
      OpenOperation operation = (isShedding ? waiters.removeLast() : waiters.remove()).operation();
      if (!operation.isDone) {
        admitOperation(operation, nowMs);
      }
    }
    serveBacklog(nowMs);
    while (!waiters.isEmpty() && nowMs >= waiters.element().deadlineMs()) {
      lastRefusalMs = nowMs;
      refuser.accept(waiters.remove().operation());
    }
    if (!waiters.isEmpty()) {
      limit.recordSaturation(nowMs);
      scheduleExpiry(waiters.element().deadlineMs() - nowMs);
    }
  }

  private void serveBacklog(long nowMs) {
    while (!backlog.isEmpty()
        && inFlightCount < limit.getLimit()
        && readmittedCount < limit.getLimit() / BACKLOG_LIMIT_DIVISOR) {
      OpenOperation operation = backlog.removeFirst();
      operation.isReadmitted = true;
      readmittedCount++;
      admitOperation(operation, nowMs);
    }
  }

  private void admitOperation(OpenOperation operation, long nowMs) {
    inFlightCount++;
    operation.isAdmitted = true;
    operation.admissionTimeMs = nowMs;
    admitter.accept(operation);
  }

  private void scheduleExpiry(long delayMs) {
    if (!isTimerSet) {
      isTimerSet = true;
      loop.schedule(
          delayMs,
          () -> {
            isTimerSet = false;
            serveWaiters();
          });
    }
  }
}
