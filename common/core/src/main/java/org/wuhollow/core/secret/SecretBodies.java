package org.wuhollow.core.secret;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.security.MessageDigest;
import java.util.Arrays;
import java.util.Optional;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;

/**
 * Encrypts a plaintext under its value key. A body needs no nonce, since its key encrypts one
 * plaintext. The commitment authenticates an amount. It is the same for the texts 4711 and 4711.0,
 * so a text also has a tag.
 */
final class SecretBodies {
  private static final int PADDING_UNIT_BYTES = 64;
  private static final int AES_BYTES = 16;
  private static final int TAG_BYTES = 16;

  /** Set in the length of a text that a tag follows. */
  private static final int TAG_BIT = Integer.MIN_VALUE;

  private SecretBodies() {}

  /** A byte string gets the size of one with at least {@code paddedLength} bytes. */
  static void encryptBody(
      SecretHeader header,
      ByteString encodedHeader,
      Opening opening,
      int paddedLength,
      boolean hasTag,
      ByteWriter writer) {
    Hash bodyKey = deriveBodyKey(opening.valueKey(), encodedHeader);
    if (header.isAmount()) {
      writer.writeLong(opening.getUnits(header.type()) ^ bodyKey.word0());
      return;
    }
    ByteString text = opening.text();
    int minBytes = Integer.BYTES + Math.max(text.size(), paddedLength) + (hasTag ? TAG_BYTES : 0);
    ByteBuffer padded =
        ByteBuffer.allocate(Math.ceilDiv(minBytes, PADDING_UNIT_BYTES) * PADDING_UNIT_BYTES)
            .putInt(text.size() | (hasTag ? TAG_BIT : 0));
    text.copyTo(padded);
    if (hasTag) {
      padded.put(computeTag(bodyKey, text));
    }
    writer.writeBytes(applyKeystream(bodyKey, padded.array()));
  }

  /** Returns a plaintext that only the commitment can confirm, or nothing if none is possible. */
  static Optional<ByteString> decryptBody(
      SecretHeader header, ByteString encodedHeader, ByteString valueKey, ByteReader reader) {
    if (header.isAmount()) {
      long units = decryptUnits(encodedHeader, valueKey, reader);
      return units < 0
          ? Optional.empty()
          : Optional.of(DecimalText.formatUnits(units, header.type()));
    }
    byte[] body = reader.readBytes().toByteArray();
    Hash bodyKey = deriveBodyKey(valueKey, encodedHeader);
    ByteBuffer padded = ByteBuffer.wrap(applyKeystream(bodyKey, body));
    int code = padded.getInt();
    int length = code & ~TAG_BIT;
    byte[] tag = new byte[code == length ? 0 : TAG_BYTES];
    if (length > padded.remaining() - tag.length) {
      return Optional.empty();
    }
    ByteString text = ByteString.copyFrom(padded, length);
    padded.get(tag);
    if (tag.length > 0 && !MessageDigest.isEqual(tag, computeTag(bodyKey, text))) {
      return Optional.empty();
    }
    // Unchecked padding would let a member that alters a copy of the value find the text's length.
    return padded.equals(ByteBuffer.allocate(padded.remaining()))
        ? Optional.of(text)
        : Optional.empty();
  }

  /** Only the commitment can confirm the result. A negative one is no amount. */
  static long decryptUnits(ByteString encodedHeader, ByteString valueKey, ByteReader reader) {
    long body = ByteBuffer.wrap(reader.getArray()).getLong(reader.skipRaw(Long.BYTES));
    return body ^ deriveBodyKey(valueKey, encodedHeader).word0();
  }

  /** Leaves {@code reader} at the body. Throws {@link MalformedDataException}. */
  static int readBodyLength(boolean isAmount, ByteReader reader) {
    if (isAmount) {
      return Long.BYTES;
    }
    int length = reader.readInt();
    if (length == 0 || length % PADDING_UNIT_BYTES != 0) {
      throw new MalformedDataException(
          "the body of a secret byte string has "
              + length
              + " bytes, but must have a positive multiple of "
              + PADDING_UNIT_BYTES);
    }
    return length;
  }

  private static byte[] computeTag(Hash bodyKey, ByteString text) {
    Hash hash = new Hasher(HashDomain.SECRET_TEXT_TAG).update(bodyKey).update(text).finish();
    return Arrays.copyOf(hash.toByteArray(), TAG_BYTES);
  }

  private static Hash deriveBodyKey(ByteString valueKey, ByteString encodedHeader) {
    return new Hasher(HashDomain.SECRET_BODY).update(valueKey).update(encodedHeader).finish();
  }

  private static byte[] applyKeystream(Hash bodyKey, byte[] input) {
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.ENCRYPT_MODE,
          new SecretKeySpec(bodyKey.toByteArray(), 0, AES_BYTES, "AES"),
          new IvParameterSpec(new byte[AES_BYTES]));
      return cipher.doFinal(input);
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK has no AES-CTR", e);
    }
  }
}
