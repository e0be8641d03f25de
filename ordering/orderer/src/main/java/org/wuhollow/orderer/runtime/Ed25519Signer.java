package org.wuhollow.orderer.runtime;

import com.google.protobuf.ByteString;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.block.BlockVerifier;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.protocol.SignedHeader;

/** The signatures of docs/reference/wire-formats.md. */
public record Ed25519Signer(Hash networkId, SigningKey key) implements OrdererSigner {
  @Override
  public ByteString sign(SignatureDomain domain, ByteString payload) {
    return key.sign(domain, networkId, payload);
  }

  @Override
  public boolean verify(
      NetworkConfiguration configuration,
      int ordererId,
      SignatureDomain domain,
      ByteString payload,
      ByteString signature) {
    return configuration.findOrderer(ordererId) != null
        && configuration.getNodeKey(ordererId).verify(domain, networkId, payload, signature);
  }

  @Override
  public BlockHeader verifyFinalHeader(
      NetworkConfiguration configuration, SignedHeader signedHeader) {
    return BlockVerifier.verifyHeader(configuration, signedHeader);
  }
}
