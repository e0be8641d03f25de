package org.wuhollow.bench.load;

import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.preload.ReceiptState;
import org.wuhollow.bench.preload.ReceiptState.Status;
import org.wuhollow.bench.sampling.Permutation;

/**
 * The generator's view of every slot. A slot is busy while an operation on it is open. Not
 * thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals index arrays that never leave the process.
final class ReceiptTable {

  /** A row, an index, two bits, and an entry in a pool if the actor is local. */
  static final int MAX_BYTES_PER_SLOT = 25;

  private static final Status[] STATUSES = Status.values();

  /**
   * The pool of the preloaded offers, whose prices are public. It follows those of the statuses.
   */
  private static final int PUBLIC_OFFER_POOL = STATUSES.length;

  private static final int POOL_COUNT = STATUSES.length + 1;

  /**
   * A buyer with this many confidential offers settles no public one. With fewer, it would settle
   * most of them just after their commits.
   */
  private static final int CONFIDENTIAL_OFFER_RESERVE = 1024;

  private final ReceiptStates states;
  private final BitSet busySlots;
  private final BitSet localOrganizations;
  private final Permutation ranking;

  /** Indexed by actor and {@link #findPool}. Only the pools of local organizations are filled. */
  private final ReceiptPool[][] pools;

  private final int[][] idleCounts;
  private long redrawCount;

  ReceiptTable(Population population, BitSet localOrganizations, Permutation ranking, double zipf) {
    int slotCount = population.getPlan().receiptCount();
    int organizationCount = population.getMembers().getCount();
    this.localOrganizations = localOrganizations;
    this.ranking = ranking;
    states = new ReceiptStates(population);
    busySlots = new BitSet(slotCount + 1);
    // Clearing the highest bit would scan the set for the next one.
    busySlots.set(slotCount);

    idleCounts = new int[organizationCount][POOL_COUNT];
    pools = new ReceiptPool[organizationCount][POOL_COUNT];
    int[] indexesByRank = new int[slotCount];
    for (int actor = 0; actor < organizationCount; actor++) {
      Arrays.setAll(pools[actor], _ -> new ReceiptPool(zipf, indexesByRank));
    }
    // Deriving is most of the work. Each element holds a pool's number until its rank is listed.
    Arrays.parallelSetAll(
        indexesByRank,
        rank -> {
          ReceiptState state = population.deriveReceipt(ranking.getIndex(rank)).state();
          return state.getActor() * POOL_COUNT + findPool(state, 0);
        });
    for (int rank = 0; rank < slotCount; rank++) {
      int poolNumber = indexesByRank[rank];
      indexesByRank[rank] = 0;
      listRank(rank, poolNumber / POOL_COUNT, poolNumber % POOL_COUNT);
    }
  }

  ReceiptState getState(int slot) {
    return states.getState(slot);
  }

  /** Returns the height of the slot's last known change. */
  long getHeight(int slot) {
    return states.getHeight(slot);
  }

  int getSlotOfRank(int rank) {
    return ranking.getIndex(rank);
  }

  boolean isBusy(int slot) {
    return busySlots.get(slot);
  }

  boolean isLocal(int organization) {
    return localOrganizations.get(organization);
  }

  boolean hasFreeLocalReceipt() {
    return localOrganizations.stream().anyMatch(actor -> getIdleCount(actor, Status.FREE) > 0);
  }

  int getIdleCount(int actor, Status status) {
    return idleCounts[actor][status.ordinal()]
        + (status == Status.OFFERED ? idleCounts[actor][PUBLIC_OFFER_POOL] : 0);
  }

  long getRedrawCount() {
    return redrawCount;
  }

  /** Draws a slot that is not busy. The actor must be local, and its idle count positive. */
  int drawIdleSlot(RandomGenerator random, int actor, Status status) {
    boolean takesPublicOffer =
        status == Status.OFFERED
            && idleCounts[actor][PUBLIC_OFFER_POOL] > 0
            && random.nextInt(CONFIDENTIAL_OFFER_RESERVE) >= idleCounts[actor][status.ordinal()];
    ReceiptPool pool = pools[actor][takesPublicOffer ? PUBLIC_OFFER_POOL : status.ordinal()];
    int rank = pool.drawRank(random);
    while (isBusy(ranking.getIndex(rank))) {
      // Removal bounds the redraws by one per operation, even if one slot has nearly all weight.
      pool.removeRank(rank);
      redrawCount++;
      rank = pool.drawRank(random);
    }
    return ranking.getIndex(rank);
  }

  void markBusy(int slot) {
    ReceiptState state = getState(slot);
    idleCounts[state.getActor()][findPool(state, getHeight(slot))]--;
    busySlots.set(slot);
  }

  void markIdle(int slot) {
    int rank = ranking.getRank(slot);
    ReceiptState state = getState(slot);
    int pool = findPool(state, getHeight(slot));
    removeFromPool(rank, state.getActor(), pool);
    busySlots.clear(slot);
    listRank(rank, state.getActor(), pool);
  }

  /**
   * Applies a committed change unless a later one is known, and returns whether it did. A split
   * closes the parent and creates the child at one height, so the generation is compared first.
   */
  boolean applyChange(int slot, ReceiptState state, long height) {
    ReceiptState previous = getState(slot);
    int generation = previous.generation();
    if (state.generation() < generation
        || (state.generation() == generation && height <= getHeight(slot))) {
      return false;
    }

    int rank = ranking.getRank(slot);
    int previousPool = findPool(previous, getHeight(slot));
    removeFromPool(rank, previous.getActor(), previousPool);
    states.storeState(slot, state, height);
    if (!isBusy(slot)) {
      idleCounts[previous.getActor()][previousPool]--;
      listRank(rank, state.getActor(), findPool(state, height));
    }
    return true;
  }

  /** {@code height} is that of the slot's last change. */
  private static int findPool(ReceiptState state, long height) {
    return state.status() == Status.OFFERED && height == 0
        ? PUBLIC_OFFER_POOL
        : state.status().ordinal();
  }

  private void listRank(int rank, int actor, int pool) {
    idleCounts[actor][pool]++;
    if (isLocal(actor)) {
      pools[actor][pool].addRank(rank);
    }
  }

  private void removeFromPool(int rank, int actor, int pool) {
    if (isLocal(actor)) {
      pools[actor][pool].removeRank(rank);
    }
  }
}
