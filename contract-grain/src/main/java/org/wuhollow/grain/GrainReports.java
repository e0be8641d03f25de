package org.wuhollow.grain;

import java.util.List;
import java.util.Objects;
import java.util.function.Predicate;
import org.jspecify.annotations.Nullable;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.Revision;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Title;

/** The reports of the grain contract. docs/queries.md describes them. */
final class GrainReports {
  private interface Handler {
    void writeRows(Request request, ReportSource source, JsonObject json);
  }

  static final List<Report> REPORTS =
      List.of(
          defineReport(
              "holdings",
              GrainReports::listHoldings,
              "holder",
              "warehouse",
              "site",
              "commodity",
              "pledged",
              "bank"),
          defineReport("offers", GrainReports::listOffers, "buyer"),
          defineReport("collateral", GrainReports::listCollateral, "bank", "holder"),
          defineReport("receipt", GrainReports::getReceipt, "warehouse", "serial"),
          defineReport("receipt_history", GrainReports::listHistory, "warehouse", "serial"),
          defineReport("provenance", ProvenanceReport::listRecords, "warehouse", "serial"),
          defineReport(
              "daily_position",
              PositionReport::listPositions,
              "warehouse",
              "date",
              "site",
              "time_zone"));

  private enum Flag {
    TRUE,
    FALSE
  }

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

  private static void listHoldings(Request request, ReportSource source, JsonObject json) {
    GrainArguments arguments = request.arguments();
    String prefix = GrainIndexer.HOLDING_PREFIX;
    Predicate<GrainIndexer.HoldingTerm> filter = _ -> true;
    if (arguments.isPresent("warehouse")) {
      prefix += arguments.getOrganizationId("warehouse") + "/";
    }
    if (arguments.isPresent("site")) {
      String site = arguments.getIdentifier("site");
      prefix += arguments.isPresent("warehouse") ? site + "/" : "";
      filter = filter.and(term -> term.site().equals(site));
    }
    if (arguments.isPresent("commodity")) {
      String commodity = arguments.getConstant("commodity", Commodity.class).getName();
      filter = filter.and(term -> term.commodity().equals(commodity));
    }
    if (arguments.isPresent("holder")) {
      int holderId = arguments.getOrganizationId("holder");
      filter = filter.and(term -> term.holderId() == holderId);
    }
    if (arguments.isPresent("pledged")) {
      boolean isPledged = arguments.getConstant("pledged", Flag.class) == Flag.TRUE;
      filter = filter.and(term -> (term.bankId() != 0) == isPledged);
    }
    if (arguments.isPresent("bank")) {
      int bankId = arguments.getOrganizationId("bank");
      filter = filter.and(term -> term.bankId() == bankId);
    }
    Predicate<GrainIndexer.HoldingTerm> termFilter = filter;
    writeTitles(
        request,
        source.findEntries(
            prefix, term -> termFilter.test(GrainIndexer.HoldingTerm.parse(term)), _ -> true),
        json);
  }

  private static void listOffers(Request request, ReportSource source, JsonObject json) {
    Predicate<StateEntry> isOpen =
        entry ->
            !request.hasPassed(
                Objects.requireNonNull(Receipt.decode(entry.value()).offer()).expiryMs());
    writeTitles(
        request,
        source.findEntries(
            GrainIndexer.buildOfferTerm(getOrganizationIdOrCaller(request, "buyer")),
            _ -> true,
            isOpen),
        json);
  }

  private static void listCollateral(Request request, ReportSource source, JsonObject json) {
    String prefix =
        GrainIndexer.buildCollateralPrefix(getOrganizationIdOrCaller(request, "bank"))
            + (request.arguments().isPresent("holder")
                ? request.arguments().getOrganizationId("holder") + "/"
                : "");
    writeTitles(request, source.findEntries(prefix, _ -> true, _ -> true), json);
  }

  private static void getReceipt(Request request, ReportSource source, JsonObject json) {
    json.putObjects("rows", source.selectPage(List.of(request)), RecordQueries::getReceipt);
  }

  private static void listHistory(Request request, ReportSource source, JsonObject json) {
    GrainState state = request.state();
    Title.OfReceipt title = request.arguments().getReceiptTitle();
    // Rejects a receipt that does not exist.
    state.getReceipt(title);
    json.putObjects(
        "rows",
        source.listRevisions(title.buildKey()),
        (revision, row) -> {
          writeOrigin(state, revision.origin(), row);
          row.putObject(
              "receipt",
              item ->
                  RecordQueries.writeReceipt(
                      state, title, Receipt.decode(revision.entry().value()), item));
        });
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
      json.putObject("arguments", item -> origin.arguments().forEach(item::putText));
    }
  }

  private static void writeTitles(Request request, List<StateEntry> entries, JsonObject json) {
    json.putObjects(
        "rows",
        entries,
        (entry, row) -> {
          String key = entry.key();
          int issuerId = GrainIndexer.parseIssuerId(key);
          if (key.startsWith(GrainIndexer.RECEIPT_PREFIX)) {
            RecordQueries.writeReceipt(
                request.state(),
                new Title.OfReceipt(issuerId, GrainKeys.parseSerial(key)),
                Receipt.decode(entry.value()),
                row);
          } else {
            RecordQueries.writeShipment(
                request.state(),
                new Title.OfShipment(issuerId, key.substring(key.lastIndexOf('/') + 1)),
                Shipment.decode(entry.value()),
                row);
          }
        });
  }
}
