package org.wuhollow.bench.load;

import java.io.IOException;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executor;
import java.util.concurrent.ThreadLocalRandom;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.bench.BenchException;
import org.wuhollow.bench.history.CallHistory;
import org.wuhollow.bench.history.HistoryWriter;
import org.wuhollow.bench.preload.BenchIdentities;
import org.wuhollow.protocol.HistoryEvent;
import org.wuhollow.protocol.HistoryEvent.Result;
import org.wuhollow.protocol.HistoryEvent.Result.Kind;
import org.wuhollow.transport.OrganizationDirectory;

/**
 * Sends one organization's calls over HTTP. With one gateway, an operation is one request. With
 * several, requests have a short timeout, and an operation with a reference is repeated through the
 * next gateway until it is settled; some are cancelled instead, and some repeated once more.
 */
final class GatewayClient implements OrganizationClient {
  private static final Duration MAX_SERVER_TIMEOUT = Duration.ofMinutes(5);
  private static final Duration SHORT_SERVER_TIMEOUT = Duration.ofSeconds(1);

  /** After its timeout, a gateway can take 3 s to cancel a pending transaction. */
  private static final Duration RESPONSE_MARGIN = Duration.ofSeconds(4);

  private static final int MAX_REPEAT_DELAY_MS = 200;
  private static final double CANCELLED_FRACTION = 0.2;
  private static final double REPEATED_AFTER_SETTLEMENT_FRACTION = 0.2;

  private record Signer(String identity, String token) {}

  /** What all requests of an operation or a read have in common. */
  private record Request(Call call, String reference, Signer signer) {}

  private record Response(Kind kind, CallResult result) {
    boolean isSettled() {
      return kind != Kind.FAILED && kind != Kind.UNRESOLVED;
    }
  }

  private final Map<Gateways.Endpoint, GatewayConnection> connections = new ConcurrentHashMap<>();
  private final List<Signer> signers = new ArrayList<>();
  private final Gateways gateways;
  private final int organizationId;
  private final Duration timeout;
  private volatile @Nullable HistoryWriter history;
  private volatile boolean isClosed;

  GatewayClient(
      Gateways gateways,
      OrganizationDirectory directory,
      int organizationId,
      int identityCount,
      Duration timeout)
      throws IOException {
    if (timeout.compareTo(MAX_SERVER_TIMEOUT) > 0) {
      throw new BenchException("--timeout-s must be at most 300 with --via gateway");
    }
    this.gateways = gateways;
    this.organizationId = organizationId;
    this.timeout = timeout;
    BenchIdentities keys = BenchIdentities.load(directory.getPath());
    for (int index = 0; index < identityCount; index++) {
      String identity = BenchIdentities.getName(index);
      if (!directory.hasIdentityKey(identity)) {
        directory.saveIdentityKey(identity, keys.deriveKey(index));
      }
      signers.add(new Signer(identity, gateways.createToken(identity)));
    }
  }

  @Override
  public void setHistory(HistoryWriter history) {
    this.history = history;
  }

  @Override
  public List<CompletableFuture<CallResult>> probeInstances(Call read) {
    return IntStream.range(0, gateways.getCount())
        .mapToObj(
            index -> sendRequest(createRequest(read, ""), index, false).thenApply(Response::result))
        .toList();
  }

  @Override
  public void sendRead(Call call, Consumer<CallResult> callback) {
    var _ =
        sendRequest(createRequest(call, ""), drawGateway(), false)
            .thenAccept(response -> callback.accept(response.result));
  }

  @Override
  public void sendWrite(
      Call call, String reference, boolean isDuplicated, Consumer<CallResult> callback) {
    Request request = createRequest(call, reference);
    int gatewayIndex = drawGateway();
    CompletableFuture<Response> response = sendRequest(request, gatewayIndex, false);
    if (!reference.isEmpty() && isDuplicated) {
      response =
          response.thenCombine(
              repeatRequest(request, gatewayIndex + 1), GatewayClient::selectResponse);
    }
    if (!reference.isEmpty() && gateways.getCount() > 1) {
      long deadlineNanos = System.nanoTime() + timeout.toNanos();
      response =
          response.thenCompose(
              first -> repeatUntilSettled(request, first, gatewayIndex + 1, deadlineNanos));
    }
    var _ = response.thenAccept(last -> callback.accept(last.result));
  }

