package org.wuhollow.peer.sync;

/** The clocks and the single thread of the monitors. Thread-safe. */
interface SyncScheduler {
  /** Returns monotonic time. */
  long getTimeMs();

  long getWallTimeMs();

  void schedule(long delayMs, Runnable task);

  /** Discards all scheduled and later tasks. */
  default void stop() {}
}
