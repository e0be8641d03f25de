package org.wuhollow.peer.session;

import com.google.common.util.concurrent.Uninterruptibles;
import io.grpc.Status;
import io.grpc.stub.StreamObserver;
import java.time.Duration;
import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.Set;
import java.util.concurrent.ConcurrentHashMap;
import java.util.concurrent.Executors;
import java.util.concurrent.ScheduledExecutorService;
import java.util.function.Function;
import org.wuhollow.core.transaction.StateKeys;
import org.wuhollow.node.NodeContext;
import org.wuhollow.peer.contract.ContractRuntime;
import org.wuhollow.peer.contract.ContractStore;
import org.wuhollow.peer.endorse.Authenticator;
import org.wuhollow.peer.endorse.ConflictSketch;
import org.wuhollow.peer.endorse.Endorser;
import org.wuhollow.peer.endorse.FunctionRunner;
import org.wuhollow.peer.endorse.KeyClaims;
import org.wuhollow.peer.endorse.QueryEvaluator;
import org.wuhollow.peer.endorse.RootSigner;
import org.wuhollow.peer.ledger.CommittedBlock;
import org.wuhollow.peer.ledger.LedgerView;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.SessionServiceGrpc;
import org.wuhollow.protocol.StatusResponse;
import org.wuhollow.transport.CallerIdentity;
import org.wuhollow.transport.StreamWriter;

