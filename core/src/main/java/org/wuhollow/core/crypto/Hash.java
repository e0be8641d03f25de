package org.wuhollow.core.crypto;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.ByteBuffer;
import java.util.HexFormat;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.Hex;
import org.wuhollow.core.codec.MalformedDataException;

/** A SHA-256 value as four big-endian words. */
public record Hash(long word0, long word1, long word2, long word3) {
  public static final int BYTES = 32;

  public static Hash compute(HashDomain domain, ByteString input) {
    return new Hasher(domain).update(input).finish();
  }

  public static Hash fromBytes(byte[] bytes) {
    if (bytes.length != BYTES) {
      throw new MalformedDataException("a hash has 32 bytes, not " + bytes.length);
    }
    ByteBuffer buffer = ByteBuffer.wrap(bytes);
    return new Hash(buffer.getLong(), buffer.getLong(), buffer.getLong(), buffer.getLong());
  }

  public static Hash fromBytes(ByteString bytes) {
    return fromBytes(bytes.toByteArray());
  }

  public static Hash fromHex(String hex) {
    return fromBytes(Hex.parse("hash", hex));
  }

  public static Hash decode(ByteReader reader) {
    return fromBytes(reader.readRaw(BYTES));
  }

  public void encode(ByteWriter writer) {
    writer.writeRaw(toByteArray());
  }

  public byte[] toByteArray() {
    return ByteBuffer.allocate(BYTES)
        .putLong(word0)
        .putLong(word1)
        .putLong(word2)
        .putLong(word3)
        .array();
  }

  public ByteString toByteString() {
    return UnsafeByteOperations.unsafeWrap(toByteArray());
  }

  public String toHex() {
    return HexFormat.of().formatHex(toByteArray());
  }

  @Override
  public String toString() {
    return toHex();
  }
}
