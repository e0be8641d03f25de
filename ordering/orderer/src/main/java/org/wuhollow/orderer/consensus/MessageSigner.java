package org.wuhollow.orderer.consensus;

import com.google.protobuf.ByteString;

/**
 * Signs with this orderer's key and verifies with the keys of one configuration, in one signature
 * domain and bound to the network ID. The epoch is not bound: the caller puts it in the payload.
 */
public interface MessageSigner {
  ByteString sign(ByteString payload);

  /** Returns false also if {@code ordererId} is not in the configuration. */
  boolean verify(int ordererId, ByteString payload, ByteString signature);
}
