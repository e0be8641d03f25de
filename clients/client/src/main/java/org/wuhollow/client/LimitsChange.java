package org.wuhollow.client;

import java.util.HashMap;
import java.util.Map;
import java.util.Objects;
import java.util.concurrent.CompletableFuture;
import java.util.function.UnaryOperator;
import org.wuhollow.core.transaction.IdentityLimits;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.core.transaction.Versions;

/** An enrollment whose limits derive from those of the very record that it replaces. */
record LimitsChange(
    LedgerClient client,
    ClientIdentity admin,
    Map<String, String> arguments,
    UnaryOperator<IdentityLimits> change) {
  private static final int MAX_READ_COUNT = 10;

  /** Below the height of every record. */
  private static final long NOT_ENROLLED = -1;

  /**
   * The limits at {@code height}. An enrollment reads the identity's record, and validators check
   * that version, so it replaces these limits unless that version is above {@code height}.
   */
  private static final class ReadLimits implements AttemptListener {
    final IdentityLimits limits;
    final long height;
    volatile boolean isOutdated;

    ReadLimits(IdentityLimits limits, long height) {
      this.limits = limits;
      this.height = height;
    }

    @Override
    public boolean acceptsResult(TransactionResult result) {
      isOutdated =
          result.kind() == ResultKind.EXECUTION
              && result.keys().stream()
                  .filter(key -> key.isRead() && key.readVersion() != Versions.ABSENT)
                  .anyMatch(key -> Versions.getHeight(key.readVersion()) > height);
      return !isOutdated;
    }
  }

  CompletableFuture<Outcome> submitEnrollment() {
    return submitEnrollment(1);
  }

  private CompletableFuture<Outcome> submitEnrollment(int readCount) {
    return readLimits()
        .thenCompose(
            read ->
                client
                    .submit(createEnrollment(read))
                    .thenCompose(
                        outcome ->
                            read.isOutdated && readCount < MAX_READ_COUNT
                                ? submitEnrollment(readCount + 1)
                                : CompletableFuture.completedFuture(outcome)));
  }

  private CompletableFuture<ReadLimits> readLimits() {
    return new IdentityAdministration(client, admin)
        .getIdentity(Objects.requireNonNull(arguments.get("name")))
        .thenApply(
            result ->
                new ReadLimits(IdentityDocuments.parseLimits(result.value()), result.height()))
        .exceptionallyCompose(
            failure ->
                failure.getCause() instanceof LedgerException cause
                        && cause.getCode() == ErrorCode.REJECTED
                    ? CompletableFuture.completedFuture(
                        new ReadLimits(IdentityLimits.NONE, NOT_ENROLLED))
                    : CompletableFuture.failedFuture(failure));
  }

  private Operation createEnrollment(ReadLimits read) {
    Map<String, String> withLimits = new HashMap<>(arguments);
    withLimits.put("limits", change.apply(read.limits).formatText());
    return Operation.of(admin, "identity", "enroll", withLimits).withListener(read);
  }
}
