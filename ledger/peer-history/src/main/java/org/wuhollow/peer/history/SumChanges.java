package org.wuhollow.peer.history;

import static java.nio.charset.StandardCharsets.UTF_8;

import java.math.BigInteger;
import java.util.ArrayList;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.function.BiConsumer;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/**
 * The changes of named sums since a checkpoint, and their encoding in a {@link SumLog}. A block is
 * a sequence of records. Names are numbered from 0 in the order of their first record.
 *
 * <pre>
 * record := uvarint name_number, [bytes name, in its first record], svarint amount
 * </pre>
 */
final class SumChanges {
  /** Every report of sums decodes up to this many names and records, in about 20 ms. */
  private static final int MAX_NAME_COUNT = 1 << 16;

  private static final int MAX_RECORD_COUNT = 1 << 20;

  /** Reading a block's value takes as long as decoding this many records. */
  private static final int BLOCK_WEIGHT = 128;

  private static final class Sum {
    private final String name;
    private int number = -1;

    /** The change is {@code carry + units}. */
    private BigInteger carry = BigInteger.ZERO;

    private long units;

    /** The part of the change that has no record yet. */
    private long unloggedUnits;

    Sum(String name) {
      this.name = name;
    }

    void addUnits(long amount) {
      if (wouldOverflow(units, amount)) {
        carry = getChange();
        units = 0;
      }
      units += amount;
    }

    BigInteger getChange() {
      return carry.add(BigInteger.valueOf(units));
    }
  }

  private final Map<String, Sum> sumsByName = new HashMap<>();
  private final List<Sum> sumsByNumber = new ArrayList<>();
  private final List<Sum> unloggedSums = new ArrayList<>();
  private final ByteWriter block = new ByteWriter();
  private long recordCount;

  void addAmount(String name, long amount) {
    Sum sum = sumsByName.computeIfAbsent(name, Sum::new);
    sum.addUnits(amount);
    if (wouldOverflow(sum.unloggedUnits, amount)) {
      writeRecord(sum);
    }
    if (sum.unloggedUnits == 0) {
      unloggedSums.add(sum);
    }
    sum.unloggedUnits += amount;
  }

  void subtractAmount(String name, long amount) {
    if (amount == Long.MIN_VALUE) {
      addAmount(name, Long.MAX_VALUE);
      addAmount(name, 1);
    } else {
      addAmount(name, -amount);
    }
  }

  /** Returns the records of the amounts since the last call. It is empty if they cancel out. */
  byte[] encodeBlock() {
    unloggedSums.forEach(this::writeRecord);
    unloggedSums.clear();
    byte[] records = block.toByteArray();
    block.clear();
    recordCount += records.length == 0 ? 0 : BLOCK_WEIGHT;
    return records;
  }

  /** Adds a result of {@link #encodeBlock}. All earlier ones must have been added. */
  void decodeBlock(byte[] records) {
    var reader = new ByteReader(records);
    while (reader.getRemaining() > 0) {
      int number = reader.readInt("name_number", 0, sumsByNumber.size());
      if (number == sumsByNumber.size()) {
        int length = reader.readCount();
        var name = new String(records, reader.skipRaw(length), length, UTF_8);
        sumsByNumber.add(sumsByName.computeIfAbsent(name, Sum::new));
      }
      sumsByNumber.get(number).addUnits(reader.readSvarint());
    }
  }

  boolean isCheckpointDue() {
    return sumsByName.size() > MAX_NAME_COUNT || recordCount > MAX_RECORD_COUNT;
  }

  BigInteger getChange(String name) {
    Sum sum = sumsByName.get(name);
    return sum == null ? BigInteger.ZERO : sum.getChange();
  }

  /** Visits the changes other than 0 of the names with {@code prefix}, in no order. */
  void visitChanges(String prefix, BiConsumer<String, BigInteger> visitor) {
    for (Sum sum : sumsByName.values()) {
      if (sum.name.startsWith(prefix)) {
        BigInteger change = sum.getChange();
        if (change.signum() != 0) {
          visitor.accept(sum.name, change);
        }
      }
    }
  }

  private void writeRecord(Sum sum) {
    if (sum.unloggedUnits == 0) {
      return;
    }
    if (sum.number < 0) {
      sum.number = sumsByNumber.size();
      sumsByNumber.add(sum);
      block.writeUvarint(sum.number).writeBytes(sum.name.getBytes(UTF_8));
    } else {
      block.writeUvarint(sum.number);
    }
    block.writeSvarint(sum.unloggedUnits);
    sum.unloggedUnits = 0;
    recordCount++;
  }

  private static boolean wouldOverflow(long first, long second) {
    long sum = first + second;
    return ((first ^ sum) & (second ^ sum)) < 0;
  }
}
