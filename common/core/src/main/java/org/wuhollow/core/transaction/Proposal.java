package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.core.secret.SecretValue;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * A request to run a contract function, without its nonce and signature. The constructor throws
 * {@link MalformedDataException} on a field out of range.
 *
 * @param arguments UTF-8 values by parameter index; empty where the argument is omitted
 * @param reference the caller's idempotency key, or empty
 * @param checkedHeight the height up to which the creator's endorser must have found the reference
 *     unused; {@link #UNCHECKED} without a reference, and under rules version 1
 */
public record Proposal(
    int organizationId,
    String identity,
    int contractId,
    int functionId,
    List<Optional<ByteString>> arguments,
    ByteString reference,
    long timestampMs,
    long expiryHeight,
    long checkedHeight)
    implements ProposalFields {
  public static final long UNCHECKED = -1;
  public static final String ADMIN_IDENTITY = "admin";
  public static final int SALT_BYTES = 16;
  public static final int MAX_ARGUMENTS = 64;
  public static final int MAX_REFERENCE_BYTES = 128;
  public static final int MAX_IDENTITY_LENGTH = 64;

  /** Stands for the length of a reference that is a packed UUID. */
  static final int PACKED_REFERENCE = MAX_REFERENCE_BYTES + 1;

  static final String IDENTITY_RULE =
      "an identity name has 1 to 64 characters of A-Z a-z 0-9 . _ @ -";

  /** Creates a proposal without a checked height. */
  public Proposal(
      int organizationId,
      String identity,
      int contractId,
      int functionId,
      List<Optional<ByteString>> arguments,
      ByteString reference,
      long timestampMs,
      long expiryHeight) {
    this(
        organizationId,
        identity,
        contractId,
        functionId,
        arguments,
        reference,
        timestampMs,
        expiryHeight,
        UNCHECKED);
  }

  public Proposal {
    if (checkedHeight != UNCHECKED
        && (reference.isEmpty() || checkedHeight < 0 || checkedHeight > expiryHeight)) {
      throw new MalformedDataException(
          "checked_height "
              + checkedHeight
              + " needs a reference and an expiry_height at or above it");
    }
    if (organizationId < 1) {
      throw new MalformedDataException("organization_id is below 1: " + organizationId);
    }
    if (!isIdentityName(identity)) {
      throw new MalformedDataException(IDENTITY_RULE);
    }
    int maxArgumentCount = AtomicCalls.getMaxArgumentCount(contractId, functionId);
    if (arguments.size() > maxArgumentCount) {
      throw new MalformedDataException(
          arguments.size() + " arguments exceed the limit of " + maxArgumentCount);
    }
    if (reference.size() > MAX_REFERENCE_BYTES) {
      throw new MalformedDataException(
          "the reference has " + reference.size() + " bytes; the limit is " + MAX_REFERENCE_BYTES);
    }
  }

  /** As a transaction this cancels the reference, and as a query it asks for its holder. */
  public static Proposal createReferenceCall(
      int organizationId,
      String identity,
      ByteString reference,
      long timestampMs,
      long expiryHeight,
      long checkedHeight) {
    return new Proposal(
        organizationId,
        identity,
        StateKeys.IDENTITY_CONTRACT_ID,
        REFERENCE_FUNCTION_ID,
        List.of(),
        reference,
        timestampMs,
        expiryHeight,
        checkedHeight);
  }

  @Override
  public boolean hasReference() {
    return !reference.isEmpty();
  }

  public boolean isReferenceCall() {
    return ProposalFields.isReferenceCall(this);
  }

  public Proposal withArguments(List<Optional<ByteString>> newArguments) {
    return new Proposal(
        organizationId,
        identity,
        contractId,
        functionId,
        newArguments,
        reference,
        timestampMs,
        expiryHeight,
        checkedHeight);
  }

  /** Returns the indexes of the arguments that are commitments instead of text. */
  public List<Integer> listSecretArgumentIndexes() {
    List<Integer> indexes = new ArrayList<>();
    for (int i = 0; i < arguments.size(); i++) {
      if (SecretValue.isSecretArgument(arguments.get(i).orElse(ByteString.EMPTY))) {
        indexes.add(i);
      }
    }
    return indexes;
  }

  /** Returns a hash that all repeats of one request share, whichever identity sends them. */
  public Hash computeRequestHash() {
    int argumentCount = arguments.size();
    while (argumentCount > 0 && arguments.get(argumentCount - 1).isEmpty()) {
      argumentCount--;
    }
    ByteWriter writer =
        new ByteWriter()
            .writeByte(contractId)
            .writeUvarint(functionId)
            .writeList(arguments.subList(0, argumentCount), Proposal::encodeArgument);
    return new Hasher(HashDomain.REQUEST).update(writer).finish();
  }

  /**
   * Returns what the request tag of a confined identity covers. It can use a reference that its
   * member has used, and with an equal tag would learn that it has guessed the member's amount.
   */
  public Hash computeRequestHash(String customer) {
    return new Hasher(HashDomain.CUSTOMER_REQUEST)
        .update(computeRequestHash())
        .update(ByteString.copyFromUtf8(customer))
        .finish();
  }

  public static boolean isIdentityName(String name) {
    for (int i = 0; i < name.length(); i++) {
      if (!isIdentityCharacter(name.charAt(i))) {
        return false;
      }
    }
    return !name.isEmpty() && name.length() <= MAX_IDENTITY_LENGTH;
  }

  static boolean isIdentityCharacter(int c) {
    return (c >= 'a' && c <= 'z')
        || (c >= 'A' && c <= 'Z')
        || (c >= '0' && c <= '9')
        || c == '-'
        || c == '.'
        || c == '_'
        || c == '@';
  }

  public static Hash computeNonce(ByteString salt) {
    return Hash.compute(HashDomain.NONCE, salt);
  }

  public static Hash computeTransactionId(Hash networkId, Hash nonce, ByteString proposalBytes) {
    return new Hasher(HashDomain.TRANSACTION_ID)
        .update(networkId)
        .update(nonce)
        .update(proposalBytes)
        .finish();
  }

  /** Decodes a proposal of any rules version. */
  public static Proposal decode(ByteString bytes) {
    return ProposalView.parse(bytes).toProposal();
  }

  /** Decodes a proposal that is well formed under {@code rulesVersion}. */
  public static Proposal decode(ByteString bytes, int rulesVersion) {
    return ProposalView.parse(bytes, rulesVersion).toProposal();
  }

  /** Returns the contracts that the proposal names. It decodes a plain one only up to that ID. */
  public static List<Integer> decodeContractIds(ByteString bytes) {
    int contractId = decodeContractId(bytes);
    return contractId != AtomicCalls.CONTRACT_ID
        ? List.of(contractId)
        : ProposalView.parse(bytes).listCalls().stream()
            .map(FunctionCall::contractId)
            .distinct()
            .toList();
  }

  /** Decodes only as far as the contract ID. */
  public static int decodeContractId(ByteString bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readInt();
    reader.readBytes();
    return reader.readByte();
  }

  public ByteString encode() {
    ByteWriter writer =
        new ByteWriter()
            .writeUvarint(organizationId)
            .writeBytes(identity.getBytes(StandardCharsets.ISO_8859_1))
            .writeByte(contractId)
            .writeUvarint(functionId)
            .writeList(arguments, Proposal::encodeArgument);
    byte[] packed = checkedHeight == UNCHECKED ? null : ReferenceCodec.packUuid(reference);
    if (packed == null) {
      writer.writeBytes(reference);
    } else {
      writer.writeUvarint(PACKED_REFERENCE).writeRaw(packed);
    }
    writer.writeUvarint(timestampMs).writeUvarint(expiryHeight);
    if (checkedHeight != UNCHECKED) {
      writer.writeUvarint(expiryHeight - checkedHeight);
    }
    return writer.toByteString();
  }

  public ByteString createIdentityKey() {
    return StateKeys.createIdentityKey(organizationId, identity);
  }

  /** Meaningful only if {@code reference} is not empty. */
  public ByteString createReferenceKey() {
    return StateKeys.createReferenceKey(organizationId, reference);
  }

  /** Returns the present arguments by name, in parameter order. */
  public Map<String, String> getNamedArguments(FunctionDefinition function) {
    return new FunctionCall(contractId, functionId, 0, arguments, false)
        .getNamedArguments(function);
  }

  static void encodeArgument(Optional<ByteString> argument, ByteWriter writer) {
    argument.ifPresentOrElse(
        value -> writer.writeUvarint(value.size() + 1L).writeRaw(value),
        () -> writer.writeUvarint(0));
  }
}
