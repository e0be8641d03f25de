package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.SecureRandom;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.wuhollow.core.codec.MalformedDataException;

/** An Ed25519 private key. Thread-safe. */
public final class SigningKey {
  public static final int SEED_BYTES = 32;
  private static final ByteString PKCS8_PREFIX =
      ByteString.fromHex("302e020100300506032b657004220420");
  private static final SecureRandom RANDOM = new SecureRandom();

  private final ByteString seed;
  private final PrivateKey privateKey;
  private final VerifyingKey verifyingKey;

  private SigningKey(byte[] seed) {
    this.seed = ByteString.copyFrom(seed);
    try {
      privateKey =
          Ed25519Provider.createKeyFactory().generatePrivate(new PKCS8EncodedKeySpec(toPkcs8()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create an Ed25519 private key", e);
    }
    byte[] publicKey = new byte[VerifyingKey.BYTES];
    Ed25519.generatePublicKey(seed, 0, publicKey, 0);
    verifyingKey = VerifyingKey.fromValidatedBytes(ByteString.copyFrom(publicKey));
  }

  public static SigningKey generate() {
    byte[] seed = new byte[SEED_BYTES];
    RANDOM.nextBytes(seed);
    return new SigningKey(seed);
  }

  public static SigningKey fromSeed(byte[] seed) {
    if (seed.length != SEED_BYTES) {
      throw new MalformedDataException("an Ed25519 seed has 32 bytes, not " + seed.length);
    }
    return new SigningKey(seed);
  }

  public static SigningKey fromPkcs8(byte[] encoded) {
    ByteString bytes = ByteString.copyFrom(encoded);
    if (!bytes.startsWith(PKCS8_PREFIX)) {
      throw new MalformedDataException(
          "the key is not an Ed25519 private key in PKCS #8 version 1");
    }
    return fromSeed(bytes.substring(PKCS8_PREFIX.size()).toByteArray());
  }

  public byte[] toPkcs8() {
    return PKCS8_PREFIX.concat(seed).toByteArray();
  }

  public VerifyingKey getVerifyingKey() {
    return verifyingKey;
  }

  public ByteString sign(SignatureDomain domain, Hash networkId, Hash payload) {
    return sign(domain, networkId, payload.toByteString());
  }

  public ByteString sign(SignatureDomain domain, Hash networkId, ByteString payload) {
    try {
      Signature signer = Ed25519Provider.getSignature();
      signer.initSign(privateKey);
      signer.update(domain.createMessage(networkId, payload));
      return UnsafeByteOperations.unsafeWrap(signer.sign());
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign in domain " + domain, e);
    }
  }
}
