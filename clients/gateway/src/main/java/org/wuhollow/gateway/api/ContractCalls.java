package org.wuhollow.gateway.api;

import com.fasterxml.jackson.databind.node.ObjectNode;
import java.time.Duration;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.function.Predicate;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.client.QueryResult;
import org.wuhollow.client.Simulation;
import org.wuhollow.client.reader.TransactionContent.KeyChange;
import org.wuhollow.core.transaction.TransactionResult;
import org.wuhollow.gateway.access.Authenticator;
import org.wuhollow.gateway.access.Caller;
import org.wuhollow.gateway.access.Revocations;
import org.wuhollow.gateway.http.Endpoint;
import org.wuhollow.gateway.http.Json;
import org.wuhollow.gateway.http.MemoryBudget;
import org.wuhollow.gateway.http.Parameters;
import org.wuhollow.gateway.http.Problem;
import org.wuhollow.gateway.http.ProblemCode;
import org.wuhollow.gateway.http.Request;
import org.wuhollow.gateway.http.RequestBodies;
import org.wuhollow.gateway.http.Response;
import org.wuhollow.gateway.metrics.GatewayMetrics;

/** Transactions and queries, alone or in a batch. No thread waits for them. */
final class ContractCalls {
  record Call(
      Caller caller,
      String contract,
      String function,
      Map<String, String> arguments,
      CallOptions options) {
    Call addTokenWait(Duration wait) {
      return new Call(caller, contract, function, arguments, options.addTokenWait(wait));
    }

    Submission toSubmission() {
      return new Submission(
          caller, Operation.of(caller.identity(), contract, function, arguments), options);
    }
  }

  /** A transaction to submit or preview. */
  record Submission(Caller caller, Operation operation, CallOptions options) {
    Operation toOperation() {
      return operation
          .withTimeout(options.getRemainingTimeout(Operation.DEFAULT_TIMEOUT))
          .withMinHeight(options.minHeight());
    }
  }

  /** Blocks until a peer has revealed the secrets of an operation's simulated result. */
  interface PreviewDecoder {
    List<KeyChange> decodeChanges(Operation operation, TransactionResult result);
  }

  private final LedgerClient client;
  private final PreviewDecoder decoder;
  private final Predicate<Caller> isUnconfined;
  private final Authenticator authenticator;
  private final ResultEncoder resultEncoder = new ResultEncoder();
  private final PreviewQueue previews = new PreviewQueue();
  private final UnsettledPreviews unsettledPreviews = new UnsettledPreviews();
  private final GatewayMetrics metrics;

  ContractCalls(
      LedgerClient client,
      PreviewDecoder decoder,
      Predicate<Caller> isUnconfined,
      Authenticator authenticator,
      GatewayMetrics metrics) {
    this.authenticator = authenticator;
    this.client = client;
    this.decoder = decoder;
    this.isUnconfined = isUnconfined;
    this.metrics = metrics;
  }

  void addRoutes(TokenRouter router, MemoryBudget requestMemory) {
    router.addRoute(
        "POST",
        "/v1/contracts/{contract}/transactions/{name}",
        (request, caller) -> admitArguments(request, caller, this::submitTransaction));
    router.addRoute(
        "POST",
        "/v1/contracts/{contract}/previews/{name}",
        (request, caller) -> admitArguments(request, caller, this::previewTransaction));
    router.addRoute(
        "POST",
        "/v1/transactions",
        (request, caller) -> admitOperations(request, caller, this::submitTransaction));
    router.addRoute(
        "POST",
        "/v1/previews",
        (request, caller) -> admitOperations(request, caller, this::previewTransaction));
    router.addRoute("GET", "/v1/contracts/{contract}/queries/{name}", this::admitQuery);
    router.addRoute(
        "POST",
        "/v1/batch",
        new BatchRoute(this, authenticator, requestMemory, router.log())::admitBatch);
    router.addRoute("POST", "/v1/references/cancel", this::admitCancellation);
    router.addRoute("POST", "/v1/session/revoke", this::admitRevocation);
    new ApprovalRoutes(client, this).addRoutes(router);
  }

