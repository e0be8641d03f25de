package org.wuhollow.grain;

import java.util.List;
import java.util.OptionalLong;
import java.util.function.Consumer;
import java.util.function.ObjLongConsumer;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.Indexer;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Receipt;
import org.wuhollow.grain.model.Shipment;

/**
 * Gives each record to the classes that define its terms and sums, and sums the movements of stock.
 *
 * <pre>
 * balance/WAREHOUSE/SITE/COMMODITY/MOVEMENT      a total
 * balance/WAREHOUSE/SITE/COMMODITY/UNKNOWN       the number of changes by an unknown amount
 * </pre>
 */
final class GrainIndexer implements Indexer {
  static final String RECEIPT_PREFIX = "receipt/";
  private static final String SHIPMENT_PREFIX = "shipment/";
  private static final String ACCOUNT_PREFIX = "account/";

  /** The reasons for which a stock changes. */
  enum Movement {
    ISSUED,
    DELIVERED,
    REDEEMED,
    SHIPPED,
    ADJUSTED,
    CORRECTED
  }

  private final TitleIndex titles = new TitleIndex();

  @Override
  public int getVersion() {
    return 6;
  }

  @Override
  public List<String> getTermKeyPrefixes() {
    return List.of(
        RECEIPT_PREFIX,
        SHIPMENT_PREFIX,
        ACCOUNT_PREFIX,
        "loan-terms/",
        "dispute/",
        "tender/",
        "credit-terms/",
        "credit/",
        "correction/",
        "reversal/",
        "withdrawal/");
  }

  @Override
  public void addTerms(String key, byte[] value, Consumer<String> terms) {
    if (key.startsWith(RECEIPT_PREFIX)) {
      if (GrainKeys.hasPaddedSerial(key)) {
        Receipt receipt = Receipt.decode(value);
        titles.addReceiptTerms(key, receipt, terms);
        PendingAction.listReceiptActions(receipt).forEach(action -> action.addTerms(terms));
      }
    } else if (key.startsWith(ACCOUNT_PREFIX)) {
      AccountReports.addTerms(key, value, terms);
    } else if (KeySegments.parse(key).hasOneName()) {
      KeySegments segments = KeySegments.parse(key);
      RecordListing.find(segments, value).ifPresent(listing -> listing.addTerms(segments, terms));
      PendingAction.listActions(segments, value).forEach(action -> action.addTerms(terms));
      if (key.startsWith(SHIPMENT_PREFIX)) {
        titles.addShipmentTerms(Shipment.decode(value), terms);
      }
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
    } catch (RuntimeException unused) {
      // The balance's guards can endorse a result that the contract would not produce.
      return OptionalLong.empty();
    }
  }

  @Override
  public List<String> getInvariantKeyPrefixes() {
    return List.of(Shortfalls.BALANCE_PREFIX, RECEIPT_PREFIX, SHIPMENT_PREFIX);
  }

  @Override
  public void addInvariants(StateEntry entry, ObjLongConsumer<String> sums) {
    String key = entry.key();
    if (key.startsWith(RECEIPT_PREFIX)) {
      if (GrainKeys.hasPaddedSerial(key)) {
        titles.addReceiptSums(key, GrainState.decodeReceipt(entry), sums);
      }
    } else if (key.startsWith(Shortfalls.BALANCE_PREFIX)) {
      Shortfalls.addBalanceSums(entry, sums);
    } else if (KeySegments.parse(key).hasOneName()) {
      titles.addShipmentSums(GrainState.decodeShipment(entry), sums);
    }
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
