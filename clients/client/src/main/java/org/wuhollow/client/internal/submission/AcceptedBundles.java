package org.wuhollow.client.internal.submission;

import java.util.LinkedHashSet;
import java.util.Set;
import org.wuhollow.client.internal.routing.Orderer;

/**
 * The bundles that an orderer has accepted and that have no verdict yet. Evidence that one is lost
 * resubmits it before the commit timeout, which the stall of a leader's failure lengthens.
 */
final class AcceptedBundles {
  /** An orderer that has queued a bundle for this long refuses the organization's further ones. */
  private static final long MAX_OVERTAKING_MS = 400;

  /** A slower commit shows overload, in which lanes differ by more and copies take capacity. */
  private static final long MAX_UNLOADED_COMMIT_MS = 500;

  /** In the order of acceptance. */
  private final Set<PendingBundle> bundles = new LinkedHashSet<>();

  void addBundle(PendingBundle bundle) {
    bundles.add(bundle);
  }

  void removeBundle(PendingBundle bundle) {
    bundles.remove(bundle);
  }

  /** Returns whether a bundle sent at {@code timeMs} would overtake one at {@code orderer}. */
  boolean hasOverdueBundle(Orderer orderer, long timeMs) {
    return bundles.stream()
        .anyMatch(bundle -> bundle.getOrderer() == orderer && isOverdue(bundle, timeMs));
  }

  private static boolean isOverdue(PendingBundle bundle, long timeMs) {
    return bundle.getSendTimeMs() <= timeMs - MAX_OVERTAKING_MS;
  }

  /** An orderer that has failed may not have sent its last batches. */
  void resubmitBundlesOf(Orderer failedOrderer) {
    bundles.stream()
        .filter(bundle -> bundle.getOrderer() == failedOrderer)
        .toList()
        .forEach(PendingBundle::resubmitAfterFailure);
  }

  /** Checks the bundles that one sent at {@code sendTimeMs} has overtaken by its commit. */
  void checkOvertakenBundles(long sendTimeMs, long nowMs) {
    if (nowMs - sendTimeMs <= MAX_UNLOADED_COMMIT_MS) {
      bundles.stream()
          .filter(bundle -> isOverdue(bundle, sendTimeMs))
          .toList()
          .forEach(PendingBundle::checkAfterOvertaking);
    }
  }
}
