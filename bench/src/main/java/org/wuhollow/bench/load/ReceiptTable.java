package org.wuhollow.bench.load;

import java.util.BitSet;
import java.util.function.IntPredicate;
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
  /** Bounds the preparation time. The listed slots are a uniform sample of the preload. */
  private static final int MAX_LISTED_COUNT = (1 << 20) - 1;

  private static final Status[] STATUSES = Status.values();

  private final ReceiptStates states;
  private final BitSet busySlots;
  private final BitSet localOrganizations;
  private final Permutation ranking;
  private final int listedCount;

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
    listedCount = Math.min(slotCount, MAX_LISTED_COUNT);
    idleCounts = new int[organizationCount][STATUSES.length];
    pools = new ReceiptPool[organizationCount][STATUSES.length];
    int[] positions = new int[listedCount];
    for (int actor = 0; actor < organizationCount; actor++) {
      for (Status status : STATUSES) {
        pools[actor][status.ordinal()] =
            new ReceiptPool(slotCount, zipf, positions, createRankFilter(actor, status));
      }
    }
    for (int rank = 0; rank < listedCount; rank++) {
      listSlot(ranking.getIndex(rank));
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

  /** Counts listed slots only. */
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
    if (ranking.getRank(slot) < listedCount) {
      ReceiptState state = getState(slot);
      idleCounts[state.getActor()][state.status().ordinal()]--;
    }
    busySlots.set(slot);
  }

  void markIdle(int slot) {
    unlistSlot(slot);
    busySlots.clear(slot);
    listSlot(slot);
  }

  /**
   * Applies a committed change unless a later one is known, and returns whether it did. A split
   * closes the parent and creates the child at one height, so the generation is compared first.
   */
  boolean applyChange(int slot, ReceiptState state, long height) {
    int generation = getState(slot).generation();
    if (state.generation() < generation
        || (state.generation() == generation && height <= getHeight(slot))) {
      return false;
    }
    unlistSlot(slot);
    states.storeState(slot, state, height);
    listSlot(slot);
    return true;
  }

  private IntPredicate createRankFilter(int actor, Status status) {
    return rank -> {
      int slot = ranking.getIndex(rank);
      return states.hasActorAndStatus(slot, actor, status) && !isBusy(slot);
    };
  }

  private void listSlot(int slot) {
    int rank = ranking.getRank(slot);
    if (rank < listedCount && !isBusy(slot)) {
      ReceiptState state = getState(slot);
      idleCounts[state.getActor()][state.status().ordinal()]++;
      if (isLocal(state.getActor())) {
        pools[state.getActor()][state.status().ordinal()].addRank(rank);
      }
    }
  }

  private void unlistSlot(int slot) {
    int rank = ranking.getRank(slot);
    if (rank < listedCount) {
      ReceiptState state = getState(slot);
      pools[state.getActor()][state.status().ordinal()].removeRank(rank);
      if (!isBusy(slot)) {
        idleCounts[state.getActor()][state.status().ordinal()]--;
      }
    }
  }
}
