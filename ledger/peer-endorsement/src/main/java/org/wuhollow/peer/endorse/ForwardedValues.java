package org.wuhollow.peer.endorse;

import com.google.protobuf.ByteString;
import java.util.List;
import java.util.function.Function;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.secret.Keyring;
import org.wuhollow.core.secret.SecretHeader;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.core.transaction.Proposal;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.protocol.Failure;

/** The encryptions of another member's proposal, which its client has forwarded from its peer. */
final class ForwardedValues implements EncryptionSource {
  private final Keyring keyring;
  private final NetworkConfiguration configuration;
  private final Proposal proposal;
  private final boolean isRejection;
  private final int passedCallCount;
  private final ByteString requestTag;

  /** The envelope of each argument, and the whole encoding of any other value. */
  private final List<ByteString> values;

  /** Throws {@link RequestFailure} if {@code encoded} is malformed. */
  ForwardedValues(
      Keyring keyring, NetworkConfiguration configuration, Proposal proposal, ByteString encoded) {
    this.keyring = keyring;
    this.configuration = configuration;
    this.proposal = proposal;
    try {
      var reader = new ByteReader(encoded);
      isRejection = !encoded.isEmpty() && reader.readByte() == 1;
      requestTag = encoded.isEmpty() ? ByteString.EMPTY : reader.readBytes();
      values =
          encoded.isEmpty()
              ? List.of()
              : reader.readList(
                  "value count", TransactionCipher.MAX_VALUE_COUNT, ByteReader::readBytes);
      passedCallCount = reader.getRemaining() == 0 ? 0 : reader.readInt();
    } catch (MalformedDataException e) {
      throw refuseMalformed(e);
    }
  }

  /** {@code passedCallCount} is 0 unless {@code isRejection}. */
  static ByteString encode(
      boolean isRejection,
      int passedCallCount,
      ByteString requestTag,
      List<ResultSecrets.Value> values) {
    if (values.isEmpty()) {
      return ByteString.EMPTY;
    }
    ByteWriter writer =
        new ByteWriter()
            .writeByte(isRejection ? 1 : 0)
            .writeBytes(requestTag)
            .writeList(
                values,
                (value, output) ->
                    output.writeBytes(
                        value.argumentIndex() == ResultSecrets.Value.NO_ARGUMENT
                            ? value.secret().encode()
                            : value.secret().envelope()));
    return (passedCallCount == 0 ? writer : writer.writeUvarint(passedCallCount)).toByteString();
  }

  /** Returns how many calls the creator's peer completed before its rejection. */
  int getPassedCallCount() {
    return passedCallCount;
  }

  /** Returns whether these are the values of a rejection's record, which only its creator reads. */
  boolean isRejection() {
    return isRejection;
  }

  @Override
  public SealedValue sealArgument(int valueIndex, SecretHeader header, int argumentIndex) {
    ByteString argument = proposal.arguments().get(argumentIndex).orElse(ByteString.EMPTY);
    return adoptValue(
        valueIndex,
        header,
        envelope -> SecretValue.fromEnvelope(SecretValue.decodeArgument(argument), envelope));
  }

  @Override
  public SealedValue sealText(
      int valueIndex, SecretHeader header, ByteString text, int paddedLength) {
    return adoptValue(valueIndex, header, SecretValue::decode);
  }

  @Override
  public ByteString getRequestTag() {
    if (requestTag.size() != Keyring.REQUEST_TAG_BYTES) {
      throw new RequestFailure(Failure.Code.INVALID_REQUEST, "the secrets lack the request tag");
    }
    return requestTag;
  }

  private SealedValue adoptValue(
      int valueIndex, SecretHeader expectedHeader, Function<ByteString, SecretValue> decoder) {
    try {
      SecretValue value = valueIndex < values.size() ? decoder.apply(values.get(valueIndex)) : null;
      if (value == null || !value.header().equals(expectedHeader)) {
        throw new RequestFailure(
            Failure.Code.RESULT_MISMATCH,
            configuration.getOrganizationName(keyring.getOrganizationId())
                + " expects other readers or keys for secret value "
                + valueIndex);
      }
      // The evaluator checks the amounts.
      if (!expectedHeader.isAmount()
          && expectedHeader.hasReader(keyring.getOrganizationId())
          && keyring.openValue(configuration, value).isEmpty()) {
        throw new MalformedDataException("value " + valueIndex + " does not match its commitment");
      }
      return SealedValue.ofEncrypted(value, keyring, configuration);
    } catch (MalformedDataException e) {
      throw refuseMalformed(e);
    }
  }

  private static RequestFailure refuseMalformed(MalformedDataException cause) {
    return new RequestFailure(
        Failure.Code.INVALID_REQUEST, "the secrets are malformed: " + cause.getMessage());
  }
}
