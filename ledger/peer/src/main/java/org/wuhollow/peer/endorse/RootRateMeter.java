package org.wuhollow.peer.endorse;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.core.rate.DecayingRate;

/**
 * Estimates how many of an organization's peers sign roots: the organization's rate of roots in
 * blocks, divided by that of its busiest peer. If each peer multiplies its window by that count,
 * the organization signs one root per window, however its clients spread their requests. Rare
 * requests to further peers hardly count. Not thread-safe.
 */
public final class RootRateMeter {
  private static final double TIME_CONSTANT_MS = 1_000;

  private final Map<Integer, DecayingRate> ratesByPeer = new HashMap<>();

  public void recordRoot(int peerId, long nowMs) {
    ratesByPeer.computeIfAbsent(peerId, _ -> new DecayingRate(TIME_CONSTANT_MS)).add(1, nowMs);
  }

  /** Returns at least 1. */
  public double estimateSignerCount(long nowMs) {
    double totalRate = 0;
    double maxRate = 1;
    for (DecayingRate rate : ratesByPeer.values()) {
      double perSecond = rate.getPerSecond(nowMs);
      totalRate += perSecond;
      maxRate = Math.max(maxRate, perSecond);
    }
    return Math.max(1, totalRate / maxRate);
  }
}
