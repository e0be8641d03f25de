package org.wuhollow.core.secret;

import com.google.protobuf.ByteString;
import java.math.BigDecimal;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.protocol.ArgumentOpening;

/**
 * A plaintext and its value key, which together prove what a commitment stands for.
 *
 * @param text a byte string, or an amount as decimal text
 */
public record Opening(ByteString valueKey, ByteString text) {
  public static final int VALUE_KEY_BYTES = 16;

  public Opening {
    if (valueKey.size() != VALUE_KEY_BYTES) {
      throw new MalformedDataException("a value key has 16 bytes, not " + valueKey.size());
    }
  }

  public static Opening ofAmount(ByteString valueKey, long units, int scale) {
    return new Opening(valueKey, DecimalText.formatUnits(units, scale));
  }

  /** Throws {@link MalformedDataException}. */
  public static Opening fromMessage(ArgumentOpening message) {
    return new Opening(message.getValueKey(), message.getText());
  }

  public ArgumentOpening toMessage() {
    return ArgumentOpening.newBuilder().setValueKey(valueKey).setText(text).build();
  }

  public Hash computeCommitment() {
    return new Hasher(HashDomain.COMMITMENT)
        .update(valueKey)
        .update(DecimalText.canonicalizeText(text))
        .finish();
  }

  /** Returns what a proposal holds instead of the text. */
  public ByteString encodeArgument() {
    return SecretValue.encodeArgument(computeCommitment());
  }

  /** Returns the amount times 10^{@code scale}. The text must be that of such an amount. */
  public long getUnits(int scale) {
    return new BigDecimal(text.toStringUtf8()).movePointRight(scale).longValueExact();
  }

  @Override
  public String toString() {
    return "Opening[commitment=" + computeCommitment() + "]";
  }
}
