package org.wuhollow.client.internal.routing;

/**
 * A token bucket for the extra requests that slowness or overload causes at one organization. It
 * keeps them from multiplying the load just when capacity is short.
 */
final class HedgeBudget {
  private static final double TOKENS_PER_REQUEST = 0.1;
  // The requests that are open at a peer before its score shows that it has stalled.
  private static final double MAX_TOKEN_COUNT = 64;

  private double tokenCount = MAX_TOKEN_COUNT;

  void recordRequest() {
    tokenCount = Math.min(MAX_TOKEN_COUNT, tokenCount + TOKENS_PER_REQUEST);
  }

  boolean tryAcquire() {
    if (tokenCount < 1) {
      return false;
    }
    tokenCount--;
    return true;
  }
}
