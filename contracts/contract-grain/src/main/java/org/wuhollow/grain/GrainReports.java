package org.wuhollow.grain;

import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.function.Predicate;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.ContractContext;
import org.wuhollow.contract.Organization;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Lot;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Title;
import org.wuhollow.grain.model.TitleStatus;

/** The reports of the grain contract. docs/queries.md describes them. */
final class GrainReports {
  private interface Handler {
    void writeRows(Request request, ReportSource source, JsonObject json);
  }

  private static final String[] HOLDING_PARAMETERS = {
    "holder", "warehouse", "site", "commodity", "pledged", "bank", "kind"
  };

  static final List<Report> REPORTS =
      List.of(
          defineReport("holdings", HoldingReports::listHoldings, HOLDING_PARAMETERS),
          defineReport("holding_totals", HoldingReports::listTotals, HOLDING_PARAMETERS),
          defineReport("offers", HoldingReports::listOffers, "buyer", "seller", "party"),
          defineReport("collateral", HoldingReports::listCollateral, "bank", "holder"),
          defineReport("receipt", GrainReports::getReceipt, "warehouse", "serial"),
          defineReport("receipt_history", GrainReports::listHistory, "warehouse", "serial"),
          defineReport("provenance", ProvenanceReport::listRecords, "warehouse", "serial"),
          defineReport(
              "daily_position",
              PositionReport::listPositions,
              "warehouse",
              "date",
              "site",
              "time_zone"),
          defineReport("search", GrainReports::searchReceipts, "text"),
          defineReport("successors", GrainReports::listSuccessors, "warehouse", "serial"),
          defineReport(
              "accounts", PartyReports::listAccounts, "party", "bank", "owner", "currency"),
          defineReport("loans", PartyReports::listLoans, "party", "bank", "status"),
          defineReport("credits", PartyReports::listCredits, "party", "bank", "status"),
          defineReport("shipments", PartyReports::listShipments, "party", "shipper", "status"),
          defineReport("corrections", PartyReports::listCorrections, "party", "status"),
          defineReport("reversals", PartyReports::listReversals, "party", "status"),
          defineReport("correspondents", PartyReports::listCorrespondents, "party"));

  private static final Pattern SERIAL = Pattern.compile("[0-9]{1,12}");

  private GrainReports() {}

  /** Returns the organization in argument {@code name}, by default the caller's. */
  static int getOrganizationIdOrCaller(Request request, String name) {
    return request.arguments().isPresent(name)
        ? request.arguments().getOrganizationId(name)
        : request.context().getCaller().organization().id();
  }

  private static Report defineReport(String name, Handler handler, String... parameterNames) {
    return new Report(
        name,
        List.of(parameterNames),
        (context, source) ->
            Request.run(
                request -> request.returnJson(json -> handler.writeRows(request, source, json)),
                context));
  }

  private static void searchReceipts(Request request, ReportSource source, JsonObject json) {
    ContractContext context = request.context();
    String text = request.arguments().getIdentifier("text");
    Set<String> keys = new LinkedHashSet<>();
    for (Organization warehouse : Parties.listParties(context)) {
      if (SERIAL.matcher(text).matches()) {
        keys.add(GrainKeys.buildReceiptKey(warehouse.id(), Long.parseLong(text)));
      }
      Lots.searchLot(request, warehouse.id(), text)
          .flatMap(entry -> request.state().findRecord(entry.key(), Lot::decode))
          .filter(lot -> lot.serial() <= GrainKeys.MAX_SERIAL)
          .ifPresent(lot -> keys.add(GrainKeys.buildReceiptKey(warehouse.id(), lot.serial())));
    }
    keys.removeIf(key -> request.state().findRecord(key, Receipt::decode).isEmpty());
    writeTitles(
        request,
        source,
        source.selectPage(keys.stream().map(context::get).flatMap(Optional::stream).toList()),
        json);
  }

  /** The transaction that ended a receipt also wrote its successors, so they need no index. */
  private static void listSuccessors(Request request, ReportSource source, JsonObject json) {
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    TitleStatus status = request.state().getReceipt(title).holding().status();
    String keyPrefix =
        status == TitleStatus.SHIPPED
            ? "shipment/"
            : GrainKeys.buildReceiptPrefix(title.warehouseId());
    Predicate<StateEntry> filter =
        entry ->
            request.state().findRecord(entry.key(), _ -> isSuccessor(entry, title)).orElse(false);
    List<StateEntry> page = List.of();
    if (!status.isInForce() && status != TitleStatus.REDEEMED) {
      List<String> keys = source.listKeysChangedWith(title.buildKey());
      // A receipt that ended in the initial state has no transaction.
      page =
          keys.isEmpty()
              ? source.scanEntries(keyPrefix, _ -> true, filter)
              : source.selectPage(
                  keys.stream()
                      .filter(key -> key.startsWith(keyPrefix))
                      .map(request.context()::get)
                      .flatMap(Optional::stream)
                      .filter(filter)
                      .toList());
    }
    writeTitles(request, source, page, json);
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

  private static void getReceipt(Request request, ReportSource source, JsonObject json) {
    json.putRows(source, source.selectPage(List.of(request)), RecordQueries::getReceipt);
  }

  private static void listHistory(Request request, ReportSource source, JsonObject json) {
    GrainState state = request.state();
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    // Rejects a receipt that does not exist.
    state.getReceipt(title);
    json.putRows(
        source,
        source.listRevisions(title.buildKey()),
        (revision, row) -> {
          writeOrigin(state, revision.origin(), row);
          row.putObject("receipt", item -> writeRevision(state, title, revision, item));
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

  private static void writeOrigin(
      GrainState state, Revision.@Nullable Origin origin, JsonObject json) {
    json.putNumber("height", origin == null ? 0 : origin.height(), 0);
    if (origin != null) {
      json.putNumber("index", origin.index(), 0);
      json.putText("transaction_id", origin.transactionId());
      json.putTime("time", origin.blockTimeMs());
      json.putText("function", origin.function());
      json.putText("organization", state.getName(origin.organizationId()));
      json.putText("identity", origin.identity());
      json.putObject(
          "arguments",
          item ->
              origin
                  .arguments()
                  .forEach(
                      (name, text) ->
                          Optional.ofNullable(text)
                              .ifPresentOrElse(
                                  present -> item.putText(name, present),
                                  () -> item.putNull(name))));
    }
  }

  private static void writeTitles(
      Request request, ReportSource source, List<StateEntry> page, JsonObject json) {
    json.putRows(
        source, page, (entry, row) -> RecordQueries.writeTitleEntry(request.state(), entry, row));
  }
}
