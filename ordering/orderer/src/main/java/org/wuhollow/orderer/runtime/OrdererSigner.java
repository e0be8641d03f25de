package org.wuhollow.orderer.runtime;

import com.google.protobuf.ByteString;
import org.wuhollow.core.block.BlockHeader;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignatureDomain;
import org.wuhollow.protocol.SignedHeader;

/** Every signature that an orderer makes or checks. A simulator substitutes a cheaper scheme. */
public interface OrdererSigner {
  ByteString sign(SignatureDomain domain, ByteString payload);

  /** Returns false also if {@code ordererId} is not an orderer of {@code configuration}. */
  boolean verify(
      NetworkConfiguration configuration,
      int ordererId,
      SignatureDomain domain,
      ByteString payload,
      ByteString signature);

  /** Returns the header if it is final, and otherwise throws {@code MalformedDataException}. */
  BlockHeader verifyFinalHeader(NetworkConfiguration configuration, SignedHeader signedHeader);
}
