package org.wuhollow.client.reader;

import java.lang.ref.SoftReference;
import java.util.concurrent.TimeUnit;
import java.util.concurrent.locks.ReentrantLock;
import java.util.function.Supplier;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerException;

/**
 * A value that the first of many threads computes. It is computed again after a failure, and after
 * the heap has run short, since other members choose how large a decoded transaction is.
 */
final class SharedValue<T> {
  private static final long MAX_WAIT_SECONDS = 1;

  private final ReentrantLock lock = new ReentrantLock();
  private volatile SoftReference<T> reference = new SoftReference<>(null);

  /** Throws {@code UNAVAILABLE} if another thread's computation takes over a second. */
  T getOrCompute(Supplier<T> computation) {
    T value = reference.get();
    if (value != null) {
      return value;
    }
    try {
      if (!lock.tryLock(MAX_WAIT_SECONDS, TimeUnit.SECONDS)) {
        throw new LedgerException(
            ErrorCode.UNAVAILABLE, "another stream is still decoding the block");
      }
    } catch (InterruptedException e) {
      throw PeerCaller.handleInterrupt();
    }
    try {
      value = reference.get();
      if (value == null) {
        value = computation.get();
        reference = new SoftReference<>(value);
      }
      return value;
    } finally {
      lock.unlock();
    }
  }

  void discardValue() {
    reference.clear();
  }
}
