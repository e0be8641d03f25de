package org.wuhollow.grain;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import java.util.stream.IntStream;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;

/**
 * Indexes the titles that are in force, and sums the movements of stock.
 *
 * <pre>
 * holding/WAREHOUSE/SITE/COMMODITY/HOLDER/BANK   a receipt; BANK is 0 unless one controls it
 * holding/~WAREHOUSE/SITE/COMMODITY/HOLDER/BANK   a bill of lading, by its origin
 * offer/BUYER/                                   a receipt with an offer
 * offer-party/MEMBER/                            the same, under its buyer and under its seller
 * collateral/BANK/HOLDER/                        a receipt or bill of lading that a bank controls
 * balance/WAREHOUSE/SITE/COMMODITY/MOVEMENT      a total
 * balance/WAREHOUSE/SITE/COMMODITY/UNKNOWN       the number of changes by an unknown amount
 * </pre>
 */
final class GrainIndexer implements Indexer {
  static final String RECEIPT_PREFIX = "receipt/";
  static final String HOLDING_PREFIX = "holding/";
  static final String SHIPMENT_HOLDING_PREFIX = HOLDING_PREFIX + "~";

  /** The reasons for which a stock changes. */
  enum Movement {
    ISSUED,
    DELIVERED,
    REDEEMED,
    SHIPPED,
    ADJUSTED,
    CORRECTED
  }

  /** The parts of a holding term. Bills of lading sort after all receipts. */
  record HoldingTerm(
      boolean isShipment,
      int warehouseId,
      String site,
      String commodity,
      int holderId,
      int bankId) {
    static HoldingTerm parse(String term) {
      boolean isShipment = term.startsWith(SHIPMENT_HOLDING_PREFIX);
      String[] parts = term.split("/", -1);
      return new HoldingTerm(
          isShipment,
          Integer.parseInt(parts[1].substring(isShipment ? 1 : 0)),
          parts[2],
          parts[3],
          Integer.parseInt(parts[4]),
          Integer.parseInt(parts[5]));
    }
  }

  @Override
  public int getVersion() {
    return 5;
  }

  @Override
  public List<String> getTermKeyPrefixes() {
    return List.of(RECEIPT_PREFIX, "shipment/");
  }

  @Override
  public void addTerms(String key, byte[] value, Consumer<String> terms) {
    if (key.startsWith(RECEIPT_PREFIX)) {
      if (!GrainKeys.hasPaddedSerial(key)) {
        return;
      }
      Receipt receipt = Receipt.decode(value);
      addHoldingTerms(
          HOLDING_PREFIX + parseIssuerId(key), receipt.goods(), receipt.holding(), terms);
      if (receipt.offer() != null && receipt.holding().status().isInForce()) {
        terms.accept(buildOfferTerm(receipt.offer().buyerId()));
        IntStream.of(receipt.offer().buyerId(), receipt.holding().holderId())
            .distinct()
            .mapToObj(GrainIndexer::buildOfferPartyTerm)
            .forEach(terms);
      }
    } else {
      Shipment shipment = Shipment.decode(value);
      addHoldingTerms(
          SHIPMENT_HOLDING_PREFIX + shipment.origin().warehouseId(),
          shipment.goods(),
          shipment.holding(),
          terms);
    }
  }

  private static void addHoldingTerms(
      String warehousePrefix, Goods goods, Holding holding, Consumer<String> terms) {
    // The guards of a title can write any site together, and '/' would break the term for all.
    if (!holding.status().isInForce() || goods.site().contains("/")) {
      return;
    }
    terms.accept(
        warehousePrefix
            + "/"
            + goods.site()
            + "/"
            + goods.commodity().getName()
            + "/"
            + holding.holderId()
            + "/"
            + holding.bankId());
    if (holding.bankId() != 0) {
      terms.accept(buildCollateralPrefix(holding.bankId()) + holding.holderId() + "/");
    }
  }

  @Override
  public List<String> getTotalKeyPrefixes() {
    return List.of("balance/");
  }

  @Override
  public void addTotals(KeyEffect effect, ObjLongConsumer<String> totals) {
    Movement movement =
        switch (effect.function()) {
          case "issue_receipt" -> Movement.ISSUED;
          case "deliver_shipment" -> Movement.DELIVERED;
          case "redeem_receipt" -> Movement.REDEEMED;
          case "ship_lot", "accept_shipment" -> Movement.SHIPPED;
          case "approve_correction" -> Movement.CORRECTED;
          default -> Movement.ADJUSTED;
        };
    findStockChange(effect)
        .ifPresentOrElse(
            amount -> totals.accept(buildTotalName(effect.key(), movement), amount),
            () -> totals.accept(buildUnknownCountName(effect.key()), 1));
  }

  private static OptionalLong findStockChange(KeyEffect effect) {
    byte[] value = effect.value();
    if (value == null) {
      return effect.isReplacement() ? OptionalLong.empty() : OptionalLong.of(effect.deltaSum());
    }
    try {
      OptionalLong replaced =
          effect.isReplacement() ? effect.replacedInteger() : OptionalLong.of(0);
      return replaced.stream()
          .map(stock -> Math.subtractExact(IntegerValues.decode(value), stock))
          .findFirst();
    } catch (RuntimeException _) {
      // The balance's guards can endorse a result that the contract would not produce.
      return OptionalLong.empty();
    }
  }

  @Override
  public List<String> getInvariantKeyPrefixes() {
    return Shortfalls.KEY_PREFIXES;
  }

  @Override
  public void addInvariants(StateEntry entry, ObjLongConsumer<String> sums) {
    Shortfalls.addInvariants(entry, sums);
  }

  static String buildOfferTerm(int buyerId) {
    return "offer/" + buyerId + "/";
  }

  static String buildOfferPartyTerm(int partyId) {
    return "offer-party/" + partyId + "/";
  }

  static String buildCollateralPrefix(int bankId) {
    return "collateral/" + bankId + "/";
  }

  static String buildTotalName(String balanceKey, Movement movement) {
    return balanceKey + "/" + movement.name();
  }

  static String buildUnknownCountName(String balanceKey) {
    return balanceKey + "/UNKNOWN";
  }

  static int parseIssuerId(String key) {
    int start = key.indexOf('/') + 1;
    return Integer.parseInt(key, start, key.indexOf('/', start), 10);
  }
}
