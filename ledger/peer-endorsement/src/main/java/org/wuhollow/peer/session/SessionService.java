package org.wuhollow.peer.session;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.grpc.stub.ServerCallStreamObserver;
import io.grpc.stub.StreamObserver;
import java.security.SecureRandom;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.RejectedExecutionException;
import java.util.concurrent.ScheduledExecutorService;
import java.util.concurrent.TimeUnit;
import java.util.function.Consumer;
import java.util.function.Function;
import org.wuhollow.core.config.RulesFeature;
import org.wuhollow.core.transaction.Reservation;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.contract.ContractRuntime;
import org.wuhollow.peer.contract.ContractStore;
import org.wuhollow.peer.contract.InstalledContracts;
import org.wuhollow.peer.endorse.Authenticator;
import org.wuhollow.peer.endorse.ConflictSketch;
import org.wuhollow.peer.endorse.Endorser;
import org.wuhollow.peer.endorse.FunctionRunner;
import org.wuhollow.peer.endorse.KeyClaims;
import org.wuhollow.peer.endorse.MemberSecrets;
import org.wuhollow.peer.endorse.QueryEvaluator;
import org.wuhollow.peer.endorse.Reservations;
import org.wuhollow.peer.endorse.RootSigner;
import org.wuhollow.peer.ledger.BlockSource;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.peer.reference.ReferenceChecker;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.StatusResponse;
import org.wuhollow.transport.Budget;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.CallerVersion;
import org.wuhollow.transport.ReadBatcher;
import org.wuhollow.transport.StreamWriter;
import org.wuhollow.transport.Transport;
import org.wuhollow.transport.TransportLimits;

