package org.wuhollow.peer.sync;

import java.util.function.LongSupplier;

/** Totals the time that one thread spends waiting, its current wait included. Thread-safe. */
final class WaitClock {
  private final LongSupplier clockMs;
  private long completedMs;
  private long startMs;
  private boolean isWaiting;

  WaitClock(LongSupplier clockMs) {
    this.clockMs = clockMs;
  }

  synchronized void startWait() {
    startMs = clockMs.getAsLong();
    isWaiting = true;
  }

  synchronized void endWait() {
    completedMs = getTotalMs();
    isWaiting = false;
  }

  synchronized long getTotalMs() {
    return completedMs + (isWaiting ? clockMs.getAsLong() - startMs : 0);
  }
}
