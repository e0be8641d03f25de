package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import java.nio.ByteBuffer;
import java.util.Map;
import java.util.NavigableMap;
import java.util.TreeMap;

/**
 * An endorser's statement that it has reserved the debits of its subset, from rules version 4.
 *
 * @param generations by {@link #buildSlot}; 0 for a debit that has none
 */
public record Reservation(long tableId, long balanceHeight, Map<Long, Integer> generations) {
  /** Stands for a missing reservation. No debit follows its table. */
  public static final Reservation NONE = new Reservation(0, 0, Map.of());

  /** {@code position} counts the entries of the endorsement's subset. */
  public long computeTableId(int position, int keyIndex) {
    return tableId + generations.getOrDefault(buildSlot(position, keyIndex), 0);
  }

  static Reservation decode(Decoder decoder) {
    long tableId = ByteBuffer.wrap(decoder.readRaw(Long.BYTES)).getLong();
    long balanceHeight = decoder.readUvarint();
    NavigableMap<Long, Integer> generations = new TreeMap<>();
    for (int remaining = decoder.readInt(); remaining > 0; remaining--) {
      long slot = buildSlot(decoder.readInt(), decoder.readInt());
      require(generations.ceilingKey(slot) == null, "generations are not strictly ascending");
      int generation = decoder.readInt();
      require(generation > 0, "a generation is 0");
      generations.put(slot, generation);
    }
    return new Reservation(tableId, balanceHeight, generations);
  }

  private static long buildSlot(int position, int keyIndex) {
    return ((long) position << Integer.SIZE) | keyIndex;
  }
}
