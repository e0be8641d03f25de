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

  private final ReceiptStates states;
  private final BitSet busySlots;
  private final BitSet localOrganizations;
  private final Permutation ranking;

  /** Indexed by actor and status. Only the pools of local organizations are filled. */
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

    idleCounts = new int[organizationCount][STATUSES.length];
    pools = new ReceiptPool[organizationCount][STATUSES.length];
    int[] indexesByRank = new int[slotCount];
    for (int actor = 0; actor < organizationCount; actor++) {
      for (Status status : STATUSES) {
        pools[actor][status.ordinal()] = new ReceiptPool(zipf, indexesByRank);
      }
    }
    // Deriving is most of the work. Each element holds a pool's number until its rank is listed.
    Arrays.parallelSetAll(
        indexesByRank,
        rank -> {
          ReceiptState state = population.deriveReceipt(ranking.getIndex(rank)).state();
          return state.getActor() * STATUSES.length + state.status().ordinal();
        });
    for (int rank = 0; rank < slotCount; rank++) {
      int poolNumber = indexesByRank[rank];
      indexesByRank[rank] = 0;
      listRank(rank, poolNumber / STATUSES.length, STATUSES[poolNumber % STATUSES.length]);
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

  int getIdleCount(int actor, Status status) {
    return idleCounts[actor][status.ordinal()];
  }

  long getRedrawCount() {
    return redrawCount;
  }

  /** Draws a slot that is not busy. The actor must be local, and its idle count positive. */
  int drawIdleSlot(RandomGenerator random, int actor, Status status) {
    ReceiptPool pool = pools[actor][status.ordinal()];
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
    idleCounts[state.getActor()][state.status().ordinal()]--;
    busySlots.set(slot);
  }

  void markIdle(int slot) {
    int rank = ranking.getRank(slot);
    ReceiptState state = getState(slot);
    removeFromPool(rank, state);
    busySlots.clear(slot);
    listRank(rank, state.getActor(), state.status());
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
    removeFromPool(rank, previous);
    states.storeState(slot, state, height);
    if (!isBusy(slot)) {
      idleCounts[previous.getActor()][previous.status().ordinal()]--;
      listRank(rank, state.getActor(), state.status());
    }
    return true;
  }

  private void listRank(int rank, int actor, Status status) {
    idleCounts[actor][status.ordinal()]++;
    if (isLocal(actor)) {
      pools[actor][status.ordinal()].addRank(rank);
    }
  }

  private void removeFromPool(int rank, ReceiptState state) {
    if (isLocal(state.getActor())) {
      pools[state.getActor()][state.status().ordinal()].removeRank(rank);
    }
  }
}
