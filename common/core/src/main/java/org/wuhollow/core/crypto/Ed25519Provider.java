package org.wuhollow.core.crypto;

import com.amazon.corretto.crypto.provider.AmazonCorrettoCryptoProvider;
import java.security.GeneralSecurityException;
import java.security.KeyFactory;
import java.security.Provider;
import java.security.Security;
import java.security.Signature;
import java.util.Optional;

/**
 * Selects the Ed25519 implementation: ACCP, or the JDK on platforms that ACCP lacks. Both accept
 * the same signatures; BouncyCastle accepts more and must not verify.
 */
public final class Ed25519Provider {
  private static final String ALGORITHM = "Ed25519";
  private static final Provider PROVIDER = selectProvider();
  private static final ThreadLocal<Signature> SIGNATURE =
      ThreadLocal.withInitial(Ed25519Provider::createSignature);

  private Ed25519Provider() {}

  public static String getName() {
    return PROVIDER.getName();
  }

  /** Returns why ACCP is not used. It unpacks its library in the temporary directory. */
  public static Optional<Throwable> findLoadingError() {
    return PROVIDER instanceof AmazonCorrettoCryptoProvider
        ? Optional.empty()
        : Optional.of(AmazonCorrettoCryptoProvider.INSTANCE.getLoadingError());
  }

  static Signature getSignature() {
    return SIGNATURE.get();
  }

  static KeyFactory createKeyFactory() throws GeneralSecurityException {
    return KeyFactory.getInstance(ALGORITHM, PROVIDER);
  }

  private static Signature createSignature() {
    try {
      return Signature.getInstance(ALGORITHM, PROVIDER);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("provider " + getName() + " has no Ed25519", e);
    }
  }

  private static Provider selectProvider() {
    System.setProperty("com.amazon.corretto.crypto.provider.registerEdKeyFactory", "true");
    AmazonCorrettoCryptoProvider accp = new AmazonCorrettoCryptoProvider();
    return accp.getLoadingError() == null ? accp : Security.getProvider("SunEC");
  }
}
