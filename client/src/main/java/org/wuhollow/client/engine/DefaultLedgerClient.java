package org.wuhollow.client.engine;

import java.time.Duration;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Optional;
import java.util.Set;
import java.util.concurrent.CompletableFuture;
import java.util.concurrent.Executor;
import java.util.concurrent.atomic.AtomicInteger;
import java.util.function.Consumer;
import java.util.function.Supplier;
import java.util.random.RandomGenerator;
import org.slf4j.LoggerFactory;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.LedgerClient;
import org.wuhollow.client.LedgerException;
import org.wuhollow.client.Operation;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.Query;
import org.wuhollow.client.QueryResult;
import org.wuhollow.client.Simulation;
import org.wuhollow.client.connection.Connector;
import org.wuhollow.client.routing.ConfigurationFollower;
import org.wuhollow.client.routing.HeightWaiter;
import org.wuhollow.client.routing.Topology;
import org.wuhollow.client.runtime.EventLoop;
import org.wuhollow.client.runtime.StoppableEventLoop;
import org.wuhollow.client.submission.ContractCall;
import org.wuhollow.client.submission.OperationCoordinator;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.SignedConfigurationUpdate;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.transport.BatchingWindow;

/** Moves calls from application threads to the event loop, and their results back. */
public final class DefaultLedgerClient implements LedgerClient {
  /** Bounds the memory of the calls and of every queue that they wait in. */
  private static final int MAX_OPEN_CALL_COUNT = 131_072;

  private static final Duration CONFIGURATION_UPDATE_TIMEOUT = Duration.ofSeconds(60);

  // Waking the event loop for each call would cost the caller more than the call itself.
  private static final Duration INBOX_INTERVAL = Duration.ofMillis(2);
  private static final int MAX_INBOX_BATCH_SIZE = 256;

