package org.wuhollow.audit;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import java.util.concurrent.ForkJoinPool;
import java.util.stream.Collectors;
import java.util.stream.Stream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.audit.check.AuditObserver;
import org.wuhollow.audit.check.CheckQueue;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.RowSum;
import org.wuhollow.audit.state.StateView;
import org.wuhollow.audit.state.StoredState;
import org.wuhollow.audit.validate.AppliedChange;
import org.wuhollow.audit.validate.ValidatedTransaction;

/**
 * Compares the state digests of other hosts' summaries with the replay. It hashes the whole state
 * once, at the lowest of their heights, and from then on only the changes.
 */
final class SummaryStateComparison implements AuditObserver {
  private final Map<Long, List<LedgerSummary.State>> summedStatesByHeight;
  private final Map<Long, List<LedgerSummary.State>> sequentialStatesByHeight;
  private final Findings findings;
  private final CheckQueue updates = CheckQueue.createParallel(ForkJoinPool.commonPool());

  /** Null below the lowest and above the highest of {@link #summedStatesByHeight}. */
  private @Nullable RowSum rowSum;

  SummaryStateComparison(List<LedgerSummary> summaries, Findings findings) {
    this.findings = findings;
    summedStatesByHeight =
        groupStates(summaries.stream().filter(summary -> !summary.hasSequentialDigests()));
    sequentialStatesByHeight =
        groupStates(summaries.stream().filter(LedgerSummary::hasSequentialDigests));
  }

  void skipStatesBelow(long checkpointHeight) {
    for (var statesByHeight : List.of(summedStatesByHeight, sequentialStatesByHeight)) {
      statesByHeight.values().stream()
          .flatMap(List::stream)
          .filter(state -> state.height() < checkpointHeight)
          .forEach(
              state ->
                  findings.addWarning(
                      state.peer(),
                      "its state is below the checkpoint, so only its checksums were verified"));
      statesByHeight.keySet().removeIf(height -> height < checkpointHeight);
    }
  }

  void compareAtPosition(ChainPosition position, ReplayState expected) {
    ByteString commitHash = position.verdict().commitHash();
    List<LedgerSummary.State> summedStates = summedStatesByHeight.remove(position.height());
    if (summedStates != null) {
      updates.awaitChecks();
      RowSum sum = rowSum == null ? expected.sumRows() : rowSum;
      compareDigests(summedStates, sum.computeDigest(commitHash));
      rowSum = summedStatesByHeight.isEmpty() ? null : sum;
    }
    List<LedgerSummary.State> sequentialStates = sequentialStatesByHeight.remove(position.height());
    if (sequentialStates != null) {
      compareDigests(sequentialStates, StoredState.computeSequentialDigest(commitHash, expected));
    }
  }

  @Override
  public void onStart(StateView state, Findings unused) {}

  @Override
  public void onTransaction(ValidatedTransaction transaction) {
    RowSum sum = rowSum;
    if (sum == null) {
      return;
    }
    for (AppliedChange change : transaction.changes()) {
      updates.submitCheck(
          () ->
              sum.replaceRow(
                  ReplayState.buildStateKey(change.contractId(), change.key()),
                  change.before(),
                  change.after()));
    }
  }

  @Override
  public void awaitChecks() {
    updates.awaitChecks();
  }

  private void compareDigests(List<LedgerSummary.State> states, ByteString expectedDigest) {
    for (LedgerSummary.State state : states) {
      if (!state.digest().equals(LedgerSummary.formatHash(expectedDigest))) {
        findings.addFailure(
            state.peer(), state.height(), "its state differs from the re-validated one");
      }
    }
  }

  private static Map<Long, List<LedgerSummary.State>> groupStates(Stream<LedgerSummary> summaries) {
    return summaries
        .flatMap(summary -> summary.states().stream())
        .collect(
            Collectors.groupingBy(LedgerSummary.State::height, TreeMap::new, Collectors.toList()));
  }
}