  private Endpoint.Admission admitQuery(Request request, Caller caller) {
    Call call =
        new Call(
            caller,
            request.getPathParameter("contract"),
            request.getPathParameter("name"),
            Parameters.parseAll(request.getQuery()).getAllExcept(),
            CallOptions.parse(request));
    return Endpoint.Admission.withoutBody(
        responder -> evaluateQuery(call, responder::sendResponse));
  }

  private Endpoint.Admission admitCancellation(Request request, Caller caller) {
    checkWritable(caller);
    String key = Parameters.parseIdempotencyKey(request);
    CallOptions options = CallOptions.parse(request);
    return Endpoint.Admission.withoutBody(
        responder ->
            respondWhenDone(
                client.cancel(
                    caller.identity(),
                    key,
                    options.getTimeout(Operation.DEFAULT_TIMEOUT),
                    options.minHeight(),
                    createListener(caller, options, key)),
                outcome -> {
                  unsettledPreviews.recordOutcome(key, outcome);
                  return OutcomeResponses.describeCancellation(key, outcome);
                },
                responder::sendResponse));
  }

  /** Also a read-only token may revoke itself. */
  private Endpoint.Admission admitRevocation(Request request, Caller caller) {
    Parameters.parse(request);
    String reference = Revocations.formatReference(caller.tokenId());
    Duration timeout = CallOptions.parse(request).getTimeout(Operation.DEFAULT_TIMEOUT);
    return Endpoint.Admission.withoutBody(
        responder ->
            respondWhenDone(
                client.cancel(caller.identity(), reference, timeout),
                outcome -> {
                  if (outcome instanceof Outcome.Settled) {
                    authenticator.recordRevocation(caller);
                  }
                  return OutcomeResponses.describeCancellation(reference, outcome);
                },
                responder::sendResponse));
  }

  /** Either throws, or passes exactly one response to {@code consumer}. */
  void submitTransaction(Submission call, Consumer<Response> consumer) {
    long startNanos = System.nanoTime();
    checkWritable(call.caller());
    String callerKey = call.options().idempotencyKey();
    Operation operation =
        callerKey == null
            ? call.toOperation().withGeneratedReference()
            : call.toOperation().withReference(callerKey);
    respondWhenDone(
        submitOperation(
            operation,
            call.caller(),
            call.options(),
            outcome -> metrics.recordTransaction(outcome, System.nanoTime() - startNanos)),
        Function.identity(),
        consumer);
  }

  /** Submits {@code operation} under the caller's token and its {@code Preview-Digest}, if any. */
  CompletableFuture<Response> submitOperation(
      Operation operation, Caller caller, CallOptions options, Consumer<Outcome> observer) {
    AttemptListener authorization = createListener(caller, options, operation.reference());
    String digest = options.previewDigest();
    PreviewCondition condition =
        digest == null
            ? null
            : new PreviewCondition(
                digest, operation, authorization, () -> client.getConfiguration().getNumber());
    if (digest != null) {
      unsettledPreviews.recordSubmission(operation.reference(), caller.identity().name(), digest);
    }
    return client
        .submit(operation.withListener(condition == null ? authorization : condition))
        .thenApply(
            outcome -> {
              observer.accept(outcome);
              unsettledPreviews.recordOutcome(operation.reference(), outcome);
              return condition != null && condition.isViolated()
                  ? OutcomeResponses.describeChangedEffects(operation.reference())
                  : OutcomeResponses.describeOutcome(operation, outcome);
            });
  }

  /** Returns a listener that checks the caller's token, and logs each transaction that is sent. */
  AttemptListener createListener(Caller caller, CallOptions options, String key) {
    return authenticator.createSubmissionCheck(
        caller, id -> options.submissionListener().recordSubmission(key, id.toHex()));
  }

