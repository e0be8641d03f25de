package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.HashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.secret.SecretValue;

/**
 * The confidential part of a result, from rules version 4.
 *
 * @param values every secret argument, and the other secret amounts of the payments
 * @param requestTag stands for the request hash if the proposal has a reference and a secret
 *     argument; otherwise empty
 */
public record ResultSecrets(List<Value> values, List<Payment> payments, ByteString requestTag) {
  public static final int MIN_RULES_VERSION = 4;
  public static final ResultSecrets NONE =
      new ResultSecrets(List.of(), List.of(), ByteString.EMPTY);

  /**
   * A secret value of a result.
   *
   * @param argumentIndex the argument that holds the value's commitment, or {@link #NO_ARGUMENT}
   */
  public record Value(int argumentIndex, SecretValue secret) {
    public static final int NO_ARGUMENT = -1;

    private void encode(ByteWriter writer) {
      writer.writeUvarint(argumentIndex + 1L);
      if (argumentIndex == NO_ARGUMENT) {
        secret.commitment().encode(writer);
      }
      writer.writeBytes(secret.envelope());
    }
  }

  public boolean isEmpty() {
    return values.isEmpty() && payments.isEmpty() && requestTag.isEmpty();
  }

  /** Returns the encrypted value of a secret argument. */
  public Optional<SecretValue> findArgument(int argumentIndex) {
    return values.stream()
        .filter(value -> value.argumentIndex() == argumentIndex)
        .map(Value::secret)
        .findFirst();
  }

  /** Returns a new map of what {@link #findArgument} finds, for a caller with many look-ups. */
  public Map<Integer, SecretValue> indexArguments() {
    Map<Integer, SecretValue> secretsByIndex = new HashMap<>();
    values.forEach(value -> secretsByIndex.putIfAbsent(value.argumentIndex(), value.secret()));
    return secretsByIndex;
  }

  void encode(ByteWriter writer) {
    writer
        .writeList(values, Value::encode)
        .writeList(payments, Payment::encode)
        .writeBytes(requestTag);
  }
}
