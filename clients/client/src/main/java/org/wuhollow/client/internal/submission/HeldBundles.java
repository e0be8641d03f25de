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
  private long resumptionEndMs;

  /** Returns whether an orderer has promptly answered a bundle sent from {@code timeMs} on. */
  boolean hasPromptAnswerSince(long timeMs) {
    return promptAnswerSendTimeMs >= timeMs;
  }

  /**
   * Returns for how much longer silent orderers may still be resuming from a long stall. Orderers
   * that were paused together do not resume in the same millisecond.
   */
  long getResumptionDelayMs(long nowMs) {
    return Math.max(0, resumptionEndMs - nowMs);
  }

  void addBundle(PendingBundle bundle) {
    bundles.add(bundle);
  }

  void removeBundle(PendingBundle bundle) {
    bundles.remove(bundle);
  }

  /** Resubmits the held bundles, since not all orderers are paused. */
  void recordPromptAnswer(long sendTimeMs, long nowMs) {
    promptAnswerSendTimeMs = Math.max(promptAnswerSendTimeMs, sendTimeMs);
    if (!bundles.isEmpty()) {
      List<PendingBundle> held = List.copyOf(bundles);
      bundles.clear();
      if (held.stream()
          .anyMatch(
              bundle -> nowMs - bundle.getSendTimeMs() > PendingBundle.MIN_BACKLOG_STALL_MS)) {
        resumptionEndMs = nowMs + PendingBundle.SILENCE_TIMEOUT_MS;
      }
      held.forEach(PendingBundle::handleOtherOrderersAnswer);
    }
  }
}
