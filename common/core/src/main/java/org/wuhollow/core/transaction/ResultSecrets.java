package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Keyring;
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

    private static Value decode(ByteReader reader, List<Optional<ByteString>> arguments) {
      int index = reader.readInt("argument_index + 1", 0, arguments.size()) - 1;
      Hash commitment =
          index == NO_ARGUMENT
              ? Hash.decode(reader)
              : SecretValue.decodeArgument(arguments.get(index).orElse(ByteString.EMPTY));
      return new Value(index, SecretValue.fromEnvelope(commitment, reader.readBytes()));
    }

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

  /** {@code result} must already hold its key table. */
  static ResultSecrets decode(ByteReader reader, ProposalFields proposal, ResultView result) {
    List<Optional<ByteString>> arguments = proposal.arguments();
    List<Value> values = reader.readList(input -> Value.decode(input, arguments));
    var secrets =
        new ResultSecrets(
            values,
            reader.readList(input -> Payment.decode(input, values, result)),
            reader.readBytes());
    if (secrets.isEmpty()) {
      throw new MalformedDataException("an empty section of secrets must be omitted");
    }
    if (!secrets.requestTag.isEmpty() && secrets.requestTag.size() != Keyring.REQUEST_TAG_BYTES) {
      throw new MalformedDataException(
          "request_tag has " + secrets.requestTag.size() + " bytes, not 0 or 8");
    }
    return secrets;
  }

  void encode(ByteWriter writer) {
    writer
        .writeList(values, Value::encode)
        .writeList(payments, Payment::encode)
        .writeBytes(requestTag);
  }
}
