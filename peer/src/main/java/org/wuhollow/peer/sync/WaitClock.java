package org.wuhollow.peer.sync;

/** Totals the time that one thread spends waiting, its current wait included. Thread-safe. */
final class WaitClock {
  private long completedNanos;
  private long startNanos;
  private boolean isWaiting;

  synchronized void startWait() {
    startNanos = System.nanoTime();
    isWaiting = true;
  }

  /** Returns the duration of the wait. */
  synchronized long endWait() {
    long durationNanos = System.nanoTime() - startNanos;
    completedNanos += durationNanos;
    isWaiting = false;
    return durationNanos;
  }

  synchronized long getTotalNanos() {
    return completedNanos + (isWaiting ? System.nanoTime() - startNanos : 0);
  }
}
