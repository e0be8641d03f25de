package org.wuhollow.core.transaction;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.Map;
import java.util.TreeMap;
import org.jspecify.annotations.Nullable;
import org.wuhollow.core.codec.ByteWriter;

/**
 * Identifies the effects of a list of calls.
 *
 * <p>A digest has one half for the effects, and one for the calls and all that they read. Either
 * may match, since effects also differ by what a contract derives from the transaction's ID and
 * timestamp.
 *
 * <p>Neither half depends on a ciphertext, which differs in each attempt, or on a debit key, which
 * each payment from the account changes. Equal arguments and reads give equal secret amounts.
 */
public final class PreviewDigest {
  public static final int LENGTH = 64;

  private static final int HALF_LENGTH = LENGTH / 2;

  /** An operation or a permit, with the plain text of its present arguments. */
  public record Call(
      String contract, String function, Map<String, String> arguments, boolean isPermit) {}

  private final ByteString encodedCalls;

  public PreviewDigest(List<Call> calls) {
    encodedCalls = new ByteWriter().writeList(calls, PreviewDigest::encodeCall).toByteString();
  }

  /** {@code configurationNumber} is that of the configuration under which the calls ran. */
  public String computeDigest(TransactionResult result, long configurationNumber) {
    return hashEffects(result) + hashReads(result, configurationNumber);
  }

  public boolean matchesDigest(String digest, TransactionResult result, long configurationNumber) {
    return digest.startsWith(hashEffects(result))
        || digest.endsWith(hashReads(result, configurationNumber));
  }

  /** Returns whether two digests have equal effects, or equal calls and reads. */
  public static boolean haveEqualHalf(String first, String second) {
    return first.regionMatches(0, second, 0, HALF_LENGTH)
        || first.regionMatches(HALF_LENGTH, second, HALF_LENGTH, HALF_LENGTH);
  }

  private static void encodeCall(Call call, ByteWriter writer) {
    writer
        .writeBytes(ByteString.copyFromUtf8(call.contract()))
        .writeBytes(ByteString.copyFromUtf8(call.function()))
        .writeByte(call.isPermit() ? 1 : 0)
        .writeUvarint(call.arguments().size());
    new TreeMap<>(call.arguments())
        .forEach(
            (name, value) ->
                writer
                    .writeBytes(ByteString.copyFromUtf8(name))
                    .writeBytes(ByteString.copyFromUtf8(value)));
  }

  private String hashEffects(TransactionResult result) {
    List<KeyEntry> changes =
        result.keys().stream()
            .filter(entry -> entry.change() != null)
            .map(
                entry ->
                    new KeyEntry(
                        entry.stateKey(),
                        KeyEntry.NOT_READ,
                        maskArguments(entry.change(), result.secrets())))
            .toList();
    return hashResult(
        new TransactionResult(
            result.contractVersion(),
            0,
            result.requiredOrganizations(),
            changes,
            List.of(),
            result.events(),
            result.secrets().isEmpty() ? result.returnValue() : encodeSecrets(result),
            result.kind(),
            TimeBounds.UNBOUNDED,
            /* membersVersion= */ 0,
            ResultSecrets.NONE));
  }

  /** Replaces the ciphertext of each secret argument in a record by its index and readers. */
  private static @Nullable Change maskArguments(@Nullable Change change, ResultSecrets secrets) {
    if (!(change instanceof Change.Write write) || secrets.isEmpty()) {
      return change;
    }
    String record = write.value().toString(ISO_8859_1);
    for (ResultSecrets.Value value : secrets.values()) {
      record = record.replace(value.secret().encode().toString(ISO_8859_1), identifyValue(value));
    }
    return new Change.Write(ByteString.copyFrom(record, ISO_8859_1), write.guards());
  }

  /**
   * A stored value keeps its commitment. A computed one does not, and so leaves only the reads to
   * match.
   */
  private static String identifyValue(ResultSecrets.Value value) {
    return value.argumentIndex() == ResultSecrets.Value.NO_ARGUMENT
        ? value.secret().commitment().toHex()
        : "argument " + value.argumentIndex() + " for " + value.secret().header().listReaderIds();
  }

  /** Returns the plain arguments, the payments and the return value. */
  private ByteString encodeSecrets(TransactionResult result) {
    var writer = new ByteWriter().writeBytes(encodedCalls).writeBytes(result.returnValue());
    for (Payment payment : result.secrets().payments()) {
      String amount =
          payment.isPublic()
              ? Long.toString(payment.publicUnits())
              : identifyValue(result.secrets().values().get(payment.valueIndex()));
      for (Payment.Leg leg : payment.legs()) {
        writer
            .writeBytes(ByteString.copyFromUtf8(amount))
            .writeBytes(result.keys().get(leg.keyIndex()).stateKey());
      }
    }
    return writer.toByteString();
  }

  /**
   * Omits absent keys, which can derive from the ID. One that appears later adds a read. A result
   * does not list what it read of the configuration, so all of that counts.
   */
  private String hashReads(TransactionResult result, long configurationNumber) {
    List<KeyEntry> debitKeys =
        result.secrets().payments().stream()
            .flatMap(payment -> payment.legs().stream())
            .filter(Payment.Leg::isDebit)
            .map(leg -> result.keys().get(leg.keyIndex()))
            .toList();
    List<KeyEntry> reads =
        result.keys().stream()
            .filter(entry -> !debitKeys.contains(entry))
            .filter(
                entry ->
                    entry.readBounds() != null
                        || (entry.isRead() && entry.readVersion() != Versions.ABSENT))
            .map(
                entry ->
                    new KeyEntry(entry.stateKey(), entry.readVersion(), null, entry.readBounds()))
            .toList();
    return hashResult(
        new TransactionResult(
            result.contractVersion(),
            0,
            result.requiredOrganizations(),
            reads,
            result.ranges(),
            List.of(),
            new ByteWriter()
                .writeUvarint(configurationNumber)
                .writeRaw(encodedCalls)
                .toByteString(),
            result.kind(),
            TimeBounds.UNBOUNDED,
            result.membersVersion(),
            ResultSecrets.NONE));
  }

  private static String hashResult(TransactionResult result) {
    return Hashing.sha256()
        .hashBytes(result.encode().asReadOnlyByteBuffer())
        .toString()
        .substring(0, HALF_LENGTH);
  }
}
