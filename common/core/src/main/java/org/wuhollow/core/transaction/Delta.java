package org.wuhollow.core.transaction;

import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/** An addition whose sum must lie from {@code minimum} to {@code maximum}, inclusive. */
public record Delta(long amount, long minimum, long maximum) {
  public boolean isWithinBounds(long value) {
    long sum = value + amount;
    boolean hasOverflow = ((value ^ sum) & (amount ^ sum)) < 0;
    return !hasOverflow && sum >= minimum && sum <= maximum;
  }

  static Delta decode(ByteReader reader) {
    return new Delta(
        reader.readSvarint(), reader.readSvarint(), reader.readSvarint() ^ Long.MAX_VALUE);
  }

  void encode(ByteWriter writer) {
    // The XOR makes the usual absence of an upper bound take one byte.
    writer.writeSvarint(amount).writeSvarint(minimum).writeSvarint(maximum ^ Long.MAX_VALUE);
  }
}
