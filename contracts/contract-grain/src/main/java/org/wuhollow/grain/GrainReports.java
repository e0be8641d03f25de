package org.wuhollow.grain;

import java.util.List;
import org.wuhollow.contract.ContractRejection;
import org.wuhollow.contract.report.Report;
import org.wuhollow.contract.report.ReportSource;

/** The reports of the grain contract. docs/reference/queries.md describes them. */
final class GrainReports {
  private interface Handler {
    void writeRows(Request request, ReportSource source, JsonObject json);
  }

  private static final String HOLDING_PARAMETERS =
      "holder warehouse site commodity pledged bank kind customer own shortfall";
  private static final String REQUEST_PARAMETERS = "party status customer own";

  static final List<Report> REPORTS =
      List.of(
          defineReport("holdings", HoldingReports::listHoldings, HOLDING_PARAMETERS),
          defineReport("holding_totals", HoldingTotals::listTotals, HOLDING_PARAMETERS + " by"),
          defineReport("offers", HoldingReports::listOffers, "buyer seller party customer own"),
          defineReport("collateral", HoldingReports::listCollateral, "bank holder shortfall"),
          defineReport("receipt", ReceiptReports::getReceipt, "warehouse serial"),
          defineReport("receipt_history", ReceiptReports::listHistory, "warehouse serial"),
          defineReport("provenance", ProvenanceReport::listRecords, "warehouse serial"),
          defineReport(
              "daily_position", PositionReport::listPositions, "warehouse date site time_zone"),
          defineReport("search", SearchReport::listMatches, "text kind"),
          defineReport("successors", ReceiptReports::listSuccessors, "warehouse serial"),
          defineReport(
              "accounts", AccountReports::listAccounts, "party bank owner currency customer own"),
          defineReport("account_totals", AccountReports::listTotals, "owner customer currency"),
          defineReport(
              "account_statement",
              StatementReport::listPostings,
              "bank owner account currency customer from to time_zone order"),
          defineReport("pending_actions", PendingReport::listActions, "kind customer own"),
          defineReport(
              "loans",
              PartyReports::listLoans,
              "party bank status borrower customer own due_from due_before order shortfall"),
          defineReport(
              "loan_exposure",
              ExposureReport::listExposures,
              "bank borrower customer own currency"),
          defineReport(
              "credits",
              PartyReports::listCredits,
              "party bank status customer own due_from due_before order"),
          defineReport(
              "shipments", PartyReports::listShipments, "party shipper status customer own"),
          defineReport("corrections", PartyReports::listCorrections, REQUEST_PARAMETERS),
          defineReport("reversals", PartyReports::listReversals, REQUEST_PARAMETERS),
          defineReport("withdrawals", PartyReports::listWithdrawals, REQUEST_PARAMETERS),
          defineReport("correspondents", PartyReports::listCorrespondents, "party"));

  private GrainReports() {}

  /** {@code parameterNames} are separated by spaces. */
  private static Report defineReport(String name, Handler handler, String parameterNames) {
    return new Report(
        name,
        List.of(parameterNames.split(" ", -1)),
        (context, source) -> {
          try {
            Request.run(
                request -> request.returnJson(json -> handler.writeRows(request, source, json)),
                context);
          } catch (IllegalArgumentException e) {
            // Lists skip such a record. As a failure of the peer, clients would repeat the report.
            throw new ContractRejection(
                "the report needs a forged record (" + e.getMessage() + "); run wuhollow audit");
          }
        });
  }
}
