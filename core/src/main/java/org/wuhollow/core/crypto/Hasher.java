package org.wuhollow.core.crypto;

import com.google.protobuf.ByteOutput;
import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.io.IOException;
import java.io.UncheckedIOException;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import org.wuhollow.core.codec.ByteWriter;

/** Computes one hash incrementally. */
public final class Hasher {
  private static final MessageDigest PROTOTYPE = createPrototype();

  private final MessageDigest digest;

  public Hasher(HashDomain domain) {
    try {
      digest = (MessageDigest) PROTOTYPE.clone();
    } catch (CloneNotSupportedException e) {
      throw new IllegalStateException("the JDK's SHA-256 is not cloneable", e);
    }
    digest.update(domain.code);
  }

  public Hasher update(Hash hash) {
    return update(hash.toByteArray());
  }

  public Hasher update(byte[] bytes) {
    return update(bytes, 0, bytes.length);
  }

  public Hasher update(byte[] bytes, int offset, int length) {
    digest.update(bytes, offset, length);
    return this;
  }

  public Hasher update(ByteBuffer bytes) {
    digest.update(bytes);
    return this;
  }

  public Hasher update(ByteWriter writer) {
    return update(writer.asByteBuffer());
  }

  public Hasher update(ByteString bytes) {
    try {
      UnsafeByteOperations.unsafeWriteTo(bytes, new DigestOutput(digest));
    } catch (IOException e) {
      throw new UncheckedIOException(e);
    }
    return this;
  }

  public Hash finish() {
    return Hash.fromBytes(digest.digest());
  }

  private static MessageDigest createPrototype() {
    try {
      return MessageDigest.getInstance("SHA-256", "SUN");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no SHA-256", e);
    }
  }

  /** Gives the digest a ByteString's backing array without a copy. */
  private static final class DigestOutput extends ByteOutput {
    private final MessageDigest digest;

    DigestOutput(MessageDigest digest) {
      this.digest = digest;
    }

    @Override
    public void write(byte value) {
      digest.update(value);
    }

    @Override
    public void write(byte[] value, int offset, int length) {
      digest.update(value, offset, length);
    }

    @Override
    public void write(ByteBuffer value) {
      digest.update(value);
    }

    @Override
    public void writeLazy(byte[] value, int offset, int length) {
      write(value, offset, length);
    }

    @Override
    public void writeLazy(ByteBuffer value) {
      write(value);
    }
  }
}
