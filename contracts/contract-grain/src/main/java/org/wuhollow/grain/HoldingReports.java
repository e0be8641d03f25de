package org.wuhollow.grain;

import java.math.BigInteger;
import java.util.Comparator;
import java.util.EnumMap;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Optional;
import java.util.TreeMap;
import java.util.function.Predicate;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.WeightUnit;
import org.wuhollow.grain.model.Weights;

/** Reports on the titles in force. They omit a record that lacks its holder's guard. */
final class HoldingReports {
  private enum Flag {
    TRUE,
    FALSE
  }

  private enum Kind {
    RECEIPT,
    SHIPMENT
  }

  private record TermQuery(String prefix, Predicate<String> filter) {}

  private record Load(Goods goods, long quantity, boolean isInForce) {
    static Load decode(StateEntry entry) {
      if (entry.key().startsWith(GrainIndexer.RECEIPT_PREFIX)) {
        Receipt receipt = GrainState.decodeReceipt(entry);
        return new Load(
            receipt.goods(), receipt.quantity(), receipt.holding().status().isInForce());
      }
      Shipment shipment = GrainState.decodeShipment(entry);
      return new Load(
          shipment.goods(), shipment.quantity(), shipment.holding().status().isInForce());
    }
  }

  private static final class CommodityTotal {
    private final Map<WeightUnit, BigInteger> weights = new EnumMap<>(WeightUnit.class);
    private int titleCount;
    private int shortReceiptCount;

    void addLoad(Load load, BigInteger excess) {
      titleCount++;
      shortReceiptCount += excess.signum() > 0 ? 1 : 0;
      weights.merge(load.goods().unit(), BigInteger.valueOf(load.quantity()), BigInteger::add);
    }
  }

  private HoldingReports() {}

  static void listHoldings(Request request, ReportSource source, JsonObject json) {
    writeTitles(request, source, parseQuery(request.arguments()), _ -> true, json);
  }

  static void listTotals(Request request, ReportSource source, JsonObject json) {
    TermQuery query = parseQuery(request.arguments());
    var shortfalls = new Shortfalls(source);
    Map<Commodity, CommodityTotal> totals =
        source.reduceEntries(
            query.prefix(),
            query.filter(),
            new TreeMap<Commodity, CommodityTotal>(Comparator.comparing(Commodity::name)),
            (sums, entry) -> {
              Load load = Load.decode(entry);
              if (load.isInForce()) {
                // This can end the request, so it precedes every change of the sums.
                BigInteger excess = shortfalls.computeExcessOfTitle(entry);
                sums.computeIfAbsent(load.goods().commodity(), _ -> new CommodityTotal())
                    .addLoad(load, excess);
              }
            });
    json.putObjects(
        "rows",
        List.copyOf(totals.entrySet()),
        (total, row) -> {
          row.putText("commodity", total.getKey().getName());
          row.putNumber("count", total.getValue().titleCount, 0);
          row.putText(
              "bushels",
              Weights.sumBushels(total.getValue().weights, total.getKey()).toPlainString());
          row.putNumber("shortfall_count", total.getValue().shortReceiptCount, 0);
        });
  }

  static void listOffers(Request request, ReportSource source, JsonObject json) {
    Optional<Integer> buyerId = findOrganizationId(request.arguments(), "buyer");
    Optional<Integer> sellerId = findOrganizationId(request.arguments(), "seller");
    Optional<Integer> partyId = findOrganizationId(request.arguments(), "party");
    String term =
        sellerId
            .or(() -> partyId)
            .map(GrainIndexer::buildOfferPartyTerm)
            .orElseGet(
                () ->
                    GrainIndexer.buildOfferTerm(
                        GrainReports.getOrganizationIdOrCaller(request, "buyer")));
    Predicate<StateEntry> filter =
        entry -> {
          Receipt receipt = Receipt.decode(entry.value());
          Offer offer = Objects.requireNonNull(receipt.offer());
          int holderId = receipt.holding().holderId();
          return !request.hasPassed(offer.expiryMs())
              && buyerId.map(id -> id == offer.buyerId()).orElse(true)
              && sellerId.map(id -> id == holderId).orElse(true)
              && partyId.map(id -> id == offer.buyerId() || id == holderId).orElse(true);
        };
    writeTitles(request, source, new TermQuery(term, _ -> true), filter, json);
  }

  private static Optional<Integer> findOrganizationId(GrainArguments arguments, String name) {
    return Optional.of(name).filter(arguments::isPresent).map(arguments::getOrganizationId);
  }

  static void listCollateral(Request request, ReportSource source, JsonObject json) {
    String prefix =
        GrainIndexer.buildCollateralPrefix(GrainReports.getOrganizationIdOrCaller(request, "bank"))
            + (request.arguments().isPresent("holder")
                ? request.arguments().getOrganizationId("holder") + "/"
                : "");
    writeTitles(request, source, new TermQuery(prefix, _ -> true), _ -> true, json);
  }

  private static TermQuery parseQuery(GrainArguments arguments) {
    String prefix = GrainIndexer.HOLDING_PREFIX;
    Predicate<GrainIndexer.HoldingTerm> filter = _ -> true;
    if (arguments.isPresent("warehouse")) {
      prefix += arguments.getOrganizationId("warehouse") + "/";
    }
    if (arguments.isPresent("site")) {
      String site = arguments.getIdentifier("site");
      prefix += arguments.isPresent("warehouse") ? site + "/" : "";
      filter = filter.and(term -> !term.isShipment() && term.site().equals(site));
    }
    if (arguments.isPresent("kind")) {
      boolean isShipment = arguments.getConstant("kind", Kind.class) == Kind.SHIPMENT;
      filter = filter.and(term -> term.isShipment() == isShipment);
    }
    if (arguments.isPresent("commodity")) {
      String commodity = arguments.getCommodity().getName();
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
    return new TermQuery(prefix, term -> termFilter.test(GrainIndexer.HoldingTerm.parse(term)));
  }

  private static void writeTitles(
      Request request,
      ReportSource source,
      TermQuery query,
      Predicate<StateEntry> entryFilter,
      JsonObject json) {
    var shortfalls = new Shortfalls(source);
    json.putRows(
        source,
        source.findEntries(
            query.prefix(),
            query.filter(),
            entryFilter.and(entry -> Load.decode(entry).isInForce())),
        (entry, row) -> {
          RecordQueries.writeTitleEntry(request.state(), entry, row);
          BigInteger shortfall = shortfalls.computeExcessOfTitle(entry);
          if (shortfall.signum() > 0) {
            row.putWeight("site_shortfall", shortfall);
          }
        });
  }
}
