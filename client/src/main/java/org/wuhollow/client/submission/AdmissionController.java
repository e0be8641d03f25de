package org.wuhollow.client.submission;

import java.util.ArrayDeque;
import java.util.Queue;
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

  private record Waiter(OpenOperation operation, long deadlineMs) {}

  private final EventLoop loop;
  private final InFlightLimit limit;
  private final Consumer<OpenOperation> admitter;
  private final Consumer<OpenOperation> refuser;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private int inFlightCount;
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

  void release(OpenOperation operation) {
    if (operation.isAdmitted) {
      operation.isAdmitted = false;
      inFlightCount--;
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
    for (Waiter waiter = waiters.peek(); waiter != null; waiter = waiters.peek()) {
      OpenOperation operation = waiter.operation();
      long nowMs = loop.getTimeMs();
      if (operation.isDone) {
        waiters.remove();
      } else if (inFlightCount < limit.getLimit()) {
        waiters.remove();
        inFlightCount++;
        operation.isAdmitted = true;
        operation.admissionTimeMs = nowMs;
        admitter.accept(operation);
      } else if (nowMs >= waiter.deadlineMs()) {
        waiters.remove();
        refuser.accept(operation);
      } else {
        limit.recordSaturation(nowMs);
        scheduleExpiry(waiter.deadlineMs() - nowMs);
        return;
      }
    }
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
