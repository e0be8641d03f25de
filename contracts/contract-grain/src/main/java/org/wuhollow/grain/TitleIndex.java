package org.wuhollow.grain;

import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.jspecify.annotations.Nullable;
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

  private TitleIndex() {}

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

  static void addReceiptTerms(String key, Receipt receipt, Consumer<String> terms) {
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

  static void addShipmentTerms(Shipment shipment, Consumer<String> terms) {
    addTerms(true, shipment.origin().warehouseId(), shipment.goods(), shipment.holding(), terms);
  }

  private static void addTerms(
      boolean isShipment, int warehouseId, Goods goods, Holding holding, Consumer<String> terms) {
    HoldingGroup group = findGroup(isShipment, warehouseId, goods, holding);
    if (group == null) {
      return;
    }
    String path = group.format("/");
    terms.accept(HOLDING_PREFIX + path);
    if (GrainArguments.isIdentifier(holding.customer())) {
      terms.accept(buildCustomerHoldingPrefix(holding.holderId(), holding.customer()) + path);
    }
    if (holding.bankId() != 0) {
      terms.accept(buildCollateralPrefix(holding.bankId()) + holding.holderId() + "/");
    }
  }

  static void addReceiptSums(String key, Receipt receipt, ObjLongConsumer<String> sums) {
    addSums(
        findGroup(false, GrainIndexer.parseIssuerId(key), receipt.goods(), receipt.holding()),
        receipt.holding().customer(),
        receipt.goods().unit(),
        receipt.quantity(),
        sums);
  }

  static void addShipmentSums(Shipment shipment, ObjLongConsumer<String> sums) {
    addSums(
        findGroup(true, shipment.origin().warehouseId(), shipment.goods(), shipment.holding()),
        shipment.holding().customer(),
        shipment.goods().unit(),
        shipment.quantity(),
        sums);
  }

  private static void addSums(
      @Nullable HoldingGroup group,
      String customer,
      WeightUnit unit,
      long quantity,
      ObjLongConsumer<String> sums) {
    if (group == null) {
      return;
    }
    Consumer<String> adder =
        name -> {
          sums.accept(name + SUM_SEPARATOR + COUNT_MEASURE, 1);
          sums.accept(name + SUM_SEPARATOR + unit.name(), quantity);
        };
    adder.accept(TOTAL_PREFIX + group.withoutSite().format(SUM_SEPARATOR));
    String segment = group.format(SUM_SEPARATOR);
    if (!group.isShipment()) {
      adder.accept(STOCK_TOTAL_PREFIX + group.toStock().buildName() + "/" + segment);
    }
    if (GrainArguments.isIdentifier(customer)) {
      adder.accept(
          buildCustomerTotalPrefix(group.holderId())
              + customer
              + "/"
              + group.commodity().name()
              + "/"
              + segment);
    }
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
