package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.security.SecureRandom;
import org.wuhollow.core.codec.MalformedDataException;

/** Signs domain-separated messages with the Ed25519 key of a {@link Signer}. Thread-safe. */
public final class SigningKey {
  public static final int SEED_BYTES = 32;
  private static final SecureRandom RANDOM = new SecureRandom();

  private final Signer signer;

  public SigningKey(Signer signer) {
    this.signer = signer;
  }

  public static SigningKey generate() {
    byte[] seed = new byte[SEED_BYTES];
    RANDOM.nextBytes(seed);
    return fromSeed(seed);
  }

  public static SigningKey fromSeed(byte[] seed) {
    if (seed.length != SEED_BYTES) {
      throw new MalformedDataException("an Ed25519 seed has 32 bytes, not " + seed.length);
    }
    return new SigningKey(new SeedSigner(seed));
  }

  public static SigningKey fromPkcs8(byte[] encoded) {
    ByteString bytes = ByteString.copyFrom(encoded);
    if (!bytes.startsWith(SeedSigner.PKCS8_PREFIX)) {
      throw new MalformedDataException(
          "the key is not an Ed25519 private key in PKCS #8 version 1");
    }
    return fromSeed(bytes.substring(SeedSigner.PKCS8_PREFIX.size()).toByteArray());
  }

  /** Throws {@link IllegalStateException} unless the key is in this process's memory. */
  public byte[] toPkcs8() {
    if (signer instanceof SeedSigner seedSigner) {
      return seedSigner.toPkcs8();
    }
    throw new IllegalStateException("key " + getVerifyingKey().toHex() + " cannot be exported");
  }

  public VerifyingKey getVerifyingKey() {
    return signer.getVerifyingKey();
  }

  public ByteString sign(SignatureDomain domain, Hash networkId, Hash payload) {
    return sign(domain, networkId, payload.toByteString());
  }

  /** Throws {@link SignerException} if the key's device is unavailable. */
  public ByteString sign(SignatureDomain domain, Hash networkId, ByteString payload) {
    byte[] message = domain.createMessage(networkId, payload);
    try {
      return UnsafeByteOperations.unsafeWrap(signer.signMessage(message));
    } catch (SignerException e) {
      throw e;
    } catch (RuntimeException e) {
      // An application's signer can pass on the exception of its device's library.
      throw new SignerException(e);
    }
  }
}