  /** Either throws, or passes exactly one response to {@code consumer}. */
  void evaluateQuery(Call call, Consumer<Response> consumer) {
    long startNanos = System.nanoTime();
    Query query =
        Query.of(call.caller().identity(), call.contract(), call.function(), call.arguments())
            .withTimeout(call.options().getTimeout(Query.DEFAULT_TIMEOUT))
            .withMinHeight(call.options().minHeight());
    respondWhenDone(
        checkTokenAfter(client.evaluate(query), call.caller())
            .thenCompose(
                result ->
                    resultEncoder.encodeResult(
                        result.value().size(), () -> createQueryResponse(result))),
        response -> {
          metrics.recordQuery(System.nanoTime() - startNanos);
          return response;
        },
        consumer);
  }

  private static Response createQueryResponse(QueryResult result) {
    return Response.ofJson(
        Json.putResult(
            Json.createObject().put("height", Long.toString(result.height())), result.value()));
  }

  private void previewTransaction(Submission call, Consumer<Response> consumer) {
    Operation operation = call.toOperation();
    respondWhenDone(
        checkTokenAfter(
            client
                .simulate(operation)
                .thenCompose(
                    simulation ->
                        previews.describeResult(
                            simulation.result(),
                            () ->
                                Response.ofJson(
                                    describePreview(call.caller(), operation, simulation)))),
            call.caller()),
        Function.identity(),
        consumer);
  }

  private ObjectNode describePreview(Caller caller, Operation operation, Simulation simulation) {
    String digest = PreviewCondition.computeDigest(operation, simulation);
    ObjectNode json =
        TransactionDocuments.describePreview(
                operation, simulation, decoder.decodeChanges(operation, simulation.result()))
            .put("digest", digest);
    List<String> submitters = unsettledPreviews.listSubmitters(digest);
    // A confined identity must not test its guess of another's amount.
    boolean isBeingSubmitted =
        submitters.contains(caller.identity().name())
            || (!submitters.isEmpty() && isUnconfined.test(caller));
    return isBeingSubmitted ? json.put("is_being_submitted", true) : json;
  }

  /** A read can wait for a Min-Height above a revocation. A rejection discloses state too. */
  private <T> CompletableFuture<T> checkTokenAfter(CompletableFuture<T> read, Caller caller) {
    return read.handle(
            (_, failure) -> {
              authenticator.checkToken(caller);
              return failure == null
                  || Problem.fromFailure(failure).getCode() == ProblemCode.REJECTED;
            })
        .thenCompose(
            hasData ->
                !hasData || authenticator.isConfirmed(caller)
                    ? read
                    : CompletableFuture.runAsync(
                            () -> authenticator.confirmToken(caller), Thread::startVirtualThread)
                        .thenCompose(_ -> read));
  }

  private static Endpoint.Admission admitArguments(
      Request request, Caller caller, BiConsumer<Submission, Consumer<Response>> starter) {
    Parameters.parse(request);
    RequestBodies.checkMediaType(request);
    String contract = request.getPathParameter("contract");
    String function = request.getPathParameter("name");
    CallOptions options = CallOptions.parse(request);
    return new Endpoint.Admission(
        RequestBodies.MAX_BODY_BYTES,
        (body, responder) ->
            starter.accept(
                new Call(caller, contract, function, RequestBodies.parseArguments(body), options)
                    .toSubmission(),
                responder::sendResponse));
  }

  private static Endpoint.Admission admitOperations(
      Request request, Caller caller, BiConsumer<Submission, Consumer<Response>> starter) {
    Parameters.parse(request);
    RequestBodies.checkMediaType(request);
    CallOptions options = CallOptions.parse(request);
    return new Endpoint.Admission(
        OperationList.MAX_BODY_BYTES,
        (body, responder) ->
            starter.accept(
                new Submission(
                    caller, OperationList.parseOperations(body, caller.identity()), options),
                responder::sendResponse));
  }

  static <T> void respondWhenDone(
      CompletableFuture<T> future, Function<T, Response> encoder, Consumer<Response> consumer) {
    var _ =
        future
            .thenApply(encoder)
            .whenComplete(
                (response, failure) ->
                    consumer.accept(
                        failure == null ? response : Problem.fromFailure(failure).toResponse()));
  }

  static void checkWritable(Caller caller) {
    if (caller.isReadOnly()) {
      throw new Problem(ProblemCode.FORBIDDEN, "the token is read-only");
    }
  }
}
