package org.wuhollow.audit;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.audit.check.Findings;
import org.wuhollow.audit.state.ReplayState;

/** Compares each stored state with the replay's, when the replay is at its height. */
record StateComparison(
    List<StoredStates.Entry> localStates, SummaryStateComparison remoteStates, Findings findings) {
  /** Call this at the replay's first position. It also covers the states below a checkpoint. */
  void compareAtStart(ChainPosition start, ReplayState expected) {
    localStates.parallelStream()
        .filter(entry -> entry.state().getHeight() < start.height())
        .forEach(
            entry ->
                entry.runCheck(findings, state -> state.compareRows(expected, start.height())));
    remoteStates.skipStatesBelow(start.height());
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
    remoteStates.compareAtPosition(position, expected);
  }
}
