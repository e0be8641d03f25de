package org.wuhollow.client.internal.engine;

import java.time.Duration;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.core.transaction.ApprovalNotice;

/** Stores the request of an operation that needs an approval, before its caller is told so. */
final class ApprovalFiling {
  /** The request needs the operation's authority, but is no attempt of that operation. */
  private record AuthorizationListener(AttemptListener operationListener)
      implements AttemptListener {
    @Override
    public boolean isAuthorized() {
      return operationListener.isAuthorized();
    }

    @Override
    public String getTokenId() {
      return operationListener.getTokenId();
    }
  }

  private ApprovalFiling() {}

  /** The outcome is {@code APPROVAL_REQUIRED} only if the request has committed. */
  static CompletableFuture<Outcome> fileRequest(
      LedgerClient client, Operation operation, Outcome.Refused refusal, Duration timeout) {
    int attemptCount = refusal.orderedAttemptCount();
    ApprovalNotice notice = ApprovalNotice.parseMessage(refusal.message()).orElse(null);
    if (notice == null || notice.encryptedRequest().isEmpty()) {
      return CompletableFuture.completedFuture(refusal);
    }
    String prefix = notice.reason() + ", and its approval request is not confirmed: ";
    Operation filing =
        Operation.of(
                operation.identity(),
                "identity",
                "request_approval",
                Map.of("request", notice.encryptedRequest()))
            .withTimeout(timeout)
            .withListener(new AuthorizationListener(operation.listener()));
    // Validators check a transaction against the revocations of tokens only if it has a reference.
    return client
        .submit(
            operation.listener().getTokenId().isEmpty() ? filing : filing.withGeneratedReference())
        .thenApply(
            outcome ->
                switch (outcome) {
                  case Outcome.Rejected rejected ->
                      new Outcome.Failed(
                          ErrorCode.INVALID_REQUEST, prefix + rejected.message(), attemptCount);
                  case Outcome.Settled committed ->
                      new Outcome.Refused(
                          refusal.code(), notice.withoutRequest().formatMessage(), attemptCount);
                  case Outcome.Failed failed ->
                      new Outcome.Failed(failed.code(), prefix + failed.message(), attemptCount);
                  case Outcome.Unsettled unsettled ->
                      new Outcome.Refused(
                          ErrorCode.UNAVAILABLE, prefix + unsettled.message(), attemptCount);
                });
  }
}
