package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import org.bouncycastle.math.ec.rfc7748.X25519;

/** Checks public keys of X25519. */
public final class X25519Points {
  private X25519Points() {}

  /** Returns false for a wrong length, and for a point of small order, whose secrets are public. */
  public static boolean isPublicKey(ByteString publicKey) {
    return publicKey.size() == X25519.POINT_SIZE
        && X25519.calculateAgreement(
            new byte[X25519.POINT_SIZE],
            0,
            publicKey.toByteArray(),
            0,
            new byte[X25519.POINT_SIZE],
            0);
  }
}
