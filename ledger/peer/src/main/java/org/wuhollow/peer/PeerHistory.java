package org.wuhollow.peer;

import com.google.common.base.Ticker;
import io.micrometer.core.instrument.Gauge;
import java.util.ArrayList;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.core.config.HistoryKeepers;
import org.wuhollow.node.HistoryMode;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.commit.Ledger;
import org.wuhollow.peer.commit.Segment;
import org.wuhollow.peer.history.History;
import org.wuhollow.peer.history.HistoryEnvironment;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.PaymentSums;
import org.wuhollow.peer.report.ReportCatalog;
import org.wuhollow.protocol.NodeDefinition;

/** Starts a peer's history as its settings say, and reports its progress. */
final class PeerHistory {
  private PeerHistory() {}

  static History startHistory(
      NodeContext context,
      NodeDefinition self,
      Ledger ledger,
      BlockSource blocks,
      PaymentSums paymentSums,
      ReportCatalog catalog) {
    HistoryMode mode = context.getSettings().history();
    var keepers = new KeeperMonitor(context, self.getOrganizationId(), Ticker.systemTicker());
    History history =
        History.start(
            new HistoryEnvironment(
                ledger,
                blocks,
                () -> findArchivedHeight(ledger),
                () -> ledger.getBlockLog().getSegmentStore().getManifest().isBackfillPending(),
                context.getDataDirectory().resolve("history"),
                context.getDirectory().getInitialStateFile(),
                context.getKeyring(self.getOrganizationId()),
                paymentSums,
                catalog::getIndexer,
                context.getSettings().getOffHeapBudgetBytes(),
                HistoryEnvironment.DEFAULT_MAX_LAG_BLOCKS),
            configuration ->
                mode == HistoryMode.ALWAYS
                    || (mode == HistoryMode.AUTO
                        && HistoryKeepers.isDefaultKeeper(
                            configuration.getPeers(self.getOrganizationId()), self.getId())),
            () -> mode == HistoryMode.AUTO && keepers.areKeepersAbsent());
    Gauge.builder(
            "wuhollow.history.lag.blocks",
            () ->
                history.getStatusByContractId().values().stream()
                    .mapToLong(status -> Math.max(0, ledger.getHeight() - status.height()))
                    .max()
                    .orElse(0))
        .register(context.getMeterRegistry());
    return history;
  }

  static List<Map<String, Object>> describeHistory(History history) {
    List<Map<String, Object>> contracts = new ArrayList<>();
    history
        .getStatusByContractId()
        .forEach(
            (contractId, status) -> {
              Map<String, Object> fields = new LinkedHashMap<>();
              fields.put("contract_id", contractId);
              fields.put("first_height", status.firstHeight());
              fields.put("height", status.height());
              Optional.ofNullable(status.failure())
                  .ifPresent(failure -> fields.put("failure", failure));
              contracts.add(fields);
            });
    return contracts;
  }

  private static long findArchivedHeight(Ledger ledger) {
    return ledger
        .getBlockLog()
        .getSegmentStore()
        .getManifest()
        .streamSegments()
        .filter(
            segment ->
                segment.state() == Segment.State.ARCHIVED
                    || segment.state() == Segment.State.OFFLINE)
        .mapToLong(Segment::lastHeight)
        .max()
        .orElse(0);
  }
}
