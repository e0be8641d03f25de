package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.DigestException;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.core.codec.ByteWriter;

/** Computes one hash incrementally. It cannot be used after {@link #finish}. */
public final class Hasher {
  /** Creating a digest costs as much as hashing a transaction, so each thread keeps one. */
  private static final ThreadLocal<Engine> THREAD_ENGINE = ThreadLocal.withInitial(Engine::new);

  /** Short inputs collect in a buffer, since each call of the digest costs half a compression. */
  private static final class Engine {
    final MessageDigest digest = createDigest();
    final byte[] buffer = new byte[1_024];
    final long ownerThreadId = Thread.currentThread().threadId();
    int bufferedCount;
    boolean isInUse;

    /**
     * Returns whether the buffer has room for {@code length} bytes, after emptying it if needed.
     */
    boolean reserveBytes(int length) {
      if (length > buffer.length - bufferedCount) {
        flushBuffer();
      }
      return length <= buffer.length;
    }

    void flushBuffer() {
      digest.update(buffer, 0, bufferedCount);
      bufferedCount = 0;
    }
  }

  private @Nullable Engine engine;

  public Hasher(HashDomain domain) {
    Engine acquired = THREAD_ENGINE.get();
    if (acquired.isInUse) {
      acquired = new Engine();
      THREAD_ENGINE.set(acquired);
    }
    acquired.isInUse = true;
    acquired.buffer[0] = domain.code;
    acquired.bufferedCount = 1;
    engine = acquired;
  }

  public Hasher update(Hash hash) {
    Engine current = getEngine();
    current.reserveBytes(Hash.BYTES);
    hash.copyTo(current.buffer, current.bufferedCount);
    current.bufferedCount += Hash.BYTES;
    return this;
  }

  public Hasher update(byte[] bytes) {
    return update(bytes, 0, bytes.length);
  }

  public Hasher update(byte[] bytes, int offset, int length) {
    Engine current = getEngine();
    if (current.reserveBytes(length)) {
      System.arraycopy(bytes, offset, current.buffer, current.bufferedCount, length);
      current.bufferedCount += length;
    } else {
      current.digest.update(bytes, offset, length);
    }
    return this;
  }

  public Hasher update(ByteBuffer bytes) {
    getEngine().flushBuffer();
    getEngine().digest.update(bytes);
    return this;
  }

  public Hasher update(ByteWriter writer) {
    return update(writer.asByteBuffer());
  }

  public Hasher update(ByteString bytes) {
    Engine current = getEngine();
    int length = bytes.size();
    if (!current.reserveBytes(length)) {
      ArrayView view = ArrayView.of(bytes);
      return update(view.getArray(), view.getStart(), length);
    }
    bytes.copyTo(current.buffer, current.bufferedCount);
    current.bufferedCount += length;
    return this;
  }

  public Hash finish() {
    byte[] buffer = getEngine().buffer;
    finishInto(buffer, 0);
    return Hash.fromRange(buffer, 0, Hash.BYTES);
  }

  /** Like {@link #finish}, but writes the hash to {@code target}. */
  public void finishInto(byte[] target, int offset) {
    Engine released = getEngine();
    released.flushBuffer();
    try {
      released.digest.digest(target, offset, Hash.BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException("SHA-256 did not produce " + Hash.BYTES + " bytes", e);
    }
    engine = null;
    // An engine that another thread finishes is not reused, since nothing would publish its state.
    if (released.ownerThreadId == Thread.currentThread().threadId()) {
      released.isInUse = false;
    }
  }

  private Engine getEngine() {
    if (engine == null) {
      throw new IllegalStateException("the hasher is finished");
    }
    return engine;
  }

  private static MessageDigest createDigest() {
    try {
      return MessageDigest.getInstance("SHA-256", "SUN");
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no SHA-256", e);
    }
  }
}
