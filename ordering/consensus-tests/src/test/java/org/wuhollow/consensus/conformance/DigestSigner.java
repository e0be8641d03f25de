package org.wuhollow.consensus.conformance;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.MessageDigest;
import java.security.NoSuchAlgorithmException;
import org.wuhollow.orderer.consensus.MessageSigner;

/** Stands in for signatures with a digest of signer and payload; no test here forges one. */
record DigestSigner(int selfId) implements MessageSigner {
  @Override
  public ByteString sign(ByteString payload) {
    return computeDigest(selfId, payload);
  }

  @Override
  public boolean verify(int ordererId, ByteString payload, ByteString signature) {
    return computeDigest(ordererId, payload).equals(signature);
  }

  private static ByteString computeDigest(int ordererId, ByteString payload) {
    try {
      MessageDigest digest = MessageDigest.getInstance("SHA-512");
      digest.update(ByteBuffer.allocate(Integer.BYTES).putInt(ordererId).flip());
      return ByteString.copyFrom(digest.digest(payload.toByteArray()));
    } catch (NoSuchAlgorithmException e) {
      throw new AssertionError(e);
    }
  }
}