  private final BatchingWindow<Runnable> inbox;
  private final StoppableEventLoop loop;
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
    this.inbox =
        sharedLoop.createWindow(
            MAX_INBOX_BATCH_SIZE, tasks -> tasks.forEach(DefaultLedgerClient::runLogged));
    inbox.setInterval(INBOX_INTERVAL);
    this.loop = new StoppableEventLoop(sharedLoop);
    this.callbackExecutor = callbackExecutor;
    this.connector = connector;
    this.topology = new Topology(loop, connector, configuration, organizationName, random);
    this.follower = new ConfigurationFollower(topology);
    this.heightWaiter = new HeightWaiter(topology);
    this.coordinator = new OperationCoordinator(topology, follower, random);
    this.readService = new ReadService(topology, follower, random);
    topology.addOwnPeerListener(follower);
    topology.addOwnPeerListener(heightWaiter);
  }

  @Override
  public CompletableFuture<Outcome> submit(Operation operation) {
    CompletableFuture<Outcome> future = new CompletableFuture<>();
    long startTimeMs = loop.getTimeMs();
    Consumer<Outcome> outcomeConsumer = outcome -> deliver(() -> future.complete(outcome));
    // The call is open only until the operation reaches the coordinator, which has its own timeout.
    this.<ContractCall>startCall(
        operation.timeout(),
        contractCall ->
            coordinator.startOperation(operation, contractCall, startTimeMs, outcomeConsumer),
        error -> outcomeConsumer.accept(toOutcome(error)),
        call ->
            prepare(
                call,
                operation.minHeight(),
                () -> ContractCall.resolve(getConfiguration(), operation),
                call::complete));
    return future;
  }

  @Override
  public CompletableFuture<Outcome> cancel(
      ClientIdentity identity, String reference, Duration timeout) {
    return CompletableFuture.completedFuture(toOutcome(createRulesVersionError()));
  }

  @Override
  public CompletableFuture<Optional<Outcome.Settled>> findOutcome(
      ClientIdentity identity, String reference) {
    return CompletableFuture.failedFuture(createRulesVersionError());
  }

  @Override
  public CompletableFuture<Simulation> simulate(Operation operation) {
    return CompletableFuture.failedFuture(createRulesVersionError());
  }

  private static LedgerException createRulesVersionError() {
    return new LedgerException(ErrorCode.UNAVAILABLE, "the call needs rules version 2");
  }

  @Override
  public CompletableFuture<QueryResult> evaluate(Query query) {
    return startCall(
        query.timeout(),
        call ->
            prepare(
                call,
                query.minHeight(),
                () -> ContractCall.resolve(getConfiguration(), query),
                contractCall -> readService.evaluate(contractCall, call)));
  }

  @Override
  public CompletableFuture<TransactionStatus> getStatus(Hash transactionId, long expiryHeight) {
    if (expiryHeight < 0) {
      throw new IllegalArgumentException("expiryHeight must not be negative: " + expiryHeight);
    }
    return startCall(
        Query.DEFAULT_TIMEOUT,
        call -> readService.requestStatus(transactionId, expiryHeight, call));
  }

  @Override
  public CompletableFuture<Long> submitConfigurationUpdate(SignedConfigurationUpdate update) {
    return startCall(
        CONFIGURATION_UPDATE_TIMEOUT,
        call -> new ConfigurationUpdateCall(topology, connector, update, call).start());
  }

  @Override
  public NetworkConfiguration getConfiguration() {
    return topology.getConfiguration();
  }

  @Override
  public CompletableFuture<NetworkConfiguration> refreshConfiguration() {
    return startCall(
        Query.DEFAULT_TIMEOUT,
        call -> follower.refresh(call::isOpen, () -> call.complete(getConfiguration())));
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
  public void close() {
    loop.execute(
        () -> {
          loop.stop();
          coordinator.close();
          List.copyOf(openCalls).forEach(call -> call.fail(createClosedError()));
          connector.close();
        });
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
      if (isRefreshed) {
        call.fail(e);
      } else {
        // A later configuration can have the name, or a higher limit.
        call.setProgress(
            "no peer has answered, and in the last known configuration " + e.getMessage());
        follower.refresh(call::isOpen, () -> resolve(call, resolver, consumer, true));
      }
      return;
    }
    consumer.accept(contractCall);
  }

  private <T> CompletableFuture<T> startCall(Duration timeout, Consumer<OpenCall<T>> starter) {
    CompletableFuture<T> future = new CompletableFuture<>();
    startCall(
        timeout,
        result -> deliver(() -> future.complete(result)),
        error -> deliver(() -> future.completeExceptionally(error)),
        starter);
    return future;
  }

  /** One of the consumers must lead to exactly one call of {@link #deliver}. */
  private <T> void startCall(
      Duration timeout,
      Consumer<T> resultConsumer,
      Consumer<LedgerException> errorConsumer,
      Consumer<OpenCall<T>> starter) {
    if (openCallCount.incrementAndGet() > MAX_OPEN_CALL_COUNT) {
      String message = "the client has " + MAX_OPEN_CALL_COUNT + " open calls; try again later";
      errorConsumer.accept(new LedgerException(ErrorCode.OVERLOADED, message));
      return;
    }
    long startTimeMs = loop.getTimeMs();
    inbox.add(
        () -> {
          if (loop.isStopped()) {
            errorConsumer.accept(createClosedError());
          } else {
            starter.accept(
                new OpenCall<>(
                    loop, openCalls, startTimeMs, timeout, resultConsumer, errorConsumer));
          }
        });
  }

  private static void runLogged(Runnable task) {
    try {
      task.run();
    } catch (RuntimeException e) {
      LoggerFactory.getLogger(DefaultLedgerClient.class).error("A call failed to start", e);
    }
  }

  private void deliver(Runnable completion) {
    openCallCount.decrementAndGet();
    callbackExecutor.execute(completion);
  }

  private static Outcome toOutcome(LedgerException error) {
    String message = String.valueOf(error.getMessage());
    return error.getCode() == ErrorCode.INVALID_REQUEST
        ? new Outcome.Failed(error.getCode(), message, 0)
        : new Outcome.Refused(error.getCode(), message, 0);
  }

  private static LedgerException createClosedError() {
    return new LedgerException(ErrorCode.CLOSED, "the client was closed");
  }
}
