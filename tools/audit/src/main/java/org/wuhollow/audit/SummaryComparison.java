package org.wuhollow.audit;

import java.util.List;
import java.util.stream.LongStream;
import org.wuhollow.audit.check.Findings;

/** Compares the summaries of peers with each other, at heights that were not re-validated. */
final class SummaryComparison {
  private SummaryComparison() {}

  /** The blocks from {@code startHeight} to {@code lastHeight} were compared with the ledger. */
  static void compareSummaries(
      List<LedgerSummary.Peer> peers, long startHeight, long lastHeight, Findings findings) {
    for (int index = 0; index < peers.size(); index++) {
      LedgerSummary.Peer peer = peers.get(index);
      for (LedgerSummary.Peer other : peers.subList(0, index)) {
        long height =
            Math.min(
                findDifference(peer, other, 1, startHeight),
                findDifference(peer, other, lastHeight + 1, Long.MAX_VALUE));
        if (height != Long.MAX_VALUE) {
          findings.addFailure(
              null,
              height,
              "the ledger forks: peers %s and %s hold different blocks or flags"
                  .formatted(other.name(), peer.name()));
          break;
        }
      }
    }
  }

  /** Returns the lowest differing height below {@code endHeight}, or {@link Long#MAX_VALUE}. */
  private static long findDifference(
      LedgerSummary.Peer peer, LedgerSummary.Peer other, long firstHeight, long endHeight) {
    long difference = Long.MAX_VALUE;
    for (LedgerSummary.Run run : peer.runs()) {
      for (LedgerSummary.Run otherRun : other.runs()) {
        difference =
            LongStream.range(
                    Math.max(firstHeight, Math.max(run.firstHeight(), otherRun.firstHeight())),
                    Math.min(
                        Math.min(endHeight, difference),
                        Math.min(run.computeEndHeight(), otherRun.computeEndHeight())))
                .filter(height -> !run.getDigest(height).equals(otherRun.getDigest(height)))
                .findFirst()
                .orElse(difference);
      }
    }
    return difference;
  }
}
