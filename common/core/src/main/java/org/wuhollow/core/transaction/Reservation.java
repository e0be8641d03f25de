package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.Collections;
import java.util.Comparator;
import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;

/**
 * An endorser's statement that it has reserved the debits of its subset at the accounts that it
 * arbitrates. Debits of one table have counted each other, so they need not conflict.
 *
 * @param tableId identifies the endorser's memory, and is never reused after a loss of that
 * @param balanceHeight the height up to which the endorser has counted all valid payments
 * @param generations strictly ascending; only for accounts whose table has been discarded
 */
public record Reservation(long tableId, long balanceHeight, List<Generation> generations) {
  /** The table of a debit that nobody has reserved. It equals no table, not even itself. */
  public static final long NO_TABLE = 0;

  private static final int PEER_SHIFT = Long.SIZE - Byte.SIZE;

  private static final Comparator<Generation> ORDER =
      Comparator.comparingInt(Generation::position).thenComparingInt(Generation::keyIndex);

  /**
   * How often the table of one debit's account has been discarded.
   *
   * @param position the index of the transaction among the entries of the subset
   */
  public record Generation(int position, int keyIndex, int number) {}

  /**
   * Returns an ID that names its peer, so that clients can find a table. No rule depends on that.
   */
  public static long createTableId(int peerId, long randomBits) {
    return ((long) peerId << PEER_SHIFT) | (randomBits >>> Byte.SIZE);
  }

  public static boolean isTableOf(long tableId, int peerId) {
    return tableId >>> PEER_SHIFT == (peerId & 0xff);
  }

  /** Returns the ID of the table that holds one debit. */
  public long getTableId(int position, int keyIndex) {
    int index =
        generations.isEmpty()
            ? -1
            : Collections.binarySearch(generations, new Generation(position, keyIndex, 0), ORDER);
    return index < 0 ? tableId : tableId + generations.get(index).number();
  }

  /** Returns what the endorser signs instead of {@code subsetDigest}. */
  public Hash computeDigest(Hash subsetDigest) {
    return new Hasher(HashDomain.RESERVED_SUBSET).update(subsetDigest).update(encode()).finish();
  }

  public ByteString encode() {
    return new ByteWriter(32)
        .writeLong(tableId)
        .writeUvarint(balanceHeight)
        .writeList(
            generations,
            (item, writer) ->
                writer
                    .writeUvarint(item.position())
                    .writeUvarint(item.keyIndex())
                    .writeUvarint(item.number()))
        .toByteString();
  }

  static Reservation decode(ByteReader reader) {
    var reservation =
        new Reservation(
            IntegerValues.decode(reader.readRaw(Long.BYTES)),
            reader.readUvarint(),
            reader.readList(
                input ->
                    new Generation(
                        input.readInt(),
                        input.readInt(),
                        input.readInt("generation", 1, Integer.MAX_VALUE))));
    for (int i = 1; i < reservation.generations.size(); i++) {
      if (ORDER.compare(reservation.generations.get(i - 1), reservation.generations.get(i)) >= 0) {
        throw new MalformedDataException("generation " + i + " of a reservation is out of order");
      }
    }
    return reservation;
  }
}
