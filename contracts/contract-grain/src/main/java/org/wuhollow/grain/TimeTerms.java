package org.wuhollow.grain;

import org.wuhollow.contract.report.TermRange;

/** Terms that end in a time, and therefore sort by it. */
final class TimeTerms {
  private static final int DIGIT_COUNT = 19;

  private TimeTerms() {}

  static String buildTerm(String prefix, long timeMs) {
    String digits = Long.toString(Math.max(0, timeMs));
    return prefix + "0".repeat(DIGIT_COUNT - digits.length()) + digits;
  }

  /** {@code endMs} is exclusive, except that {@link Long#MAX_VALUE} leaves the range open. */
  static TermRange buildRange(String prefix, long startMs, long endMs) {
    return new TermRange(
        buildTerm(prefix, startMs),
        endMs == Long.MAX_VALUE
            ? TermRange.ofPrefix(prefix).endTerm()
            : buildTerm(prefix, Math.max(startMs, endMs)));
  }
}
