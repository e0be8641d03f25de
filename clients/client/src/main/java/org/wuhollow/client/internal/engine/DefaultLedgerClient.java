package org.wuhollow.client.internal.engine;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.BiConsumer;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.client.QueryResult;
import org.wuhollow.client.Simulation;
import org.wuhollow.client.TokenStatus;
import org.wuhollow.client.TransactionHandle;
import org.wuhollow.client.internal.connection.Connector;
import org.wuhollow.client.internal.routing.ConfigurationFollower;
import org.wuhollow.client.internal.routing.HeightRecorder;
import org.wuhollow.client.internal.routing.HeightWaiter;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.runtime.SharedEventLoop;
import org.wuhollow.client.internal.runtime.StoppableEventLoop;
import org.wuhollow.client.internal.runtime.TimerWheel;
import org.wuhollow.client.internal.submission.ContractCall;
import org.wuhollow.client.internal.submission.OperationCoordinator;
import org.wuhollow.client.internal.submission.OperationRequest;
import org.wuhollow.client.internal.submission.Outcomes;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.TokenRevocations;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.transport.BatchingWindow;

/** Moves calls from application threads to the event loop, and their results back. */
public final class DefaultLedgerClient implements LedgerClient, HeightRecorder {
  /** Bounds the memory of the calls and of every queue that they wait in. */
  private static final int MAX_OPEN_CALL_COUNT = 131_072;

  private static final long RESOLVE_RETRY_DELAY_MS = 1_000;
  private static final Duration CONFIGURATION_UPDATE_TIMEOUT = Duration.ofSeconds(60);

  // Waking the event loop for each call would cost the caller more than the call itself.
  private static final Duration INBOX_INTERVAL = Duration.ofMillis(2);

  private final BatchingWindow<Runnable> inbox;
  private final StoppableEventLoop loop;
  private final TimerWheel timeouts;
  private final Executor callbackExecutor;
  private final Connector connector;
  private final Topology topology;
  private final ConfigurationFollower follower;
  private final HeightWaiter heightWaiter;
  private final OperationCoordinator coordinator;
  private final ReadService readService;
  private final Set<OpenCall<?>> openCalls = new LinkedHashSet<>();
  private final AtomicInteger openCallCount = new AtomicInteger();

  /** Uses {@code random} for jitter only. */
  public DefaultLedgerClient(
      EventLoop sharedLoop,
      Executor callbackExecutor,
      Connector connector,
      NetworkConfiguration configuration,
      String organizationName,
      RandomGenerator random) {
    // Each flush empties the inbox, so that no queue forms ahead of admission control.
    this.inbox =
        sharedLoop.createWindow(
            MAX_OPEN_CALL_COUNT, tasks -> tasks.forEach(SharedEventLoop::runLogged));
    inbox.setInterval(INBOX_INTERVAL);
    this.loop = new StoppableEventLoop(sharedLoop);
    this.timeouts = new TimerWheel(loop);
    this.callbackExecutor = callbackExecutor;
    this.connector = connector;
    this.topology = new Topology(loop, connector, configuration, organizationName, random);
    this.follower = new ConfigurationFollower(topology);
    this.heightWaiter = new HeightWaiter(topology, follower);
    this.coordinator = new OperationCoordinator(topology, follower, heightWaiter, random);
    this.readService = new ReadService(topology, follower, random);
    topology.addOwnPeerListener(follower);
    topology.addOwnPeerListener(heightWaiter);
  }

  @Override
  public CompletableFuture<Void> connect() {
    return refreshConfiguration().thenRun(() -> loop.execute(coordinator::openConnections));
  }

  @Override
  public CompletableFuture<Outcome> submit(Operation operation) {
    return startOperation(operation, () -> ContractCall.resolve(getConfiguration(), operation));
  }

  @Override
  public CompletableFuture<Outcome> cancel(
      ClientIdentity identity,
      String reference,
      Duration timeout,
      long minHeight,
      AttemptListener listener) {
    return startOperation(
        Operation.of(identity, "", "", Map.of())
            .withTimeout(timeout)
            .withMinHeight(minHeight)
            .withListener(listener),
        () -> ContractCall.createReferenceCall(identity, reference));
  }

  @Override
  public CompletableFuture<Optional<Outcome.Settled>> findOutcome(
      ClientIdentity identity, String reference) {
    return startRead(
        Query.DEFAULT_TIMEOUT,
        0,
        () -> ContractCall.createReferenceCall(identity, reference),
        (referenceCall, call) ->
            readService.findOutcome(referenceCall, call, (outcome, unusedValidity) -> outcome));
  }

