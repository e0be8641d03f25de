package org.wuhollow.gateway.http;

import java.time.Duration;
import java.util.Locale;
import java.util.concurrent.Semaphore;
import java.util.concurrent.TimeUnit;
import java.util.function.Supplier;

/** Bounds the requests of one kind that run at a time. */
public final class ConcurrencyLimit {
  private final String subject;
  private final int maxCount;
  private final Duration maxWait;
  private final Semaphore permits;

  /** {@code subject} is a plural noun for the error message. */
  public ConcurrencyLimit(String subject, int maxCount, Duration maxWait) {
    this.subject = subject;
    this.maxCount = maxCount;
    this.maxWait = maxWait;
    permits = new Semaphore(maxCount, true);
  }

  /** Allows one request per {@code heapBytesPerRequest} of the heap, from 2 to {@code maxCount}. */
  public static ConcurrencyLimit createForHeap(
      String subject, int maxCount, long heapBytesPerRequest, Duration maxWait) {
    return new ConcurrencyLimit(
        subject,
        Math.clamp(Runtime.getRuntime().maxMemory() / heapBytesPerRequest, 2, maxCount),
        maxWait);
  }

  public <T> T callWithPermit(Supplier<T> task) {
    acquirePermit();
    try {
      return task.get();
    } finally {
      releasePermit();
    }
  }

  public void acquirePermit() {
    try {
      if (!permits.tryAcquire(maxWait.toNanos(), TimeUnit.NANOSECONDS)) {
        throw new Problem(
            ProblemCode.OVERLOADED,
            String.format(
                Locale.ROOT,
                "the gateway serves at most %d %s at a time; try again later",
                maxCount,
                subject));
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
      throw new Problem(ProblemCode.UNAVAILABLE, "the gateway is stopping");
    }
  }

  public int getActiveCount() {
    return maxCount - permits.availablePermits();
  }

  public void releasePermit() {
    permits.release();
  }
}
