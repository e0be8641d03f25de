package org.wuhollow.core.transaction;

import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/** The inclusive range in which a key's integer must be before the transaction. */
public record ReadBounds(long minimum, long maximum) {
  public boolean contains(long value) {
    return value >= minimum && value <= maximum;
  }

  static ReadBounds decode(ByteReader reader) {
    return new ReadBounds(reader.readSvarint(), reader.readSvarint());
  }

  void encode(ByteWriter writer) {
    writer.writeSvarint(minimum).writeSvarint(maximum);
  }
}
