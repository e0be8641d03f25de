package org.wuhollow.client.internal.admission;

import java.util.random.RandomGenerator;
import org.wuhollow.core.rate.DecayingRate;

/**
 * Adaptive throttling for one organization. Once its peers refuse requests, the client sends it
 * only a little more than it has lately accepted, and refuses the rest before that costs anything.
 * Unlike a limit on operations in flight, this also works for a client that has hardly any.
 */
public final class OverloadThrottle {
  // The excess probes for capacity. Less would recover slowly after a short overload.
  private static final double REQUESTS_PER_ACCEPTANCE = 1.3;
  private static final double TIME_CONSTANT_MS = 500;
  // Counts from the last refusal by a peer.
  private static final long OVERLOAD_MEMORY_MS = 1_000;

  private final RandomGenerator random;
  private final DecayingRate requestRate = new DecayingRate(TIME_CONSTANT_MS);
  private final DecayingRate acceptanceRate = new DecayingRate(TIME_CONSTANT_MS);
  private long overloadEndMs = Long.MIN_VALUE;

  public OverloadThrottle(RandomGenerator random) {
    this.random = random;
  }

  public boolean isOverloaded(long nowMs) {
    return nowMs < overloadEndMs;
  }

  /** Returns false, and counts the request, if the client must not send it. */
  public boolean tryAcquire(long nowMs) {
    // One request more than recorded, so that a single refusal cannot stop a slow client.
    double oneRequestRate = 1_000 / TIME_CONSTANT_MS;
    boolean isRefused =
        isOverloaded(nowMs)
            && random.nextDouble() * (requestRate.getPerSecond(nowMs) + oneRequestRate)
                > REQUESTS_PER_ACCEPTANCE * acceptanceRate.getPerSecond(nowMs) + oneRequestRate;
    if (isRefused) {
      requestRate.add(1, nowMs);
    }
    return !isRefused;
  }

  public void recordAcceptance(long nowMs) {
    requestRate.add(1, nowMs);
    acceptanceRate.add(1, nowMs);
  }

  public void recordRefusal(long nowMs) {
    requestRate.add(1, nowMs);
    recordOverload(nowMs);
  }

  /** Records a sign of overload that has not failed a request yet. */
  public void recordOverload(long nowMs) {
    overloadEndMs = nowMs + OVERLOAD_MEMORY_MS;
  }
}
