package org.wuhollow.audit.secret;

import java.util.ArrayList;
import java.util.HashMap;
import java.util.HashSet;
import java.util.List;
import java.util.Map;
import java.util.Set;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.Findings;

/** Compares the runs of the peers' balance indexes with the payments of the replay. */
final class BalanceComparison {
  private record PeerRun(String peer, BalanceRun run) {}

  private final Findings findings;
  private final List<PeerRun> runs = new ArrayList<>();
  private final Set<Long> boundaryHeights = new HashSet<>();

  /** The replay's totals since the genesis, by height and organization ID. */
  private final Map<Long, Map<Integer, PaymentTotal>> totalsByHeight =
      new HashMap<>(Map.of(0L, Map.of()));

  BalanceComparison(Findings findings) {
    this.findings = findings;
  }

  /**
   * {@code peerRuns} must ascend by height. The replay has no totals between the genesis and {@code
   * startHeight}, so a run that begins there is compared together with its predecessors.
   */
  void addRuns(String peer, List<BalanceRun> peerRuns, long startHeight) {
    List<BalanceRun> joinedRuns = new ArrayList<>();
    for (BalanceRun run : peerRuns) {
      boolean extendsLast =
          run.firstHeight() <= startHeight
              && !joinedRuns.isEmpty()
              && joinedRuns.getLast().lastHeight() + 1 == run.firstHeight();
      joinedRuns.add(extendsLast ? joinedRuns.removeLast().appendRun(run) : run);
    }
    for (BalanceRun run : joinedRuns) {
      runs.add(new PeerRun(peer, run));
      boundaryHeights.addAll(List.of(run.firstHeight() - 1, run.lastHeight()));
    }
  }

  boolean needsTotalsAt(long height) {
    return boundaryHeights.contains(height);
  }

  void setTotals(long height, Map<Integer, PaymentTotal> totals) {
    totalsByHeight.put(height, Map.copyOf(totals));
  }

  void compareRuns() {
    runs.forEach(entry -> compareRun(entry.peer, entry.run));
  }

  private void compareRun(String peer, BalanceRun run) {
    PaymentTotal before = findTotal(run, run.firstHeight() - 1);
    PaymentTotal after = findTotal(run, run.lastHeight());
    if (run.total().unreadableCount() > 0) {
      findings.addWarning(
          peer,
          "its balance index has accounts that are unavailable, since the peer could not decrypt a payment");
    } else if (before != null
        && after != null
        && before.unreadableCount() == after.unreadableCount()
        && !before.addTotal(run.total()).equals(after)) {
      findings.addFailure(
          peer,
          run.firstHeight(),
          "its balance index differs from the re-validated blocks from here to "
              + run.lastHeight());
    }
  }

  private @Nullable PaymentTotal findTotal(BalanceRun run, long height) {
    Map<Integer, PaymentTotal> totals = totalsByHeight.get(height);
    return totals == null ? null : totals.getOrDefault(run.organizationId(), PaymentTotal.ZERO);
  }
}
