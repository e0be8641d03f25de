package org.wuhollow.audit.format;

import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.nio.ByteBuffer;
import java.util.ArrayList;
import java.util.List;
import java.util.Optional;
import java.util.UUID;
import java.util.regex.Pattern;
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
  private static final int MAX_REFERENCE_BYTES = 128;
  private static final int PACKED_UUID = 129;
  private static final Pattern UUID_TEXT =
      Pattern.compile("[0-9a-f]{8}(-[0-9a-f]{4}){3}-[0-9a-f]{12}");

  public static Proposal decode(byte[] encoded, int rulesVersion) {
    Decoder decoder = new Decoder(encoded);
    int organizationId = decoder.readInt();
    String identity = decoder.readText();
    int contractId = decoder.readByte();
    int functionId = decoder.readInt();
    int argumentCount = decoder.readInt();
    require(argumentCount <= MAX_ARGUMENT_COUNT, "a proposal has more than 64 arguments");
    List<@Nullable String> arguments = new ArrayList<>(argumentCount);
    List<ByteString> rawArguments = new ArrayList<>(argumentCount);
    for (int i = 0; i < argumentCount; i++) {
      int lengthPlusOne = decoder.readInt();
      rawArguments.add(ByteString.copyFrom(decoder.readRaw(Math.max(0, lengthPlusOne - 1))));
      arguments.add(lengthPlusOne == 0 ? null : rawArguments.getLast().toStringUtf8());
    }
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
        arguments,
        rawArguments,
        reference,
        timestampMs,
        expiryHeight,
        checkedHeight);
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
