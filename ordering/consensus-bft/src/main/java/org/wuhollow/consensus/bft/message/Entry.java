package org.wuhollow.consensus.bft.message;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.orderer.consensus.ConsensusApplication;

/** A proposed value at one position of the chain. {@code id} is derived from the other fields. */
public record Entry(EntryId id, EntryId parentId, ByteString value) {
  public static Entry create(EntryId parentId, ByteString value) {
    ByteWriter parent = new ByteWriter(48);
    parentId.encode(parent);
    Hasher hasher = new Hasher(HashDomain.CONSENSUS).update(parent).update(value);
    return new Entry(new EntryId(parentId.sequence() + 1, hasher.finish()), parentId, value);
  }

  public static Entry decode(ByteReader reader) {
    EntryId parentId = EntryId.decode(reader);
    ByteString value = reader.readBytesCopy();
    if (parentId.sequence() == Long.MAX_VALUE
        || value.size() > ConsensusApplication.MAX_VALUE_BYTES) {
      throw new MalformedDataException("entry's sequence or value size is out of range");
    }
    return create(parentId, value);
  }

  public long getSequence() {
    return id.sequence();
  }

  public void encode(ByteWriter writer) {
    parentId.encode(writer);
    writer.writeBytes(value);
  }
}
