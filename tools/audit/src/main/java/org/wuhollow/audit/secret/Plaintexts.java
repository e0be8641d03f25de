package org.wuhollow.audit.secret;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import java.nio.ByteBuffer;
import java.security.GeneralSecurityException;
import java.util.Optional;
import java.util.regex.Pattern;
import javax.crypto.Cipher;
import javax.crypto.spec.IvParameterSpec;
import javax.crypto.spec.SecretKeySpec;
import org.wuhollow.audit.format.Digest;
import org.wuhollow.audit.format.SecretValue;

/** Decrypts the body of a secret, and verifies it against the commitment. */
public final class Plaintexts {
  private static final Pattern PLAIN_DECIMAL = Pattern.compile("[0-9]+(\\.[0-9]+)?");
  private static final int MAX_DECIMAL_BYTES = 64;
  private static final int AES_BLOCK_BYTES = 16;
  private static final int TAG_BYTES = 16;

  private Plaintexts() {}

  /** Removes the redundant zeros of a plain decimal, and returns any other text unchanged. */
  public static ByteString canonicalizeText(ByteString text) {
    return text.size() <= MAX_DECIMAL_BYTES && PLAIN_DECIMAL.matcher(text.toStringUtf8()).matches()
        ? formatDecimal(new BigDecimal(text.toStringUtf8()))
        : text;
  }

  /**
   * Returns a byte string, or an amount's canonical text; nothing unless it opens the commitment.
   */
  static Optional<ByteString> decryptBody(SecretValue value, ByteString valueKey) {
    ByteString bodyKey = Digest.compute(Digest.SECRET_BODY, valueKey, value.header());
    return (value.isAmount() ? decryptAmount(value, bodyKey) : decryptByteString(value, bodyKey))
        .filter(
            text ->
                Digest.compute(
                        Digest.COMMITMENT,
                        valueKey,
                        value.isAmount() ? text : canonicalizeText(text))
                    .equals(value.commitment()));
  }

  private static Optional<ByteString> decryptAmount(SecretValue value, ByteString bodyKey) {
    long units =
        value.body().asReadOnlyByteBuffer().getLong() ^ bodyKey.asReadOnlyByteBuffer().getLong();
    return units < 0
        ? Optional.empty()
        : Optional.of(formatDecimal(BigDecimal.valueOf(units, value.type())));
  }

  private static Optional<ByteString> decryptByteString(SecretValue value, ByteString bodyKey) {
    ByteBuffer padded;
    try {
      Cipher cipher = Cipher.getInstance("AES/CTR/NoPadding");
      cipher.init(
          Cipher.DECRYPT_MODE,
          new SecretKeySpec(bodyKey.substring(0, AES_BLOCK_BYTES).toByteArray(), "AES"),
          new IvParameterSpec(new byte[AES_BLOCK_BYTES]));
      padded = ByteBuffer.wrap(cipher.doFinal(value.body().toByteArray()));
    } catch (GeneralSecurityException e) {
      throw new IllegalStateException("the JDK lacks AES-CTR", e);
    }
    int code = padded.getInt();
    int length = code & Integer.MAX_VALUE;
    boolean hasTag = code < 0;
    if (length > padded.remaining() - (hasTag ? TAG_BYTES : 0)) {
      return Optional.empty();
    }
    ByteString text = ByteString.copyFrom(padded, length);
    if (hasTag
        && !Digest.compute(Digest.SECRET_TEXT_TAG, bodyKey, text)
            .startsWith(ByteString.copyFrom(padded, TAG_BYTES))) {
      return Optional.empty();
    }
    return padded.equals(ByteBuffer.allocate(padded.remaining()))
        ? Optional.of(text)
        : Optional.empty();
  }

  private static ByteString formatDecimal(BigDecimal number) {
    return ByteString.copyFromUtf8(number.stripTrailingZeros().toPlainString());
  }
}
