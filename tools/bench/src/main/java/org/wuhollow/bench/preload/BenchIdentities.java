package org.wuhollow.bench.preload;

import com.google.protobuf.ByteString;
import java.io.IOException;
import java.nio.ByteBuffer;
import java.nio.file.Path;
import java.security.GeneralSecurityException;
import java.util.regex.Pattern;
import javax.crypto.Mac;
import javax.crypto.spec.SecretKeySpec;
import org.wuhollow.core.crypto.SigningKey;
import org.wuhollow.transport.SigningKeyFiles;

/**
 * One organization's benchmark identities. Their keys derive from one random secret in its
 * directory, so a million signers need one file, and the workload's seed reveals no key.
 */
public final class BenchIdentities {
  private static final String SECRET_FILE = "keys/bench-secret.key";
  private static final String ALGORITHM = "HmacSHA256";
  private static final Pattern NAME = Pattern.compile("b[0-9]+");

  private final SecretKeySpec secret;

  private BenchIdentities(SigningKey secret) {
    this.secret = new SecretKeySpec(secret.toPkcs8(), ALGORITHM);
  }

  static BenchIdentities generate(Path organizationDirectory) throws IOException {
    SigningKey secret = SigningKey.generate();
    SigningKeyFiles.writeKey(organizationDirectory.resolve(SECRET_FILE), secret);
    return new BenchIdentities(secret);
  }

  public static BenchIdentities load(Path organizationDirectory) throws IOException {
    return new BenchIdentities(SigningKeyFiles.readKey(organizationDirectory.resolve(SECRET_FILE)));
  }

  /** Returns an organization's share of clientCount identities: at least one. */
  public static int countIdentities(int clientCount, int organization, int organizationCount) {
    return Math.max(1, Math.ceilDiv(clientCount - organization, organizationCount));
  }

  /** The name is short because every transaction stores it. */
  public static String getName(int number) {
    return "b" + number;
  }

  static boolean isBenchName(String identity) {
    return NAME.matcher(identity).matches();
  }

  public SigningKey deriveKey(int number) {
    try {
      Mac mac = Mac.getInstance(ALGORITHM);
      mac.init(secret);
      return SigningKey.fromSeed(mac.doFinal(ByteBuffer.allocate(4).putInt(number).array()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks " + ALGORITHM, e);
    }
  }

  ByteString derivePublicKey(int number) {
    return deriveKey(number).getVerifyingKey().getBytes();
  }
}
