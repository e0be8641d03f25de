package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.Arrays;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.SecretValue;

/**
 * A well-formed section of secrets, with its values as offsets into the result's array. Validation
 * needs only the payments, so a value becomes an object only on request. This is the only decoder
 * of {@link ResultSecrets}. Its {@link ResultView} reuses it.
 */
final class SecretsView {
  private static final int ARGUMENT_INDEX = 0;
  private static final int COMMITMENT_OFFSET = 1;
  private static final int ENVELOPE_OFFSET = 2;
  private static final int ENVELOPE_END = 3;
  private static final int FIELDS_PER_VALUE = 4;

  private byte[] bytes = new byte[0];
  private List<Optional<ByteString>> arguments = List.of();
  private int[] valueFields = new int[2 * FIELDS_PER_VALUE];
  private int valueCount;
  private List<Payment> payments = List.of();
  private ByteString requestTag = ByteString.EMPTY;

  /** Replaces this view's section. {@code result} must already hold its key table. */
  void readSection(ByteReader reader, List<Optional<ByteString>> arguments, ResultView result) {
    bytes = reader.getArray();
    this.arguments = arguments;
    valueCount = reader.readCount();
    for (int i = 0; i < valueCount; i++) {
      readValue(reader, i);
    }
    payments = reader.readList(input -> Payment.decode(input, this, result));
    requestTag = reader.readBytes();
    if (valueCount == 0 && payments.isEmpty() && requestTag.isEmpty()) {
      throw new MalformedDataException("an empty section of secrets must be omitted");
    }
    if (!requestTag.isEmpty() && requestTag.size() != Keyring.REQUEST_TAG_BYTES) {
      throw new MalformedDataException(
          "request_tag has " + requestTag.size() + " bytes, not 0 or 8");
    }
  }

  int getValueCount() {
    return valueCount;
  }

  boolean isAmount(int valueIndex) {
    return SecretValue.isAmountEnvelope(createEnvelopeReader(valueIndex));
  }

  List<Payment> getPayments() {
    return payments;
  }

  ByteString getRequestTag() {
    return requestTag;
  }

  SecretValue decodeValue(int valueIndex) {
    int argumentIndex = getField(valueIndex, ARGUMENT_INDEX);
    Hash commitment =
        argumentIndex == ResultSecrets.Value.NO_ARGUMENT
            ? Hash.decode(
                new ByteReader(bytes, getField(valueIndex, COMMITMENT_OFFSET), bytes.length))
            : SecretValue.decodeArgument(arguments.get(argumentIndex).orElseThrow());
    ByteReader envelope = createEnvelopeReader(valueIndex);
    return SecretValue.fromEnvelope(commitment, envelope.readRaw(envelope.getRemaining()));
  }

  ResultSecrets toSecrets() {
    List<ResultSecrets.Value> values = new ArrayList<>(valueCount);
    for (int i = 0; i < valueCount; i++) {
      values.add(new ResultSecrets.Value(getField(i, ARGUMENT_INDEX), decodeValue(i)));
    }
    return new ResultSecrets(values, payments, requestTag);
  }

  private void readValue(ByteReader reader, int valueIndex) {
    int first = FIELDS_PER_VALUE * valueIndex;
    if (first == valueFields.length) {
      valueFields = Arrays.copyOf(valueFields, 2 * first);
    }
    int argumentIndex = reader.readInt("argument_index + 1", 0, arguments.size()) - 1;
    valueFields[first + ARGUMENT_INDEX] = argumentIndex;
    if (argumentIndex == ResultSecrets.Value.NO_ARGUMENT) {
      valueFields[first + COMMITMENT_OFFSET] = reader.skipRaw(Hash.BYTES);
    } else if (!SecretValue.isSecretArgument(
        arguments.get(argumentIndex).orElse(ByteString.EMPTY))) {
      throw new MalformedDataException(
          "argument " + argumentIndex + " must be the byte 0xff and a commitment of 32 bytes");
    }
    valueFields[first + ENVELOPE_OFFSET] = reader.skipRaw(reader.readInt());
    valueFields[first + ENVELOPE_END] = reader.getArrayOffset();
    SecretValue.checkEnvelope(createEnvelopeReader(valueIndex));
  }

  private ByteReader createEnvelopeReader(int valueIndex) {
    return new ByteReader(
        bytes, getField(valueIndex, ENVELOPE_OFFSET), getField(valueIndex, ENVELOPE_END));
  }

  private int getField(int valueIndex, int field) {
    return valueFields[FIELDS_PER_VALUE * valueIndex + field];
  }
}
