package org.wuhollow.audit.format;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.InvalidKeyException;
import java.security.KeyFactory;
import java.security.Provider;
import java.security.PublicKey;
import java.security.Signature;
import java.security.SignatureException;
import java.security.spec.X509EncodedKeySpec;
import java.util.Map;
import java.util.concurrent.ConcurrentHashMap;
import java.util.function.Function;
import org.jspecify.annotations.Nullable;

/** Verifies one network's Ed25519 signatures. Thread-safe. */
public final class SignatureVerifier {
  public static final int SIGNATURE_BYTES = 64;

  public static final int TRANSACTION = 0x40;
  public static final int ENDORSEMENT = 0x42;
  public static final int BLOCK = 0x43;
  public static final int CONFIGURATION = 0x44;
  public static final int GENESIS_APPROVAL = 0x48;
  public static final int DELEGATION = 0x4a;
  public static final int SESSION = 0x4b;

  private static final String ALGORITHM = "Ed25519";
  private static final int PUBLIC_KEY_BYTES = 32;
  private static final ByteString X509_PREFIX = ByteString.fromHex("302a300506032b6570032100");
  private static final int MAX_CACHE_ENTRIES = 100_000;
  private static final @Nullable Provider ACCP = loadAccp();

  private record Claim(
      ByteString publicKey, int domain, ByteString payload, ByteString signature) {}

  private final ByteString networkId;
  private final Map<ByteString, PublicKey> publicKeys = new ConcurrentHashMap<>();
  private final Map<Claim, Boolean> verdicts = new ConcurrentHashMap<>();

  public SignatureVerifier(ByteString networkId) {
    this.networkId = networkId;
  }

  public ByteString getNetworkId() {
    return networkId;
  }

  /** Like {@link #verify}, for signatures that recur: those of roots, headers and sessions. */
  public boolean verifyCached(
      ByteString publicKey, int domain, ByteString payload, ByteString signature) {
    return computeCached(
        verdicts,
        new Claim(publicKey, domain, payload, signature),
        _ -> verify(publicKey, domain, payload, signature));
  }

  public boolean verify(
      ByteString publicKey, int domain, ByteString payload, ByteString signature) {
    if (publicKey.size() != PUBLIC_KEY_BYTES || signature.size() != SIGNATURE_BYTES) {
      return false;
    }
    try {
      Signature verifier =
          ACCP == null ? Signature.getInstance(ALGORITHM) : Signature.getInstance(ALGORITHM, ACCP);
      verifier.initVerify(computeCached(publicKeys, publicKey, SignatureVerifier::parsePublicKey));
      verifier.update((byte) domain);
      verifier.update(networkId.toByteArray());
      verifier.update(payload.toByteArray());
      return verifier.verify(signature.toByteArray());
    } catch (SignatureException | InvalidKeyException e) {
      return false;
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("Ed25519 is unavailable", e);
    }
  }

  private static <K, V> V computeCached(Map<K, V> cache, K key, Function<K, V> function) {
    V value = cache.get(key);
    if (value == null) {
      if (cache.size() >= MAX_CACHE_ENTRIES) {
        cache.clear();
      }
      value = function.apply(key);
      cache.put(key, value);
    }
    return value;
  }

  private static PublicKey parsePublicKey(ByteString publicKey) {
    try {
      boolean hasAccpFactory = ACCP != null && ACCP.getService("KeyFactory", ALGORITHM) != null;
      KeyFactory factory =
          hasAccpFactory
              ? KeyFactory.getInstance(ALGORITHM, ACCP)
              : KeyFactory.getInstance(ALGORITHM);
      return factory.generatePublic(
          new X509EncodedKeySpec(X509_PREFIX.concat(publicKey).toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("cannot wrap a 32-byte Ed25519 key", e);
    }
  }

  /** Returns null on a platform that ACCP lacks, where the JDK accepts the same signatures. */
  private static @Nullable Provider loadAccp() {
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    AmazonCorrettoCryptoProvider provider = AmazonCorrettoCryptoProvider.INSTANCE;
    return provider.getLoadingError() == null ? provider : null;
  }
}
