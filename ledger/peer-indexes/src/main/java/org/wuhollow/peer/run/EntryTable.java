package org.wuhollow.peer.run;

import java.nio.ByteBuffer;
import java.util.Comparator;
import java.util.Iterator;
import java.util.concurrent.ThreadLocalRandom;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;

/** A growing hash table of entries, in two arrays so that the collector has nothing to trace. */
public final class EntryTable<E extends RunEntry<E>> {
  private static final int INITIAL_CAPACITY = 16;

  private final int entryBytes;
  private final RunEntry.Decoder<E> decoder;

  /**
   * Random for accounts, whose names another member could choose so that they share a slot.
   * Otherwise 1, which keeps the slots nearly sorted by key.
   */
  private final long slotMultiplier;

  private ByteBuffer records;
  private long missingInputs;

  /** Each slot is 0, or a record's index plus 1. At most half are used. */
  private int[] slots = new int[2 * INITIAL_CAPACITY];

  public EntryTable(IndexKind kind, RunEntry.Decoder<E> decoder) {
    entryBytes = kind.entryBytes;
    this.decoder = decoder;
    slotMultiplier = kind == IndexKind.BALANCES ? ThreadLocalRandom.current().nextLong() | 1 : 1;
    records = ByteBuffer.allocate(INITIAL_CAPACITY * entryBytes);
  }

  public int getSize() {
    return records.position() / entryBytes;
  }

  /** Combines {@code entry} with an earlier one of the same key. */
  public void addEntry(E entry) {
    missingInputs |= entry.missingInputs();
    if (!records.hasRemaining()) {
      doubleCapacity();
    }
    int slot = findSlot(entry.key());
    if (slots[slot] == 0) {
      entry.write(records);
      slots[slot] = getSize();
    } else {
      int endOffset = records.position();
      readSlot(slot).combineWith(entry).write(records.position(getOffset(slot)));
      records.position(endOffset);
    }
  }

  public @Nullable E findEntry(RunKey key) {
    int slot = findSlot(key);
    return slots[slot] == 0 ? null : readSlot(slot);
  }

  public void addAll(EntryTable<E> other) {
    for (int offset = 0; offset < other.records.position(); offset += entryBytes) {
      addEntry(decoder.readEntry(other.records, offset));
    }
  }

  /** Returns the union of {@link RunEntry#missingInputs} over the added entries. */
  public long getMissingInputs() {
    return missingInputs;
  }

  Iterator<E> iterateInKeyOrder() {
    return IntStream.range(0, slots.length)
        .filter(slot -> slots[slot] != 0)
        .mapToObj(this::readSlot)
        .sorted(Comparator.comparing(RunEntry::key))
        .iterator();
  }

  private E readSlot(int slot) {
    return decoder.readEntry(records, getOffset(slot));
  }

  private int getOffset(int slot) {
    return (slots[slot] - 1) * entryBytes;
  }

  private int findSlot(RunKey key) {
    int slot = (int) Math.unsignedMultiplyHigh(key.high() * slotMultiplier, slots.length);
    while (slots[slot] != 0 && !RunKey.read(records, getOffset(slot)).equals(key)) {
      slot = (slot + 1) & (slots.length - 1);
    }
    return slot;
  }

  private void doubleCapacity() {
    records = ByteBuffer.allocate(2 * records.capacity()).put(records.flip());
    slots = new int[2 * slots.length];
    for (int i = 0; i < getSize(); i++) {
      slots[findSlot(RunKey.read(records, i * entryBytes))] = i + 1;
    }
  }
}
