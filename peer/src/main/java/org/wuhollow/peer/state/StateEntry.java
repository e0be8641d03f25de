package org.wuhollow.peer.state;

import com.google.protobuf.ByteString;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.OrganizationSet;

/** What the state holds for a present key. */
public record StateEntry(long version, OrganizationSet storedGuards, ByteString value) {
  private static final int MAX_VARINT_BYTES = 10;

  /** Decodes what a state store holds. The value is a view of {@code bytes}. */
  public static StateEntry decode(byte[] bytes) {
    try {
      ByteReader reader = new ByteReader(bytes);
      long version = reader.readUvarint();
      OrganizationSet guards = OrganizationSet.decode(reader);
      return new StateEntry(version, guards, reader.readRaw(reader.getRemaining()));
    } catch (MalformedDataException e) {
      throw new StateDamagedException("the state store holds a malformed entry", e);
    }
  }

  /** Writes at least two bytes, so a store can use an empty value for a deleted key. */
  public void encode(ByteWriter writer) {
    storedGuards.encode(writer.writeUvarint(version));
    writer.writeRaw(value);
  }

  public int getMaxEncodedBytes() {
    return MAX_VARINT_BYTES * (2 + storedGuards.size()) + value.size();
  }
}
