package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.PrivateKey;
import java.security.Signature;
import java.security.spec.PKCS8EncodedKeySpec;
import org.bouncycastle.math.ec.rfc8032.Ed25519;

/** A key in this process's memory. */
final class SeedSigner implements Signer {
  static final ByteString PKCS8_PREFIX = ByteString.fromHex("302e020100300506032b657004220420");

  private final ByteString seed;
  private final PrivateKey privateKey;
  private final VerifyingKey verifyingKey;

  SeedSigner(byte[] seed) {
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

  byte[] toPkcs8() {
    return PKCS8_PREFIX.concat(seed).toByteArray();
  }

  @Override
  public VerifyingKey getVerifyingKey() {
    return verifyingKey;
  }

  @Override
  public byte[] signMessage(byte[] message) {
    try {
      Signature signature = Ed25519Provider.getSignature();
      signature.initSign(privateKey);
      signature.update(message);
      return signature.sign();
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot sign with key " + verifyingKey.toHex(), e);
    }
  }
}
