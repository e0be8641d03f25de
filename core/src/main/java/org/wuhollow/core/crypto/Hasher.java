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
  private static final ThreadLocal<IdleEngine> IDLE_ENGINE =
      ThreadLocal.withInitial(IdleEngine::new);

  private static final class IdleEngine {
    @Nullable Engine engine;
  }

  private static final class Engine {
    final MessageDigest digest = createDigest();
    final byte[] hashBuffer = new byte[Hash.BYTES];
  }

  private @Nullable Engine engine;

  public Hasher(HashDomain domain) {
    IdleEngine idle = IDLE_ENGINE.get();
    Engine acquired = idle.engine == null ? new Engine() : idle.engine;
    idle.engine = null;
    acquired.digest.update(domain.code);
    engine = acquired;
  }

  public Hasher update(Hash hash) {
    byte[] hashBuffer = getEngine().hashBuffer;
    hash.copyTo(hashBuffer);
    return update(hashBuffer);
  }

  public Hasher update(byte[] bytes) {
    return update(bytes, 0, bytes.length);
  }

  public Hasher update(byte[] bytes, int offset, int length) {
    getEngine().digest.update(bytes, offset, length);
    return this;
  }

  public Hasher update(ByteBuffer bytes) {
    getEngine().digest.update(bytes);
    return this;
  }

  public Hasher update(ByteWriter writer) {
    return update(writer.asByteBuffer());
  }

  public Hasher update(ByteString bytes) {
    ArrayView view = ArrayView.of(bytes);
    return update(view.getArray(), view.getStart(), view.getLength());
  }

  public Hash finish() {
    Engine released = getEngine();
    try {
      released.digest.digest(released.hashBuffer, 0, Hash.BYTES);
    } catch (DigestException e) {
      throw new IllegalStateException("SHA-256 did not produce " + Hash.BYTES + " bytes", e);
    }
    engine = null;
    IDLE_ENGINE.get().engine = released;
    return Hash.fromBytes(released.hashBuffer);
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
