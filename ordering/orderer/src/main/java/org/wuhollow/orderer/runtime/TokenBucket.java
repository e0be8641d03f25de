package org.wuhollow.orderer.runtime;

/** A rate limit. A charge may exceed the balance, so that no single item is too large to pass. */
public final class TokenBucket {
  private double tokensPerSecond;
  private double capacity;
  private double balance;
  private long refillTimeMs;

  public TokenBucket(double tokensPerSecond, double capacity, long nowMs) {
    this.tokensPerSecond = tokensPerSecond;
    this.capacity = capacity;
    this.balance = capacity;
    this.refillTimeMs = nowMs;
  }

  public void setRate(double newTokensPerSecond, double newCapacity) {
    tokensPerSecond = newTokensPerSecond;
    capacity = newCapacity;
  }

  /** Returns the time until the balance is positive, or 0 if it is. */
  public long getDelayMs(long nowMs) {
    balance = Math.min(capacity, balance + (nowMs - refillTimeMs) * tokensPerSecond / 1000);
    refillTimeMs = nowMs;
    return balance > 0 ? 0 : 1 + (long) (-balance * 1000 / tokensPerSecond);
  }

  public void charge(double tokenCount) {
    balance -= tokenCount;
  }

  /** Charges {@code tokenCount} if the balance is positive. */
  public boolean tryAcquire(double tokenCount, long nowMs) {
    if (getDelayMs(nowMs) > 0) {
      return false;
    }
    charge(tokenCount);
    return true;
  }
}
