package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.Block;

/** A block's header, and its hash. */
public record Header(
    ByteString blockHash,
    boolean isConfiguration,
    long height,
    long configurationNumber,
    long timeMs,
    ByteString previousBlockHash) {

  /** Decodes a block's header and checks that its digests are those of the block's payloads. */
  public static Header decode(Block block) {
    ByteString encoded = block.getSignedHeader().getHeader();
    Decoder decoder = new Decoder(encoded.toByteArray());
    require(decoder.readByte() == 1, "the header has an unknown format_version");
    int kind = decoder.readByte();
    require(kind <= 1, "the header has an unknown kind");
    Header header =
        new Header(
            Digest.compute(Digest.BLOCK, encoded),
            kind == 1,
            decoder.readUvarint(),
            decoder.readUvarint(),
            decoder.readUvarint(),
            ByteString.copyFrom(decoder.readRaw(Digest.BYTES)));
    List<ByteString> digests =
        decoder.readList(item -> ByteString.copyFrom(item.readRaw(Digest.BYTES)));
    decoder.skipBytes();
    decoder.requireEnd();
    require(
        digests.size() == block.getPayloadsCount(),
        "the block does not have one payload per digest in its header");
    require(
        !header.isConfiguration || digests.size() == 1,
        "a configuration block does not have exactly one payload");
    for (int i = 0; i < digests.size(); i++) {
      require(
          Digest.compute(Digest.PAYLOAD, block.getPayloads(i)).equals(digests.get(i)),
          "payload " + i + " does not match its digest in the header");
    }
    return header;
  }

  /** Requires {@code expectedHeight}, and a link to {@code previous} if that is one block lower. */
  public void requirePosition(long expectedHeight, @Nullable Header previous) {
    require(height == expectedHeight, "the header states height " + height);
    require(
        previous == null
            || previous.height != height - 1
            || previous.blockHash.equals(previousBlockHash),
        "the header does not link to the previous block");
  }
}
