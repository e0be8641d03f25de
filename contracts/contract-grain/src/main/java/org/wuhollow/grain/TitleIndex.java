package org.wuhollow.grain;

import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Offer;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.WeightUnit;

/**
 * The terms and sums of the titles in force. Nearly every transaction changes a receipt, so each
 * further term slows the indexing of all blocks.
 *
 * <pre>
 * holding/GROUP                                     term of every title; see {@link HoldingGroup}
 * customer-holding/HOLDER/CUSTOMER/GROUP            term of a customer's title
 * collateral/BANK/HOLDER/                           term of a title that a bank controls
 * sale/SELLER/SCOPE/EXPIRY                          term of a receipt with an offer
 * total/GROUP MEASURE                               sum over all sites
 * stock-total/WAREHOUSE/SITE/COMMODITY/GROUP MEASURE    sum of a stock's receipts
 * customer-total/HOLDER/CUSTOMER/COMMODITY/GROUP MEASURE
 * </pre>
 *
 * A measure is "count", or the unit of a weight.
 */
final class TitleIndex {
  static final String HOLDING_PREFIX = "holding/";
  static final String TOTAL_PREFIX = "total/";
  static final String STOCK_TOTAL_PREFIX = "stock-total/";
  static final String COUNT_MEASURE = "count";

  /** Within the last segment of a sum's name, since a page never divides the sums of one prefix. */
  static final String SUM_SEPARATOR = " ";

  /** Follows the term of a sale within one member, and precedes the buying customer. */
  static final String INTERNAL_SALE_MARKER = ">";

  /** About 20 MB of names. 14 members with 300 stocks have fewer groups. */
  private static final int MAX_CACHED_GROUP_COUNT = 1 << 15;

  /** The part of a group that many share, so that its look-up stays in the processor's cache. */
  private record StockKey(
      boolean isShipment, int warehouseId, String site, Commodity commodity, WeightUnit unit) {}

  private record GroupNames(
      String holdingTerm,
      String totalCount,
      String totalWeight,
      String stockCount,
      String stockWeight,
      String excess) {
    /** Groups share the interned names, which the history then compares by their identity. */
    static GroupNames of(HoldingGroup group, WeightUnit unit) {
      String total = TOTAL_PREFIX + group.withoutSite().format(SUM_SEPARATOR);
      String stockTotal =
          STOCK_TOTAL_PREFIX + group.toStock().buildName() + "/" + group.format(SUM_SEPARATOR);
      return new GroupNames(
          HOLDING_PREFIX + group.format("/"),
          buildSumName(total, COUNT_MEASURE).intern(),
          buildSumName(total, unit.name()).intern(),
          buildSumName(stockTotal, COUNT_MEASURE),
          buildSumName(stockTotal, unit.name()),
          Shortfalls.buildSumName(group.toStock()).intern());
    }
  }

  /**
   * Formatting and hashing these names for each title would take a third of the indexing. The inner
   * key has the rest of the group.
   */
  private final Map<StockKey, Map<Long, GroupNames>> cachedNames = new ConcurrentHashMap<>();

  private final AtomicInteger cachedGroupCount = new AtomicInteger();

  private static String buildSumName(String name, String measure) {
    return name + SUM_SEPARATOR + measure;
  }

  static String buildCustomerHoldingPrefix(int holderId, String customer) {
    return "customer-holding/" + holderId + "/" + customer + "/";
  }

  static String buildCustomerTotalPrefix(int holderId) {
    return "customer-total/" + holderId + "/";
  }

  static String buildCollateralPrefix(int bankId) {
    return "collateral/" + bankId + "/";
  }

  static String buildSalePrefix(int sellerId, String scopeSegment) {
    return "sale/" + sellerId + "/" + scopeSegment + "/";
  }

  void addReceiptTerms(String key, Receipt receipt, Consumer<String> terms) {
    Holding holding = receipt.holding();
    addTerms(false, GrainIndexer.parseIssuerId(key), receipt.goods(), holding, terms);
    Offer offer = receipt.offer();
    if (offer != null && holding.status().isInForce()) {
      for (String segment : CustomerScope.listSegmentsOf(holding.customer())) {
        terms.accept(
            TimeTerms.buildTerm(buildSalePrefix(holding.holderId(), segment), offer.expiryMs())
                + (offer.buyerId() == holding.holderId()
                    ? INTERNAL_SALE_MARKER + offer.buyerCustomer()
                    : ""));
      }
    }
  }

