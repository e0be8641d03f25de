package org.wuhollow.gateway.api;

import java.util.function.LongSupplier;
import java.util.regex.Pattern;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Simulation;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.PreviewDigest;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.gateway.http.Problem;

/** Lets a transaction be ordered, or later be approved, only with the effects of its preview. */
final class PreviewCondition implements AttemptListener {
  private static final Pattern DIGEST = Pattern.compile("[0-9a-f]{" + PreviewDigest.LENGTH + "}");

  private final String digest;
  private final PreviewDigest calls;
  private final AttemptListener authorization;
  private final LongSupplier configurationNumber;
  private volatile boolean isViolated;

  /**
   * {@code configurationNumber} returns that of the client, which signs a proposal again if its
   * peer ran it under a later one.
   */
  PreviewCondition(
      String digest,
      Operation operation,
      AttemptListener authorization,
      LongSupplier configurationNumber) {
    if (!DIGEST.matcher(digest).matches()) {
      throw Problem.ofInvalidRequest(
          "Preview-Digest is '" + digest + "', but must be the digest of a preview");
    }
    this.digest = digest;
    this.authorization = authorization;
    this.configurationNumber = configurationNumber;
    calls = convertCalls(operation);
  }

  static String computeDigest(Operation operation, Simulation simulation) {
    return convertCalls(operation)
        .computeDigest(simulation.result(), simulation.configurationNumber());
  }

  @Override
  public boolean isAuthorized() {
    return authorization.isAuthorized();
  }

  @Override
  public String getTokenId() {
    return authorization.getTokenId();
  }

  @Override
  public String getPreviewDigest() {
    return digest;
  }

  @Override
  public void onSubmit(Hash transactionId, long expiryHeight) {
    authorization.onSubmit(transactionId, expiryHeight);
  }

  @Override
  public boolean acceptsResult(TransactionResult result) {
    isViolated =
        result.kind() == ResultKind.EXECUTION
            && !calls.matchesDigest(digest, result, configurationNumber.getAsLong());
    return !isViolated;
  }

  boolean isViolated() {
    return isViolated;
  }

  private static PreviewDigest convertCalls(Operation operation) {
    return new PreviewDigest(
        operation.parts().stream()
            .map(
                part ->
                    new PreviewDigest.Call(
                        part.contract(), part.function(), part.arguments(), part.isPermit()))
            .toList());
  }
}
