package org.wuhollow.bench.load;

import java.util.Arrays;
import java.util.BitSet;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.preload.ReceiptState;
import org.wuhollow.bench.preload.ReceiptState.Status;

/**
 * The state of every slot. Only changed slots are stored; the others are derived from the preload
 * plan when they are read. Not thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals never leave the process.
final class ReceiptStates {

  private static final Status[] STATUSES = Status.values();
  private static final int FIELD_BITS = 12;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
  private static final int ROW_LENGTH = 2;
  private static final int SLOTS_PER_PAGE = 1 << 23;

  private final Population population;

  private final BitSet changedSlots;

  /**
   * The rows of the changed slots. From the highest bits to the lowest, a row holds generation,
   * status, bank, buyer and holder, and then height and quantity. Pages that grew on demand would
   * cost long collector pauses.
   */
  private final long[][] pages;

  ReceiptStates(Population population) {
    this.population = population;
    int slotCount = population.getPlan().receiptCount();
    changedSlots = new BitSet(slotCount);

    pages = new long[Math.ceilDiv(slotCount, SLOTS_PER_PAGE)][];
    Arrays.parallelSetAll(
        pages,
        page -> new long[ROW_LENGTH * Math.min(SLOTS_PER_PAGE, slotCount - page * SLOTS_PER_PAGE)]);
  }

  ReceiptState getState(int slot) {
    if (!changedSlots.get(slot)) {
      return population.deriveReceipt(slot).state();
    }
    long[] page = pages[slot / SLOTS_PER_PAGE];
    int offset = findRowOffset(slot);
    long packed = page[offset];
    return new ReceiptState(
        STATUSES[(int) (packed >> (3 * FIELD_BITS)) & 3],
        (int) packed & FIELD_MASK,
        (int) (packed >> FIELD_BITS) & FIELD_MASK,
        (int) (packed >> (2 * FIELD_BITS)) & FIELD_MASK,
        (int) (packed >> (3 * FIELD_BITS + 2)),
        (int) page[offset + 1]);
  }

  /** Returns the height of the slot's last change, or 0. */
  long getHeight(int slot) {
    return changedSlots.get(slot)
        ? pages[slot / SLOTS_PER_PAGE][findRowOffset(slot) + 1] >> Integer.SIZE
        : 0;
  }

  void storeState(int slot, ReceiptState state, long height) {
    changedSlots.set(slot);

    long packed = (long) state.generation() << 2 | state.status().ordinal();
    packed = packed << FIELD_BITS | state.bank();
    packed = packed << FIELD_BITS | state.buyer();
    long[] page = pages[slot / SLOTS_PER_PAGE];
    int offset = findRowOffset(slot);
    page[offset] = packed << FIELD_BITS | state.holder();
    page[offset + 1] =
        (long) Math.toIntExact(height) << Integer.SIZE | Integer.toUnsignedLong(state.quantity());
  }

  private static int findRowOffset(int slot) {
    return ROW_LENGTH * (slot % SLOTS_PER_PAGE);
  }
}
