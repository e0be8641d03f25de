package org.wuhollow.grain;

import java.util.function.BiConsumer;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Title;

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
        (entry, item) -> {
          String[] segments = entry.key().split("/", -1);
          FinanceQueries.writeLoan(
              request, bankId, Integer.parseInt(segments[2]), segments[3], item);
        });
  }

  static void listCredits(Request request, JsonObject json) {
    int bankId = request.arguments().getOrganizationId("bank");
    writePage(
        request,
        "credit-terms/" + bankId + "/" + getPartySegment(request, "applicant"),
        "credits",
        json,
        (entry, item) -> {
          String[] segments = entry.key().split("/", -1);
          FinanceQueries.writeCredit(
              request,
              bankId,
              Integer.parseInt(segments[2]),
              Integer.parseInt(segments[3]),
              segments[4],
              item);
        });
  }

  static void listShipments(Request request, JsonObject json) {
    int shipperId = request.arguments().getOrganizationId("shipper");
    String prefix = GrainKeys.buildShipmentKey(shipperId, "");
    writePage(
        request,
        prefix,
        "shipments",
        json,
        (entry, item) ->
            RecordQueries.writeShipment(
                request.state(),
                new Title.OfShipment(shipperId, entry.key().substring(prefix.length())),
                Shipment.decode(entry.value()),
                item));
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
    json.putObjects(name, page.entries(), rowWriter);
    page.nextKey().ifPresent(key -> json.putText("next_from", key.substring(prefix.length())));
  }
}
