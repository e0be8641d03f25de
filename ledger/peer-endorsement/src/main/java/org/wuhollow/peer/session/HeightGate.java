package org.wuhollow.peer.session;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Predicate;

/**
 * Holds requests until the peer reaches their {@code min_height}, for a bounded time. Thread-safe.
 */
final class HeightGate {
  private static final long MAX_WAIT_NANOS = Duration.ofMillis(500).toNanos();

  private final ScheduledExecutorService timer;
  private final Consumer<PendingRequest> onReached;
  private final Consumer<PendingRequest> onBehind;
  private final List<PendingRequest> waiting = new ArrayList<>();
  private boolean isSweepScheduled;
  private volatile long height;

  HeightGate(
      long height,
      ScheduledExecutorService timer,
      Consumer<PendingRequest> onReached,
      Consumer<PendingRequest> onBehind) {
    this.height = height;
    this.timer = timer;
    this.onReached = onReached;
    this.onBehind = onBehind;
  }

  void admitRequest(PendingRequest request) {
    if (!isReached(request) && addWaiting(request)) {
      return;
    }
    (isReached(request) ? onReached : onBehind).accept(request);
  }

  void advanceHeight(long newHeight) {
    height = newHeight;
    removeWaiting(this::isReached).forEach(onReached);
  }

  synchronized void removeSession(Session session) {
    waiting.removeIf(request -> request.session().equals(session));
  }

  synchronized int size() {
    return waiting.size();
  }

  private boolean isReached(PendingRequest request) {
    return Long.compareUnsigned(request.message().getMinHeight(), height) <= 0;
  }

  private synchronized boolean addWaiting(PendingRequest request) {
    if (isReached(request)) {
      return false;
    }
    waiting.add(request);
    scheduleSweep();
    return true;
  }

  private synchronized List<PendingRequest> removeWaiting(Predicate<PendingRequest> filter) {
    List<PendingRequest> removed = new ArrayList<>();
    waiting.removeIf(request -> filter.test(request) && removed.add(request));
    return removed;
  }

  private synchronized void scheduleSweep() {
    if (!isSweepScheduled && !waiting.isEmpty() && !timer.isShutdown()) {
      isSweepScheduled = true;
      var _ = timer.schedule(this::sweepTimedOut, MAX_WAIT_NANOS / 4, TimeUnit.NANOSECONDS);
    }
  }

  private void sweepTimedOut() {
    long nowNanos = System.nanoTime();
    removeWaiting(request -> nowNanos - request.arrivalNanos() > MAX_WAIT_NANOS).forEach(onBehind);
    synchronized (this) {
      isSweepScheduled = false;
      scheduleSweep();
    }
  }
}
