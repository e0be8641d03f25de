package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.state.ReplayState;
import org.wuhollow.audit.state.StoredState;

/** Compares each stored state with the replay's, when the replay is at its height. */
record StateComparison(
    List<StoredStates.Entry> localStates,
    List<LedgerSummary.State> remoteStates,
    Findings findings) {
  /** Call this at the replay's first position. It also covers the states below a checkpoint. */
  void compareAtStart(ChainPosition start, ReplayState expected) {
    localStates.parallelStream()
        .filter(entry -> entry.state().getHeight() < start.height())
        .forEach(
            entry ->
                entry.runCheck(findings, state -> state.compareRows(expected, start.height())));
    remoteStates.stream()
        .filter(state -> state.height() < start.height())
        .forEach(
            state ->
                findings.addWarning(
                    state.peer(),
                    "its state is below the checkpoint, so only its checksums were verified"));
    compareAtPosition(start, expected);
  }

  void compareAtPosition(ChainPosition position, ReplayState expected) {
    ByteString commitHash = position.verdict().commitHash();
    localStates.stream()
        .filter(entry -> entry.state().getHeight() == position.height())
        .toList()
        .parallelStream()
        .forEach(
            entry ->
                entry.runCheck(
                    findings,
                    state -> {
                      require(
                          state.getCommitHash().equals(commitHash),
                          "its commit hash differs from the re-validated one");
                      state.compareRows(expected, position.height());
                    }));
    for (LedgerSummary.State state : remoteStates) {
      if (state.height() == position.height()
          && !state
              .digest()
              .equals(LedgerSummary.formatHash(StoredState.computeDigest(commitHash, expected)))) {
        findings.addFailure(
            state.peer(), state.height(), "its state differs from the re-validated one");
      }
    }
  }
}
