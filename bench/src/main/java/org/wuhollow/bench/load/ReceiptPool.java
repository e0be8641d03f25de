package org.wuhollow.bench.load;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import org.wuhollow.bench.sampling.Permutation;

/**
 * A changing set of slots, drawn with their Zipf weights among all slots. Slots are grouped in
 * tiers of ranks from 2^t to 2^(t+1), so a draw picks a tier by its upper bound and then rejects
 * within it. Adding, removing and drawing take constant time, however small a share of all slots
 * this is.
 */
final class ReceiptPool {
  private static final int MAX_REJECTIONS = 256;

  private final Permutation ranking;
  private final double zipf;
  private final int[] positions;
  private final int[][] tiers;
  private final int[] tierSizes;
  private final double[] tierWeights;

  /**
   * @param positions shared by all pools: a slot's index in its tier plus 1, or 0 if in no pool
   */
  ReceiptPool(Permutation ranking, double zipf, int[] positions) {
    this.ranking = ranking;
    this.zipf = zipf;
    this.positions = positions;
    int tierCount = zipf == 0 ? 1 : Integer.SIZE - Integer.numberOfLeadingZeros(positions.length);
    tiers = new int[tierCount][0];
    tierSizes = new int[tierCount];
    tierWeights = new double[tierCount];
    Arrays.setAll(tierWeights, tier -> Math.pow(2, -tier * zipf));
  }

  void addSlot(int slot) {
    int tier = findTier(slot);
    int size = tierSizes[tier]++;
    if (size == tiers[tier].length) {
      tiers[tier] = Arrays.copyOf(tiers[tier], size + size / 4 + 16);
    }
    tiers[tier][size] = slot;
    positions[slot] = size + 1;
  }

  /** Does nothing if the slot is in no pool. */
  void removeSlot(int slot) {
    if (positions[slot] != 0) {
      int tier = findTier(slot);
      int lastSlot = tiers[tier][--tierSizes[tier]];
      tiers[tier][positions[slot] - 1] = lastSlot;
      positions[lastSlot] = positions[slot];
      positions[slot] = 0;
    }
  }

  /** The pool must not be empty. */
  int drawSlot(RandomGenerator random) {
    for (int rejections = 0; ; rejections++) {
      int tier = drawTier(random);
      int slot = tiers[tier][random.nextInt(tierSizes[tier])];
      if (zipf == 0
          || rejections == MAX_REJECTIONS
          || random.nextDouble() < Math.pow((ranking.getRank(slot) + 1.0) / (1 << tier), -zipf)) {
        return slot;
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

  private int findTier(int slot) {
    return zipf == 0 ? 0 : 31 - Integer.numberOfLeadingZeros(ranking.getRank(slot) + 1);
  }
}
