package org.wuhollow.bench.load;

import java.util.Arrays;
import java.util.function.IntPredicate;
import java.util.random.RandomGenerator;

/**
 * A changing set of popularity ranks, drawn with their Zipf weights among all ranks. Ranks are
 * grouped in tiers from 2^t - 1 to 2^(t+1) - 1, so a draw picks a tier by its upper bound and then
 * rejects within it.
 *
 * <p>Members of the lowest ranks are listed, so that a draw succeeds however small a share of the
 * weight they have. The other ranks are all candidates, and a predicate rejects those that are not
 * members: listing 40 million would delay the start of a run.
 */
final class ReceiptPool {
  private static final int MAX_REJECTIONS = 1 << 16;

  private final double zipf;
  private final int[] positions;
  private final IntPredicate isMember;

  /** The members of the listed tiers, which precede the unlisted ones. */
  private final int[][] listedTiers;

  private final int[] tierSizes;
  private final double[] tierWeights;

  /**
   * @param positions shared by all pools: a listed rank's index in its tier plus 1, or 0 if in no
   *     pool. Its length is rankCount, or else a smaller number of the form 2^t - 1.
   * @param isMember decides for the ranks from positions.length to rankCount - 1
   */
  ReceiptPool(int rankCount, double zipf, int[] positions, IntPredicate isMember) {
    this.zipf = zipf;
    this.positions = positions;
    this.isMember = isMember;
    listedTiers = new int[findTier(positions.length - 1) + 1][0];
    tierSizes = new int[findTier(rankCount - 1) + 1];
    tierWeights = new double[tierSizes.length];
    Arrays.setAll(tierWeights, tier -> Math.pow(2, -tier * zipf));
    for (int tier = listedTiers.length; tier < tierSizes.length; tier++) {
      int endRank = tier == tierSizes.length - 1 ? rankCount : getFirstUnlistedRank(tier + 1);
      tierSizes[tier] = endRank - getFirstUnlistedRank(tier);
    }
  }

  /** The rank must be below positions.length. */
  void addRank(int rank) {
    int tier = findTier(rank);
    int size = tierSizes[tier]++;
    if (size == listedTiers[tier].length) {
      listedTiers[tier] = Arrays.copyOf(listedTiers[tier], size + size / 4 + 16);
    }
    listedTiers[tier][size] = rank;
    positions[rank] = size + 1;
  }

  /** The rank must be below positions.length. Does nothing if it is in no pool. */
  void removeRank(int rank) {
    if (positions[rank] != 0) {
      int tier = findTier(rank);
      int lastRank = listedTiers[tier][--tierSizes[tier]];
      listedTiers[tier][positions[rank] - 1] = lastRank;
      positions[lastRank] = positions[rank];
      positions[rank] = 0;
    }
  }

  /** The pool must have a listed member. */
  int drawRank(RandomGenerator random) {
    for (int rejectionCount = 0; rejectionCount < MAX_REJECTIONS; rejectionCount++) {
      int tier = drawTier(random, tierSizes.length);
      int rank = drawCandidate(random, tier);
      if ((zipf == 0 || random.nextDouble() < Math.pow((rank + 1.0) / (1 << tier), -zipf))
          && (tier < listedTiers.length || isMember.test(rank))) {
        return rank;
      }
    }
    return drawCandidate(random, drawTier(random, listedTiers.length));
  }

  private int drawCandidate(RandomGenerator random, int tier) {
    int index = random.nextInt(tierSizes[tier]);
    return tier < listedTiers.length
        ? listedTiers[tier][index]
        : getFirstUnlistedRank(tier) + index;
  }

  /** Draws among the first tierCount tiers. */
  private int drawTier(RandomGenerator random, int tierCount) {
    double totalWeight = 0;
    for (int tier = 0; tier < tierCount; tier++) {
      totalWeight += tierSizes[tier] * tierWeights[tier];
    }
    double remainder = random.nextDouble() * totalWeight;
    int selectedTier = 0;
    for (int tier = 0; tier < tierCount && remainder >= 0; tier++) {
      if (tierSizes[tier] > 0) {
        selectedTier = tier;
        remainder -= tierSizes[tier] * tierWeights[tier];
      }
    }
    return selectedTier;
  }

  /** Without skew, the listed ranks form one tier and the unlisted ones another. */
  private int findTier(int rank) {
    if (zipf == 0) {
      return rank < positions.length ? 0 : 1;
    }
    return 31 - Integer.numberOfLeadingZeros(rank + 1);
  }

  private int getFirstUnlistedRank(int tier) {
    return zipf == 0 ? positions.length : (1 << tier) - 1;
  }
}
