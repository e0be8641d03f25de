package org.wuhollow.consensus.bft.message;

import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;

/** Orders votes and certificates: by view, then by sequence number. */
public record Rank(long view, long sequence) {
  public boolean isAbove(Rank other) {
    return view != other.view ? view > other.view : sequence > other.sequence;
  }

  static Rank decode(ByteReader reader) {
    return new Rank(reader.readUvarint(), reader.readUvarint());
  }

  void encode(ByteWriter writer) {
    writer.writeUvarint(view).writeUvarint(sequence);
  }
}
