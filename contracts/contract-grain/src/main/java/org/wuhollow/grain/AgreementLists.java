package org.wuhollow.grain;

import java.util.function.BiConsumer;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.grain.model.GrainKeys;

/** Lists of loans, letters of credit and bills of lading, in key order. */
final class AgreementLists {
  private static final int MAX_CURSOR_BYTES = 64;

  /** Each row of a loan or credit reads further keys. */
  private static final int MAX_PAGE_ROWS = 100;

  private AgreementLists() {}

  static void listLoans(Request request, JsonObject json) {
    int bankId = request.arguments().getOrganizationId("bank");
    writePage(
        request,
        "loan-terms/" + bankId + "/" + getPartySegment(request, "borrower"),
        "loans",
        json,
        (entry, item) ->
            FinanceQueries.writeLoan(request, KeySegments.parse(entry.key()).toLoanId(), item));
  }

  static void listCredits(Request request, JsonObject json) {
    int bankId = request.arguments().getOrganizationId("bank");
    writePage(
        request,
        "credit-terms/" + bankId + "/" + getPartySegment(request, "applicant"),
        "credits",
        json,
        (entry, item) ->
            FinanceQueries.writeCredit(request, KeySegments.parse(entry.key()).toCreditId(), item));
  }

  static void listShipments(Request request, JsonObject json) {
    int shipperId = request.arguments().getOrganizationId("shipper");
    String prefix = GrainKeys.buildShipmentKey(shipperId, "");
    writePage(
        request,
        prefix,
        "shipments",
        json,
        (entry, item) -> RecordQueries.writeTitleEntry(request.state(), entry, item));
  }

  private static String getPartySegment(Request request, String name) {
    return request.arguments().isPresent(name)
        ? request.arguments().getOrganizationId(name) + "/"
        : "";
  }

  private static void writePage(
      Request request,
      String prefix,
      String name,
      JsonObject json,
      BiConsumer<StateEntry, JsonObject> rowWriter) {
    GrainArguments arguments = request.arguments();
    String from = arguments.isPresent("from") ? arguments.getText("from", MAX_CURSOR_BYTES) : "";
    RecordQueries.Page page = RecordQueries.scanPage(request, prefix, prefix + from, MAX_PAGE_ROWS);
    page.writeEntries(json, name, rowWriter)
        .ifPresent(key -> json.putText("next_from", key.substring(prefix.length())));
  }
}
