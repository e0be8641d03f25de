package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import com.google.protobuf.UnsafeByteOperations;
import java.nio.charset.StandardCharsets;
import java.util.List;
import java.util.Optional;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.protocol.ValidityFlag;

/**
 * A well-formed proposal as offsets into {@code bytes}, which it keeps reachable. This is the only
 * decoder of a {@link Proposal}, and it copies nothing.
 *
 * @param isReferencePacked whether the reference is the 16 bytes of a UUID
 */
@SuppressWarnings("ArrayRecordComponent")
public record ProposalView(
    byte[] bytes,
    int organizationId,
    int identityOffset,
    int identityLength,
    int contractId,
    int functionId,
    int argumentsOffset,
    int referenceOffset,
    int referenceLength,
    boolean isReferencePacked,
    long timestampMs,
    long expiryHeight,
    long checkedHeight)
    implements ProposalFields {

  /** Parses a proposal of any rules version. Throws {@link MalformedDataException}. */
  public static ProposalView parse(ByteString encoded) {
    return parse(new ByteReader(encoded));
  }

  /** Consumes all of {@code reader}. */
  public static ProposalView parse(ByteReader reader) {
    int organizationId = reader.readInt("organization_id", 1, Integer.MAX_VALUE);
    int identityLength = reader.readInt();
    int identityOffset = reader.skipRaw(identityLength);
    int contractId = reader.readByte();
    int functionId = reader.readInt();
    int argumentsOffset = reader.getArrayOffset();
    int maxArgumentCount = AtomicCalls.getMaxArgumentCount(contractId, functionId);
    for (int i = reader.readInt("argument count", 0, maxArgumentCount); i > 0; i--) {
      skipArgument(reader);
    }
    int referenceCode = reader.readInt("reference length", 0, Proposal.PACKED_REFERENCE);
    boolean isPacked = referenceCode == Proposal.PACKED_REFERENCE;
    int referenceLength = isPacked ? ReferenceCodec.PACKED_BYTES : referenceCode;
    int referenceOffset = reader.skipRaw(referenceLength);
    long timestampMs = reader.readUvarint();
    long expiryHeight = reader.readUvarint();
    long checkedHeight = Proposal.UNCHECKED;
    if (referenceLength > 0 && reader.getRemaining() > 0) {
      int maxDistance = Math.clamp(expiryHeight, 0, Integer.MAX_VALUE);
      checkedHeight = expiryHeight - reader.readInt("checked_distance", 0, maxDistance);
    }
    reader.requireEnd();
    var view =
        new ProposalView(
            reader.getArray(),
            organizationId,
            identityOffset,
            identityLength,
            contractId,
            functionId,
            argumentsOffset,
            referenceOffset,
            referenceLength,
            isPacked,
            timestampMs,
            expiryHeight,
            checkedHeight);
    view.checkIdentity();
    view.checkPacking();
    return view;
  }

  /** Parses a proposal that is well formed under {@code rulesVersion}. */
  public static ProposalView parse(ByteString encoded, int rulesVersion) {
    return parse(new ByteReader(encoded), rulesVersion);
  }

  /** Parses all of {@code reader} as a proposal that is well formed under {@code rulesVersion}. */
  public static ProposalView parse(ByteReader reader, int rulesVersion) {
    ProposalView view = parse(reader);
    if (view.hasReference() && view.hasCheckedHeight() == (rulesVersion == 1)) {
      throw new MalformedDataException(
          "the reference is not encoded for rules version " + rulesVersion);
    }
    if (AtomicCalls.isReservedFunction(view.contractId, view.functionId)
        && !RulesFeature.COMPOSITION.isActiveUnder(rulesVersion)
        && view.arguments().size() > Proposal.MAX_ARGUMENTS) {
      throw new MalformedDataException(
          "rules version " + rulesVersion + " has no atomic proposals");
    }
    return view;
  }

  @Override
  public boolean hasReference() {
    return referenceLength > 0;
  }

  /** Returns whether there is a reference of rules version 2. */
  public boolean hasCheckedHeight() {
    return checkedHeight != Proposal.UNCHECKED;
  }

  /** Returns whether there is a reference, and {@code flag} makes this transaction its holder. */
  public boolean takesReference(ValidityFlag flag) {
    return hasReference() && ValidityFlags.takesReference(flag, hasCheckedHeight() ? 2 : 1);
  }

  @Override
  public List<Optional<ByteString>> arguments() {
    return new ByteReader(bytes, argumentsOffset, referenceOffset)
        .readList(ProposalView::readArgument);
  }

  @Override
  public List<Optional<ByteString>> viewArguments() {
    return new EncodedArguments(new ByteReader(bytes, argumentsOffset, referenceOffset));
  }

  public ByteString decodeReference() {
    return isReferencePacked
        ? ReferenceCodec.unpackUuid(getEncodedReference())
        : getEncodedReference();
  }

  /** Returns {@link Proposal#computeRequestHash} without decoding the arguments. */
  public Hash computeRequestHash() {
    var reader = new ByteReader(bytes, argumentsOffset, referenceOffset);
    int argumentCount = reader.readInt();
    int startOffset = reader.getArrayOffset();
    int endOffset = startOffset;
    int hashedCount = 0;
    for (int count = 1; count <= argumentCount; count++) {
      int lengthPlusOne = reader.readInt();
      if (lengthPlusOne > 0) {
        reader.skipRaw(lengthPlusOne - 1);
        endOffset = reader.getArrayOffset();
        hashedCount = count;
      }
    }
    int contractOffset = identityOffset + identityLength;
    return new Hasher(HashDomain.REQUEST)
        .update(bytes, contractOffset, argumentsOffset - contractOffset)
        .update(new ByteWriter(Short.BYTES).writeUvarint(hashedCount).toByteArray())
        .update(bytes, startOffset, endOffset - startOffset)
        .finish();
  }

  public Proposal toProposal() {
    return new Proposal(
        organizationId,
        new String(bytes, identityOffset, identityLength, StandardCharsets.ISO_8859_1),
        contractId,
        functionId,
        arguments(),
        decodeReference(),
        timestampMs,
        expiryHeight,
        checkedHeight);
  }

  private ByteString getEncodedReference() {
    return UnsafeByteOperations.unsafeWrap(bytes, referenceOffset, referenceLength);
  }

  private void checkIdentity() {
    boolean isValid = identityLength > 0 && identityLength <= Proposal.MAX_IDENTITY_LENGTH;
    for (int i = 0; i < identityLength && isValid; i++) {
      isValid = Proposal.isIdentityCharacter(bytes[identityOffset + i]);
    }
    if (!isValid) {
      throw new MalformedDataException(Proposal.IDENTITY_RULE);
    }
  }

  private void checkPacking() {
    if (isReferencePacked
        ? !hasCheckedHeight()
        : hasCheckedHeight() && ReferenceCodec.packUuid(getEncodedReference()) != null) {
      throw new MalformedDataException("a UUID is packed exactly if a checked_distance follows");
    }
  }

  static void skipArgument(ByteReader reader) {
    reader.skipRaw(Math.max(0, reader.readInt() - 1));
  }

  static Optional<ByteString> readArgument(ByteReader reader) {
    int lengthPlusOne = reader.readInt();
    return lengthPlusOne == 0 ? Optional.empty() : Optional.of(reader.readRaw(lengthPlusOne - 1));
  }
}
