package org.wuhollow.client.submission;

import java.util.ArrayDeque;
import java.util.Queue;
import java.util.function.Consumer;
import org.wuhollow.client.runtime.EventLoop;

/**
 * Bounds the operations in flight. The limit grows while they commit quickly and shrinks when they
 * queue in the network, so excess load is refused here, before it costs a signature.
 */
final class AdmissionController {
  static final long MAX_QUEUE_WAIT_MS = 500;
  private static final int MIN_LIMIT = 32;
  private static final int INITIAL_LIMIT = 4_096;
  private static final int MAX_LIMIT = 65_536;
  private static final long FAST_LATENCY_MS = 700;
  private static final long TARGET_LATENCY_MS = 1_200;
  private static final long CONGESTED_LATENCY_MS = 1_500;
  // A limit that grows while unused would admit seconds of work when overload begins.
  private static final double MIN_USE_FOR_GROWTH = 0.8;
  private static final double OVERLOAD_FACTOR = 0.8;
  private static final double MIN_DECREASE_FACTOR = 0.5;
  private static final long MIN_DECREASE_INTERVAL_MS = 500;
  private static final long CONGESTION_MEMORY_MS = 30_000;

  private record Waiter(OpenOperation operation, long deadlineMs) {}

  private final EventLoop loop;
  private final Consumer<OpenOperation> admitter;
  private final Consumer<OpenOperation> refuser;
  private final Queue<Waiter> waiters = new ArrayDeque<>();
  private double limit = INITIAL_LIMIT;
  private int inFlightCount;
  private long lastDecreaseMs = -MIN_DECREASE_INTERVAL_MS;
  private boolean isTimerSet;

  AdmissionController(
      EventLoop loop, Consumer<OpenOperation> admitter, Consumer<OpenOperation> refuser) {
    this.loop = loop;
    this.admitter = admitter;
    this.refuser = refuser;
  }

  int getInFlightCount() {
    return inFlightCount;
  }

  int getLimit() {
    return (int) limit;
  }

  void requestAdmission(OpenOperation operation) {
    if (loop.getTimeMs() - lastDecreaseMs > CONGESTION_MEMORY_MS) {
      limit = Math.max(limit, INITIAL_LIMIT);
    }
    waiters.add(new Waiter(operation, loop.getTimeMs() + MAX_QUEUE_WAIT_MS));
    serveWaiters();
  }

  void release(OpenOperation operation) {
    if (operation.isAdmitted) {
      operation.isAdmitted = false;
      inFlightCount--;
      serveWaiters();
    }
  }

  /**
   * Adapts the limit to the latency of an operation that was admitted at {@code admissionTimeMs}.
   */
  void recordLatency(long admissionTimeMs, long latencyMs) {
    if (latencyMs > CONGESTED_LATENCY_MS) {
      // Earlier operations show the effect of a limit that has been lowered already.
      if (admissionTimeMs >= lastDecreaseMs) {
        // Little's law: at the same throughput, latency is proportional to the work in flight.
        decreaseLimit(Math.max(MIN_DECREASE_FACTOR, (double) TARGET_LATENCY_MS / latencyMs));
      }
    } else if (latencyMs < TARGET_LATENCY_MS && inFlightCount >= limit * MIN_USE_FOR_GROWTH) {
      // Per round trip, these steps raise the limit by 100% and by 10%.
      limit = Math.min(MAX_LIMIT, limit + (latencyMs < FAST_LATENCY_MS ? 1 : 0.1));
    }
  }

  void recordOverload() {
    if (loop.getTimeMs() - lastDecreaseMs >= MIN_DECREASE_INTERVAL_MS) {
      decreaseLimit(OVERLOAD_FACTOR);
    }
  }

  private void decreaseLimit(double factor) {
    limit = Math.max(MIN_LIMIT, Math.min(limit, inFlightCount) * factor);
    lastDecreaseMs = loop.getTimeMs();
  }

  private void serveWaiters() {
    for (Waiter waiter = waiters.peek(); waiter != null; waiter = waiters.peek()) {
      OpenOperation operation = waiter.operation();
      if (operation.isDone) {
        waiters.remove();
      } else if (inFlightCount < getLimit()) {
        waiters.remove();
        inFlightCount++;
        operation.isAdmitted = true;
        operation.admissionTimeMs = loop.getTimeMs();
        admitter.accept(operation);
      } else if (loop.getTimeMs() >= waiter.deadlineMs()) {
        waiters.remove();
        refuser.accept(operation);
      } else {
        scheduleExpiry(waiter.deadlineMs());
        return;
      }
    }
  }

  private void scheduleExpiry(long deadlineMs) {
    if (!isTimerSet) {
      isTimerSet = true;
      loop.schedule(
          deadlineMs - loop.getTimeMs(),
          () -> {
            isTimerSet = false;
            serveWaiters();
          });
    }
  }
}