  @Override
  public CompletableFuture<TokenStatus> findTokenStatus(ClientIdentity identity, String tokenId) {
    return startRead(
        Query.DEFAULT_TIMEOUT,
        0,
        () -> ContractCall.createReferenceCall(identity, TokenRevocations.formatReference(tokenId)),
        (referenceCall, call) ->
            readService.findOutcome(
                referenceCall,
                call,
                (outcome, validity) -> new TokenStatus(outcome.isPresent(), validity)));
  }

  @Override
  public CompletableFuture<Simulation> simulate(Operation operation) {
    return startRead(
        operation.timeout(),
        operation.minHeight(),
        () -> ContractCall.resolve(getConfiguration(), operation.withReference("")),
        readService::simulate);
  }

  @Override
  public CompletableFuture<QueryResult> evaluate(Query query) {
    return startRead(
        query.timeout(),
        query.minHeight(),
        () -> ContractCall.resolve(getConfiguration(), query),
        readService::evaluate);
  }

  @Override
  public CompletableFuture<TransactionStatus> getStatus(
      Hash transactionId, long expiryHeight, Duration timeout) {
    if (expiryHeight < 0) {
      throw new IllegalArgumentException("expiryHeight must not be negative: " + expiryHeight);
    }
    return startCall(
        timeout,
        call ->
            readService.requestStatus(
                transactionId, expiryHeight, /* trustsExpiry= */ false, call));
  }

  @Override
  public CompletableFuture<TransactionStatus> getStatus(
      TransactionHandle handle, Duration timeout) {
    return startCall(
        timeout,
        call ->
            readService.requestStatus(
                handle.getTransactionId(),
                handle.getExpiryHeight(),
                /* trustsExpiry= */ true,
                call));
  }

  @Override
  public CompletableFuture<Long> submitConfigurationUpdate(SignedConfigurationUpdate update) {
    return startCall(
        CONFIGURATION_UPDATE_TIMEOUT,
        call ->
            new ConfigurationUpdateCall(topology, heightWaiter, connector, update, call).start());
  }

  @Override
  public NetworkConfiguration getConfiguration() {
    return topology.getConfiguration();
  }

  @Override
  public CompletableFuture<NetworkConfiguration> refreshConfiguration() {
    return startCall(
        Query.DEFAULT_TIMEOUT,
        call -> {
          call.setProgress(follower.describeSilence());
          follower.refresh(
              call::isOpen,
              () -> call.complete(getConfiguration()),
              cause ->
                  call.fail(
                      new LedgerException(
                          ErrorCode.INVALID_REQUEST,
                          "this client is too old: " + cause.getMessage())));
        });
  }

  @Override
  public int getOrganizationId() {
    return topology.getOrganizationId();
  }

  @Override
  public long getHeight() {
    return topology.getHeight();
  }

  @Override
  public void raiseHeight(long height) {
    topology.raiseHeight(height);
  }

  @Override
  public void close() {
    loop.execute(
        () -> {
          loop.stop();
          coordinator.close();
          List.copyOf(openCalls).forEach(call -> call.fail(createClosedError()));
          connector.close();
        });
  }

  /** Takes the options from {@code operation}, and the call from {@code resolver}. */
  private CompletableFuture<Outcome> startOperation(
      Operation operation, Supplier<ContractCall> resolver) {
    CompletableFuture<Outcome> future = new CompletableFuture<>();
    long startTimeMs = loop.getTimeMs();
    Consumer<Outcome> outcomeConsumer =
        outcome -> deliver(() -> completeOperation(operation, startTimeMs, outcome, future));
    Consumer<LedgerException> errorConsumer =
        error ->
            outcomeConsumer.accept(
                Outcomes.fromError(error.getCode(), String.valueOf(error.getMessage()), 0));
    Consumer<ContractCall> starter =
        call ->
            coordinator.startOperation(
                new OperationRequest(
                    call,
                    operation.listener(),
                    startTimeMs,
                    operation.timeout().toMillis(),
                    outcomeConsumer));
    // On the caller's thread, since one event loop bounds the client's rate.
    ContractCall resolved = tryResolve(resolver);
    enqueueCall(
        errorConsumer,
        () -> {
          if (resolved != null && operation.minHeight() <= getHeight()) {
            starter.accept(resolved);
            return;
          }
          // The call is open only until it reaches the coordinator, which has its own timeout.
          var call =
              new OpenCall<>(
                  timeouts, openCalls, startTimeMs, operation.timeout(), starter, errorConsumer);
          prepare(call, operation.minHeight(), resolver, call::complete);
        });
    return future;
  }

