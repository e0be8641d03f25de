package org.wuhollow.grain;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.Comparator;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.ObjLongConsumer;
import org.wuhollow.contract.IntegerValues;
import org.wuhollow.contract.StateEntry;
import org.wuhollow.contract.report.ReportSource;
import org.wuhollow.grain.model.Goods;

/**
 * Computes by how much a site's receipts exceed its stock. A key with the receipts' total would be
 * written by every issue and load-out, so the peer keeps the difference in an index.
 */
final class Shortfalls {
  /** One commodity at one site. */
  record Stock(int warehouseId, String site, String commodity) {
    static Stock of(int warehouseId, Goods goods) {
      return new Stock(warehouseId, goods.site(), goods.commodity().name());
    }

    /** Returns the part of its balance key that follows the type. */
    String buildName() {
      return warehouseId + "/" + site + "/" + commodity;
    }
  }

  static final String BALANCE_PREFIX = "balance/";
  private static final String SUM_PREFIX = "excess/";

  private final ReportSource source;
  private final Map<Stock, BigInteger> excessByStock = new HashMap<>();

  Shortfalls(ReportSource source) {
    this.source = source;
  }

  /** Returns the weight of the receipts in force less the stock. A surplus is negative. */
  BigInteger computeExcess(Stock stock) {
    return excessByStock.computeIfAbsent(stock, unused -> source.getInvariant(buildSumName(stock)));
  }

  /** No stock backs a bill of lading, or a group without a site. */
  boolean isShort(HoldingGroup group) {
    return !group.isShipment()
        && !group.site().isEmpty()
        && computeExcess(group.toStock()).signum() > 0;
  }

  /** Returns them in the order of the terms that start with their names. */
  List<Stock> listShortStocks() {
    List<Stock> stocks = new ArrayList<>();
    source
        .listInvariants(SUM_PREFIX)
        .forEach(
            (name, excess) -> {
              if (excess.signum() > 0) {
                KeySegments segments = KeySegments.parse(name);
                var stock =
                    new Stock(
                        segments.getOrganizationId(1), segments.getText(2), segments.getName());
                excessByStock.put(stock, excess);
                stocks.add(stock);
              }
            });
    stocks.sort(Comparator.comparing(stock -> stock.buildName() + "/"));
    return stocks;
  }

  /** {@link TitleIndex} adds the receipts to this sum. */
  static String buildSumName(Stock stock) {
    return SUM_PREFIX + stock.buildName();
  }

  static void addBalanceSums(StateEntry balance, ObjLongConsumer<String> sums) {
    KeySegments key = KeySegments.parse(balance.key());
    if (balance.value().length == Long.BYTES && key.segments().size() == 4) {
      sums.accept(
          buildSumName(new Stock(key.getOrganizationId(1), key.getText(2), key.getName())),
          Math.negateExact(IntegerValues.decode(balance.value())));
    }
  }
}
