package org.wuhollow.peer.report;

import java.util.List;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.peer.history.History;
import org.wuhollow.peer.history.HistoryRow;
import org.wuhollow.peer.history.HistoryView;
import org.wuhollow.peer.ledger.HistoryUnavailableException;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.ReplacedValuesRequest;
import org.wuhollow.protocol.ReplacedValuesRequest.Change;
import org.wuhollow.protocol.ReplacedValuesResponse;
import org.wuhollow.protocol.ReplacedValuesResponse.Value;

/** Serves the values that transactions replaced, for the SDK's party filters. Thread-safe. */
record ReplacedValueReader(History history) {
  private static final int MAX_RESPONSE_BYTES = 2 << 20;
  private static final Value UNKNOWN = Value.newBuilder().setIsUnknown(true).build();

  /** A caller that {@code isConfined} may not read the state, so it gets only replaced values. */
  ReplacedValuesResponse findValues(
      LedgerSnapshot snapshot, ReplacedValuesRequest request, boolean isConfined) {
    ReplacedValuesResponse.Builder response = ReplacedValuesResponse.newBuilder();
    List<Change> changes = request.getChangesList();
    changes.forEach(change -> checkChange(snapshot, change));
    int sizeBytes = 0;
    while (response.getValuesCount() < changes.size() && sizeBytes <= MAX_RESPONSE_BYTES) {
      sizeBytes +=
          addValues(
              snapshot, selectGroup(changes, response.getValuesCount()), isConfined, response);
    }
    return response.build();
  }

  /** Returns the changes from {@code startIndex} on that have the same contract and block. */
  private static List<Change> selectGroup(List<Change> changes, int startIndex) {
    Change first = changes.get(startIndex);
    return changes.subList(startIndex, changes.size()).stream()
        .takeWhile(
            change ->
                getContractId(change) == getContractId(first)
                    && Versions.getHeight(change.getVersion())
                        == Versions.getHeight(first.getVersion()))
        .toList();
  }

  /** Returns the size of the added values. A value that was read needs only its own height. */
  private int addValues(
      LedgerSnapshot snapshot,
      List<Change> group,
      boolean isConfined,
      ReplacedValuesResponse.Builder response) {
    long height = Versions.getHeight(group.getFirst().getVersion());
    long minHeight =
        group.stream()
            .mapToLong(
                change ->
                    isConfined || change.getReadVersion() == Versions.ABSENT
                        ? height
                        : Math.min(height, Versions.getHeight(change.getReadVersion())))
            .max()
            .orElseThrow();
    int endCount = response.getValuesCount() + group.size();
    int sizeBytes = 0;
    try (HistoryView view =
        history.openViewUpTo(snapshot, getContractId(group.getFirst()), minHeight, height)) {
      for (int index = 0; index < group.size() && sizeBytes <= MAX_RESPONSE_BYTES; index++) {
        Change change = group.get(index);
        HistoryRow row =
            view.findRowBefore(StateKeys.getContractKey(change.getStateKey()), change.getVersion());
        Value value =
            row == null || (isConfined && !isReplaced(view, change))
                ? Value.getDefaultInstance()
                : Value.newBuilder().setValue(row.value()).build();
        response.addValues(value);
        sizeBytes += value.getSerializedSize();
      }
    } catch (HistoryUnavailableException _) {
      while (response.getValuesCount() < endCount) {
        response.addValues(UNKNOWN);
      }
    }
    return sizeBytes;
  }

  private static boolean isReplaced(HistoryView view, Change change) {
    HistoryRow after =
        view.findRowBefore(StateKeys.getContractKey(change.getStateKey()), change.getVersion() + 1);
    return after == null || after.version() == change.getVersion();
  }

  private static void checkChange(LedgerSnapshot snapshot, Change change) {
    if (change.getStateKey().isEmpty() || change.getVersion() <= 0 || change.getReadVersion() < 0) {
      throw ReportRunner.createInvalidRequest("a change needs a state_key and a version");
    }
    ReportRunner.requireHeight(snapshot, Versions.getHeight(change.getVersion()));
  }

  private static int getContractId(Change change) {
    return StateKeys.getContractId(change.getStateKey());
  }
}
