package org.wuhollow.grain;

import java.util.List;
import java.util.function.IntPredicate;
import java.util.function.Predicate;
import org.wuhollow.contract.Organization;

/** The arguments of the holdings and of their totals. */
record HoldingFilter(int holderId, CustomerScope scope, Predicate<HoldingGroup> predicate) {
  enum Kind {
    RECEIPT,
    SHIPMENT
  }

  /** The holder is by default the caller's member if the arguments select by customer. */
  static HoldingFilter parse(Request request, Shortfalls shortfalls) {
    GrainArguments arguments = request.arguments();
    int holderId = ReportArguments.getOrganizationIdOrCaller(request, "holder");
    var scope = CustomerScope.parse(request, holderId);
    IntPredicate bankFilter = ReportArguments.parseOrganizationFilter(request, "bank");
    Predicate<HoldingGroup> filter =
        group -> scope.includesKind(group.isOwn()) && bankFilter.test(group.bankId());
    if (arguments.isPresent("holder") || !scope.equals(CustomerScope.ALL)) {
      filter = filter.and(group -> group.holderId() == holderId);
    }
    if (arguments.isPresent("warehouse")) {
      int warehouseId = arguments.getOrganizationId("warehouse");
      filter = filter.and(group -> !group.isShipment() && group.warehouseId() == warehouseId);
    }
    if (arguments.isPresent("site")) {
      String site =
          ReportArguments.getSite(
              request,
              arguments.isPresent("warehouse")
                  ? List.of(arguments.getOrganizationId("warehouse"))
                  : Parties.listParties(request.context()).stream().map(Organization::id).toList());
      filter = filter.and(group -> !group.isShipment() && group.site().equals(site));
    }
    if (arguments.isPresent("kind")) {
      boolean isShipment = arguments.getConstant("kind", Kind.class) == Kind.SHIPMENT;
      filter = filter.and(group -> group.isShipment() == isShipment);
    }
    if (arguments.isPresent("commodity")) {
      String commodity = arguments.getCommodity().name();
      filter = filter.and(group -> group.commodity().name().equals(commodity));
    }
    if (arguments.isPresent("pledged")) {
      boolean isPledged = ReportArguments.getFlag(request, "pledged");
      filter = filter.and(group -> (group.bankId() != 0) == isPledged);
    }
    if (arguments.isPresent("shortfall")) {
      boolean isShort = ReportArguments.getFlag(request, "shortfall");
      filter = filter.and(group -> shortfalls.isShort(group) == isShort);
    }
    return new HoldingFilter(holderId, scope, filter);
  }
}
