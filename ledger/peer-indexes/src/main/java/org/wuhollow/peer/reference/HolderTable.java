package org.wuhollow.peer.reference;

import java.nio.ByteBuffer;
import java.util.Arrays;
import java.util.Iterator;
import org.jspecify.annotations.Nullable;

/** A growing hash table of holders, in two arrays so that the collector has nothing to trace. */
final class HolderTable {
  private static final int INITIAL_CAPACITY = 256;

  private ByteBuffer records = ByteBuffer.allocate(INITIAL_CAPACITY * Holder.BYTES);

  /** Each slot is 0, or a record's index plus 1. At most half are used. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  int getSize() {
    return records.position() / Holder.BYTES;
  }

  /** Keeps an earlier holder of the same reference. */
  void addHolder(Holder holder) {
    if (!records.hasRemaining()) {
      doubleCapacity();
    }
    int slot = findSlot(holder.key());
    if (slots[slot] == 0) {
      holder.write(records);
      slots[slot] = getSize();
    }
  }

  @Nullable Holder findHolder(ReferenceKey key) {
    int entry = slots[findSlot(key)];
    return entry == 0 ? null : Holder.read(records, entry - 1);
  }

  Iterator<Holder> iterateInKeyOrder() {
    // Slots follow the key's high bits, so the input is nearly sorted.
    return Arrays.stream(slots)
        .filter(entry -> entry != 0)
        .mapToObj(entry -> Holder.read(records, entry - 1))
        .sorted(Holder.BY_KEY_THEN_POSITION)
        .iterator();
  }

  private int findSlot(ReferenceKey key) {
    int slot = (int) Math.unsignedMultiplyHigh(key.high(), slots.length);
    while (slots[slot] != 0 && !Holder.readKey(records, slots[slot] - 1).equals(key)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void doubleCapacity() {
    records = ByteBuffer.allocate(2 * records.capacity()).put(records.flip());
    slots = new int[2 * slots.length];
    for (int i = 0; i < getSize(); i++) {
      slots[findSlot(Holder.readKey(records, i))] = i + 1;
    }
  }
}
