package org.wuhollow.transport;

import java.io.IOException;
import java.nio.file.Path;
import org.bouncycastle.util.io.pem.PemObject;
import org.wuhollow.core.crypto.SigningKey;

/** Stores Ed25519 keys as PKCS #8 in PEM, as {@code openssl genpkey -algorithm ed25519} does. */
public final class SigningKeyFiles {
  private SigningKeyFiles() {}

  public static SigningKey readKey(Path file) throws IOException {
    byte[] encoded = PemFiles.readSections(file, PemFiles.PRIVATE_KEY).getFirst();
    try {
      return SigningKey.fromPkcs8(encoded);
    } catch (RuntimeException e) {
      throw new IOException(file + " holds no Ed25519 private key: " + e.getMessage(), e);
    }
  }

  /** Creates {@code file} with mode 0600. Fails if it exists, since a key cannot be recovered. */
  public static void writeKey(Path file, SigningKey key) throws IOException {
    PemFiles.writeSections(file, false, new PemObject(PemFiles.PRIVATE_KEY, key.toPkcs8()));
  }
}
