package org.wuhollow.orderer.consensus;

import java.io.IOException;

/** The event loop, its clocks and its access to blocking I/O. A simulator replaces all three. */
public interface Scheduler {
  /** Returns milliseconds since an arbitrary origin. The value never decreases. Thread-safe. */
  long getMonotonicTimeMs();

  /**
   * Returns milliseconds since the Unix epoch by the local clock, which can be wrong. Thread-safe.
   */
  long getWallTimeMs();

  /** Queues {@code task} on the event loop. Thread-safe. */
  void execute(Runnable task);

  /** Runs {@code task} on the event loop after {@code delayMs}. */
  Timer schedule(long delayMs, Runnable task);

  /**
   * Runs {@code operation}, typically an fsync, off the event loop, and then {@code onComplete} on
   * it. Operations can overlap and complete in any order. If one throws, the node stops.
   */
  void executeBlocking(BlockingOperation operation, Runnable onComplete);

  /** A scheduled task. */
  interface Timer {
    /** Prevents the task from running. Has no effect after it ran. */
    void cancel();
  }

  /** I/O that must not run on the event loop. */
  interface BlockingOperation {
    void run() throws IOException;
  }
}
