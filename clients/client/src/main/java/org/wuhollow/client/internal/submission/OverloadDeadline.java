package org.wuhollow.client.internal.submission;

import org.wuhollow.client.internal.routing.PeerGroup;

/** Ends the wait for an overloaded organization in time to report that within a second. */
final class OverloadDeadline {
  // Leaves time for the next check within the second in which overload must be reported.
  private static final long DEADLINE_MS = 550;

  private OverloadDeadline() {}

  static boolean isExceeded(long ageMs, PeerGroup awaitedGroup) {
    return ageMs > DEADLINE_MS && awaitedGroup.isOverloaded() && !awaitedGroup.defersRefusal(ageMs);
  }

  static String describeCause(PeerGroup awaitedGroup) {
    return "organization "
        + awaitedGroup.getName()
        + " is overloaded (no endorsement within "
        + DEADLINE_MS
        + " ms)";
  }
}
