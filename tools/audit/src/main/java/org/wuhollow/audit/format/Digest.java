package org.wuhollow.audit.format;

import com.google.protobuf.ByteString;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;

/** SHA-256 of a domain byte and of fields in the compact encoding. */
public final class Digest {
  public static final int BYTES = 32;

  public static final int SUBSET = 0x00;
  public static final int MERKLE_NODE = 0x01;
  public static final int NONCE = 0x02;
  public static final int TRANSACTION_ID = 0x03;
  public static final int LEAF = 0x04;
  public static final int PAYLOAD = 0x05;
  public static final int BLOCK = 0x06;
  public static final int NETWORK_ID = 0x07;
  public static final int CONFIGURATION = 0x08;
  public static final int RANGE = 0x09;
  public static final int COMMIT = 0x0a;
  public static final int STATE_CHUNK = 0x0b;
  public static final int STATE_FILE = 0x0c;
  public static final int BLOCK_SUMMARY = 0x10;
  public static final int SESSION_IDS = 0x11;
  public static final int SESSION = 0x12;
  public static final int SESSION_SUBSET = 0x13;
  public static final int SHARED_LEAF = 0x33;
  public static final int DELEGATED_LEAF = 0x14;
  public static final int REQUEST = 0x15;
  public static final int REFERENCE_KEY = 0x16;
  public static final int COMMITMENT = 0x22;
  public static final int SECRET_BODY = 0x23;
  public static final int RESERVED_SUBSET = 0x25;
  public static final int SECRET_TEXT_TAG = 0x26;
  public static final int ACCOUNT = 0x2f;
  public static final int CUSTOMER_REFERENCE_KEY = 0x38;

  /** Used only in the audit's own summary files. */
  public static final int AUDIT_SUMMARY = 0xff;

  /** Used only in the audit's own checkpoints. */
  public static final int AUDIT_CHECKPOINT = 0xfe;

  /** Used only in the audit's own state runs. */
  public static final int AUDIT_PAGE = 0xfd;

  /** Never updated. Looking a digest up costs more than hashing a row, so each one is a clone. */
  private static final MessageDigest PROTOTYPE = createPrototype();

  private final MessageDigest sha256;

  public Digest(int domain) {
    try {
      sha256 = (MessageDigest) PROTOTYPE.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("the JDK cannot clone SHA-256", e);
    }
    sha256.update((byte) domain);
  }

  private static MessageDigest createPrototype() {
    try {
      return MessageDigest.getInstance("SHA-256", "SUN");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks SHA-256", e);
    }
  }

  public static ByteString compute(int domain, ByteString... parts) {
    Digest digest = new Digest(domain);
    for (ByteString part : parts) {
      digest.addRaw(part);
    }
    return digest.finish();
  }

  public void addRaw(ByteString bytes) {
    sha256.update(bytes.asReadOnlyByteBuffer());
  }

  public void addRaw(byte[] bytes) {
    sha256.update(bytes);
  }

  public void addUvarint(long value) {
    long rest = value;
    for (; Long.compareUnsigned(rest, 0x80) >= 0; rest >>>= 7) {
      sha256.update((byte) (rest | 0x80));
    }
    sha256.update((byte) rest);
  }

  public void addBytes(byte[] bytes) {
    addUvarint(bytes.length);
    addRaw(bytes);
  }

  public ByteString finish() {
    return ByteString.copyFrom(sha256.digest());
  }
}