  /** Of two concurrent requests, a refusal of one says nothing about the other. */
  private static Response selectResponse(Response first, Response second) {
    return first.isSettled() || second.kind == Kind.FAILED ? first : second;
  }

  private CompletableFuture<Response> repeatUntilSettled(
      Request request, Response previous, int gatewayIndex, long deadlineNanos) {
    if (previous.isSettled() && drawBoolean(REPEATED_AFTER_SETTLEMENT_FRACTION)) {
      var _ = repeatRequest(request, gatewayIndex);
    }
    if (previous.isSettled() || isClosed || System.nanoTime() - deadlineNanos > 0) {
      return CompletableFuture.completedFuture(previous);
    }
    Executor delayed =
        CompletableFuture.delayedExecutor(
            ThreadLocalRandom.current().nextInt(MAX_REPEAT_DELAY_MS), TimeUnit.MILLISECONDS);
    return CompletableFuture.completedFuture(request)
        .thenComposeAsync(_ -> repeatRequest(request, gatewayIndex), delayed)
        .thenCompose(
            next ->
                repeatUntilSettled(
                    request, selectResponse(previous, next), gatewayIndex + 1, deadlineNanos));
  }

  private CompletableFuture<Response> repeatRequest(Request request, int gatewayIndex) {
    return sendRequest(
        request, gatewayIndex, gateways.getCount() > 1 && drawBoolean(CANCELLED_FRACTION));
  }

  private CompletableFuture<Response> sendRequest(
      Request request, int gatewayIndex, boolean isCancellation) {
    Gateways.Endpoint endpoint = gateways.getEndpoint(gatewayIndex % gateways.getCount());
    CallHistory callHistory = recordCall(request, endpoint, isCancellation);
    var response = new CompletableFuture<Response>();
    var item =
        new GatewayConnection.Item(
            request.call,
            request.reference,
            request.signer.token,
            (status, body) -> {
              Result.Builder result =
                  request.call.kind().isRead()
                      ? GatewayResponses.describeAnswer(status, body)
                      : GatewayResponses.describeOutcome(status, body);
              response.complete(
                  new Response(
                      result.getKind(),
                      CallResult.finishCall(result, body.path("attempts").asInt(), callHistory)));
            });
    GatewayConnection connection = connections.computeIfAbsent(endpoint, this::openConnection);
    if (isCancellation) {
      connection.cancelReference(item);
    } else {
      connection.sendItem(item);
    }
    return response;
  }

  private GatewayConnection openConnection(Gateways.Endpoint endpoint) {
    Duration serverTimeout = gateways.getCount() > 1 ? SHORT_SERVER_TIMEOUT : timeout;
    return new GatewayConnection(
        endpoint.url(), serverTimeout, serverTimeout.plus(RESPONSE_MARGIN));
  }

  private @Nullable CallHistory recordCall(
      Request request, Gateways.Endpoint endpoint, boolean isCancellation) {
    HistoryWriter writer = history;
    if (writer == null) {
      return null;
    }
    var event =
        HistoryEvent.Call.newBuilder()
            .setIsViaGateway(true)
            .setSdkInstance(BenchOptions.MAX_SDK_INSTANCES + endpoint.instanceNumber())
            .setOrganizationId(organizationId)
            .setIdentity(request.signer.identity)
            .setMinHeight(request.call.minHeight())
            .setReference(request.reference)
            .setIsCancellation(isCancellation);
    return writer.recordCall(
        event, request.call.kind().getFunctionName(), request.call.arguments());
  }

  private Request createRequest(Call call, String reference) {
    return new Request(
        call, reference, signers.get(ThreadLocalRandom.current().nextInt(signers.size())));
  }

  private int drawGateway() {
    return ThreadLocalRandom.current().nextInt(gateways.getCount());
  }

  private static boolean drawBoolean(double probability) {
    return ThreadLocalRandom.current().nextDouble() < probability;
  }

  @Override
  public void close() {
    isClosed = true;
    connections.values().forEach(GatewayConnection::close);
  }
}
