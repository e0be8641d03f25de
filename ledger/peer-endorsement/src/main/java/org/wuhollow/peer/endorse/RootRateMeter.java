package org.wuhollow.peer.endorse;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.core.config.RootWindows;
import org.wuhollow.core.rate.DecayingRate;

/**
 * Estimates how many peers of the network sign a root in every window. An organization contributes
 * its rate of roots in blocks, divided by that of its busiest peer. So rare requests to further
 * peers hardly count, and a peer that ignores the window cannot lower another organization's
 * contribution. Not thread-safe.
 */
public final class RootRateMeter {
  private static final double TIME_CONSTANT_MS = 1_000;

  /** An organization with more signers lengthens only its own window. */
  private static final double MAX_SHARED_SIGNER_COUNT = 4;

  /** The rate of a signer with the longest window. A slower one has windows without a request. */
  private static final double MIN_BUSY_ROOTS_PER_SECOND = 1_000.0 / RootWindows.MAX_WINDOW_MS;

  private final Map<Integer, Map<Integer, DecayingRate>> ratesByOrganizationAndPeer =
      new HashMap<>();

  public void recordRoot(int organizationId, int peerId, long nowMs) {
    ratesByOrganizationAndPeer
        .computeIfAbsent(organizationId, _ -> new HashMap<>())
        .computeIfAbsent(peerId, _ -> new DecayingRate(TIME_CONSTANT_MS))
        .add(1, nowMs);
  }

  /**
   * Returns the number of signers with which a peer of {@code organizationId} shares the root rate.
   */
  public double estimateSignerCount(int organizationId, long nowMs) {
    double sharedCount = 0;
    for (Map<Integer, DecayingRate> rates : ratesByOrganizationAndPeer.values()) {
      sharedCount += Math.min(MAX_SHARED_SIGNER_COUNT, countSigners(rates, nowMs));
    }
    double ownCount =
        countSigners(ratesByOrganizationAndPeer.getOrDefault(organizationId, Map.of()), nowMs);
    return sharedCount * Math.max(1, ownCount / MAX_SHARED_SIGNER_COUNT);
  }

  private static double countSigners(Map<Integer, DecayingRate> ratesByPeer, long nowMs) {
    double totalRate = 0;
    double maxRate = MIN_BUSY_ROOTS_PER_SECOND;
    for (DecayingRate rate : ratesByPeer.values()) {
      double perSecond = rate.getPerSecond(nowMs);
      totalRate += perSecond;
      maxRate = Math.max(maxRate, perSecond);
    }
    return totalRate / maxRate;
  }
}
