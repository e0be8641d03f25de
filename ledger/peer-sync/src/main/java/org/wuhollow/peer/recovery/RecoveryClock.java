package org.wuhollow.peer.recovery;

import java.time.Duration;

/** Monotonic time, which a simulation replaces. */
interface RecoveryClock {
  RecoveryClock SYSTEM =
      new RecoveryClock() {
        @Override
        public long getNanos() {
          return System.nanoTime();
        }

        @Override
        public void sleep(Duration duration) throws InterruptedException {
          Thread.sleep(duration);
        }
      };

  long getNanos();

  void sleep(Duration duration) throws InterruptedException;

  default boolean hasReached(long deadlineNanos) {
    return getNanos() - deadlineNanos >= 0;
  }
}
