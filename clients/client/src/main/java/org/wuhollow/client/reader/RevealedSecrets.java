package org.wuhollow.client.reader;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.OptionalLong;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.secret.SecretValue;

/**
 * The encrypted values that a peer has revealed to its organization. Each method returns nothing
 * for any other value. Immutable.
 */
public final class RevealedSecrets {
  public static final RevealedSecrets NONE = new RevealedSecrets(Map.of());

  private final Map<ByteString, ByteString> valueKeysBySecret;

  RevealedSecrets(Map<ByteString, ByteString> valueKeysBySecret) {
    this.valueKeysBySecret = valueKeysBySecret;
  }

  /** Returns a byte string as text, or an amount as a decimal number without redundant zeros. */
  public Optional<String> findText(ByteString secret) {
    return Optional.ofNullable(valueKeysBySecret.get(secret))
        .flatMap(valueKey -> SecretValue.decode(secret).open(valueKey))
        .map(opening -> opening.text().toStringUtf8());
  }

  /** Returns an amount in its smallest unit, such as cents. */
  public OptionalLong findUnits(ByteString secret) {
    ByteString valueKey = valueKeysBySecret.get(secret);
    if (valueKey == null) {
      return OptionalLong.empty();
    }
    SecretValue value = SecretValue.decode(secret);
    return value
        .open(valueKey)
        .filter(opening -> value.header().isAmount())
        .map(opening -> OptionalLong.of(opening.getUnits(value.header().type())))
        .orElse(OptionalLong.empty());
  }

  /** Returns the value keys by their encoded secrets. */
  Map<ByteString, ByteString> getValueKeys() {
    return valueKeysBySecret;
  }

  /** A transaction that its consumer keeps must not retain the secrets of its whole block. */
  RevealedSecrets selectSecrets(List<ByteString> secrets) {
    Map<ByteString, ByteString> selected =
        new TreeMap<>(ByteString.unsignedLexicographicalComparator());
    for (ByteString secret : secrets) {
      ByteString valueKey = valueKeysBySecret.get(secret);
      if (valueKey != null) {
        selected.put(secret, valueKey);
      }
    }
    return selected.isEmpty() ? NONE : new RevealedSecrets(selected);
  }

  @Override
  public boolean equals(@Nullable Object other) {
    return other instanceof RevealedSecrets secrets
        && valueKeysBySecret.equals(secrets.valueKeysBySecret);
  }

  @Override
  public int hashCode() {
    return valueKeysBySecret.hashCode();
  }

  @Override
  public String toString() {
    return valueKeysBySecret.size() + " revealed secrets";
  }
}
