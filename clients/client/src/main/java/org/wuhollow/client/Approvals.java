package org.wuhollow.client;

import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;

/**
 * Lists and decides the operations of an organization that wait for a second identity. A future
 * fails with {@link LedgerException} if the request cannot be read.
 */
public final class Approvals {
  private final LedgerClient client;
  private final ClientIdentity identity;

  public Approvals(LedgerClient client, ClientIdentity identity) {
    this.client = client;
    this.identity = identity;
  }

  /** Returns all pending requests, oldest first. */
  public CompletableFuture<List<ApprovalRequest>> listPendingRequests() {
    return appendPages(new ArrayList<>(), Map.of());
  }

  public CompletableFuture<ApprovalRequest> getRequest(String id) {
    return getRequest(id, 0, Query.DEFAULT_TIMEOUT);
  }

  /** Like {@link #getRequest(String)}, with the options of a {@link Query}. */
  public CompletableFuture<ApprovalRequest> getRequest(
      String id, long minHeight, Duration timeout) {
    return client
        .evaluate(
            new Query(identity, "identity", "get_approval", Map.of("id", id), timeout, minHeight))
        .thenApply(result -> IdentityDocuments.parseRequest(result.value()));
  }

  /** Executes the requested operation as this identity, at most once. It is safe to repeat. */
  public CompletableFuture<Outcome> approveRequest(String id) {
    return getRequest(id).thenCompose(request -> client.submit(request.createApproval(identity)));
  }

  /**
   * Cancels the request's reference. The outcome is that of {@link LedgerClient#cancel}, so it is
   * {@link Outcome.AlreadyCommitted} if an approval came first. If another operation took the
   * reference, it is {@link ErrorCode#REFERENCE_REUSED}.
   */
  public CompletableFuture<Outcome> declineRequest(String id) {
    return getRequest(id)
        .thenCompose(
            request -> declineRequest(request, Operation.DEFAULT_TIMEOUT, AttemptListener.NONE));
  }

  /** Like {@link #declineRequest(String)}, with the options of {@link LedgerClient#cancel}. */
  public CompletableFuture<Outcome> declineRequest(
      ApprovalRequest request, Duration timeout, AttemptListener listener) {
    return client
        .cancel(identity, request.reference(), timeout, listener)
        .thenCompose(
            outcome ->
                outcome instanceof Outcome.AlreadyCommitted commit
                    ? getRequest(request.id(), commit.height(), timeout)
                        .thenApply(decided -> attributeCommit(decided, commit))
                    : CompletableFuture.completedFuture(outcome));
  }

  /** A cancellation has no arguments, so only the request tells whose commit it has met. */
  private static Outcome attributeCommit(ApprovalRequest request, Outcome.AlreadyCommitted commit) {
    return request.status() == ApprovalRequest.Status.SUPERSEDED
        ? new Outcome.Failed(
            ErrorCode.REFERENCE_REUSED,
            "another operation took the request's reference at height "
                + commit.height()
                + ", so the requested one is never applied",
            commit.orderedAttemptCount())
        : commit;
  }

  private CompletableFuture<List<ApprovalRequest>> appendPages(
      List<ApprovalRequest> requests, Map<String, String> arguments) {
    return client
        .evaluate(Query.of(identity, "identity", "list_approvals", arguments))
        .thenCompose(
            result -> {
              IdentityDocuments.Page page = IdentityDocuments.parsePage(result.value());
              requests.addAll(page.requests());
              return page.nextAfter() == null
                  ? CompletableFuture.completedFuture(List.copyOf(requests))
                  : appendPages(requests, Map.of("after", page.nextAfter()));
            });
  }
}
