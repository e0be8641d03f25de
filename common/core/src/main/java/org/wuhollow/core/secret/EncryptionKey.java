package org.wuhollow.core.secret;

import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.wuhollow.core.codec.MalformedDataException;

/** An X25519 private key of a member. Immutable. */
public final class EncryptionKey {
  public static final int BYTES = X25519.SCALAR_SIZE;
  private static final ByteString PKCS8_PREFIX =
      ByteString.fromHex("302e020100300506032b656e04220420");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final byte[] scalar;
  private final ByteString publicKey;

  private EncryptionKey(byte[] scalar) {
    this.scalar = scalar;
    byte[] point = new byte[BYTES];
    X25519.generatePublicKey(scalar, 0, point, 0);
    publicKey = ByteString.copyFrom(point);
  }

  public static EncryptionKey generate() {
    byte[] seed = new byte[BYTES];
    RANDOM.nextBytes(seed);
    return new EncryptionKey(seed);
  }

  public static EncryptionKey fromSeed(byte[] seed) {
    if (seed.length != BYTES) {
      throw new MalformedDataException("an X25519 key has 32 bytes, not " + seed.length);
    }
    return new EncryptionKey(seed.clone());
  }

  public static EncryptionKey fromPkcs8(byte[] encoded) {
    ByteString bytes = ByteString.copyFrom(encoded);
    if (!bytes.startsWith(PKCS8_PREFIX)) {
      throw new MalformedDataException("the key is not an X25519 private key in PKCS #8 version 1");
    }
    return fromSeed(bytes.substring(PKCS8_PREFIX.size()).toByteArray());
  }

  public byte[] toPkcs8() {
    return PKCS8_PREFIX.concat(ByteString.copyFrom(scalar)).toByteArray();
  }

  public ByteString getPublicKey() {
    return publicKey;
  }

  byte[] computeSharedSecret(ByteString otherPublicKey) {
    byte[] secret = new byte[BYTES];
    if (otherPublicKey.size() != BYTES
        || !X25519.calculateAgreement(scalar, 0, otherPublicKey.toByteArray(), 0, secret, 0)) {
      throw new MalformedDataException("a public encryption key is invalid");
    }
    return secret;
  }
}
