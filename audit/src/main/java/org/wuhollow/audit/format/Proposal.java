package org.wuhollow.audit.format;

import static java.nio.charset.StandardCharsets.UTF_8;
import static org.wuhollow.audit.format.BadDataException.require;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;

/**
 * A transaction's proposal.
 *
 * @param arguments in parameter order; null for an omitted one
 */
public record Proposal(
    int organizationId,
    String identity,
    int contractId,
    int functionId,
    List<@Nullable String> arguments,
    ByteString reference,
    long timestampMs,
    long expiryHeight) {
  private static final Pattern IDENTITY = Pattern.compile("[A-Za-z0-9._@-]{1,64}");
  private static final int MAX_ARGUMENT_COUNT = 64;
  private static final int MAX_REFERENCE_BYTES = 128;

  public static Proposal decode(byte[] encoded) {
    Decoder decoder = new Decoder(encoded);
    Proposal proposal =
        new Proposal(
            decoder.readInt(),
            decoder.readText(),
            decoder.readByte(),
            decoder.readInt(),
            readArguments(decoder),
            ByteString.copyFrom(decoder.readBytes(0, MAX_REFERENCE_BYTES)),
            decoder.readUvarint(),
            decoder.readUvarint());
    decoder.requireEnd();
    require(proposal.organizationId >= 1, "organization_id is 0");
    require(IDENTITY.matcher(proposal.identity).matches(), "the identity's name is malformed");
    return proposal;
  }

  private static List<@Nullable String> readArguments(Decoder decoder) {
    int count = decoder.readInt();
    require(count <= MAX_ARGUMENT_COUNT, "a proposal has more than 64 arguments");
    List<@Nullable String> arguments = new ArrayList<>(count);
    for (int i = 0; i < count; i++) {
      int lengthPlusOne = decoder.readInt();
      arguments.add(
          lengthPlusOne == 0 ? null : new String(decoder.readRaw(lengthPlusOne - 1), UTF_8));
    }
    return arguments;
  }
}