  private void completeOperation(
      Operation operation, long startTimeMs, Outcome outcome, CompletableFuture<Outcome> future) {
    if (outcome instanceof Outcome.Refused refusal
        && refusal.code() == ErrorCode.APPROVAL_REQUIRED) {
      long remainingMs = startTimeMs + operation.timeout().toMillis() - loop.getTimeMs();
      var unused =
          ApprovalFiling.fileRequest(
                  this, operation, refusal, Duration.ofMillis(Math.max(1, remainingMs)))
              .thenAccept(future::complete);
    } else {
      future.complete(outcome);
    }
  }

  /** Returns null where {@link #prepare} would refresh the configuration or report an error. */
  private static @Nullable ContractCall tryResolve(Supplier<ContractCall> resolver) {
    try {
      return resolver.get();
    } catch (LedgerException e) {
      return null;
    }
  }

  private <T> CompletableFuture<T> startRead(
      Duration timeout,
      long minHeight,
      Supplier<ContractCall> resolver,
      BiConsumer<ContractCall, OpenCall<T>> reader) {
    return startCall(
        timeout,
        call -> prepare(call, minHeight, resolver, resolved -> reader.accept(resolved, call)));
  }

  /** Waits for {@code minHeight}, then resolves the call's names. */
  private void prepare(
      OpenCall<?> call,
      long minHeight,
      Supplier<ContractCall> resolver,
      Consumer<ContractCall> consumer) {
    if (minHeight > topology.getHeight()) {
      call.setProgress("no peer has reported height " + minHeight);
    }
    heightWaiter.awaitHeight(
        minHeight, call::isOpen, () -> resolve(call, resolver, consumer, false));
  }

  private void resolve(
      OpenCall<?> call,
      Supplier<ContractCall> resolver,
      Consumer<ContractCall> consumer,
      boolean isRefreshed) {
    ContractCall contractCall;
    try {
      contractCall = resolver.get();
    } catch (LedgerException e) {
      if (isRefreshed && topology.getOwnGroup().checkAvailability()) {
        call.fail(e);
      } else if (isRefreshed) {
        // Another organization's peer can have withheld an update.
        loop.schedule(
            RESOLVE_RETRY_DELAY_MS,
            () -> {
              if (call.isOpen()) {
                resolve(call, resolver, consumer, false);
              }
            });
      } else {
        // A later configuration can have the name, or a higher limit.
        call.setProgress(
            "no peer has answered, and in the last known configuration " + e.getMessage());
        Runnable retry = () -> resolve(call, resolver, consumer, true);
        topology.getHeightSurvey().surveyPeers(() -> follower.refresh(call::isOpen, retry));
      }
      return;
    }
    consumer.accept(contractCall);
  }

  private <T> CompletableFuture<T> startCall(Duration timeout, Consumer<OpenCall<T>> starter) {
    CompletableFuture<T> future = new CompletableFuture<>();
    long startTimeMs = loop.getTimeMs();
    Consumer<T> resultConsumer = result -> deliver(() -> future.complete(result));
    Consumer<LedgerException> errorConsumer =
        error -> deliver(() -> future.completeExceptionally(error));
    enqueueCall(
        errorConsumer,
        () ->
            starter.accept(
                new OpenCall<>(
                    timeouts, openCalls, startTimeMs, timeout, resultConsumer, errorConsumer)));
    return future;
  }

  /** {@code errorConsumer} or {@code starter} must lead to exactly one call of {@link #deliver}. */
  private void enqueueCall(Consumer<LedgerException> errorConsumer, Runnable starter) {
    if (openCallCount.incrementAndGet() > MAX_OPEN_CALL_COUNT) {
      String message = "the client has " + MAX_OPEN_CALL_COUNT + " open calls; try again later";
      errorConsumer.accept(new LedgerException(ErrorCode.OVERLOADED, message));
      return;
    }
    inbox.add(
        () -> {
          if (loop.isStopped()) {
            errorConsumer.accept(createClosedError());
          } else {
            starter.run();
          }
        });
  }

  private void deliver(Runnable completion) {
    openCallCount.decrementAndGet();
    try {
      callbackExecutor.execute(completion);
    } catch (RejectedExecutionException e) {
      // The outcome must reach its caller even if the executor is full or shut down.
      loop.executeCallback(completion);
    }
  }

  private static LedgerException createClosedError() {
    return new LedgerException(ErrorCode.CLOSED, "the client was closed");
  }
}