/** Serves client sessions. Create it before the ledger commits new blocks. */
public final class SessionService extends SessionServiceGrpc.SessionServiceImplBase
    implements AutoCloseable {
  private static final int MAX_SESSIONS_PER_ORGANIZATION = 2_048;
  private static final int MAX_ITEMS_PER_REQUEST = 10_000;
  private static final long MAX_QUEUED_RESPONSE_BYTES = 32 << 20;
  private static final long MAX_QUEUED_COST_PER_WORKER = 250_000;
  private static final int MAX_WORKERS = 8;
  private static final long MAX_QUEUE_WAIT_NANOS = Duration.ofMillis(500).toNanos();
  private static final int MAX_REPORTED_HOT_KEYS = 10;

  private final LedgerView ledger;
  private final int organizationId;
  private final ConflictSketch conflicts = new ConflictSketch(System::nanoTime);
  private final KeyClaims claims;
  private final LoadMeter loadMeter;
  private final ValidationPriority validationPriority;
  private final StatusWatcher watcher;
  private final RequestHandler handler;
  private final FairQueue queue;
  private final InstalledContractWorkers installedWorkers;
  private final HeightGate gate;
  private final Map<Integer, Set<Session>> sessionsByOrganization = new ConcurrentHashMap<>();
  private final List<Thread> workers = new ArrayList<>();
  private final ScheduledExecutorService timer =
      Executors.newSingleThreadScheduledExecutor(
          Thread.ofPlatform().name("session-signer").daemon().factory());

  private SessionService(
      NodeContext context,
      int organizationId,
      LedgerView ledger,
      ContractRuntime runtime,
      int workerCount) {
    this.ledger = ledger;
    this.organizationId = organizationId;
    Authenticator authenticator = new Authenticator(context.getClock());
    RootSigner signer =
        new RootSigner(
            ledger.getConfiguration().getNetworkId(),
            context.getNodeId(),
            context.getSigningKey(),
            timer);
    SessionMetrics metrics = new SessionMetrics(context.getMeterRegistry());
    claims = new KeyClaims(organizationId, conflicts, System::nanoTime);
    loadMeter = new LoadMeter(organizationId);
    validationPriority = new ValidationPriority(ledger::getBacklogAgeNanos);
    watcher = new StatusWatcher(ledger);
    Function<ContractRuntime, RequestHandler> handlerFactory =
        contracts -> {
          FunctionRunner runner = new FunctionRunner(contracts);
          return new RequestHandler(
              ledger,
              new Endorser(organizationId, authenticator, runner, claims),
              signer,
              new QueryEvaluator(authenticator, runner),
              watcher,
              metrics);
        };
    handler = handlerFactory.apply(runtime);
    installedWorkers =
        new InstalledContractWorkers(
            new ContractStore(context.getDirectory()),
            runtime,
            MAX_QUEUED_COST_PER_WORKER * InstalledContractWorkers.WORKERS_PER_CONTRACT,
            (contractQueue, contract) -> {
              RequestHandler contractHandler = handlerFactory.apply(contract);
              return startWorker(
                  context,
                  "contract-worker",
                  () ->
                      runWorker(
                          contractQueue,
                          contractHandler,
                          InstalledContractWorkers.WORKERS_PER_CONTRACT));
            });
    metrics.registerDepth("installed_contracts", installedWorkers::countQueuedRequests);
    queue = new FairQueue(MAX_QUEUED_COST_PER_WORKER * workerCount);
    gate = new HeightGate(ledger.getHeight(), timer, this::enqueueRequest, this::refuseAsBehind);
    metrics.registerDepth("min_height", gate::size);
    metrics.registerDepth("execution", queue::size);
    metrics.registerBundlingWindow(() -> loadMeter.getReport().getBundlingWindowMs());
    metrics.registerDepth("signing", signer::getPendingCount);
    metrics.registerDepth("watches", watcher::size);
    metrics.registerDepth("claimed_keys", claims::getKeyCount);
  }

  /** Starts the workers of a peer that belongs to {@code organizationId}. */
  public static SessionService start(
      NodeContext context, int organizationId, LedgerView ledger, ContractRuntime runtime) {
    int workerCount = Math.min(Runtime.getRuntime().availableProcessors(), MAX_WORKERS);
    SessionService service =
        new SessionService(context, organizationId, ledger, runtime, workerCount);
    ledger.addCommitListener(service::handleCommit);
    for (int i = 0; i < workerCount; i++) {
      service.workers.add(
          startWorker(
              context,
              "session-worker-" + i,
              () -> service.runWorker(service.queue, service.handler, workerCount)));
    }
    return service;
  }

  @Override
  public StreamObserver<SessionRequest> openSession(StreamObserver<SessionResponse> responses) {
    int callerOrganizationId = CallerIdentity.getCurrent().organizationId();
    Session session =
        new Session(
            callerOrganizationId,
            StreamWriter.forServer(responses, MAX_QUEUED_RESPONSE_BYTES, () -> {}),
            callerOrganizationId == organizationId ? loadMeter : null);
    Set<Session> sessions =
        sessionsByOrganization.computeIfAbsent(
            callerOrganizationId, _ -> ConcurrentHashMap.newKeySet());
    sessions.add(session);
    if (sessions.size() > MAX_SESSIONS_PER_ORGANIZATION) {
      sessions.remove(session);
      session.close(
          Status.RESOURCE_EXHAUSTED.withDescription(
              "the organization has its limit of "
                  + MAX_SESSIONS_PER_ORGANIZATION
                  + " sessions on this peer"));
    }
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
        sessions.remove(session);
        if (callerOrganizationId == organizationId) {
          watcher.removeSession(session);
        }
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
    installedWorkers.close();
    workers.forEach(Uninterruptibles::joinUninterruptibly);
    timer.shutdownNow();
  }

  private void admitRequest(PendingRequest request) {
    if (request.session().isClosed()) {
      return;
    }
    if (!ledger.isReady()) {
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
    } else if (request.message().hasStatus()
        && request.session().getOrganizationId() != organizationId) {
      handler.sendFailure(
          request,
          Failure.Code.UNAUTHORIZED,
          "a peer reports statuses to its own organization only");
    } else {
      gate.admitRequest(request);
    }
  }

  private void enqueueRequest(PendingRequest request) {
    // A refused status request would delay the verdict of work that is done already.
    boolean mayWait = request.message().hasStatus() || loadMeter.getReport().getIsWarmingUp();
    FairQueue target =
        Objects.requireNonNullElse(
            installedWorkers.findQueue(request.message(), ledger.getConfiguration()), queue);
    if (!target.offer(request, mayWait ? Long.MAX_VALUE : MAX_QUEUE_WAIT_NANOS)) {
      handler.sendFailure(
          request, Failure.Code.OVERLOADED, "the organization's share of the peer's queue is full");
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

  private static Thread startWorker(NodeContext context, String name, Runnable task) {
    return Thread.ofPlatform()
        .name(name)
        .daemon()
        .uncaughtExceptionHandler((_, error) -> context.reportFatalError(error))
        .start(task);
  }

  private void runWorker(FairQueue source, RequestHandler requestHandler, int workerCount) {
    try {
      for (PendingRequest request = source.take(); request != null; request = source.take()) {
        long startNanos = System.nanoTime();
        requestHandler.handleRequest(request);
        validationPriority.yieldToValidation(System.nanoTime() - startNanos);
        source.recordService(request, (System.nanoTime() - startNanos) / workerCount);
      }
    } catch (InterruptedException e) {
      Thread.currentThread().interrupt();
    }
  }

  private void handleCommit(CommittedBlock block) {
    // Claims go first: a request that waits for this height must not meet them.
    claims.releaseClaims(block);
    conflicts.recordBlock(block);
    Set<Session> ownSessions = sessionsByOrganization.getOrDefault(organizationId, Set.of());
    loadMeter.recordBlock(block, ownSessions.size(), System.nanoTime());
    Map<Session, StatusResponse.Builder> notifications = watcher.collectNotifications(block);
    gate.advanceHeight(block.height());
    notifications.forEach(
        (session, statuses) -> session.sendResponse(createNotification().setStatus(statuses)));
    for (Session session : ownSessions) {
      if (ledger.isReady() && session.isOutdated(block.height(), block.configuration())) {
        session.sendResponse(createNotification());
      }
    }
  }

  /** Blocks are published in groups, so an answer can be above the block that is announced. */
  private SessionResponse.Builder createNotification() {
    return SessionResponse.newBuilder()
        .setHeight(ledger.getHeight())
        .setConfigurationNumber(ledger.getConfiguration().getNumber());
  }
}
