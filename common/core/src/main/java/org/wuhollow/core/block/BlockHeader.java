package org.wuhollow.core.block;

import com.google.protobuf.ByteString;
import java.util.List;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;

/**
 * The hashed and signed part of a block.
 *
 * @param configurationNumber the configuration whose orderers sign the block
 */
public record BlockHeader(
    Kind kind,
    long height,
    long configurationNumber,
    long timeMs,
    Hash previousHash,
    List<Hash> payloadDigests,
    ByteString orderingMetadata) {
  public static final int FORMAT_VERSION = 1;

  /** What the payloads are. */
  public enum Kind {
    BATCHES,
    CONFIGURATION
  }

  public static Hash computeHash(ByteString headerBytes) {
    return Hash.compute(HashDomain.BLOCK, headerBytes);
  }

  public static Hash computePayloadDigest(ByteString payload) {
    return Hash.compute(HashDomain.PAYLOAD, payload);
  }

  /** Throws {@link MalformedDataException}, also for an unknown format version. */
  public static BlockHeader decode(ByteString bytes) {
    ByteReader reader = new ByteReader(bytes);
    int formatVersion = reader.readByte();
    if (formatVersion != FORMAT_VERSION) {
      throw new MalformedDataException(
          "the header's format_version is " + formatVersion + ", not " + FORMAT_VERSION);
    }
    Kind kind = reader.readInt("header kind", 0, 1) == 0 ? Kind.BATCHES : Kind.CONFIGURATION;
    BlockHeader header =
        new BlockHeader(
            kind,
            reader.readUvarint(),
            reader.readUvarint(),
            reader.readUvarint(),
            Hash.decode(reader),
            reader.readList(Hash::decode),
            reader.readBytesCopy());
    reader.requireEnd();
    if (kind == Kind.CONFIGURATION && header.payloadDigests.size() != 1) {
      throw new MalformedDataException(
          "a configuration block has " + header.payloadDigests.size() + " payloads, not 1");
    }
    return header;
  }

  public ByteString encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeByte(FORMAT_VERSION)
            .writeByte(kind == Kind.BATCHES ? 0 : 1)
            .writeUvarint(height)
            .writeUvarint(configurationNumber)
            .writeUvarint(timeMs);
    previousHash.encode(writer);
    return writer
        .writeList(payloadDigests, Hash::encode)
        .writeBytes(orderingMetadata)
        .toByteString();
  }
}
