package org.wuhollow.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;

/**
 * A changing set of popularity ranks, drawn with their Zipf weights among all ranks. Ranks are
 * grouped in tiers from 2^t - 1 to 2^(t+1) - 1, so a draw picks a tier by its upper bound and then
 * rejects within it. Every member is listed, so a draw costs the same however few remain.
 */
final class ReceiptPool {
  private final double zipf;
  private final int[] indexesByRank;
  private final int[][] tiers;
  private final int[] tierSizes;
  private final double[] tierWeights;

  /**
   * @param indexesByRank shared by all pools: a rank's index in its tier plus 1, or 0 if in no pool
   */
  ReceiptPool(double zipf, int[] indexesByRank) {
    this.zipf = zipf;
    this.indexesByRank = indexesByRank;
    tiers = new int[findTier(indexesByRank.length - 1) + 1][0];
    tierSizes = new int[tiers.length];
    tierWeights = new double[tiers.length];
    Arrays.setAll(tierWeights, tier -> Math.pow(2, -tier * zipf));
  }

  void addRank(int rank) {
    int tier = findTier(rank);
    int size = tierSizes[tier]++;
    if (size == tiers[tier].length) {
      tiers[tier] = Arrays.copyOf(tiers[tier], size + size / 4 + 16);
    }
    tiers[tier][size] = rank;
    indexesByRank[rank] = size + 1;
  }

  /** Does nothing if the rank is in no pool. */
  void removeRank(int rank) {
    if (indexesByRank[rank] != 0) {
      int tier = findTier(rank);
      int lastRank = tiers[tier][--tierSizes[tier]];
      tiers[tier][indexesByRank[rank] - 1] = lastRank;
      indexesByRank[lastRank] = indexesByRank[rank];
      indexesByRank[rank] = 0;
    }
  }

  /** The pool must not be empty. */
  int drawRank(RandomGenerator random) {
    while (true) {
      int tier = drawTier(random);
      int rank = tiers[tier][random.nextInt(tierSizes[tier])];
      if (zipf == 0 || random.nextDouble() < Math.pow((rank + 1.0) / (1 << tier), -zipf)) {
        return rank;
      }
    }
  }

  private int drawTier(RandomGenerator random) {
    double totalWeight = 0;
    for (int tier = 0; tier < tiers.length; tier++) {
      totalWeight += tierSizes[tier] * tierWeights[tier];
    }
    double remainder = random.nextDouble() * totalWeight;
    int selectedTier = 0;
    for (int tier = 0; tier < tiers.length && remainder >= 0; tier++) {
      if (tierSizes[tier] > 0) {
        selectedTier = tier;
        remainder -= tierSizes[tier] * tierWeights[tier];
      }
    }
    return selectedTier;
  }

  /** Without skew, all ranks form one tier. */
  private int findTier(int rank) {
    return zipf == 0 ? 0 : 31 - Integer.numberOfLeadingZeros(rank + 1);
  }
}
