package org.wuhollow.core.secret;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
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
 * Encrypts a plaintext under its value key. A body needs neither a nonce nor a tag: its key
 * encrypts one plaintext, and the commitment authenticates it.
 */
final class SecretBodies {
  private static final int PADDING_UNIT_BYTES = 64;
  private static final int AES_BYTES = 16;

  private SecretBodies() {}

  /** A byte string gets the size of one with at least {@code paddedLength} bytes. */
  static void encryptBody(
      SecretHeader header,
      ByteString encodedHeader,
      Opening opening,
      int paddedLength,
      ByteWriter writer) {
    Hash bodyKey = deriveBodyKey(opening.valueKey(), encodedHeader);
    if (header.isAmount()) {
      writer.writeLong(opening.getUnits(header.type()) ^ bodyKey.word0());
      return;
    }
    ByteString text = opening.text();
    int unitCount =
        Math.ceilDiv(Integer.BYTES + Math.max(text.size(), paddedLength), PADDING_UNIT_BYTES);
    ByteBuffer padded = ByteBuffer.allocate(unitCount * PADDING_UNIT_BYTES).putInt(text.size());
    text.copyTo(padded);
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
    ByteBuffer padded =
        ByteBuffer.wrap(applyKeystream(deriveBodyKey(valueKey, encodedHeader), body));
    int length = padded.getInt();
    if (length < 0 || length > padded.remaining()) {
      return Optional.empty();
    }
    ByteString text = ByteString.copyFrom(padded, length);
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
