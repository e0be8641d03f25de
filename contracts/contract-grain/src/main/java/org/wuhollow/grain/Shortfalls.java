package org.wuhollow.grain;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.Receipt;

/**
 * Computes by how much a site's receipts exceed its stock. A key with the receipts' total would be
 * written by every issue and load-out. But only adjust_stock changes the difference, so the
 * difference plus the recorded adjustments is an invariant, which the peer keeps in an index.
 */
final class Shortfalls {
  /** One commodity at one site. */
  record Stock(int warehouseId, String site, String commodity) {
    /** Returns the part of its balance and adjustment keys that follows their type. */
    String buildName() {
      return warehouseId + "/" + site + "/" + commodity;
    }
  }

  private static final String ADJUSTMENT_PREFIX = "adjustment/";
  private static final String BALANCE_PREFIX = "balance/";
  static final List<String> KEY_PREFIXES =
      List.of(ADJUSTMENT_PREFIX, BALANCE_PREFIX, GrainIndexer.RECEIPT_PREFIX);

  private final ReportSource source;
  private final Map<Stock, BigInteger> excessByStock = new HashMap<>();

  Shortfalls(ReportSource source) {
    this.source = source;
  }

  /** Returns the weight of the receipts in force less the stock. A surplus is negative. */
  BigInteger computeExcess(Stock stock) {
    return excessByStock.computeIfAbsent(
        stock, _ -> source.getInvariant(stock.buildName()).subtract(readAdjustments(stock)));
  }

  /** Returns the excess of the stock that backs a receipt, and 0 for a bill of lading. */
  BigInteger computeExcessOfTitle(StateEntry title) {
    if (!title.key().startsWith(GrainIndexer.RECEIPT_PREFIX)) {
      return BigInteger.ZERO;
    }
    Goods goods = Receipt.decode(title.value()).goods();
    return computeExcess(
        new Stock(
            KeySegments.parse(title.key()).getOrganizationId(1),
            goods.site(),
            goods.commodity().name()));
  }

  /** Adds an entry's part of its stock's receipts, less its balance, plus its adjustments. */
  static void addInvariants(StateEntry entry, ObjLongConsumer<String> sums) {
    String key = entry.key();
    if (key.startsWith(GrainIndexer.RECEIPT_PREFIX)) {
      Receipt receipt = GrainState.decodeReceipt(entry);
      if (receipt.holding().status().isInForce()) {
        var stock =
            new Stock(
                GrainIndexer.parseIssuerId(key),
                receipt.goods().site(),
                receipt.goods().commodity().name());
        sums.accept(stock.buildName(), receipt.quantity());
      }
    } else if (entry.value().length == Long.BYTES) {
      long amount = IntegerValues.decode(entry.value());
      sums.accept(
          key.substring(key.indexOf('/') + 1),
          key.startsWith(BALANCE_PREFIX) ? Math.negateExact(amount) : amount);
    }
  }

  private BigInteger readAdjustments(Stock stock) {
    return BigInteger.valueOf(
        source
            .findEntry(ADJUSTMENT_PREFIX + stock.buildName())
            .map(StateEntry::value)
            .filter(value -> value.length == Long.BYTES)
            .map(IntegerValues::decode)
            .orElse(0L));
  }
}
