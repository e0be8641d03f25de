package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * A transaction's proposal.
 *
 * @param arguments in parameter order; null for an omitted one
 * @param rawArguments the same before UTF-8 decoding; empty for an omitted one
 * @param checkedHeight -1 without a reference, and under rules version 1
 */
public record Proposal(
    int organizationId,
    String identity,
    int contractId,
    int functionId,
    List<@Nullable String> arguments,
    List<ByteString> rawArguments,
    ByteString reference,
    long timestampMs,
    long expiryHeight,
    long checkedHeight) {
  private static final Pattern IDENTITY = Pattern.compile("[A-Za-z0-9._@-]{1,64}");
  private static final int MAX_ARGUMENT_COUNT = 64;
  private static final int MAX_CALL_COUNT = 256;
  private static final int ATOMIC_FUNCTION_ID = Integer.MAX_VALUE - 1;
  private static final int MAX_REFERENCE_BYTES = 128;
  private static final int PACKED_UUID = 129;
  private static final Pattern UUID_TEXT =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  /** An operation as a proposal of its own, and the index of its first argument in the whole. */
  public record Operation(Proposal proposal, int firstArgumentIndex) {}

  public static Proposal decode(byte[] encoded, int rulesVersion) {
    Decoder decoder = new Decoder(encoded);
    int organizationId = decoder.readInt();
    String identity = decoder.readText();
    int contractId = decoder.readByte();
    int functionId = decoder.readInt();
    boolean mayBeAtomic = contractId == 0 && functionId == ATOMIC_FUNCTION_ID && rulesVersion > 3;
    List<Optional<ByteString>> arguments =
        readArguments(
            decoder, mayBeAtomic ? 1 + MAX_CALL_COUNT * MAX_ARGUMENT_COUNT : MAX_ARGUMENT_COUNT);
    ByteString reference = readReference(decoder, rulesVersion);
    long timestampMs = decoder.readUvarint();
    long expiryHeight = decoder.readUvarint();
    long checkedHeight = -1;
    if (rulesVersion > 1 && !reference.isEmpty()) {
      checkedHeight = expiryHeight - decoder.readInt();
      require(checkedHeight >= 0, "checked_distance exceeds expiry_height");
    }
    decoder.requireEnd();
    require(organizationId >= 1, "organization_id is 0");
    require(IDENTITY.matcher(identity).matches(), "the identity's name is malformed");
    return new Proposal(
            organizationId,
            identity,
            contractId,
            functionId,
            List.of(),
            List.of(),
            reference,
            timestampMs,
            expiryHeight,
            checkedHeight)
        .withCall(contractId, functionId, arguments);
  }

  /**
   * Returns whether the arguments are a well-formed directory of operations, and their arguments.
   */
  public boolean isAtomic() {
    return listOperations().getFirst().proposal.contractId != contractId;
  }

  /** Returns the operations without their permits. */
  public List<Operation> listOperations() {
    if (contractId != 0 || functionId != ATOMIC_FUNCTION_ID || rawArguments.isEmpty()) {
      return List.of(new Operation(this, 0));
    }
    try {
      return readDirectory(new Decoder(rawArguments.getFirst().toByteArray()));
    } catch (BadDataException e) {
      return List.of(new Operation(this, 0));
    }
  }

  private List<Operation> readDirectory(Decoder directory) {
    int callCount = directory.readInt();
    require(callCount >= 1 && callCount <= MAX_CALL_COUNT, "the number of calls is out of range");
    List<Operation> operations = new ArrayList<>();
    int nextIndex = 1;
    for (int i = 0; i < callCount; i++) {
      int callContractId = directory.readByte();
      int callFunctionId = directory.readInt();
      int code = directory.readInt();
      int count = code / 2;
      require(
          callContractId > 0
              && count <= MAX_ARGUMENT_COUNT
              && nextIndex + count <= arguments.size()
              && (i > 0 || code % 2 == 0),
          "a call is malformed");
      if (code % 2 == 0) {
        List<Optional<ByteString>> own =
            IntStream.range(nextIndex, nextIndex + count)
                .mapToObj(
                    index ->
                        Optional.ofNullable(arguments.get(index)).map(_ -> rawArguments.get(index)))
                .toList();
        operations.add(new Operation(withCall(callContractId, callFunctionId, own), nextIndex));
      }
      nextIndex += count;
    }
    directory.requireEnd();
    require(nextIndex == arguments.size(), "an argument belongs to no call");
    return operations;
  }

  Proposal withCall(int newContractId, int newFunctionId, List<Optional<ByteString>> newArguments) {
    List<@Nullable String> texts = new ArrayList<>(newArguments.size());
    List<ByteString> raw = new ArrayList<>(newArguments.size());
    for (Optional<ByteString> argument : newArguments) {
      raw.add(argument.orElse(ByteString.EMPTY));
      texts.add(argument.isEmpty() ? null : argument.get().toStringUtf8());
    }
    return new Proposal(
        organizationId,
        identity,
        newContractId,
        newFunctionId,
        texts,
        raw,
        reference,
        timestampMs,
        expiryHeight,
        checkedHeight);
  }

  static List<Optional<ByteString>> readArguments(Decoder decoder, int maxCount) {
    int count = decoder.readInt();
    require(count <= maxCount, "a call has too many arguments");
    List<Optional<ByteString>> arguments = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      int lengthPlusOne = decoder.readInt();
      arguments.add(
          lengthPlusOne == 0
              ? Optional.empty()
              : Optional.of(ByteString.copyFrom(decoder.readRaw(lengthPlusOne - 1))));
    }
    return arguments;
  }

  public Optional<String> findArgument(FunctionDefinition function, String parameterName) {
    int index = function.getParameterNamesList().indexOf(parameterName);
    return Optional.ofNullable(
        index >= 0 && index < arguments.size() ? arguments.get(index) : null);
  }

  public boolean isReferenceCall() {
    return contractId == 0 && functionId == Integer.MAX_VALUE && !reference.isEmpty();
  }

  public ByteString computeRequestHash() {
    int argumentCount = arguments.size();
    while (argumentCount > 0 && arguments.get(argumentCount - 1) == null) {
      argumentCount--;
    }
    var digest = new Digest(Digest.REQUEST);
    digest.addRaw(new byte[] {(byte) contractId});
    digest.addUvarint(functionId);
    digest.addUvarint(argumentCount);
    for (int index = 0; index < argumentCount; index++) {
      digest.addUvarint(arguments.get(index) == null ? 0 : rawArguments.get(index).size() + 1L);
      digest.addRaw(rawArguments.get(index));
    }
    return digest.finish();
  }

  public boolean isReferenceAUuid() {
    return UUID_TEXT.matcher(reference.toStringUtf8()).matches();
  }

  private static ByteString readReference(Decoder decoder, int rulesVersion) {
    int length = decoder.readInt();
    if (rulesVersion > 1 && length == PACKED_UUID) {
      ByteBuffer packed = ByteBuffer.wrap(decoder.readRaw(16));
      return ByteString.copyFromUtf8(new UUID(packed.getLong(), packed.getLong()).toString());
    }
    require(length <= MAX_REFERENCE_BYTES, "the reference is too long");
    ByteString reference = ByteString.copyFrom(decoder.readRaw(length));
    require(
        rulesVersion == 1 || !UUID_TEXT.matcher(reference.toStringUtf8()).matches(),
        "a UUID is not packed");
    return reference;
  }
}
