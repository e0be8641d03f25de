package org.wuhollow.grain;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import java.util.stream.Stream;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.contract.report.TermRange;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Receipt;

/** Lists of the titles in force. They omit a record that lacks its holder's guard. */
final class HoldingReports {
  private HoldingReports() {}

  static void listHoldings(Request request, ReportSource source, JsonObject json) {
    var rows = new RecordRows(request, source);
    var filter = HoldingFilter.parse(request, rows.getShortfalls());
    String prefix =
        filter.scope().isOneCustomer()
            ? TitleIndex.buildCustomerHoldingPrefix(filter.holderId(), filter.scope().customer())
            : TitleIndex.HOLDING_PREFIX;
    rows.writePage(
        source.findEntries(
            prefix + buildGroupPrefix(request),
            term ->
                filter.predicate().test(HoldingGroup.parse(term.substring(prefix.length()), "/")),
            HoldingReports::isInForce),
        json);
  }

  private static String buildGroupPrefix(Request request) {
    GrainArguments arguments = request.arguments();
    if (arguments.isPresent("warehouse")) {
      return arguments.getOrganizationId("warehouse")
          + "/"
          + (arguments.isPresent("site") ? arguments.getIdentifier("site") + "/" : "");
    }
    return ReportArguments.findConstant(request, "kind", HoldingFilter.Kind.class)
        .filter(HoldingFilter.Kind.SHIPMENT::equals)
        .map(unused -> HoldingGroup.SHIPMENT_MARKER)
        .orElse("");
  }

  static void listCollateral(Request request, ReportSource source, JsonObject json) {
    var rows = new RecordRows(request, source);
    int bankId = ReportArguments.getOrganizationIdOrCaller(request, "bank");
    if (!request.arguments().isPresent("shortfall")) {
      String prefix =
          TitleIndex.buildCollateralPrefix(bankId)
              + (request.arguments().isPresent("holder")
                  ? request.arguments().getOrganizationId("holder") + "/"
                  : "");
      rows.writePage(source.findEntries(prefix, unused -> true, HoldingReports::isInForce), json);
      return;
    }
    boolean isShort = ReportArguments.getFlag(request, "shortfall");
    IntPredicate holderFilter = ReportArguments.parseOrganizationFilter(request, "holder");
    Predicate<String> termFilter =
        term -> {
          var group = HoldingGroup.parse(term.substring(TitleIndex.HOLDING_PREFIX.length()), "/");
          return group.bankId() == bankId
              && holderFilter.test(group.holderId())
              && rows.getShortfalls().isShort(group) == isShort;
        };
    List<TermRange> ranges =
        isShort
            ? rows.getShortfalls().listShortStocks().stream()
                .map(
                    stock ->
                        TermRange.ofPrefix(TitleIndex.HOLDING_PREFIX + stock.buildName() + "/"))
                .toList()
            : List.of(TermRange.ofPrefix(TitleIndex.HOLDING_PREFIX));
    rows.writePage(source.findEntriesIn(ranges, termFilter, HoldingReports::isInForce), json);
  }

  /** Lists the offers to a member before those by it. The ranges skip the expired ones. */
  static void listOffers(Request request, ReportSource source, JsonObject json) {
    GrainArguments arguments = request.arguments();
    String role =
        Stream.of("party", "seller").filter(arguments::isPresent).findFirst().orElse("buyer");
    int memberId = ReportArguments.getOrganizationIdOrCaller(request, role);
    var scope = CustomerScope.parse(request, memberId);
    long nowMs = request.context().getTimestampMs();
    List<TermRange> ranges = new ArrayList<>();
    if (!role.equals("seller")) {
      ranges.addAll(PendingAction.Kind.OFFER.listRanges(memberId, scope, nowMs));
    }
    if (!role.equals("buyer")) {
      for (String segment : scope.listSegments()) {
        ranges.add(
            TimeTerms.buildRange(
                TitleIndex.buildSalePrefix(memberId, segment), nowMs + 1, Long.MAX_VALUE));
      }
    }
    IntPredicate buyerFilter = ReportArguments.parseOrganizationFilter(request, "buyer");
    IntPredicate sellerFilter = ReportArguments.parseOrganizationFilter(request, "seller");
    Predicate<StateEntry> entryFilter =
        entry -> {
          Receipt receipt = GrainState.decodeReceipt(entry);
          Offer offer = receipt.offer();
          return offer != null
              && buyerFilter.test(offer.buyerId())
              && sellerFilter.test(receipt.holding().holderId());
        };
    json.putRows(
        source,
        source.findEntriesIn(
            ranges, term -> !role.equals("party") || !isSaleToScope(term, scope), entryFilter),
        new RecordRows(request, source)::writeOfferedReceipt);
  }

  /**
   * An offer between a member's own customers, or one and itself, is in the ranges of both sides.
   */
  private static boolean isSaleToScope(String term, CustomerScope scope) {
    int markerIndex = term.indexOf(TitleIndex.INTERNAL_SALE_MARKER);
    return markerIndex >= 0
        && scope.includes(term.substring(markerIndex + TitleIndex.INTERNAL_SALE_MARKER.length()));
  }

  private static boolean isInForce(StateEntry entry) {
    Holding holding =
        entry.key().startsWith(GrainIndexer.RECEIPT_PREFIX)
            ? GrainState.decodeReceipt(entry).holding()
            : GrainState.decodeShipment(entry).holding();
    return holding.status().isInForce();
  }
}
