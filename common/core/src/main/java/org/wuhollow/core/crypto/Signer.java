package org.wuhollow.core.crypto;

/** Holds an Ed25519 private key, in memory or in a device. Implementations are thread-safe. */
public interface Signer {
  VerifyingKey getVerifyingKey();

  /**
   * Returns the pure Ed25519 signature of {@code message}.
   *
   * @throws SignerException if the device is unavailable
   */
  byte[] signMessage(byte[] message);
}
