package org.wuhollow.consensus.bft.message;

import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;

/** The signed content of a vote. A wish names {@link EntryId#ORIGIN}. */
public record Statement(Phase phase, long view, EntryId entryId) {
  public static Statement createWish(long view) {
    return new Statement(Phase.WISH, view, EntryId.ORIGIN);
  }

  public long getSequence() {
    return entryId.sequence();
  }

  public Rank getRank() {
    return new Rank(view, entryId.sequence());
  }

  static Statement decode(ByteReader reader) {
    Phase phase =
        switch (reader.readByte()) {
          case 1 -> Phase.PREPARE;
          case 2 -> Phase.COMMIT;
          case 3 -> Phase.WISH;
          default -> throw new MalformedDataException("unknown phase");
        };
    return new Statement(phase, reader.readUvarint(), EntryId.decode(reader));
  }

  void encode(ByteWriter writer) {
    entryId.encode(writer.writeByte(phase.code).writeUvarint(view));
  }
}
