package org.wuhollow.peer.report;

import java.util.concurrent.atomic.AtomicInteger;
import org.wuhollow.peer.history.History;
import org.wuhollow.peer.history.HistoryRow;
import org.wuhollow.peer.history.HistoryView;
import org.wuhollow.peer.ledger.LedgerSnapshot;
import org.wuhollow.protocol.StateScanRequest;
import org.wuhollow.protocol.StateScanResponse;

/** Serves pages of a contract's state at a height. Thread-safe. */
record StateScanner(History history) {
  private static final int MAX_ROW_LIMIT = 50_000;
  private static final int MAX_PAGE_BYTES = 2 << 20;

  StateScanResponse scanState(LedgerSnapshot snapshot, StateScanRequest request) {
    if (request.getRowLimit() < 1 || request.getRowLimit() > MAX_ROW_LIMIT) {
      throw ReportRunner.createInvalidRequest(
          "row_limit is "
              + Integer.toUnsignedString(request.getRowLimit())
              + ", but must be from 1 to "
              + MAX_ROW_LIMIT);
    }
    ReportRunner.requireHeight(snapshot, request.getHeight());
    if (snapshot.getConfiguration().getContracts().stream()
        .noneMatch(contract -> contract.getId() == request.getContractId())) {
      throw ReportRunner.createInvalidRequest(
          "contract_id " + Integer.toUnsignedString(request.getContractId()) + " is unknown");
    }
    StateScanResponse.Builder page = StateScanResponse.newBuilder();
    var sizeBytes = new AtomicInteger();
    try (HistoryView view =
        history.openView(snapshot, request.getContractId(), request.getHeight())) {
      view.visitRows(
          request.getStartKey(),
          request.getEndKey(),
          row -> {
            if (page.getRowsCount() == request.getRowLimit() || sizeBytes.get() > MAX_PAGE_BYTES) {
              page.setNextKey(row.key());
              return false;
            }
            StateScanResponse.Row message = describeRow(view, row);
            page.addRows(message);
            sizeBytes.addAndGet(message.getSerializedSize());
            return true;
          });
    }
    return page.build();
  }

  private static StateScanResponse.Row describeRow(HistoryView view, HistoryRow row) {
    StateScanResponse.Row.Builder message =
        StateScanResponse.Row.newBuilder()
            .setKey(row.key())
            .setValue(row.value())
            .setVersion(row.version());
    for (int index = 0; index < row.guards().size(); index++) {
      message.addGuards(row.guards().get(index));
    }
    row.findInteger()
        .ifPresent(
            integer ->
                view.findAccount(row.key())
                    .ifPresent(
                        account -> message.setBalance(account.computeBalance(integer).toString())));
    return message.build();
  }
}
