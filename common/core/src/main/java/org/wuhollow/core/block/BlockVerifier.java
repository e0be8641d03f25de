package org.wuhollow.core.block;

import com.google.protobuf.ByteString;
import java.util.HashSet;
import java.util.List;
import java.util.Set;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.UnsupportedVersionException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.Block;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.SignedHeader;

/** Authenticates blocks from any source. A failed check throws {@link MalformedDataException}. */
public final class BlockVerifier {
  private BlockVerifier() {}

  public static NodeSignature signHeader(
      Hash networkId, Hash blockHash, int ordererId, SigningKey key) {
    return NodeSignature.newBuilder()
        .setNodeId(ordererId)
        .setSignature(key.sign(SignatureDomain.BLOCK_HEADER, networkId, blockHash))
        .build();
  }

  public static boolean isHeaderSignature(
      NetworkConfiguration configuration, Hash blockHash, NodeSignature signature) {
    return configuration.findOrderer(signature.getNodeId()) != null
        && configuration
            .getNodeKey(signature.getNodeId())
            .verify(
                SignatureDomain.BLOCK_HEADER,
                configuration.getNetworkId(),
                blockHash,
                signature.getSignature());
  }

  /**
   * Checks that the header is final under {@code configuration}. Every signature must be right, so
   * that no unauthenticated byte is stored.
   *
   * @throws UnsupportedVersionException if a final header has an unknown format version
   */
  public static BlockHeader verifyHeader(NetworkConfiguration configuration, SignedHeader signed) {
    Hash blockHash = BlockHeader.computeHash(signed.getHeader());
    Set<Integer> signers = new HashSet<>();
    for (NodeSignature signature : signed.getSignaturesList()) {
      if (!signers.add(signature.getNodeId())
          || !signature.getUnknownFields().isEmpty()
          || !isHeaderSignature(configuration, blockHash, signature)) {
        throw new MalformedDataException(
            "block "
                + blockHash
                + " has a wrong or repeated signature of node "
                + signature.getNodeId());
      }
    }
    if (signers.size() < configuration.getMinHeaderSignatureCount()) {
      throw new MalformedDataException(
          "block "
              + blockHash
              + " has "
              + signers.size()
              + " of "
              + configuration.getMinHeaderSignatureCount()
              + " required signatures");
    }
    int formatVersion = new ByteReader(signed.getHeader()).readByte();
    if (formatVersion != BlockHeader.FORMAT_VERSION) {
      throw new UnsupportedVersionException(
          "format_version of block " + blockHash, formatVersion, BlockHeader.FORMAT_VERSION);
    }
    BlockHeader header = BlockHeader.decode(signed.getHeader());
    if (header.configurationNumber() != configuration.getNumber()) {
      throw new MalformedDataException(
          "block "
              + header.height()
              + " is of configuration "
              + header.configurationNumber()
              + ", not "
              + configuration.getNumber());
    }
    return header;
  }

  /**
   * Checks that {@code block} is final, whole, and the block at {@code height} after {@code
   * previousHash}.
   */
  public static BlockHeader verifyBlock(
      NetworkConfiguration configuration, Block block, long height, Hash previousHash) {
    BlockHeader header = verifyHeader(configuration, block.getSignedHeader());
    if (header.height() != height || !header.previousHash().equals(previousHash)) {
      throw new MalformedDataException(
          "expected block "
              + height
              + " after "
              + previousHash
              + ", found block "
              + header.height()
              + " after "
              + header.previousHash());
    }
    verifyPayloads(header, block);
    return header;
  }

  /**
   * Checks that {@code signed} is the final header of a block that installs {@code update}. An
   * unknown format version counts as malformed, since former orderers could have signed it.
   */
  public static void verifyOrderedUpdate(
      NetworkConfiguration configuration, ByteString update, SignedHeader signed) {
    BlockHeader header = BlockHeader.decode(signed.getHeader());
    verifyHeader(configuration, signed);
    if (header.kind() != BlockHeader.Kind.CONFIGURATION
        || !header.payloadDigests().equals(List.of(BlockHeader.computePayloadDigest(update)))) {
      throw new MalformedDataException("block " + header.height() + " does not install the update");
    }
  }

  public static void verifyPayloads(BlockHeader header, Block block) {
    if (!block.getUnknownFields().isEmpty()
        || !block.getSignedHeader().getUnknownFields().isEmpty()) {
      throw new MalformedDataException("block " + header.height() + " has unknown fields");
    }
    if (block.getPayloadsCount() != header.payloadDigests().size()) {
      throw new MalformedDataException(
          "block "
              + header.height()
              + " has "
              + block.getPayloadsCount()
              + " payloads, not "
              + header.payloadDigests().size());
    }
    for (int i = 0; i < block.getPayloadsCount(); i++) {
      if (!BlockHeader.computePayloadDigest(block.getPayloads(i))
          .equals(header.payloadDigests().get(i))) {
        throw new MalformedDataException(
            "payload " + i + " of block " + header.height() + " does not match its digest");
      }
    }
  }
}
