package org.wuhollow.peer.commit;

import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.peer.state.StateDamagedException;

/** The last block whose changes a state store holds. The commit hash ties it to one block log. */
public record Savepoint(Hash networkId, long height, long configurationNumber, Hash commitHash) {
  private static final int FORMAT_VERSION = 1;

  static Savepoint of(ChainHead head) {
    return new Savepoint(
        head.configuration().getNetworkId(),
        head.height(),
        head.configuration().getNumber(),
        head.commitHash());
  }

  public static Savepoint decode(byte[] bytes) {
    try {
      ByteReader reader = new ByteReader(bytes);
      reader.readInt("savepoint version", FORMAT_VERSION, FORMAT_VERSION);
      var savepoint =
          new Savepoint(
              Hash.decode(reader), reader.readUvarint(), reader.readUvarint(), Hash.decode(reader));
      reader.requireEnd();
      return savepoint;
    } catch (MalformedDataException e) {
      throw new StateDamagedException("the savepoint is malformed: " + e.getMessage(), e);
    }
  }

  public byte[] encode() {
    ByteWriter writer = new ByteWriter().writeUvarint(FORMAT_VERSION);
    networkId.encode(writer);
    commitHash.encode(writer.writeUvarint(height).writeUvarint(configurationNumber));
    return writer.toByteArray();
  }
}
