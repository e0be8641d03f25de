package org.wuhollow.consensus.bft.message;

import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.crypto.Hash;

/** Identifies an entry and, through the hash chain, all entries before it. */
public record EntryId(long sequence, Hash hash) {
  /** The parent of an epoch's first entry. */
  public static final EntryId ORIGIN = new EntryId(0, new Hash(0, 0, 0, 0));

  static EntryId decode(ByteReader reader) {
    return new EntryId(reader.readUvarint(), Hash.decode(reader));
  }

  void encode(ByteWriter writer) {
    hash.encode(writer.writeUvarint(sequence));
  }
}
