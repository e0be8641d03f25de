package org.wuhollow.grain;

import java.math.BigInteger;
import java.util.HashMap;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.IndexedState;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.Commodity;
import org.wuhollow.grain.model.Goods;
import org.wuhollow.grain.model.GrainKeys;
import org.wuhollow.grain.model.Receipt;

/**
 * Computes by how much a site's receipts exceed its stock. A key with the receipts' total would be
 * written by every issue and load-out. But only adjust_stock changes the difference, so the peer
 * sums the receipts once, and the recorded adjustments give the difference at any height.
 */
final class Shortfalls {
  /** One commodity at one site. */
  record Stock(int warehouseId, String site, Commodity commodity) {}

  private final ReportSource source;
  private final Map<Stock, BigInteger> excessByStock = new HashMap<>();

  Shortfalls(ReportSource source) {
    this.source = source;
  }

  /** Returns the weight of the receipts in force less the stock. A surplus is negative. */
  BigInteger computeExcess(Stock stock) {
    return excessByStock.computeIfAbsent(
        stock,
        _ ->
            source
                .computeInvariant(
                    buildTermPrefix(stock), state -> computeUnadjustedExcess(state, stock))
                .subtract(readAdjustments(source, stock)));
  }

  /** Returns the stock that backs a receipt, and nothing for a bill of lading. */
  static Optional<Stock> findStock(StateEntry title) {
    if (!title.key().startsWith(GrainIndexer.RECEIPT_PREFIX)) {
      return Optional.empty();
    }
    Goods goods = Receipt.decode(title.value()).goods();
    return Optional.of(
        new Stock(
            KeySegments.parse(title.key()).getOrganizationId(1), goods.site(), goods.commodity()));
  }

  private static BigInteger computeUnadjustedExcess(IndexedState state, Stock stock) {
    BigInteger[] receipted = {BigInteger.ZERO};
    state.forEachEntry(
        buildTermPrefix(stock),
        _ -> true,
        entry -> {
          Receipt receipt = GrainState.decodeReceipt(entry);
          if (receipt.holding().status().isInForce()) {
            receipted[0] = receipted[0].add(BigInteger.valueOf(receipt.quantity()));
          }
        });
    return receipted[0]
        .subtract(
            readInteger(
                state,
                GrainKeys.buildBalanceKey(stock.warehouseId(), stock.site(), stock.commodity())))
        .add(readAdjustments(state, stock));
  }

  private static String buildTermPrefix(Stock stock) {
    return GrainIndexer.HOLDING_PREFIX
        + stock.warehouseId()
        + "/"
        + stock.site()
        + "/"
        + stock.commodity().getName()
        + "/";
  }

  private static BigInteger readAdjustments(IndexedState state, Stock stock) {
    return readInteger(
        state, GrainKeys.buildAdjustmentKey(stock.warehouseId(), stock.site(), stock.commodity()));
  }

  private static BigInteger readInteger(IndexedState state, String key) {
    return BigInteger.valueOf(
        state
            .findEntry(key)
            .map(StateEntry::value)
            .filter(value -> value.length == Long.BYTES)
            .map(IntegerValues::decode)
            .orElse(0L));
  }
}
