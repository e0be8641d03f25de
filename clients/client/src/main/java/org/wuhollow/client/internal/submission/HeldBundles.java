package org.wuhollow.client.internal.submission;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;

/**
 * The bundles whose orderer is silent while no other one is known to answer. If all orderers are
 * paused, each copy would be ordered afterwards, and count as the waste of a correct lane.
 */
final class HeldBundles {
  private final Set<PendingBundle> bundles = new LinkedHashSet<>();
  private long promptAnswerSendTimeMs = -1;

  /** Returns whether an orderer has promptly answered a bundle sent from {@code timeMs} on. */
  boolean hasPromptAnswerSince(long timeMs) {
    return promptAnswerSendTimeMs >= timeMs;
  }

  void addBundle(PendingBundle bundle) {
    bundles.add(bundle);
  }

  void removeBundle(PendingBundle bundle) {
    bundles.remove(bundle);
  }

  /** Resubmits the held bundles, since not all orderers are paused. */
  void recordPromptAnswer(long sendTimeMs) {
    promptAnswerSendTimeMs = Math.max(promptAnswerSendTimeMs, sendTimeMs);
    if (!bundles.isEmpty()) {
      List<PendingBundle> held = List.copyOf(bundles);
      bundles.clear();
      held.forEach(PendingBundle::handleOtherOrderersAnswer);
    }
  }
}
