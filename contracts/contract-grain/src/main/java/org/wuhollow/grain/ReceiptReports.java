package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;

/** Reports on one receipt: its facts, its history and its successors. */
final class ReceiptReports {
  private static final int MAX_REVISION_COUNT = 1_000;

  private ReceiptReports() {}

  /** Uses no index, since title proofs attest it. */
  static void getReceipt(Request request, ReportSource source, JsonObject json) {
    GrainState state = request.state();
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    Receipt receipt = state.getReceipt(title);
    json.putRows(
        source,
        source.selectPage(List.of(receipt)),
        (unused, row) -> {
          RecordQueries.writeReceipt(state, title, receipt, row);
          RecordRows.writePricePerBushel(state, receipt, row);
          GrainState.decodeRecord(
                  Lots.findIssuedLot(request.context(), title.warehouseId(), receipt.ticket()),
                  Lot::decode)
              .filter(lot -> lot.serial() == title.serial())
              .ifPresent(new RecordJson(state, row)::writeWeighing);
        });
  }

  static void listHistory(Request request, ReportSource source, JsonObject json) {
    GrainState state = request.state();
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    // Rejects a receipt that does not exist.
    state.getReceipt(title);
    json.putRows(
        source,
        source.listRevisions(title.buildKey()),
        (revision, row) -> {
          Revision.Origin origin = revision.origin();
          writeOrigin(state, origin, row);
          if (origin != null) {
            writeArguments(origin, row);
          }
          // The receipt's guards can have written a malformed value, and replaced it since.
          Receipt after =
              GrainState.decodeRecord(Optional.of(revision.entry()), Receipt::decode).orElse(null);
          if (after == null) {
            return;
          }
          if (origin != null) {
            GrainState.decodeRecord(
                    source.findEntryBefore(title.buildKey(), origin), Receipt::decode)
                .ifPresent(before -> writeChange(origin.function(), before, after, row));
          }
          row.putObject("receipt", item -> writeRevision(state, title, revision, item));
        });
  }

  private static void writeChange(String function, Receipt before, Receipt after, JsonObject json) {
    long loadOut = computeLoadOut(before, after);
    if (loadOut > 0) {
      json.putWeight("redeemed", loadOut);
    }
    json.putFlag(
        "cancelled_offer",
        before.offer() != null && after.offer() == null && !function.equals("settle_trade"));
  }

  /** A receipt keeps its last quantity when it is redeemed in full. */
  private static long computeLoadOut(Receipt before, Receipt after) {
    if (!before.holding().status().isInForce()) {
      return 0;
    }
    return before.quantity()
        - (after.holding().status() == TitleStatus.REDEEMED ? 0 : after.quantity());
  }

  /** Writes the load-outs among the receipt's latest changes, oldest first. */
  static void writeLoadOuts(
      ReportSource source, Title.OfReceipt title, Receipt receipt, JsonObject json) {
    if (!receipt.isPartlyRedeemed() && receipt.holding().status() != TitleStatus.REDEEMED) {
      return;
    }
    record LoadOut(long timeMs, long weight) {}
    List<LoadOut> loadOuts = new ArrayList<>();
    Optional<Receipt> before = Optional.empty();
    for (Revision revision :
        source.readRevisions(title.buildKey(), MAX_REVISION_COUNT).reversed()) {
      Optional<Receipt> after =
          GrainState.decodeRecord(Optional.of(revision.entry()), Receipt::decode);
      long weight =
          before.isPresent() && after.isPresent() ? computeLoadOut(before.get(), after.get()) : 0;
      if (weight > 0 && revision.origin() != null) {
        loadOuts.add(new LoadOut(revision.origin().blockTimeMs(), weight));
      }
      before = after;
    }
    json.putObjects(
        "load_outs",
        loadOuts,
        (loadOut, item) -> {
          item.putTime("time", loadOut.timeMs());
          item.putWeight("quantity", loadOut.weight());
        });
  }

  private static void writeRevision(
      GrainState state, Title.OfReceipt title, Revision revision, JsonObject json) {
    Receipt receipt = GrainState.decodeReceipt(revision.entry());
    if (receipt.memos().hasMemoKey()) {
      RecordQueries.writeReceipt(state, title, receipt, json);
      return;
    }
    Revision.Origin origin = revision.origin();
    boolean isIssue =
        origin == null || List.of("issue_receipt", "deliver_shipment").contains(origin.function());
    new RecordJson(state, json).writeReceipt(title, receipt, receipt.memos().inlineMemo(), isIssue);
  }

  static void writeOrigin(GrainState state, Revision.@Nullable Origin origin, JsonObject json) {
    json.putNumber("height", origin == null ? 0 : origin.height(), 0);
    if (origin != null) {
      json.putNumber("index", origin.index(), 0);
      json.putText("transaction_id", origin.transactionId());
      json.putTime("time", origin.blockTimeMs());
      json.putText("function", origin.function());
      json.putText("organization", state.getName(origin.organizationId()));
      json.putText("identity", origin.identity());
    }
  }

  private static void writeArguments(Revision.Origin origin, JsonObject json) {
    json.putObject(
        "arguments",
        item ->
            origin
                .arguments()
                .forEach(
                    (name, text) ->
                        Optional.ofNullable(text)
                            .ifPresentOrElse(
                                present -> item.putText(name, present), () -> item.putNull(name))));
  }

  /** The transaction that ended a receipt also wrote its successors, so they need no index. */
  static void listSuccessors(Request request, ReportSource source, JsonObject json) {
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    TitleStatus status = request.state().getReceipt(title).holding().status();
    String keyPrefix =
        status == TitleStatus.SHIPPED
            ? "shipment/"
            : GrainKeys.buildReceiptPrefix(title.warehouseId());
    Predicate<StateEntry> filter =
        entry ->
            request
                .state()
                .findRecord(entry.key(), unused -> isSuccessor(entry, title))
                .orElse(false);
    List<StateEntry> page = List.of();
    if (!status.isInForce() && status != TitleStatus.REDEEMED) {
      List<String> keys = source.listKeysChangedWith(title.buildKey());
      // A receipt that ended in the initial state has no transaction.
      page =
          keys.isEmpty()
              ? source.scanEntries(keyPrefix, unused -> true, filter)
              : source.selectPage(
                  keys.stream()
                      .filter(key -> key.startsWith(keyPrefix))
                      .map(request.context()::get)
                      .flatMap(Optional::stream)
                      .filter(filter)
                      .toList());
    }
    json.putRows(
        source, page, (entry, row) -> RecordQueries.writeTitleEntry(request.state(), entry, row));
  }

  private static boolean isSuccessor(StateEntry entry, Title.OfReceipt title) {
    if (entry.key().startsWith(GrainIndexer.RECEIPT_PREFIX)) {
      return Receipt.decode(entry.value()).parentSerials().contains(title.serial());
    }
    Shipment shipment = Shipment.decode(entry.value());
    TitleStatus status = shipment.holding().status();
    return shipment.origin().equals(title)
        && status != TitleStatus.REQUESTED
        && status != TitleStatus.CANCELLED;
  }
}
