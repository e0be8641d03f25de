package org.wuhollow.peer.validate;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;

/**
 * An insert-only hash table of decisions. Memory holds 32 hash bits of each, in 11 to 21 bytes of
 * slots. Only a match of those bits reads the whole ID, from the file.
 */
final class DecisionTable {
  private static final int INITIAL_SLOT_COUNT = 256;

  private final long hashMultiplier;
  private final SlotPool slotPool;
  private final DecisionFile decisions;

  /** Linear probing. 0 is free; else 32 hash bits above the entry's number plus 1. */
  private MemorySegment slots;

  private int slotCount = INITIAL_SLOT_COUNT;
  private int size;

  DecisionTable(long hashMultiplier, SlotPool slotPool, DecisionFile decisions) {
    this.hashMultiplier = hashMultiplier;
    this.slotPool = slotPool;
    this.decisions = decisions;
    slots = slotPool.acquireArray(slotCount);
  }

  int getSize() {
    return size;
  }

  void add(Decision decision) throws IOException {
    decisions.append(decision);
    size++;
    if (size > slotCount / 4 * 3) {
      growSlots();
    }
    insertSlot((long) computeHash(decision.transactionId()) << Integer.SIZE | size);
  }

  @Nullable Decision find(Hash id) throws IOException {
    int hash = computeHash(id);
    long slot;
    for (int i = getFirstSlotIndex(hash); (slot = getSlot(i)) != 0; i = (i + 1) & (slotCount - 1)) {
      if ((int) (slot >>> Integer.SIZE) == hash) {
        Decision decision = decisions.read((int) slot - 1);
        if (decision.transactionId().equals(id)) {
          return decision;
        }
      }
    }
    return null;
  }

  void delete() throws IOException {
    slotPool.releaseArray(slots);
    decisions.delete();
  }

  private void growSlots() {
    MemorySegment oldSlots = slots;
    slotCount *= 2;
    slots = slotPool.acquireArray(slotCount);
    for (int i = 0; i < slotCount / 2; i++) {
      long slot = oldSlots.getAtIndex(ValueLayout.JAVA_LONG, i);
      if (slot != 0) {
        insertSlot(slot);
      }
    }
    slotPool.releaseArray(oldSlots);
  }

  private void insertSlot(long slot) {
    int index = getFirstSlotIndex((int) (slot >>> Integer.SIZE));
    while (getSlot(index) != 0) {
      index = (index + 1) & (slotCount - 1);
    }
    slots.setAtIndex(ValueLayout.JAVA_LONG, index, slot);
  }

  private long getSlot(int index) {
    return slots.getAtIndex(ValueLayout.JAVA_LONG, index);
  }

  private int computeHash(Hash id) {
    return (int) ((id.word0() * hashMultiplier) >>> Integer.SIZE);
  }

  private int getFirstSlotIndex(int hash) {
    return hash >>> (Integer.numberOfLeadingZeros(slotCount) + 1);
  }
}
