package org.wuhollow.bench.load;

import java.util.HashMap;
import java.util.Map;
import org.wuhollow.bench.preload.Population;

/** Supplies stock counts that never leave a site short of its receipts. Not thread-safe. */
final class StockEstimates {
  /** Covers issues that are planned after a stock count but commit before it. */
  private static final long MARGIN = 1000L * Population.MAX_QUANTITY;

  private final Population population;
  private final Map<Integer, Long> openingStocks = new HashMap<>();
  private final Map<Integer, Long> issuedQuantities = new HashMap<>();

  StockEstimates(Population population) {
    this.population = population;
  }

  void recordIssue(int balance, long quantity) {
    issuedQuantities.merge(balance, quantity, Long::sum);
  }

  long estimateStock(int balance) {
    return openingStocks.computeIfAbsent(balance, population::computeOpeningStock)
        + issuedQuantities.getOrDefault(balance, 0L)
        + MARGIN;
  }
}
