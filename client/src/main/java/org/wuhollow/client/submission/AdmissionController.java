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
 * then refused here, before it costs a signature. While load is refused, so is an operation that
 * its endorsers keep too long: a new one would commit sooner.
 */
final class AdmissionController implements Peer.Listener {
  static final long MAX_QUEUE_WAIT_MS = 500;
  // Overload must be reported within a second.
  private static final long MAX_UNSUBMITTED_AGE_MS = 800;
  private static final long SHEDDING_MEMORY_MS = 1_000;
  private static final long MAX_BRIEF_OUTAGE_MS = 1_500;

  // About 0.3 s of the commit rate, so draining a backlog adds at most that much latency.
  private static final int BACKLOG_LIMIT_DIVISOR = 8;

  private record Waiter(OpenOperation operation, long deadlineMs) {}

  private final EventLoop loop;
  private final InFlightLimit limit;
  private final Consumer<OpenOperation> admitter;
  private final Consumer<OpenOperation> refuser;
  private final Deque<Waiter> waiters = new ArrayDeque<>();
  private final Deque<OpenOperation> recentOperations = new ArrayDeque<>();
  // Operations whose organization has returned from an outage. Their timeouts bound the queue.
  private final SequencedSet<OpenOperation> backlog = new LinkedHashSet<>();
  private int inFlightCount;
  private int readmittedCount;
  private long lastRefusalMs = -SHEDDING_MEMORY_MS;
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
  public void onMessage(Peer peer, SessionResponse response) {
    if (response.hasLoad()) {
      limit.setReport(response.getLoad());
    }
  }

  void requestAdmission(OpenOperation operation) {
    long nowMs = loop.getTimeMs();
    if (inFlightCount == 0) {
      limit.recordIdle(nowMs);
    }
    limit.recordArrival(nowMs);
    recentOperations.add(operation);
    waiters.add(new Waiter(operation, nowMs + MAX_QUEUE_WAIT_MS));
    refuseStragglers(nowMs);
    serveWaiters();
  }

  /**
   * Queues an operation after an outage. It is never refused, and new operations go first. After a
   * brief outage it resumes at once, since overload would keep it queued indefinitely.
   */
  void requestReadmission(OpenOperation operation) {
    if (loop.getTimeMs() - operation.attemptStartTimeMs < MAX_BRIEF_OUTAGE_MS) {
      admitOperation(operation);
    } else {
      backlog.add(operation);
      serveWaiters();
    }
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
    limit.recordVerdict(operation.attemptStartTimeMs, loop.getTimeMs());
  }

  /** Records that an operation was refused because an endorser is overloaded. */
  void recordRefusal() {
    lastRefusalMs = loop.getTimeMs();
  }

  void recordOverload() {
    limit.recordOverload(loop.getTimeMs());
  }

  private void serveWaiters() {
    long nowMs = loop.getTimeMs();
    // While some must be refused, the newest go first: the oldest would all have waited in full.
    boolean isShedding = isShedding(nowMs);
    while (!waiters.isEmpty() && inFlightCount < limit.getLimit()) {
      OpenOperation operation = (isShedding ? waiters.removeLast() : waiters.remove()).operation();
      if (!operation.isDone) {
        admitOperation(operation);
      }
    }
    serveBacklog();
    while (!waiters.isEmpty() && nowMs >= waiters.element().deadlineMs()) {
      lastRefusalMs = nowMs;
      refuser.accept(waiters.remove().operation());
    }
    if (!waiters.isEmpty()) {
      limit.recordSaturation(nowMs);
      scheduleExpiry(waiters.element().deadlineMs() - nowMs);
    }
  }

  private boolean isShedding(long nowMs) {
    return nowMs - lastRefusalMs < SHEDDING_MEMORY_MS;
  }

  private void refuseStragglers(long nowMs) {
    while (!recentOperations.isEmpty()
        && nowMs - recentOperations.element().startTimeMs >= MAX_UNSUBMITTED_AGE_MS) {
      OpenOperation operation = recentOperations.remove();
      // One that has conflicted waits for its turn on a key, and would otherwise never get it.
      if (operation.isDone || operation.orderedAttemptCount > 0 || operation.hasConflicted) {
        continue;
      }
      if (operation.isAdmitted) {
        limit.recordLateEndorsement(nowMs);
      }
      // A refusal frees capacity while the request is still queued at its peer. At the minimum
      // limit,
      // many clients would thus send at a fixed rate, however slow the peers are.
      if (isShedding(nowMs) && !limit.isSmallClient()) {
        refuser.accept(operation);
      }
    }
  }

  private void serveBacklog() {
    while (!backlog.isEmpty()
        && inFlightCount < limit.getLimit()
        && readmittedCount < limit.getLimit() / BACKLOG_LIMIT_DIVISOR) {
      OpenOperation operation = backlog.removeFirst();
      operation.isReadmitted = true;
      readmittedCount++;
      admitOperation(operation);
    }
  }

  private void admitOperation(OpenOperation operation) {
    inFlightCount++;
    operation.isAdmitted = true;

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
