package org.wuhollow.peer.validate;

import static java.util.Objects.requireNonNull;

import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.protocol.ValidityFlag;

/**
 * An insert-only hash table of decisions in primitive arrays, so that millions of them cost the
 * garbage collector no tracing: 48 bytes each, plus 11 to 21 bytes of slots.
 */
final class DecisionTable {
  /** The ID's four words, the position as a version, and the flag with its subject. */
  private static final int ENTRY_WORDS = 6;

  private static final int PAGE_ENTRIES = 128;

  private final long hashMultiplier;
  private final List<long[]> pages = new ArrayList<>();

  /** Linear probing. 0 is free; else 32 hash bits above the entry's number plus 1. */
  private long[] slots = new long[2 * PAGE_ENTRIES];

  private int size;

  DecisionTable(long hashMultiplier) {
    this.hashMultiplier = hashMultiplier;
  }

  int getSize() {
    return size;
  }

  void add(Decision decision) {
    if (size % PAGE_ENTRIES == 0) {
      pages.add(new long[PAGE_ENTRIES * ENTRY_WORDS]);
    }
    Hash id = decision.transactionId();
    long[] page = pages.getLast();
    int offset = size % PAGE_ENTRIES * ENTRY_WORDS;
    page[offset] = id.word0();
    page[offset + 1] = id.word1();
    page[offset + 2] = id.word2();
    page[offset + 3] = id.word3();
    page[offset + 4] = Versions.of(decision.height(), decision.index());
    page[offset + 5] = (long) decision.flag().getNumber() << Integer.SIZE | decision.subject();
    size++;
    if (size > slots.length / 4 * 3) {
      growSlots();
    }
    insertSlot((long) computeHash(id) << Integer.SIZE | size);
  }

  @Nullable Decision find(Hash id) {
    int hash = computeHash(id);
    int mask = slots.length - 1;
    for (int i = getFirstSlotIndex(hash); slots[i] != 0; i = (i + 1) & mask) {
      if ((int) (slots[i] >>> Integer.SIZE) == hash) {
        Decision decision = readEntry((int) slots[i] - 1);
        if (decision.transactionId().equals(id)) {
          return decision;
        }
      }
    }
    return null;
  }

  private Decision readEntry(int entryNumber) {
    long[] page = pages.get(entryNumber / PAGE_ENTRIES);
    int offset = entryNumber % PAGE_ENTRIES * ENTRY_WORDS;
    return new Decision(
        new Hash(page[offset], page[offset + 1], page[offset + 2], page[offset + 3]),
        Versions.getHeight(page[offset + 4]),
        Versions.getTransactionIndex(page[offset + 4]),
        requireNonNull(ValidityFlag.forNumber((int) (page[offset + 5] >>> Integer.SIZE))),
        (int) page[offset + 5]);
  }

  private void growSlots() {
    long[] oldSlots = slots;
    slots = new long[2 * oldSlots.length];
    for (long slot : oldSlots) {
      if (slot != 0) {
        insertSlot(slot);
      }
    }
  }

  private void insertSlot(long slot) {
    int index = getFirstSlotIndex((int) (slot >>> Integer.SIZE));
    while (slots[index] != 0) {
      index = (index + 1) & (slots.length - 1);
    }
    slots[index] = slot;
  }

  private int computeHash(Hash id) {
    return (int) ((id.word0() * hashMultiplier) >>> Integer.SIZE);
  }

  private int getFirstSlotIndex(int hash) {
    return hash >>> (Integer.numberOfLeadingZeros(slots.length) + 1);
  }
}
