package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.X509EncodedKeySpec;
import java.util.HexFormat;
import org.bouncycastle.math.ec.rfc8032.Ed25519;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.MalformedDataException;

/** An Ed25519 public key. Thread-safe. */
public final class VerifyingKey {
  public static final int BYTES = 32;
  public static final int SIGNATURE_BYTES = 64;
  private static final ByteString X509_PREFIX = ByteString.fromHex("302a300506032b6570032100");

  private final ByteString bytes;
  private final PublicKey publicKey;

  private VerifyingKey(ByteString bytes) {
    this.bytes = bytes;
    try {
      publicKey =
          Ed25519Provider.createKeyFactory()
              .generatePublic(new X509EncodedKeySpec(X509_PREFIX.concat(bytes).toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot create an Ed25519 public key", e);
    }
  }

  /**
   * Throws {@link MalformedDataException} unless {@code bytes} is a canonical point of prime order.
   */
  public static VerifyingKey fromBytes(ByteString bytes) {
    if (bytes.size() != BYTES || !Ed25519.validatePublicKeyFull(bytes.toByteArray(), 0)) {
      throw new MalformedDataException(
          "the public key is not a 32-byte Ed25519 point of prime order");
    }
    return new VerifyingKey(bytes);
  }

  /**
   * For a key from the state, which passed {@link #fromBytes} at its enrollment unless its own
   * organization is faulty. This omits the costly test of the order, but still refuses the points
   * of small order, for which anyone can sign.
   */
  public static VerifyingKey fromEnrolledBytes(ByteString bytes) {
    if (bytes.size() != BYTES || !Ed25519.validatePublicKeyPartial(bytes.toByteArray(), 0)) {
      throw new MalformedDataException(
          "the public key is not a 32-byte Ed25519 point of large order");
    }
    return new VerifyingKey(bytes);
  }

  /** Omits the costly validation, for a key that passed {@link #fromBytes} before. */
  public static VerifyingKey fromValidatedBytes(ByteString bytes) {
    return new VerifyingKey(bytes);
  }

  public ByteString getBytes() {
    return bytes;
  }

  public String toHex() {
    return HexFormat.of().formatHex(bytes.toByteArray());
  }

  public boolean verify(
      SignatureDomain domain, Hash networkId, Hash payload, ByteString signature) {
    return verify(domain, networkId, payload.toByteString(), signature);
  }

  public boolean verify(
      SignatureDomain domain, Hash networkId, ByteString payload, ByteString signature) {
    if (signature.size() != SIGNATURE_BYTES) {
      return false;
    }
    try {
      Signature verifier = Ed25519Provider.getSignature();
      verifier.initVerify(publicKey);
      verifier.update(domain.createMessage(networkId, payload));
      return verifier.verify(signature.toByteArray());
    } catch (SignatureException e) {
      // The JDK reports an undecodable R or a non-canonical S this way.
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot verify with public key " + toHex(), e);
    }
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof VerifyingKey key && bytes.equals(key.bytes);
  }

  @Override
  public int hashCode() {
    return bytes.hashCode();
  }

  @Override
  public String toString() {
    return toHex();
  }
}
