package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import com.google.common.hash.Hashing;
import com.google.protobuf.ByteString;
import java.util.List;
import java.util.TreeMap;
import java.util.regex.Pattern;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.Operation;
import org.wuhollow.core.transaction.KeyEntry;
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
    return hashEffects(result) + hashReads(operation, result);
  }

  @Override
  public boolean isAuthorized() {
    return authorization.isAuthorized();
  }

  @Override
  public boolean acceptsResult(TransactionResult result) {
    isViolated =
        result.kind() == ResultKind.EXECUTION
            && !digest.startsWith(hashEffects(result))
            && !digest.endsWith(hashReads(operation, result));
    return !isViolated;
  }

  boolean isViolated() {
    return isViolated;
  }

  private static String hashEffects(TransactionResult result) {
    List<KeyEntry> changes =
        result.keys().stream()
            .filter(entry -> entry.change() != null)
            .map(entry -> new KeyEntry(entry.stateKey(), KeyEntry.NOT_READ, entry.change()))
            .toList();
    return hashResult(
        new TransactionResult(
            result.contractVersion(),
            0,
            result.requiredOrganizations(),
            changes,
            List.of(),
            result.events(),
            result.returnValue(),
            result.kind(),
            TimeBounds.UNBOUNDED,
            result.membersVersion(),
            ResultSecrets.NONE));
  }

  /** Omits absent keys, which can derive from the ID. One that appears later adds a read. */
  private static String hashReads(Operation operation, TransactionResult result) {
    ObjectNode call =
        Json.createObject()
            .put("contract", operation.contract())
            .put("function", operation.function());
    new TreeMap<>(operation.arguments()).forEach(call.putObject("arguments")::put);
    List<KeyEntry> reads =
        result.keys().stream()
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
            ByteString.copyFromUtf8(call.toString()),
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
