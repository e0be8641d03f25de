package org.wuhollow.bench.load;

import java.util.Arrays;
import org.wuhollow.bench.preload.Population;
import org.wuhollow.bench.preload.ReceiptState;
import org.wuhollow.bench.preload.ReceiptState.Status;

/**
 * The state of every slot. Only changed slots are stored; the others are derived from the preload
 * plan when they are read. Not thread-safe.
 */
@SuppressWarnings("EnumOrdinal") // Ordinals never leave the process.
final class ReceiptStates {
  /** The heap that a slot takes once all slots have changed. */
  static final int BYTES_PER_SLOT = 17;

  private static final Status[] STATUSES = Status.values();
  private static final int FIELD_BITS = 12;
  private static final int FIELD_MASK = (1 << FIELD_BITS) - 1;
  private static final int ROW_LENGTH = 2;

  private final Population population;

  /** For each chunk of 64 slots, one bit per changed slot. */
  private final long[] changedMasks;

  /**
   * For each chunk, the rows of its changed slots in slot order. From the highest bits to the
   * lowest, a row holds generation, status, bank, buyer and holder, and then height and quantity.
   */
  private final long[][] chunks;

  ReceiptStates(Population population) {
    this.population = population;
    changedMasks = new long[Math.ceilDiv(population.getPlan().receiptCount(), Long.SIZE)];
    chunks = new long[changedMasks.length][];
    Arrays.fill(chunks, new long[0]);
  }

  ReceiptState getState(int slot) {
    if (!isChanged(slot)) {
      return population.deriveReceipt(slot).state();
    }
    long[] chunk = chunks[slot / Long.SIZE];
    int offset = findRowOffset(slot);
    long packed = chunk[offset];
    return new ReceiptState(
        STATUSES[(int) (packed >> (3 * FIELD_BITS)) & 3],
        (int) packed & FIELD_MASK,
        (int) (packed >> FIELD_BITS) & FIELD_MASK,
        (int) (packed >> (2 * FIELD_BITS)) & FIELD_MASK,
        (int) (packed >> (3 * FIELD_BITS + 2)),
        (int) chunk[offset + 1]);
  }

  /** Returns the height of the slot's last change, or 0. */
  long getHeight(int slot) {
    return isChanged(slot) ? chunks[slot / Long.SIZE][findRowOffset(slot) + 1] >> Integer.SIZE : 0;
  }

  void storeState(int slot, ReceiptState state, long height) {
    if (!isChanged(slot)) {
      insertRow(slot);
    }
    long packed = (long) state.generation() << 2 | state.status().ordinal();
    packed = packed << FIELD_BITS | state.bank();
    packed = packed << FIELD_BITS | state.buyer();
    long[] chunk = chunks[slot / Long.SIZE];
    int offset = findRowOffset(slot);
    chunk[offset] = packed << FIELD_BITS | state.holder();
    chunk[offset + 1] =
        (long) Math.toIntExact(height) << Integer.SIZE | Integer.toUnsignedLong(state.quantity());
  }

  private void insertRow(int slot) {
    long[] chunk = chunks[slot / Long.SIZE];
    int offset = findRowOffset(slot);
    long[] extended = Arrays.copyOf(chunk, chunk.length + ROW_LENGTH);
    System.arraycopy(chunk, offset, extended, offset + ROW_LENGTH, chunk.length - offset);
    chunks[slot / Long.SIZE] = extended;
    changedMasks[slot / Long.SIZE] |= getBit(slot);
  }

  private boolean isChanged(int slot) {
    return (changedMasks[slot / Long.SIZE] & getBit(slot)) != 0;
  }

  private int findRowOffset(int slot) {
    return ROW_LENGTH * Long.bitCount(changedMasks[slot / Long.SIZE] & (getBit(slot) - 1));
  }

  private static long getBit(int slot) {
    return 1L << (slot % Long.SIZE);
  }
}
