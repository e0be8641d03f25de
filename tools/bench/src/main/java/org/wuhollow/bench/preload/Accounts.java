package org.wuhollow.bench.preload;

import java.util.Arrays;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.wuhollow.bench.sampling.WeightedSampler;
import org.wuhollow.bench.sampling.ZipfSampler;

/**
 * Assigns cash accounts to owners and banks, and draws them. An account's number is its popularity
 * rank. Every owner has an account at every bank in use, so that any two owners can trade.
 */
public final class Accounts {
  private static final int MAX_BUYER_DRAWS = 16;

  private final Members members;
  private final int ownerCount;
  private final int bankCount;
  private final int activeCount;
  private final ZipfSampler ranks;

  /** Indexed by the first account of a pair of owner and bank. */
  private final WeightedSampler[] pairSamplers;

  /** Draws among the first activeCount of the preloadedCount accounts. */
  public Accounts(Members members, int preloadedCount, int activeCount, double zipf) {
    this.members = members;
    this.activeCount = activeCount;
    ownerCount = Math.min(members.holders.length, preloadedCount);
    bankCount = Math.min(members.banks.length, preloadedCount / ownerCount);
    ranks = new ZipfSampler(activeCount, zipf);
    int pairCount = ownerCount * bankCount;
    pairSamplers = new WeightedSampler[pairCount];
    Arrays.setAll(
        pairSamplers,
        first ->
            new WeightedSampler(
                IntStream.iterate(first, n -> n == first || n < activeCount, n -> n + pairCount),
                account -> ZipfSampler.computeWeight(account, zipf)));
  }

  /** Returns the number of holders, counted from the first, that own an account that is drawn. */
  public int getActiveOwnerCount() {
    return Math.min(ownerCount, activeCount);
  }

  public int getOwner(int account) {
    return members.holders[account % ownerCount];
  }

  public int getBank(int account) {
    return members.banks[(account / ownerCount + account % ownerCount) % bankCount];
  }

  /** Returns whether the owner has an account at the bank. */
  public boolean hasAccount(int owner, int bank) {
    return findFirstAccount(owner, bank) >= 0;
  }

  /** Returns one of the banks at which every owner has an account, if possible not {@code bank}. */
  public int drawOtherBank(RandomGenerator random, int bank) {
    int position = random.nextInt(Math.max(1, bankCount - 1));
    return members.banks[members.banks[position] == bank ? bankCount - 1 : position];
  }

  public boolean isOwner(int organization) {
    return hasAccount(organization, members.banks[0]);
  }

  public int drawAccount(RandomGenerator random) {
    return ranks.drawRank(random);
  }

  /** Draws an account that the seller does not own. */
  public int drawBuyerAccount(RandomGenerator random, int seller) {
    for (int i = 0; i < MAX_BUYER_DRAWS; i++) {
      int account = drawAccount(random);
      if (getOwner(account) != seller) {
        return account;
      }
    }
    return getOwner(0) == seller ? 1 : 0;
  }

  /** Draws one of the owner's accounts at the bank. {@link #hasAccount} must hold. */
  public int drawAccountAt(RandomGenerator random, int owner, int bank) {
    return pairSamplers[findFirstAccount(owner, bank)].drawValue(random);
  }

  private int findFirstAccount(int owner, int bank) {
    int ownerPosition = Arrays.binarySearch(members.holders, 0, ownerCount, owner);
    int bankPosition = Arrays.binarySearch(members.banks, 0, bankCount, bank);
    if (ownerPosition < 0 || bankPosition < 0) {
      return -1;
    }
    return ownerPosition + ownerCount * Math.floorMod(bankPosition - ownerPosition, bankCount);
  }
}
