package org.wuhollow.grain;

import com.fasterxml.jackson.core.JsonFactory;
import com.fasterxml.jackson.core.JsonParser;
import java.io.IOException;
import java.math.BigDecimal;
import java.util.List;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.grain.model.Holding;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;
import org.wuhollow.grain.model.Weights;

/**
 * Indexes the titles that are not final, and sums the movements of stock.
 *
 * <pre>
 * holding/WAREHOUSE/SITE/COMMODITY/HOLDER/BANK   a receipt; BANK is 0 unless one controls it
 * offer/BUYER/                                   a receipt with an offer
 * collateral/BANK/HOLDER/                        a receipt or bill of lading that a bank controls
 * balance/WAREHOUSE/SITE/COMMODITY/MOVEMENT      a total
 * </pre>
 */
final class GrainIndexer implements Indexer {
  static final String RECEIPT_PREFIX = "receipt/";
  static final String HOLDING_PREFIX = "holding/";

  private static final JsonFactory JSON = new JsonFactory();

  /** The reasons for which a stock changes. */
  enum Movement {
    ISSUED,
    DELIVERED,
    REDEEMED,
    SHIPPED,
    ADJUSTED
  }

  /** The parts of a holding term. */
  record HoldingTerm(int warehouseId, String site, String commodity, int holderId, int bankId) {
    static HoldingTerm parse(String term) {
      String[] parts = term.split("/", -1);
      return new HoldingTerm(
          Integer.parseInt(parts[1]),
          parts[2],
          parts[3],
          Integer.parseInt(parts[4]),
          Integer.parseInt(parts[5]));
    }

    String format() {
      return HOLDING_PREFIX
          + warehouseId
          + "/"
          + site
          + "/"
          + commodity
          + "/"
          + holderId
          + "/"
          + bankId;
    }
  }

  @Override
  public List<String> getTermKeyPrefixes() {
    return List.of(RECEIPT_PREFIX, "shipment/");
  }

  @Override
  public void addTerms(String key, byte[] value, Consumer<String> terms) {
    Holding holding;
    if (key.startsWith(RECEIPT_PREFIX)) {
      Receipt receipt = Receipt.decode(value);
      holding = receipt.holding();
      // The guards of a receipt can write any site together, and '/' would break the term for all.
      if (holding.status().isFinal() || receipt.goods().site().contains("/")) {
        return;
      }
      terms.accept(
          new HoldingTerm(
                  parseIssuerId(key),
                  receipt.goods().site(),
                  receipt.goods().commodity().getName(),
                  holding.holderId(),
                  holding.bankId())
              .format());
      if (receipt.offer() != null) {
        terms.accept(buildOfferTerm(receipt.offer().buyerId()));
      }
    } else {
      holding = Shipment.decode(value).holding();
    }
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
          case "ship_lot" -> Movement.SHIPPED;
          default -> Movement.ADJUSTED;
        };
    byte[] value = effect.value();
    // Apart from an adjustment, only a commodity's first delivery writes the balance.
    long amount =
        value == null
            ? effect.deltaSum()
            : movement == Movement.ADJUSTED
                ? parseDifference(effect.returnValue())
                : IntegerValues.decode(value);
    totals.accept(buildTotalName(effect.key(), movement), amount);
  }

  static String buildOfferTerm(int buyerId) {
    return "offer/" + buyerId + "/";
  }

  static String buildCollateralPrefix(int bankId) {
    return "collateral/" + bankId + "/";
  }

  static String buildTotalName(String balanceKey, Movement movement) {
    return balanceKey + "/" + movement.name();
  }

  /** Returns the warehouse of a receipt's key, or the shipper of a shipment's. */
  static int parseIssuerId(String key) {
    int start = key.indexOf('/') + 1;
    return Integer.parseInt(key, start, key.indexOf('/', start), 10);
  }

  private static long parseDifference(byte[] returnValue) {
    try (JsonParser parser = JSON.createParser(returnValue)) {
      parser.nextToken();
      parser.nextFieldName();
      return new BigDecimal(parser.nextTextValue()).movePointRight(Weights.SCALE).longValueExact();
    } catch (IOException e) {
      throw new IllegalArgumentException("the return value of adjust_stock is not JSON", e);
    }
  }
}
