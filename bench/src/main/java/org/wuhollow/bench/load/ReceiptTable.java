package org.wuhollow.bench.load;

import java.util.Arrays;
import java.util.BitSet;
import java.util.random.RandomGenerator;
import java.util.stream.IntStream;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.preload.ReceiptState;
import org.wuhollow.bench.preload.ReceiptState.Status;
import org.wuhollow.bench.sampling.Permutation;

/**
 * The generator's view of every slot, in about 24 bytes each. A slot is busy while an operation on
 * it is open. Not thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals index arrays that never leave the process.
final class ReceiptTable {
  static final int BYTES_PER_SLOT = 26;
  private static final Status[] STATUSES = Status.values();
  private static final int FIELD_BITS = 12;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;

  /** Generation, status, bank, buyer and holder, from the highest bits to the lowest. */
  private final long[] packedStates;

  private final int[] quantities;
  private final int[] heights;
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
    packedStates = new long[slotCount];
    quantities = new int[slotCount];
    heights = new int[slotCount];
    busySlots = new BitSet(slotCount);
    idleCounts = new int[organizationCount][STATUSES.length];
    pools = new ReceiptPool[organizationCount][STATUSES.length];
    int[] positions = new int[slotCount];
    for (ReceiptPool[] actorPools : pools) {
      Arrays.setAll(actorPools, _ -> new ReceiptPool(ranking, zipf, positions));
    }
    IntStream.range(0, slotCount)
        .parallel()
        .forEach(slot -> storeState(slot, population.deriveReceipt(slot).state()));
    for (int slot = 0; slot < slotCount; slot++) {
      listSlot(slot);
    }
  }

  ReceiptState getState(int slot) {
    long packed = packedStates[slot];
    return new ReceiptState(
        STATUSES[(int) (packed >> (3 * FIELD_BITS)) & 3],
        (int) packed & FIELD_MASK,
        (int) (packed >> FIELD_BITS) & FIELD_MASK,
        (int) (packed >> (2 * FIELD_BITS)) & FIELD_MASK,
        (int) (packed >> (3 * FIELD_BITS + 2)),
        quantities[slot]);
  }

  /** Returns the height of the slot's last known change. */
  long getHeight(int slot) {
    return heights[slot];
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
    int slot = pool.drawSlot(random);
    while (isBusy(slot)) {
      // Removal bounds the redraws by one per operation, even if one slot has nearly all weight.
      pool.removeSlot(slot);
      redrawCount++;
      slot = pool.drawSlot(random);
    }
    return slot;
  }

  void markBusy(int slot) {
    ReceiptState state = getState(slot);
    idleCounts[state.getActor()][state.status().ordinal()]--;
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
        || (state.generation() == generation && height <= heights[slot])) {
      return false;
    }
    unlistSlot(slot);
    storeState(slot, state);
    heights[slot] = Math.toIntExact(height);
    listSlot(slot);
    return true;
  }

  private void storeState(int slot, ReceiptState state) {
    long packed = (long) state.generation() << 2 | state.status().ordinal();
    packed = packed << FIELD_BITS | state.bank();
    packed = packed << FIELD_BITS | state.buyer();
    packedStates[slot] = packed << FIELD_BITS | state.holder();
    quantities[slot] = state.quantity();
  }

  private void listSlot(int slot) {
    if (!isBusy(slot)) {
      ReceiptState state = getState(slot);
      idleCounts[state.getActor()][state.status().ordinal()]++;
      if (isLocal(state.getActor())) {
        pools[state.getActor()][state.status().ordinal()].addSlot(slot);
      }
    }
  }

  private void unlistSlot(int slot) {
    ReceiptState state = getState(slot);
    pools[state.getActor()][state.status().ordinal()].removeSlot(slot);
    if (!isBusy(slot)) {
      idleCounts[state.getActor()][state.status().ordinal()]--;
    }
  }
}
