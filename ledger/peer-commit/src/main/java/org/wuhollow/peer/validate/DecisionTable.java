package org.wuhollow.peer.validate;

import java.io.IOException;
import java.lang.foreign.MemorySegment;
import java.lang.foreign.ValueLayout;
import java.nio.ByteBuffer;
import java.nio.ByteOrder;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/**
 * A hash table over the entries of a {@link DecisionFile}, with a fixed capacity. Memory holds 16
 * hash bits of each key. Only a match of those bits reads the whole key, from the file.
 */
final class DecisionTable<K> {
  static final int MAX_ENTRY_COUNT = 0xffff;

  private static final int ENTRY_MASK = 0xffff;
  private static final ValueLayout.OfInt SLOT =
      ValueLayout.JAVA_INT.withOrder(ByteOrder.LITTLE_ENDIAN);

  private final SlotPool slotPool;
  private final DecisionFile decisions;
  private final Function<Decision, @Nullable K> keyFunction;
  private final int slotMask;

  /** Linear probing. 0 is free; else 16 hash bits above the entry's number plus 1. */
  private final MemorySegment slots;

  DecisionTable(
      SlotPool slotPool, DecisionFile decisions, Function<Decision, @Nullable K> keyFunction) {
    this.slotPool = slotPool;
    this.decisions = decisions;
    this.keyFunction = keyFunction;
    slotMask = slotPool.getSlotCount() - 1;
    slots = slotPool.acquireArray();
  }

  /** Maps {@code key} to an entry of the file, instead of any earlier one. */
  void put(K key, int hash, int entryNumber) throws IOException {
    slots.setAtIndex(SLOT, findSlotIndex(key, hash), (hash & ~ENTRY_MASK) | (entryNumber + 1));
  }

  @Nullable Decision find(K key, int hash) throws IOException {
    int slot = slots.getAtIndex(SLOT, findSlotIndex(key, hash));
    return slot == 0 ? null : readDecision(slot);
  }

  /** Returns the sum of the first slots of {@code count} hashes, whose cache misses overlap. */
  int prefetchSlots(int[] hashes, int count) {
    int sum = 0;
    for (int i = 0; i < count; i++) {
      sum += slots.getAtIndex(SLOT, hashes[i] & slotMask);
    }
    return sum;
  }

  /** Returns the slots' memory, for saving and restoring it. */
  ByteBuffer asByteBuffer() {
    return slots.asByteBuffer();
  }

  /** Returns whether each search ends, and reads only entries below {@code entryCount}. */
  boolean isWellFormed(int entryCount) {
    boolean hasFreeSlot = false;
    for (int index = 0; index <= slotMask; index++) {
      int slot = slots.getAtIndex(SLOT, index);
      int entryNumber = (slot & ENTRY_MASK) - 1;
      if (slot != 0 && (entryNumber < 0 || entryNumber >= entryCount)) {
        return false;
      }
      hasFreeSlot |= slot == 0;
    }
    return hasFreeSlot;
  }

  void releaseSlots() {
    slotPool.releaseArray(slots);
  }

  /** Returns the slot of {@code key}, or else the free slot that it would get. */
  private int findSlotIndex(K key, int hash) throws IOException {
    for (int index = hash & slotMask; ; index = (index + 1) & slotMask) {
      int slot = slots.getAtIndex(SLOT, index);
      if (slot == 0
          || (((slot ^ hash) & ~ENTRY_MASK) == 0
              && key.equals(keyFunction.apply(readDecision(slot))))) {
        return index;
      }
    }
  }

  private Decision readDecision(int slot) throws IOException {
    return decisions.read((slot & ENTRY_MASK) - 1);
  }
}
