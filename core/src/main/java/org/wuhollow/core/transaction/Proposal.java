package org.wuhollow.core.transaction;

import com.google.protobuf.ByteString;
import java.nio.charset.StandardCharsets;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import org.wuhollow.core.codec.ByteReader;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.crypto.HashDomain;
import org.wuhollow.core.crypto.Hasher;
import org.wuhollow.protocol.FunctionDefinition;

/**
 * A request to run a contract function, without its nonce and signature. The constructor throws
 * {@link MalformedDataException} on a field out of range.
 *
 * @param arguments UTF-8 values by parameter index; empty where the argument is omitted
 * @param reference the caller's idempotency key, or empty
 */
public record Proposal(
    int organizationId,
    String identity,
    int contractId,
    int functionId,
    List<Optional<ByteString>> arguments,
    ByteString reference,
    long timestampMs,
    long expiryHeight) {
  public static final String ADMIN_IDENTITY = "admin";
  public static final int SALT_BYTES = 16;
  public static final int MAX_ARGUMENTS = 64;
  public static final int MAX_REFERENCE_BYTES = 128;
  public static final int MAX_IDENTITY_LENGTH = 64;

  public Proposal {
    if (organizationId < 1) {
      throw new MalformedDataException("organization_id is below 1: " + organizationId);
    }
    if (!isIdentityName(identity)) {
      throw new MalformedDataException(
          "an identity name has 1 to 64 characters of A-Z a-z 0-9 . _ @ -");
    }
    if (arguments.size() > MAX_ARGUMENTS) {
      throw new MalformedDataException(
          arguments.size() + " arguments exceed the limit of " + MAX_ARGUMENTS);
    }
    if (reference.size() > MAX_REFERENCE_BYTES) {
      throw new MalformedDataException(
          "the reference has " + reference.size() + " bytes; the limit is " + MAX_REFERENCE_BYTES);
    }
  }

  public static boolean isIdentityName(String name) {
    for (int i = 0; i < name.length(); i++) {
      char c = name.charAt(i);
      if (!((c >= 'a' && c <= 'z')
          || (c >= 'A' && c <= 'Z')
          || (c >= '0' && c <= '9')
          || c == '-'
          || c == '.'
          || c == '_'
          || c == '@')) {
        return false;
      }
    }
    return !name.isEmpty() && name.length() <= MAX_IDENTITY_LENGTH;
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

  public static Proposal decode(ByteString bytes) {
    ByteReader reader = new ByteReader(bytes);
    Proposal proposal =
        new Proposal(
            reader.readInt(),
            reader.readBytes().toString(StandardCharsets.ISO_8859_1),
            reader.readByte(),
            reader.readInt(),
            reader.readList("argument count", MAX_ARGUMENTS, Proposal::decodeArgument),
            reader.readBytes(),
            reader.readUvarint(),
            reader.readUvarint());
    reader.requireEnd();
    return proposal;
  }

  /** Decodes only as far as the contract ID. */
  public static int decodeContractId(ByteString bytes) {
    ByteReader reader = new ByteReader(bytes);
    reader.readInt();
    reader.readBytes();
    return reader.readByte();
  }

  public ByteString encode() {
    return new ByteWriter()
        .writeUvarint(organizationId)
        .writeBytes(identity.getBytes(StandardCharsets.ISO_8859_1))
        .writeByte(contractId)
        .writeUvarint(functionId)
        .writeList(arguments, Proposal::encodeArgument)
        .writeBytes(reference)
        .writeUvarint(timestampMs)
        .writeUvarint(expiryHeight)
        .toByteString();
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
    Map<String, String> named = new LinkedHashMap<>();
    for (int i = 0; i < Math.min(arguments.size(), function.getParameterNamesCount()); i++) {
      Optional<ByteString> argument = arguments.get(i);
      if (argument.isPresent()) {
        named.put(function.getParameterNames(i), argument.get().toStringUtf8());
      }
    }
    return named;
  }

  private static Optional<ByteString> decodeArgument(ByteReader reader) {
    int lengthPlusOne = reader.readInt();
    return lengthPlusOne == 0 ? Optional.empty() : Optional.of(reader.readRaw(lengthPlusOne - 1));
  }

  private static void encodeArgument(Optional<ByteString> argument, ByteWriter writer) {
    argument.ifPresentOrElse(
        value -> writer.writeUvarint(value.size() + 1L).writeRaw(value),
        () -> writer.writeUvarint(0));
  }
}
