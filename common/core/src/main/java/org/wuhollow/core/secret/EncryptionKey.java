package org.wuhollow.core.secret;

import com.google.common.primitives.Bytes;
import com.google.protobuf.ByteString;
import java.security.SecureRandom;
import java.util.Arrays;
import java.util.List;
import java.util.stream.IntStream;
import org.bouncycastle.crypto.InvalidCipherTextException;
import org.bouncycastle.crypto.hpke.HPKE;
import org.bouncycastle.crypto.hpke.HPKEContextWithEncapsulation;
import org.bouncycastle.math.ec.rfc7748.X25519;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.X25519Points;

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

  /** Encrypts {@code keys} for the holder of {@code recipientKey}, with HPKE (RFC 9180). */
  public static byte[] wrapKeys(List<EncryptionKey> keys, ByteString recipientKey, byte[] info) {
    if (!X25519Points.isPublicKey(recipientKey)) {
      throw new MalformedDataException("the recipient's key is not an X25519 public key");
    }
    HPKE hpke = createHpke();
    HPKEContextWithEncapsulation context =
        hpke.setupBaseS(hpke.deserializePublicKey(recipientKey.toByteArray()), info);
    byte[] scalars = Bytes.concat(keys.stream().map(key -> key.scalar).toArray(byte[][]::new));
    try {
      return Bytes.concat(context.getEncapsulation(), context.seal(new byte[0], scalars));
    } catch (InvalidCipherTextException e) {
      throw new IllegalStateException("AES-GCM failed to encrypt", e);
    }
  }

  /** Reverses {@link #wrapKeys}. Throws {@link MalformedDataException}. */
  public List<EncryptionKey> unwrapKeys(byte[] wrapped, byte[] info) {
    if (wrapped.length < BYTES
        || !X25519Points.isPublicKey(ByteString.copyFrom(wrapped, 0, BYTES))) {
      throw new MalformedDataException("the ciphertext does not start with an X25519 public key");
    }
    HPKE hpke = createHpke();
    try {
      byte[] scalars =
          hpke.setupBaseR(
                  Arrays.copyOf(wrapped, BYTES),
                  hpke.deserializePrivateKey(scalar, publicKey.toByteArray()),
                  info)
              .open(new byte[0], Arrays.copyOfRange(wrapped, BYTES, wrapped.length));
      return IntStream.range(0, scalars.length / BYTES)
          .mapToObj(i -> new EncryptionKey(Arrays.copyOfRange(scalars, i * BYTES, (i + 1) * BYTES)))
          .toList();
    } catch (InvalidCipherTextException e) {
      throw new MalformedDataException("the ciphertext fails its authentication");
    }
  }

  private static HPKE createHpke() {
    return new HPKE(
        HPKE.mode_base, HPKE.kem_X25519_SHA256, HPKE.kdf_HKDF_SHA256, HPKE.aead_AES_GCM256);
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
