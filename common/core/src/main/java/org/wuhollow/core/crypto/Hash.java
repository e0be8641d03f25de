package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.lang.invoke.MethodHandles;
import java.lang.invoke.VarHandle;
import java.nio.ByteOrder;
import java.util.Comparator;
import java.util.HexFormat;
import org.wuhollow.core.codec.ArrayView;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.Hex;
import org.wuhollow.core.codec.MalformedDataException;

/**
 * A SHA-256 value as four big-endian words. Its order keeps a hash map fast when a remote party
 * chooses keys with equal hash codes.
 */
public record Hash(long word0, long word1, long word2, long word3) implements Comparable<Hash> {
  public static final int BYTES = 32;

  private static final VarHandle WORD =
      MethodHandles.byteArrayViewVarHandle(long[].class, ByteOrder.BIG_ENDIAN);

  private static final Comparator<Hash> ORDER =
      Comparator.comparingLong(Hash::word0)
          .thenComparingLong(Hash::word1)
          .thenComparingLong(Hash::word2)
          .thenComparingLong(Hash::word3);

  public static Hash compute(HashDomain domain, ByteString input) {
    return new Hasher(domain).update(input).finish();
  }

  public static Hash fromBytes(byte[] bytes) {
    return fromRange(bytes, 0, bytes.length);
  }

  public static Hash fromBytes(ByteString bytes) {
    ArrayView view = ArrayView.of(bytes);
    return fromRange(view.getArray(), view.getStart(), view.getLength());
  }

  static Hash fromRange(byte[] bytes, int offset, int length) {
    if (length != BYTES) {
      throw new MalformedDataException("a hash has 32 bytes, not " + length);
    }
    return new Hash(
        (long) WORD.get(bytes, offset),
        (long) WORD.get(bytes, offset + Long.BYTES),
        (long) WORD.get(bytes, offset + 2 * Long.BYTES),
        (long) WORD.get(bytes, offset + 3 * Long.BYTES));
  }

  public static Hash fromHex(String hex) {
    return fromBytes(Hex.parse("hash", hex));
  }

  public static Hash decode(ByteReader reader) {
    return fromRange(reader.getArray(), reader.skipRaw(BYTES), BYTES);
  }

  public void encode(ByteWriter writer) {
    writer.writeRaw(toByteArray());
  }

  public byte[] toByteArray() {
    byte[] bytes = new byte[BYTES];
    copyTo(bytes, 0);
    return bytes;
  }

  void copyTo(byte[] target, int offset) {
    WORD.set(target, offset, word0);
    WORD.set(target, offset + Long.BYTES, word1);
    WORD.set(target, offset + 2 * Long.BYTES, word2);
    WORD.set(target, offset + 3 * Long.BYTES, word3);
  }

  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(toByteArray());
  }

  public String toHex() {
    return HexFormat.of().formatHex(toByteArray());
  }

  @Override
  public int compareTo(Hash other) {
    return ORDER.compare(this, other);
  }

  @Override
  public String toString() {
    return toHex();
  }
}
