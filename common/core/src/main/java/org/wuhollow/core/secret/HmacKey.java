package org.wuhollow.core.secret;

import java.security.GeneralSecurityException;
import java.util.Arrays;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.bouncycastle.crypto.digests.SHA256Digest;
import org.bouncycastle.crypto.generators.HKDFBytesGenerator;
import org.bouncycastle.crypto.params.HKDFParameters;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.crypto.Hash;

/** A key of HMAC-SHA256 that is derived from an X25519 secret. Thread-safe. */
final class HmacKey {
  private static final String ALGORITHM = "HmacSHA256";
  private static final ThreadLocal<Mac> THREAD_MAC = ThreadLocal.withInitial(HmacKey::createMac);

  private final SecretKeySpec key;

  HmacKey(byte[] sharedSecret, Hash networkId, ByteWriter info) {
    var generator = new HKDFBytesGenerator(new SHA256Digest());
    generator.init(new HKDFParameters(sharedSecret, networkId.toByteArray(), info.toByteArray()));
    byte[] derived = new byte[Hash.BYTES];
    generator.generateBytes(derived, 0, derived.length);
    key = new SecretKeySpec(derived, ALGORITHM);
  }

  /** Returns the first {@code length} bytes of the HMAC of {@code message}. */
  byte[] computeMac(ByteWriter message, int length) {
    Mac mac = THREAD_MAC.get();
    try {
      mac.init(key);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK refuses a 32-byte key of " + ALGORITHM, e);
    }
    mac.update(message.getArray(), 0, message.size());
    return Arrays.copyOf(mac.doFinal(), length);
  }

  private static Mac createMac() {
    try {
      return Mac.getInstance(ALGORITHM);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no " + ALGORITHM, e);
    }
  }
}
