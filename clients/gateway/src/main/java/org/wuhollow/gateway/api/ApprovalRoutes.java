package org.wuhollow.gateway.api;

import java.time.Duration;
import java.util.concurrent.CompletableFuture;
import java.util.function.Function;
import org.wuhollow.client.ApprovalRequest;
import org.wuhollow.client.Approvals;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Query;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.Response;

/** Approves or declines an operation that waits for a second identity. */
record ApprovalRoutes(LedgerClient client, ContractCalls calls) {
  private interface Decision {
    CompletableFuture<Response> decideRequest(
        ApprovalRequest request, Caller caller, CallOptions options);
  }

  void addRoutes(TokenRouter router) {
    router.addRoute(
        "POST",
        "/v1/approvals/{id}/approve",
        (request, caller) -> admitDecision(request, caller, this::approveRequest));
    router.addRoute(
        "POST",
        "/v1/approvals/{id}/decline",
        (request, caller) -> admitDecision(request, caller, this::declineRequest));
  }

  private Endpoint.Admission admitDecision(Request request, Caller caller, Decision decision) {
    ContractCalls.checkWritable(caller);
    Parameters.parse(request);
    String id = request.getPathParameter("id");
    CallOptions options = CallOptions.parse(request);
    return Endpoint.Admission.withoutBody(
        responder ->
            ContractCalls.respondWhenDone(
                new Approvals(client, caller.identity())
                    .getRequest(id, options.minHeight(), options.getTimeout(Query.DEFAULT_TIMEOUT))
                    .thenCompose(approval -> decision.decideRequest(approval, caller, options)),
                Function.identity(),
                responder::sendResponse));
  }

  private CompletableFuture<Response> approveRequest(
      ApprovalRequest request, Caller caller, CallOptions options) {
    Operation operation =
        request
            .createApproval(caller.identity())
            .withTimeout(options.getTimeout(Operation.DEFAULT_TIMEOUT));
    return calls.submitOperation(operation, caller, options, _ -> {});
  }

  private CompletableFuture<Response> declineRequest(
      ApprovalRequest request, Caller caller, CallOptions options) {
    String key = request.reference();
    Duration timeout = options.getTimeout(Operation.DEFAULT_TIMEOUT);
    return new Approvals(client, caller.identity())
        .declineRequest(request, timeout, calls.createListener(caller, options, key))
        .thenApply(outcome -> OutcomeResponses.describeCancellation(key, outcome));
  }
}
