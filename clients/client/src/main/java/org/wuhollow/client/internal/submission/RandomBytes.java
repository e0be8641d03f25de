package org.wuhollow.client.internal.submission;

import com.google.protobuf.ByteString;
import java.security.NoSuchAlgorithmException;
import java.security.SecureRandom;

/** Cryptographic random bytes for salts and value keys. */
final class RandomBytes {
  // One call of the generator has a fixed cost of several hashes.
  private static final int BUFFER_BYTES = 1_024;

  // The default generator serializes all threads on one lock.
  private static final ThreadLocal<RandomBytes> INSTANCE =
      ThreadLocal.withInitial(RandomBytes::new);

  private final SecureRandom random;
  private final byte[] buffer = new byte[BUFFER_BYTES];
  private int offset = BUFFER_BYTES;

  private RandomBytes() {
    try {
      random = SecureRandom.getInstance("DRBG");
    } catch (NoSuchAlgorithmException e) {
      throw new IllegalStateException("the JDK has no DRBG random number generator", e);
    }
  }

  static ByteString drawBytes(int length) {
    RandomBytes source = INSTANCE.get();
    if (source.offset + length > BUFFER_BYTES) {
      source.random.nextBytes(source.buffer);
      source.offset = 0;
    }
    source.offset += length;
    return ByteString.copyFrom(source.buffer, source.offset - length, length);
  }
}