/** Serves client sessions. Create it before the ledger commits new blocks. */
public final class SessionService extends SessionServiceGrpc.SessionServiceImplBase
    implements AutoCloseable {
  private static final int MAX_ITEMS_PER_REQUEST = 10_000;
  private static final long REQUEST_BUDGET_BYTES =
      Math.max(Runtime.getRuntime().maxMemory() / 16, 2L * TransportLimits.MAX_REQUEST_BYTES);
  private static final long CACHE_BUDGET_BYTES = Runtime.getRuntime().maxMemory() / 16;

  /** The share of the cores that the requests of one other organization may take. */
  private static final double FOREIGN_CPU_SHARE = 0.25;

  /** With an older backlog, the peer's own clients would get their verdicts too late. */
  private static final long LATE_VERDICT_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(900);

  /** Reads add nothing to the backlog, so they pause no longer than at this age. */
  private static final long MAX_READ_PRIORITY_AGE_NANOS = TimeUnit.MILLISECONDS.toNanos(500);

  /** A key's turn would lapse while the client's next request waits for a batch. */
  private static final Duration TURN_EXEMPTION = Duration.ofSeconds(1);

  private static final int MAX_REPORTED_HOT_KEYS = 10;
  private static final long MAX_QUEUED_RESPONSE_BYTES = 32 << 20;
  private static final int CORE_COUNT = Runtime.getRuntime().availableProcessors();

  /** A worker can hold a full response and its reads, so more than 8 need 128 MiB of heap each. */
  private static final int MAX_WORKER_COUNT =
      Math.clamp(Runtime.getRuntime().maxMemory() >> 27, 8, 32);

  /** More than the cores of a small machine, since a worker can wait for the disk. */
  private static final int WORKER_COUNT = Math.clamp(CORE_COUNT, 4, MAX_WORKER_COUNT);

  private static final int READ_WORKER_COUNT = WORKER_COUNT / 2;

  /** For each installed contract. Each of these workers can need a child process. */
  private static final int CONTRACT_WORKER_COUNT = Math.min(WORKER_COUNT / 2, 4);

  private static final ValidationPriority.CostFunction CPU_COST =
      ValidationPriority.createCpuCostFunction(CORE_COUNT);

  /** What requests need besides the state. */
  public record Sources(
      ContractRuntime contracts,
      BlockSource blocks,
      ReferenceChecker references,
      MemberSecrets secrets,
      CollectorEndpoint collector) {}

  private final LedgerView ledger;
  private final int organizationId;
  private final ConflictSketch conflicts = new ConflictSketch(System::nanoTime);
  private final Authenticator authenticator;
  private final KeyClaims claims;
  private final Reservations reservations;
  private final LoadMeter loadMeter;
  private final RootSigner signer;
  private final StatusWatcher watcher;
  private final RequestHandler handler;
  private final FairQueue queue;
  private final FairQueue readQueue;
  private final Budget requestBudget = new Budget(REQUEST_BUDGET_BYTES);
  private final InstalledContractWorkers installedWorkers;
  private final HeightGate gate;
  private final ReadBatcher foreignReads = new ReadBatcher();
  private final CollectorEndpoint collector;
  private final Set<Session> ownSessions = ConcurrentHashMap.newKeySet();
  private final List<Thread> workers = new ArrayList<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("session-signer").daemon().factory());
  // Only the commit listener uses it.
  private long configurationNumber;

  private SessionService(
      NodeContext context, int organizationId, LedgerView ledger, Sources sources) {
    this.ledger = ledger;
    this.organizationId = organizationId;
    configurationNumber = ledger.getConfiguration().getNumber();
    collector = sources.collector();
    authenticator =
        new Authenticator(context.getClock(), sources.blocks(), new Budget(CACHE_BUDGET_BYTES));
    signer =
        new RootSigner(
            ledger.getConfiguration().getNetworkId(),
            context.getNodeId(),
            context.getSigningKey(),
            this::scheduleTask,
            System::nanoTime,
            new SessionBatcher());
    SessionMetrics metrics = new SessionMetrics(context.getMeterRegistry());
    claims = new KeyClaims(organizationId, conflicts, System::nanoTime, this::scheduleTask);
    var random = new SecureRandom();
    reservations =
        new Reservations(
            () -> Reservation.createTableId(context.getNodeId(), random.nextLong()),
            System::nanoTime);
    loadMeter = new LoadMeter(organizationId, CORE_COUNT);
    watcher = new StatusWatcher(ledger);
    long sweepIntervalMs = StatusWatcher.SWEEP_INTERVAL.toMillis();
    var _ =
        timer.scheduleWithFixedDelay(
            watcher::removeStaleWatches, sweepIntervalMs, sweepIntervalMs, TimeUnit.MILLISECONDS);
    var utilizationMeter = new UtilizationMeter(CORE_COUNT, System.nanoTime());
    Function<ContractRuntime, RequestHandler> handlerFactory =
        contracts -> {
          FunctionRunner runner = new FunctionRunner(contracts, sources.secrets());
          return new RequestHandler(
              ledger,
              new Endorser(
                  organizationId,
                  ledger,
                  authenticator,
                  runner,
                  sources.references(),
                  claims,
                  reservations),
              signer,
              new QueryEvaluator(authenticator, runner, sources.references()),
              watcher,
              metrics,
              utilizationMeter);
        };
    handler = handlerFactory.apply(sources.contracts());
    var installedContracts =
        new InstalledContracts(
            new ContractStore(context.getDirectory()), sources.contracts(), CONTRACT_WORKER_COUNT);
    RequestHandler installedHandler = handlerFactory.apply(installedContracts);
    installedWorkers =
        new InstalledContractWorkers(
            installedContracts,
            CONTRACT_WORKER_COUNT,
            () -> createQueue(CONTRACT_WORKER_COUNT, ValidationPriority.ELAPSED_TIME),
            contractQueue ->
                new Worker(contractQueue, installedHandler)
                    .startThread("contract-worker", context::reportFatalError));
    queue = createQueue(WORKER_COUNT / 2, CPU_COST);
    // Reads yield to endorsements as both yield to validation.
    readQueue =
        FairQueue.createUnlimited(
            READ_WORKER_COUNT,
            new ValidationPriority(
                () ->
                    Math.min(
                        MAX_READ_PRIORITY_AGE_NANOS,
                        Math.max(ledger.getBacklogAgeNanos(), queue.getMinWaitNanos())),
                _ -> false,
                CPU_COST,
                System.nanoTime()));
    gate = new HeightGate(ledger.getHeight(), timer, this::enqueueRequest, this::refuseAsBehind);
    registerGauges(metrics);
  }

  /** Starts the workers of a peer that belongs to {@code organizationId}. */
  public static SessionService start(
      NodeContext context, int organizationId, LedgerView ledger, Sources sources) {
    SessionService service = new SessionService(context, organizationId, ledger, sources);
    ledger.addCommitListener(service::handleCommit);
    service.startWorkers(context);
    return service;
  }

  @Override
  public StreamObserver<SessionRequest> openSession(StreamObserver<SessionResponse> responses) {
    int callerOrganizationId = CallerIdentity.getCurrent().organizationId();
    boolean isOwn = callerOrganizationId == organizationId;
    Session session =
        new Session(
            callerOrganizationId,
            CallerVersion.getCurrent(),
            StreamWriter.forServer(responses, MAX_QUEUED_RESPONSE_BYTES, () -> {}),
            ledger,
            requestBudget,
            isOwn ? loadMeter : null);
    if (isOwn) {
      ownSessions.add(session);
      loadMeter.updateCollectorAdvice(countClients(), ledger.getConfiguration());
    } else {
      // Its responses wait for a root anyway. The own clients need their results earlier.
      Consumer<Duration> exemption = foreignReads.addCurrentConnection();
      session.setOnKeyTurn(() -> exemption.accept(TURN_EXEMPTION));
    }
    // gRPC ends the call by itself after a malformed request.
    ((ServerCallStreamObserver<SessionResponse>) responses).setOnCloseHandler(session::discard);
    session.setOnClose(() -> removeSession(session));
    return new StreamObserver<>() {
      @Override
      public void onNext(SessionRequest message) {
        admitRequest(new PendingRequest(session, message, System.nanoTime()));
      }

      @Override
      public void onError(Throwable error) {
        onCompleted();
      }

      @Override
      public void onCompleted() {
        session.close(Status.CANCELLED.withDescription("the client ended the session"));
      }
    };
  }

  /** Returns the keys that conflict most, in the form of the peer's status. */
  public List<Map<String, Object>> describeHotKeys() {
    return conflicts.listTopKeys(MAX_REPORTED_HOT_KEYS).stream()
        .map(
            key ->
                Map.<String, Object>of(
                    "contract_id", StateKeys.getContractId(key.stateKey()),
                    "key", StateKeys.getContractKey(key.stateKey()).toStringUtf8(),
                    "busy_count", key.busyCount(),
                    "invalid_count", key.invalidCount()))
        .toList();
  }

  /** Returns once no worker uses the ledger. */
  @Override
  public void close() {
    // An interrupt would close the file channel that a worker reads from.
    queue.close();
    readQueue.close();
    installedWorkers.close();
    workers.forEach(Uninterruptibles::joinUninterruptibly);
    timer.shutdownNow();
  }

  private FairQueue createQueue(
      int maxWorkersPerOrganization, ValidationPriority.CostFunction costFunction) {
    return new FairQueue(
        organizationId,
        maxWorkersPerOrganization,
        id -> CORE_COUNT * (id == organizationId ? 1 : FOREIGN_CPU_SHARE),
        new ValidationPriority(
            ledger::getBacklogAgeNanos, this::isPreferred, costFunction, System.nanoTime()),
        System::nanoTime);
  }

  private boolean isPreferred(int callerId) {
    return loadMeter.hasSmallShare(callerId)
        && (callerId != organizationId || ledger.getBacklogAgeNanos() < LATE_VERDICT_AGE_NANOS);
  }

  private void registerGauges(SessionMetrics metrics) {
    metrics.registerDepth("installed_contracts", installedWorkers::countQueuedRequests);
    metrics.registerDepth("min_height", gate::size);
    metrics.registerDepth("execution", queue::size);
    metrics.registerDepth("reads", readQueue::size);
    metrics.registerDepth("signing", signer::getPendingCount);
    metrics.registerDepth("watches", watcher::size);
    metrics.registerDepth("claimed_keys", claims::getKeyCount);
    metrics.registerBundlingWindow(() -> loadMeter.getReport().getBundlingWindowMs());
  }

  private void startWorkers(NodeContext context) {
    var endorsing = new Worker(queue, handler);
    for (int i = 0; i < WORKER_COUNT; i++) {
      workers.add(endorsing.startThread("session-worker-" + i, context::reportFatalError));
    }
    var reading = new Worker(readQueue, handler);
    for (int i = 0; i < READ_WORKER_COUNT; i++) {
      workers.add(reading.startThread("read-worker-" + i, context::reportFatalError));
    }
  }

  private void scheduleTask(Runnable task, long delayNanos) {
    try {
      var _ = timer.schedule(task, delayNanos, TimeUnit.NANOSECONDS);
    } catch (RejectedExecutionException e) {
      // The service is closed, and so needs no timers.
    }
  }

  /** The requests of a closed session are no longer charged, so they must not stay queued. */
  private void removeSession(Session session) {
    gate.removeSession(session);
    queue.removeSession(session);
    readQueue.removeSession(session);
    installedWorkers.removeSession(session);
    if (ownSessions.remove(session)) {
      watcher.removeSession(session);
    }
  }

  private void admitRequest(PendingRequest request) {
    request.session().getRequestMemory().acquire(request.estimateHeapBytes());
    if (request.session().isClosed()) {
      return;
    }
    request.session().recordRequest(request);
    if (!ledger.isReady()) {
      startTransition();
      handler.sendFailure(
          request, Failure.Code.UNAVAILABLE, "the peer is catching up with the network");
    } else if (request.countItems() > MAX_ITEMS_PER_REQUEST) {
      handler.sendFailure(
          request,
          Failure.Code.INVALID_REQUEST,
          "the request has "
              + request.countItems()
              + " items; the limit is "
              + MAX_ITEMS_PER_REQUEST);
    } else if ((request.message().hasStatus() || request.message().hasQuery())
        && request.session().getOrganizationId() != organizationId) {
      handler.sendFailure(
          request,
          Failure.Code.UNAUTHORIZED,
          "a peer answers queries and reports statuses to its own organization only");
    } else if (!ledger.hasReadLease() && returnsContent(request)) {
      handler.sendFailure(request, Failure.Code.UNAVAILABLE, LedgerView.NO_READ_LEASE_MESSAGE);
    } else if (request.message().hasCollect()) {
      forwardToCollector(request);
    } else {
      gate.admitRequest(request);
    }
  }

  /** Another organization gets the result of a proposal only if it has not named that result. */
  private boolean returnsContent(PendingRequest request) {
    SessionRequest message = request.message();
    return message.hasQuery()
        || (message.hasEndorse()
            && (request.session().getOrganizationId() == organizationId
                || message.getEndorse().getProposalsList().stream()
                    .anyMatch(proposal -> proposal.getExpectedLeafHash().isEmpty())));
  }

  private void forwardToCollector(PendingRequest request) {
    if (request.session().getOrganizationId() != organizationId) {
      handler.sendFailure(
          request, Failure.Code.UNAUTHORIZED, "a peer collects for its own organization only");
    } else if (!ledger.getConfiguration().hasFeature(RulesFeature.SHARED_BUNDLES)) {
      handler.sendFailure(request, Failure.Code.UNAVAILABLE, "collectors need rules_version 4");
    } else {
      request.session().forwardToCollector(collector, request);
    }
  }

  private int countClients() {
    return (int) ownSessions.stream().filter(session -> !session.isQuerySession()).count();
  }

  private void enqueueRequest(PendingRequest request) {
    FairQueue target =
        Objects.requireNonNullElse(
            installedWorkers.findQueue(request.message(), ledger.getConfiguration()),
            request.isRead() ? readQueue : queue);
    for (PendingRequest refused : target.offer(request)) {
      handler.sendFailure(
          refused, Failure.Code.OVERLOADED, "the organization's share of the peer's queue is full");
    }
  }

  private void refuseAsBehind(PendingRequest request) {
    handler.sendFailure(
        request,
        Failure.Code.BEHIND,
        "the peer is at height "
            + ledger.getHeight()
            + ", below min_height "
            + Long.toUnsignedString(request.message().getMinHeight()));
  }

  private void startTransition() {
    queue.startTransition();
    readQueue.startTransition();
  }

  private void handleCommit(CommittedBlock block) {
    if (!ledger.isReady() || ledger.getConfiguration().getNumber() != configurationNumber) {
      configurationNumber = ledger.getConfiguration().getNumber();
      startTransition();
    }
    // Claims go first: a request that waits for this height must not meet them.
    claims.releaseClaims(block);
    reservations.setBlockTimeout(
        Duration.ofMillis(ledger.getConfiguration().getLimits().getBlockTimeoutMs()));
    reservations.recordBlock(block.height(), block.transactions());
    conflicts.recordBlock(block);
    authenticator.recordBlock(block);
    signer.recordBlock(block, organizationId);
    claims.setRootWindow(signer.getWindow());
    loadMeter.recordBlock(block, countClients(), System.nanoTime());
    Map<Session, StatusResponse.Builder> notifications = watcher.collectNotifications(block);
    gate.advanceHeight(block.height());
    notifications.forEach(
        (session, statuses) ->
            session.sendNotification(SessionResponse.newBuilder().setStatus(statuses)));
    for (Session session : ownSessions) {
      if (ledger.isReady() && session.isOutdated(block.height(), block.configuration())) {
        session.sendNotification(SessionResponse.newBuilder());
      }
    }
  }

  private final class SessionBatcher implements RootSigner.RequestBatcher {
    @Override
    public boolean hasOpenRequests() {
      return foreignReads.hasHeldReads() || !queue.isIdle() || !installedWorkers.isIdle();
    }

    @Override
    public void finishBatch(Runnable responder, long windowNanos) {
      foreignReads.pauseReads(windowNanos);
      // From another thread, each response would wake the event loop.
      Transport.runOnAnyEventLoop(responder);
    }
  }
}
