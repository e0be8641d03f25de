package org.wuhollow.gateway.http;

import java.util.concurrent.atomic.AtomicLong;

/** A bound on the bytes that one kind of data holds in the heap. Thread-safe. */
public final class MemoryBudget {
  /** An estimate of what the server and the SDK hold for an open call, besides its arguments. */
  public static final int CALL_OVERHEAD_BYTES = 2_048;

  private final long maxBytes;
  private final AtomicLong usedBytes = new AtomicLong();

  public MemoryBudget(long maxBytes) {
    this.maxBytes = maxBytes;
  }

  public boolean tryReserve(long byteCount) {
    if (usedBytes.addAndGet(byteCount) > maxBytes) {
      releaseBytes(byteCount);
      return false;
    }
    return true;
  }

  /** Throws the problem {@code overloaded} if {@code byteCount} does not fit. */
  public void reserveBytes(long byteCount) {
    if (!tryReserve(byteCount)) {
      throw new Problem(
          ProblemCode.OVERLOADED,
          "open requests hold the gateway's limit of " + maxBytes + " bytes; try again later");
    }
  }

  public void releaseBytes(long byteCount) {
    usedBytes.addAndGet(-byteCount);
  }

  public long getUsedBytes() {
    return usedBytes.get();
  }

  public long getMaxBytes() {
    return maxBytes;
  }
}
