package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import org.wuhollow.core.codec.ByteWriter;

/**
 * An identity's permission for a session key to sign its proposals during the hour up to {@code
 * expiryMs}. A change of the identity's record ends it, and {@code admin} cannot give one.
 */
public record Delegation(
    int organizationId,
    String identity,
    long identityVersion,
    ByteString sessionKey,
    long expiryMs) {
  public static final long LIFETIME_MS = 3_600_000;

  public boolean isValidAt(long timeMs) {
    return timeMs <= expiryMs && timeMs >= expiryMs - LIFETIME_MS;
  }

  /** Returns the payload that the identity signs. */
  public ByteString encode() {
    return new ByteWriter()
        .writeUvarint(organizationId)
        .writeBytes(identity.getBytes(StandardCharsets.ISO_8859_1))
        .writeUvarint(identityVersion)
        .writeRaw(sessionKey)
        .writeUvarint(expiryMs)
        .toByteString();
  }
}
