package org.wuhollow.gateway.api;

import static java.nio.charset.StandardCharsets.ISO_8859_1;

import com.fasterxml.jackson.databind.node.ArrayNode;
import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.Operation;
import org.wuhollow.core.codec.ByteWriter;
import org.wuhollow.core.transaction.Change;
import org.wuhollow.core.transaction.KeyEntry;
import org.wuhollow.core.transaction.Payment;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ResultSecrets;
import org.wuhollow.core.transaction.TimeBounds;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.Problem;

/**
 * Lets a transaction be ordered only with the effects of its preview.
 *
 * <p>A digest has one half for the effects, and one for the call and the state that it read. Either
 * may match, since effects also differ by what a contract derives from the transaction's ID and
 * timestamp.
 *
 * <p>Neither half depends on a ciphertext, which differs in each attempt, or on a debit key, which
 * each payment from the account changes. Equal arguments and reads give equal secret amounts.
 */
final class PreviewCondition implements AttemptListener {
  private static final int HALF_LENGTH = 32;
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{64}");

  private final String digest;
  private final Operation operation;
  private final AttemptListener authorization;
  private volatile boolean isViolated;

  PreviewCondition(String digest, Operation operation, AttemptListener authorization) {
    if (!DIGEST.matcher(digest).matches()) {
      throw Problem.ofInvalidRequest(
          "Preview-Digest is '" + digest + "', but must be the digest of a preview");
    }
    this.digest = digest;
    this.operation = operation;
    this.authorization = authorization;
  }

  static String computeDigest(Operation operation, TransactionResult result) {
    return hashEffects(operation, result) + hashReads(operation, result);
  }

  @Override
  public boolean isAuthorized() {
    return authorization.isAuthorized();
  }

  @Override
  public boolean acceptsResult(TransactionResult result) {
    isViolated =
        result.kind() == ResultKind.EXECUTION
            && !digest.startsWith(hashEffects(operation, result))
            && !digest.endsWith(hashReads(operation, result));
    return !isViolated;
  }

  boolean isViolated() {
    return isViolated;
  }

  private static String hashEffects(Operation operation, TransactionResult result) {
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
            result.secrets().isEmpty() ? result.returnValue() : encodeSecrets(operation, result),
            result.kind(),
            TimeBounds.UNBOUNDED,
            result.membersVersion(),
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
  private static ByteString encodeSecrets(Operation operation, TransactionResult result) {
    var writer =
        new ByteWriter().writeBytes(encodeCall(operation)).writeBytes(result.returnValue());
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

  private static ByteString encodeCall(Operation operation) {
    ArrayNode calls = Json.MAPPER.createArrayNode();
    for (Operation.Part part : operation.parts()) {
      ObjectNode call =
          calls.addObject().put("contract", part.contract()).put("function", part.function());
      new TreeMap<>(part.arguments())
          .forEach(call.putObject(part.isPermit() ? "permit" : "arguments")::put);
    }
    return ByteString.copyFromUtf8(calls.toString());
  }

  /** Omits absent keys, which can derive from the ID. One that appears later adds a read. */
  private static String hashReads(Operation operation, TransactionResult result) {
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
            encodeCall(operation),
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
