package org.wuhollow.simulation;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.orderer.runtime.OrdererSigner;
import org.wuhollow.protocol.NodeSignature;
import org.wuhollow.protocol.SignedHeader;

/** A signature is a 64-bit checksum of signer, domain and payload. No simulated node forges one. */
public record SimulatedSigner(int selfId) implements OrdererSigner {
  private static final long FNV_PRIME = 0x100000001b3L;

  @Override
  public ByteString sign(SignatureDomain domain, ByteString payload) {
    return computeSignature(selfId, domain, payload);
  }

  @Override
  public boolean verify(
      NetworkConfiguration configuration,
      int ordererId,
      SignatureDomain domain,
      ByteString payload,
      ByteString signature) {
    return configuration.findOrderer(ordererId) != null
        && signature.equals(computeSignature(ordererId, domain, payload));
  }

  @Override
  public BlockHeader verifyFinalHeader(NetworkConfiguration configuration, SignedHeader signed) {
    ByteString blockHash = BlockHeader.computeHash(signed.getHeader()).toByteString();
    long signerCount =
        signed.getSignaturesList().stream()
            .filter(
                signature ->
                    verify(
                        configuration,
                        signature.getNodeId(),
                        SignatureDomain.BLOCK_HEADER,
                        blockHash,
                        signature.getSignature()))
            .mapToInt(NodeSignature::getNodeId)
            .distinct()
            .count();
    BlockHeader header = BlockHeader.decode(signed.getHeader());
    if (signerCount != signed.getSignaturesCount()
        || signerCount < configuration.getMinHeaderSignatureCount()
        || header.configurationNumber() != configuration.getNumber()) {
      throw new MalformedDataException("block " + header.height() + " is not final");
    }
    return header;
  }

  private static ByteString computeSignature(
      int ordererId, SignatureDomain domain, ByteString payload) {
    long checksum = (domain.name().hashCode() * FNV_PRIME + ordererId) * FNV_PRIME;
    for (int i = 0, size = payload.size(); i < size; i++) {
      checksum = (checksum ^ (payload.byteAt(i) & 0xff)) * FNV_PRIME;
    }
    return UnsafeByteOperations.unsafeWrap(ByteBuffer.allocate(8).putLong(checksum).array());
  }
}