  void addShipmentTerms(Shipment shipment, Consumer<String> terms) {
    addTerms(true, shipment.origin().warehouseId(), shipment.goods(), shipment.holding(), terms);
  }

  private void addTerms(
      boolean isShipment, int warehouseId, Goods goods, Holding holding, Consumer<String> terms) {
    HoldingGroup group = findGroup(isShipment, warehouseId, goods, holding);
    if (group == null) {
      return;
    }
    terms.accept(getNames(group, goods.unit()).holdingTerm());
    if (GrainArguments.isIdentifier(holding.customer())) {
      terms.accept(
          buildCustomerHoldingPrefix(holding.holderId(), holding.customer()) + group.format("/"));
    }
    if (holding.bankId() != 0) {
      terms.accept(buildCollateralPrefix(holding.bankId()) + holding.holderId() + "/");
    }
  }

  void addReceiptSums(String key, Receipt receipt, ObjLongConsumer<String> sums) {
    addSums(
        findGroup(false, GrainIndexer.parseIssuerId(key), receipt.goods(), receipt.holding()),
        receipt.holding().customer(),
        receipt.goods().unit(),
        receipt.quantity(),
        sums);
  }

  void addShipmentSums(Shipment shipment, ObjLongConsumer<String> sums) {
    addSums(
        findGroup(true, shipment.origin().warehouseId(), shipment.goods(), shipment.holding()),
        shipment.holding().customer(),
        shipment.goods().unit(),
        shipment.quantity(),
        sums);
  }

  private void addSums(
      @Nullable HoldingGroup group,
      String customer,
      WeightUnit unit,
      long quantity,
      ObjLongConsumer<String> sums) {
    if (group == null) {
      return;
    }
    GroupNames names = getNames(group, unit);
    sums.accept(names.totalCount(), 1);
    sums.accept(names.totalWeight(), quantity);
    if (!group.isShipment()) {
      sums.accept(names.stockCount(), 1);
      sums.accept(names.stockWeight(), quantity);
      sums.accept(names.excess(), quantity);
    }
    if (GrainArguments.isIdentifier(customer)) {
      String name =
          buildCustomerTotalPrefix(group.holderId())
              + customer
              + "/"
              + group.commodity().name()
              + "/"
              + group.format(SUM_SEPARATOR);
      sums.accept(buildSumName(name, COUNT_MEASURE), 1);
      sums.accept(buildSumName(name, unit.name()), quantity);
    }
  }

  private GroupNames getNames(HoldingGroup group, WeightUnit unit) {
    var stock =
        new StockKey(
            group.isShipment(), group.warehouseId(), group.site(), group.commodity(), unit);
    Map<Long, GroupNames> namesByHolding = cachedNames.get(stock);
    if (namesByHolding == null) {
      namesByHolding = cachedNames.computeIfAbsent(stock, unused -> new ConcurrentHashMap<>());
    }
    // IDs are not negative. The odd factor keeps keys distinct, and spreads their hash codes.
    Long holding =
        ((long) group.holderId() << 32 | (long) group.bankId() << 1 | (group.isOwn() ? 1 : 0))
            * 0x9e3779b97f4a7c15L;
    GroupNames names = namesByHolding.get(holding);
    if (names == null) {
      if (cachedGroupCount.incrementAndGet() > MAX_CACHED_GROUP_COUNT) {
        cachedGroupCount.set(0);
        cachedNames.clear();
      }
      names = GroupNames.of(group, unit);
      namesByHolding.put(holding, names);
    }
    return names;
  }

  private static @Nullable HoldingGroup findGroup(
      boolean isShipment, int warehouseId, Goods goods, Holding holding) {
    // The guards of a title can write any site together, and a separator would break the reports of
    // all.
    return holding.status().isInForce() && GrainArguments.isIdentifier(goods.site())
        ? new HoldingGroup(
            isShipment,
            warehouseId,
            goods.site(),
            goods.commodity(),
            holding.holderId(),
            holding.bankId(),
            holding.customer().isEmpty())
        : null;
  }
}
