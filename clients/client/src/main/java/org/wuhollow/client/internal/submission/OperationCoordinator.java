package org.wuhollow.client.internal.submission;

import java.time.Duration;
import java.util.BitSet;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Map;
import java.util.Objects;
import java.util.SequencedSet;
import java.util.Set;
import java.util.concurrent.ThreadLocalRandom;
import java.util.function.IntFunction;
import java.util.random.RandomGenerator;
import java.util.stream.Collectors;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.OperationTrace;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.internal.admission.AdmissionQueue;
import org.wuhollow.client.internal.admission.GradientLimit;
import org.wuhollow.client.internal.admission.InFlightPermit;
import org.wuhollow.client.internal.routing.ConfigurationFollower;
import org.wuhollow.client.internal.routing.HeightWaiter;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.client.internal.runtime.TimerWheel;
import org.wuhollow.client.internal.submission.OperationState.Event;
import org.wuhollow.client.internal.submission.RetryScheduler.Priority;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Authorization;
import org.wuhollow.core.transaction.FlagDescriber;
import org.wuhollow.core.transaction.ResultKind;
import org.wuhollow.core.transaction.ValidityFlags;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.transport.BatchingWindow;

/**
 * Drives each operation through its {@link OperationState}s, and is the only class that changes
 * one. All methods run on the event loop.
 */
public final class OperationCoordinator {
  private static final long CANCELLATION_WAIT_MS = 3_000;
  private static final long UNRESOLVED_TRACKING_MS = 240_000;
  private static final int MAX_PENDING_TRANSACTION_COUNT = 131_072;
  private static final long MAX_UNRESOLVED_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 16, 64 << 20);
  // The limit in flight counts operations, and the result of one can take a megabyte.
  private static final long MAX_RESULT_BYTES =
      Math.min(Runtime.getRuntime().maxMemory() / 4, 512 << 20);
  // The time that an operation takes while a backlog is served.
  private static final long MIN_BACKLOG_TIME_LEFT_MS = 1_000;
  private static final int MAX_WINDOW_SIZE = 1_000;
  private static final Duration RETRY_WINDOW = Duration.ofMillis(10);
  private static final String LIMIT_MESSAGE =
      "the network is overloaded, and the client's limit is reached";
  private static final RetryCause NO_RESPONSE =
      new RetryCause(RetryCause.Kind.UNAVAILABLE, "no peer has answered", 0);

  private final EventLoop loop;
  private final Topology topology;
  private final TimerWheel timeouts;
  private final GradientLimit limit;
  private final AdmissionQueue<MutableOperation> admission;
  private final RetryScheduler retryScheduler;
  private final StatusTracker tracker;
  private final BundleSubmitter submitter;
  private final BatchingWindow<OpenOperation> executionWindow;
  private final BatchingWindow<OpenOperation> retryWindow;
  private final BatchingWindow<Attempt> cancellationWindow;
  private final LoadAdvice advice = new LoadAdvice(/* isCollector= */ false);
  private final Listener roundListener = new Listener();
  private final Delegations delegations;
  private final CollectorRouter collectors;
  private final RoundContext context;
  private final Set<MutableOperation> openOperations = new LinkedHashSet<>();
  private int endorsingCount;
  private long windowMs;
  // Their callers have an outcome, so neither their budgets nor the in-flight limit count these.
  private long unresolvedBytes;
  private long resultBytes;

  public OperationCoordinator(
      Topology topology,
      ConfigurationFollower follower,
      HeightWaiter heightWaiter,
      RandomGenerator random) {
    this.loop = topology.getLoop();
    this.topology = topology;
    this.timeouts = new TimerWheel(loop);
    this.executionWindow = loop.createWindow(MAX_WINDOW_SIZE, batch -> startRounds(batch, 0));
    this.retryWindow = loop.createWindow(MAX_WINDOW_SIZE, batch -> startRounds(batch, 0));
    this.cancellationWindow = loop.createWindow(MAX_WINDOW_SIZE, this::startCancellations);
    this.limit = new GradientLimit(loop, topology::getReportedQueueMs);
    this.admission =
        new AdmissionQueue<>(
            loop,
            limit,
            topology::getMembersQueueMs,
            this::admitOperation,
            this::resumeOperation,
            this::refuseOperation,
            this::tryDefer);
    this.retryScheduler = new RetryScheduler(topology, heightWaiter, random);
    this.tracker = new StatusTracker(topology, follower, this::handleVerdict);
    this.submitter = new BundleSubmitter(topology, tracker, random, this::startCancellations);
    this.delegations = new Delegations(topology);
    this.context = new RoundContext(topology, follower, advice, roundListener);
    this.collectors = new CollectorRouter(context, submitter, random, this::applyCredit);
    retryWindow.setInterval(RETRY_WINDOW);
    cancellationWindow.setInterval(RETRY_WINDOW);
    topology.addOwnPeerListener(
        (peer, response) -> topology.startStallRecovery(limit.recordHeight(response.getHeight())));
    topology.addOwnPeerListener(tracker);
    topology.addOwnPeerListener(advice);
    topology.addOwnPeerListener(collectors);
  }

  /** Opens the connections that the next operation would need. */
  public void openConnections() {
    if (collectors.selectCollector() == null) {
      topology.openConnections();
    }
  }

  /** Calls the request's outcome consumer exactly once. */
  public void startOperation(OperationRequest request) {
    MutableOperation operation =
        new MutableOperation(
            request,
            request.call().reference().isEmpty() ? ThreadLocalRandom.current().nextInt() : 0);
    openOperations.add(operation);
    if (tracker.getPendingCount() >= MAX_PENDING_TRANSACTION_COUNT) {
      refuseOperation(operation);
      return;
    }
    if (unresolvedBytes >= MAX_UNRESOLVED_BYTES) {
      String message =
          "not settled: earlier transactions are not being ordered, and hold the client's limit of "
              + MAX_UNRESOLVED_BYTES
              + " bytes";
      reportOutcome(operation, new Outcome.Refused(ErrorCode.UNAVAILABLE, message, 0));
      return;
    }
    if (resultBytes >= MAX_RESULT_BYTES) {
      refuseForMemory(operation);
      return;
    }
    operation.timer =
        timeouts.scheduleAt(
            request.startTimeMs() + request.timeoutMs(), () -> handleTimeout(operation));
    admission.addItem(operation);
  }

  public void close() {
    String message = "the client was closed";
    for (MutableOperation operation : List.copyOf(openOperations)) {
      if (operation.state.canCommit()) {
        reportUnresolved(operation, message);
      } else if (!operation.isDone()) {
        reportOutcome(
            operation, new Outcome.Refused(ErrorCode.CLOSED, message, operation.orderedCount));
      }
    }
  }

  /** The only assignment of an operation's state. */
  private void applyEvent(MutableOperation operation, Event event) {
    OperationState previous = operation.state;
    OperationState next = previous.findSuccessor(event);
    if (next == null) {
      throw new IllegalStateException("event " + event + " is illegal in state " + previous);
    }
    operation.state = next;
    if (next == OperationState.UNRESOLVED) {
      unresolvedBytes += operation.attemptBytes;
    } else if (previous == OperationState.UNRESOLVED) {
      unresolvedBytes -= operation.attemptBytes;
    }
    if (next.holdsResult() != previous.holdsResult()) {
      resultBytes += next.holdsResult() ? operation.attemptBytes : -operation.attemptBytes;
    }
    endorsingCount +=
        Boolean.compare(next == OperationState.ENDORSING, previous == OperationState.ENDORSING);
    if (next.isInFlight() && !previous.isInFlight()) {
      operation.permit.acquire(limit, loop.getTimeMs());
    } else if (previous.isInFlight() && !next.isInFlight()) {
      operation.permit.release(limit, loop.getTimeMs(), event == Event.VERDICT);
    }
    // An operation that other organizations endorse will be in flight again shortly.
    if (!next.isInFlight() && next != OperationState.ENDORSING) {
      admission.serveWaiters();
    }
  }

  private void beginAttempt(MutableOperation operation) {
    operation.permit = new InFlightPermit();
    applyEvent(operation, Event.ADMIT);
  }

  private void admitOperation(MutableOperation operation) {
    if (operation.isDone()) {
      return;
    }
    beginAttempt(operation);
    operation.trace.enterStage(Stage.BUNDLING, loop.getTimeMs());
    collectors.recordOperation();
    int activeCount = limit.getInFlightCount() + endorsingCount;
    long nextWindowMs =
        collectors.isInUse() && activeCount > 1
            ? collectors.getWindowMs()
            : advice.computeWindowMs(activeCount);
    if (nextWindowMs != windowMs) {
      windowMs = nextWindowMs;
      executionWindow.setInterval(Duration.ofMillis(windowMs));
    }
    // An endorser keeps a key's turn only briefly. But in overload, the short window would split a
    // refused round into small requests, with a signature for each operation.
    boolean isUrgent =
        !operation.lastCause.equals(NO_RESPONSE)
            && !operation.lastCause.isOverload()
            && windowMs > RETRY_WINDOW.toMillis();
    (isUrgent ? retryWindow : executionWindow).add(operation);
  }

  private void resumeOperation(MutableOperation operation) {
    long nowMs = loop.getTimeMs();
    long timeoutMs = operation.request.timeoutMs();
    if (operation.request.startTimeMs() + timeoutMs - nowMs
        < Math.min(MIN_BACKLOG_TIME_LEFT_MS, timeoutMs / 2)) {
      // Its transaction would cost the network a cancellation too, and could end unresolved.
      return;
    }
    if (operation.refusalTimer == null) {
      operation.activeSinceMs = nowMs;
      operation.isFromBacklog = true;
    } else {
      operation.refusalTimer.cancel();
      operation.refusalTimer = null;
    }
    admitOperation(operation);
  }

  private boolean tryDefer(MutableOperation operation) {
    boolean isDeferred =
        topology.getOwnGroup().defersRefusal(loop.getTimeMs() - operation.activeSinceMs);
    if (isDeferred) {
      scheduleRefusal(operation);
    }
    return isDeferred;
  }

  /** Bounds the wait in the backlog, since what seems to be a transition can be overload. */
  private void scheduleRefusal(MutableOperation operation) {
    operation.refusalTimer =
        timeouts.scheduleAt(
            operation.activeSinceMs + PeerGroup.MAX_DEFERRED_AGE_MS,
            () -> {
              if (admission.removeFromBacklog(operation)) {
                refuseOperation(operation);
              }
            });
  }

  private void applyCredit(int credit) {
    limit.setCredit(credit);
    admission.serveWaiters();
  }

  private void throttleOperation(MutableOperation operation) {
    if (topology.getOwnGroup().defersRefusal(loop.getTimeMs() - operation.activeSinceMs)) {
      roundListener.retry(
          operation,
          new RetryCause(
              RetryCause.Kind.LIMIT_REACHED, LIMIT_MESSAGE, topology.getOrganizationId()));
    } else {
      refuseOperation(operation);
    }
  }

  private void refuseOperation(MutableOperation operation) {
    if (!operation.isDone()) {
      String message = "not settled: " + LIMIT_MESSAGE;
      reportOutcome(
          operation, new Outcome.Refused(ErrorCode.OVERLOADED, message, operation.orderedCount));
    }
  }

  private void refuseForMemory(MutableOperation operation) {
    String message =
        "not settled: the results of the transactions in flight hold the client's limit of "
            + MAX_RESULT_BYTES
            + " bytes";
    reportOutcome(
        operation, new Outcome.Refused(ErrorCode.OVERLOADED, message, operation.orderedCount));
  }

  private void refuseIfOverdue(MutableOperation operation, PeerGroup awaitedGroup) {
    long ageMs = loop.getTimeMs() - operation.activeSinceMs;
    if (OverloadDeadline.isExceeded(ageMs, awaitedGroup)
        && operation.state.findSuccessor(Event.REPORT) != null) {
      String message = "not settled: " + OverloadDeadline.describeCause(awaitedGroup);
      reportOutcome(
          operation, new Outcome.Refused(ErrorCode.OVERLOADED, message, operation.orderedCount));
    }
  }

  private void startRounds(List<OpenOperation> operations, int peerIndex) {
    NetworkConfiguration configuration = topology.getConfiguration();
    advice.updateTarget(limit, windowMs, configuration, topology.getOwnGroup());
    // A remainder beyond a full bundle would need nearly as many requests as that bundle.
    executionWindow.setMaxBatchSize(
        Math.min(MAX_WINDOW_SIZE, configuration.getLimits().getMaxBundleTransactions()));
    List<OpenOperation> open = operations.stream().filter(item -> !item.isDone()).toList();
    open.forEach(operation -> applyEvent((MutableOperation) operation, Event.EXECUTE));
    CollectorConnection collector = collectors.selectCollector();
    Map<Boolean, List<OpenOperation>> operationsByPath =
        open.stream()
            .collect(
                Collectors.partitioningBy(
                    item -> ((MutableOperation) item).avoidsCollectors || collector == null));
    signRounds(operationsByPath.getOrDefault(true, List.of()), peerIndex, null);
    signRounds(operationsByPath.getOrDefault(false, List.of()), peerIndex, collector);
  }

  private void signRounds(
      List<OpenOperation> open, int peerIndex, @Nullable CollectorConnection collector) {
    NetworkConfiguration configuration = topology.getConfiguration();
    for (List<OpenOperation> runtimeGroup :
        ContractCall.groupByRuntime(open, OpenOperation::getCall, configuration)) {
      for (List<OpenOperation> group :
          ContractCall.groupByBundle(runtimeGroup, OpenOperation::getCall, configuration)) {
        if (topology.getOwnGroup().tryStartEndorsement()) {
          new SignedRound(context, roundListener, delegations, group, peerIndex).start(collector);
        } else {
          group.forEach(operation -> throttleOperation((MutableOperation) operation));
        }
      }
    }
  }

  private void startCancellations(List<Attempt> attempts) {
    ContractCall.groupByBundle(
            attempts, attempt -> attempt.getOwnOperation().getCall(), topology.getConfiguration())
        .forEach(group -> new CancellationCall(submitter, group).start());
  }

  private void handleVerdict(Attempt attempt, TransactionStatus status) {
    MutableOperation operation = (MutableOperation) attempt.operation;
    operation.pendingAttempt = null;
    applyEvent(operation, Event.VERDICT);
    if (attempt.proposal.authorization() instanceof Authorization.InlineDelegation inline) {
      delegations.recordStatus(operation.getCall().identity(), inline, status);
    }
    NetworkConfiguration configuration = topology.getConfiguration();
    ValidityFlag flag = status.getFlag();
    if (operation.isDone()) {
      operation.timer.cancel();
    } else if (status.getState() == TransactionStatus.State.EXPIRED
        || flag == ValidityFlag.CANCELLED) {
      String message = "the orderers did not order the transaction in time";
      retryOperation(operation, new RetryCause(RetryCause.Kind.REROUTE, message, 0));
    } else if (flag == ValidityFlag.VALID) {
      reportOutcome(
          operation,
          new Outcome.Committed(
              attempt.proposal.transactionId(),
              status.getHeight(),
              status.getIndex(),
              attempt.result.returnValue(),
              operation.orderedCount));
    } else if (ValidityFlags.takesReference(flag, NetworkConfiguration.RULES_VERSION)) {
      reportOutcome(
          operation,
          Outcomes.createRejection(
              status,
              attempt.result,
              attempt.rejectionMessage,
              configuration,
              operation.orderedCount));
    } else {
      if (attempt.result.kind() == ResultKind.REJECTION
          && (flag == ValidityFlag.READ_CONFLICT || flag == ValidityFlag.RANGE_CONFLICT)) {
        operation.needsArbiters = operation.isRejectionContended;
        operation.isRejectionContended = true;
        operation.omittedArbiterIds = OrganizationSet.EMPTY;
      }
      // Executing again also yields the holder of a used reference, or reports a revocation.
      String message =
          FlagDescriber.describe(flag, status.getFlagSubject(), attempt.result, configuration);
      retryOperation(operation, new RetryCause(RetryCause.Kind.CONFLICT, message, 0));
    }
  }

  private void retryOperation(MutableOperation operation, RetryCause cause) {
    operation.recordRetry(cause, loop.getTimeMs());
    if (operation.state == OperationState.TIMED_OUT) {
      reportTimeout(operation);
    } else if (!retryScheduler.hasBudget(
        cause, operation.retryCount, operation.orderedCount, operation.activeSinceMs)) {
      String reason = "not settled after " + operation.retryCount + " attempts";
      reportOutcome(operation, cause.toOutcome(reason, operation.orderedCount));
    } else {
      retryScheduler.scheduleRetry(
          operation,
          cause,
          operation.retryCount,
          priority -> admitRetry(operation, cause, priority));
    }
  }

  private void admitRetry(MutableOperation operation, RetryCause cause, Priority priority) {
    if (operation.isDone()) {
      return;
    }
    // It would otherwise return as a new operation, and take a new one's capacity.
    boolean returnsToBacklog = operation.isFromBacklog && !cause.isConflict();
    if (priority == Priority.IMMEDIATE) {
      admitOperation(operation);
    } else if (priority == Priority.NORMAL && !returnsToBacklog) {
      admission.addItem(operation);
    } else {
      if (cause.isOverload() && !operation.isFromBacklog) {
        scheduleRefusal(operation);
      }
      admission.addToBacklog(
          operation, topology.getGroup(cause.organizationId()).getEndorsementLimit());
    }
  }

  private void handleTimeout(MutableOperation operation) {
    Attempt attempt = operation.pendingAttempt;
    if (attempt == null) {
      admission.removeFromBacklog(operation);
      reportTimeout(operation);
      return;
    }
    applyEvent(operation, Event.TIMEOUT);
    cancellationWindow.add(attempt);
    operation.timer =
        timeouts.scheduleAt(
            loop.getTimeMs() + CANCELLATION_WAIT_MS, () -> stopWaiting(operation, attempt));
  }

  private void stopWaiting(MutableOperation operation, Attempt attempt) {
    String progress =
        attempt.bundle == null
            ? ": a collector has the transaction"
            : ": " + attempt.bundle.describeProgress();
    reportUnresolved(
        operation, "no final status within " + operation.request.timeoutMs() + " ms" + progress);
    // An idle network never reaches the expiry height, so the cancellation goes on.
    operation.timer =
        timeouts.scheduleAt(
            loop.getTimeMs() + UNRESOLVED_TRACKING_MS, () -> forgetOperation(operation, attempt));
  }

  private void forgetOperation(MutableOperation operation, Attempt attempt) {
    tracker.forget(attempt);
    unresolvedBytes -= operation.attemptBytes;
  }

  private void reportTimeout(MutableOperation operation) {
    String reason = "not settled within " + operation.request.timeoutMs() + " ms";
    reportOutcome(operation, operation.lastCause.toOutcome(reason, operation.orderedCount));
  }

  private void reportUnresolved(MutableOperation operation, String message) {
    SaltedProposal proposal = Objects.requireNonNull(operation.pendingAttempt).proposal;
    reportOutcome(
        operation,
        new Outcome.Unresolved(
            proposal.transactionId(),
            proposal.content().expiryHeight(),
            message,
            operation.orderedCount));
  }

  private void reportOutcome(MutableOperation operation, Outcome outcome) {
    applyEvent(
        operation, outcome instanceof Outcome.Unresolved ? Event.REPORT_UNRESOLVED : Event.REPORT);
    operation.timer.cancel();
    openOperations.remove(operation);
    if (!operation.request.listener().equals(AttemptListener.NONE)) {
      operation.trace.finish(loop.getTimeMs());
      operation.notifyListener(listener -> listener.onFinish(operation.trace));
    }
    operation.request.outcomeConsumer().accept(outcome);
  }

  private final class Listener implements SignedRound.Listener {
    @Override
    public void onExecuted(Attempt attempt) {
      OpenOperation operation = attempt.getOwnOperation();
      if (!attempt.proposal.authorization().isDelegated()) {
        delegations.recordIdentityVersion(
            operation.getCall().identity(), attempt.result.identityVersion());
      }
      if (operation.isDone()) {
        return;
      }
      var mutable = (MutableOperation) operation;
      if (resultBytes >= MAX_RESULT_BYTES) {
        refuseForMemory(mutable);
      } else {
        mutable.attemptBytes = attempt.estimateRetainedBytes();
        applyEvent(mutable, Event.ENDORSE);
        refuseIfOverdue(mutable, topology.getOwnGroup());
      }
    }

    @Override
    public long getFreeResultBytes() {
      return Math.max(0, MAX_RESULT_BYTES - resultBytes);
    }

    @Override
    public void onDelay(RoundOperation operation, RetryCause cause) {
      ((MutableOperation) operation).lastCause = cause;
      refuseIfOverdue((MutableOperation) operation, topology.getGroup(cause.organizationId()));
    }

    @Override
    public void submitBundle(EndorsedSet endorsedSet, BitSet indexes, long configurationNumber) {
      BitSet authorizedIndexes = new BitSet();
      for (int index : indexes.stream().toArray()) {
        Attempt attempt = endorsedSet.getAttempt(index);
        authorizedIndexes.set(index, tryDisclose(attempt, configurationNumber));
      }
      if (!authorizedIndexes.isEmpty()) {
        submitter.submitTransactions(endorsedSet, authorizedIndexes, configurationNumber);
      }
    }

    @Override
    public boolean tryDisclose(Attempt attempt, long configurationNumber) {
      MutableOperation operation = (MutableOperation) attempt.operation;
      if (submitter.predatesSecrecyChange(configurationNumber)) {
        // Validators would refuse it, but its block would still show its values.
        String message = "an argument has become secret, or an encryption key has been rotated";
        retry(operation, new RetryCause(RetryCause.Kind.REROUTE, message, 0));
        return false;
      }
      if (!operation.testListener(AttemptListener::isAuthorized)) {
        String message = "the caller's authorization ended before the transaction was submitted";
        reportOutcome(
            operation, new Outcome.Failed(ErrorCode.UNAUTHORIZED, message, operation.orderedCount));
        return false;
      }
      if (!operation.testListener(listener -> listener.acceptsResult(attempt.result))) {
        String message = "not settled: the caller did not accept the transaction's result";
        reportOutcome(
            operation, new Outcome.Refused(ErrorCode.CONFLICT, message, operation.orderedCount));
        return false;
      }

      applyEvent(operation, Event.SUBMIT);
      operation.pendingAttempt = attempt;
      operation.orderedCount++;
      return true;
    }

    @Override
    public void onDelegationRefused(RoundOperation operation, Authorization authorization) {
      delegations.recordForeignRefusal(
          ((OpenOperation) operation).getCall().identity(), authorization);
    }

    @Override
    public void refuseForFunds(RoundOperation operation, String message) {
      finish(
          (OpenOperation) operation,
          count -> new Outcome.Refused(ErrorCode.FUNDS_UNAVAILABLE, message, count));
    }

    @Override
    public void regroup(List<? extends RoundOperation> regrouped, int peerIndex) {
      List<OpenOperation> operations = regrouped.stream().map(OpenOperation.class::cast).toList();
      for (OpenOperation operation : operations) {
        if (!operation.isDone()) {
          operation.getTrace().countEvents(OperationTrace.Event.RETRY, 1);
          applyEvent((MutableOperation) operation, Event.ABANDON);
          beginAttempt((MutableOperation) operation);
        }
      }
      startRounds(operations, peerIndex);
    }

    @Override
    public void retry(RoundOperation operation, RetryCause cause) {
      if (!operation.isDone()) {
        applyEvent((MutableOperation) operation, Event.ABANDON);
        retryOperation((MutableOperation) operation, cause);
      }
    }

    @Override
    public boolean tryOtherPeer(OpenOperation operation, int peerIndex) {
      if (++((MutableOperation) operation).incapablePeerCount
          >= topology.getOwnGroup().getPeerCount()) {
        return false;
      }
      regroup(List.of(operation), peerIndex);
      return true;
    }

    @Override
    public void finish(OpenOperation operation, IntFunction<Outcome> outcomeForAttemptCount) {
      if (!operation.isDone()) {
        MutableOperation mutable = (MutableOperation) operation;
        reportOutcome(mutable, outcomeForAttemptCount.apply(mutable.orderedCount));
      }
    }
  }

  private static final class MutableOperation implements OpenOperation {
    final OperationRequest request;
    final int operationNumber;
    final TraceRecorder trace;
    OperationState state = OperationState.IDLE;
    // Present exactly in the states that can commit.
    @Nullable Attempt pendingAttempt;
    // What a timeout without a pending transaction reports.
    RetryCause lastCause = NO_RESPONSE;
    EventLoop.Timer timer = EventLoop.Timer.NONE;
    EventLoop.@Nullable Timer refusalTimer;
    List<Integer> refusingOrganizationIds = List.of();
    OrganizationSet omittedArbiterIds = OrganizationSet.EMPTY;
    InFlightPermit permit = new InFlightPermit();
    long attemptBytes;
    // Its start, or its return from the backlog. The deadlines for overload count from here, or
    // the first busy moment would refuse everything that has waited through an outage.
    long activeSinceMs;

    int orderedCount;
    int retryCount;
    int incapablePeerCount;
    boolean isFromBacklog;
    boolean hasConflicted;
    boolean isRejectionContended;
    boolean needsArbiters;
    boolean needsDirectSignature;
    boolean avoidsCollectors;

    MutableOperation(OperationRequest request, int operationNumber) {
      this.operationNumber = operationNumber;
      this.request = request;
      this.activeSinceMs = request.startTimeMs();
      this.trace =
          request.listener().equals(AttemptListener.NONE)
              ? TraceRecorder.DISABLED
              : new TraceRecorder(request.startTimeMs());
    }

    void recordRetry(RetryCause cause, long nowMs) {
      lastCause = cause;
      hasConflicted |= cause.isConflict();
      if (needsArbiters && !cause.isConflict() && cause.organizationId() != 0) {
        // A record is valid without an arbiter, but conflicts again without the others' turns.
        omittedArbiterIds = omittedArbiterIds.with(cause.organizationId());
        avoidsCollectors = true;
      }
      needsDirectSignature |= cause.kind() == RetryCause.Kind.DELEGATION_REFUSED;
      trace.enterStage(Stage.BACKOFF, nowMs);
      trace.countEvents(
          cause.isConflict() ? OperationTrace.Event.CONFLICT : OperationTrace.Event.RETRY, 1);
      // Waiting for a key takes no budget: only the timeout bounds it.
      retryCount += cause.kind() == RetryCause.Kind.KEY_BUSY ? 0 : 1;
      SequencedSet<Integer> ids = new LinkedHashSet<>(refusingOrganizationIds);
      ids.addLast(cause.organizationId());
      refusingOrganizationIds = List.copyOf(ids);
    }

    @Override
    public OperationRequest getRequest() {
      return request;
    }

    @Override
    public TraceRecorder getTrace() {
      return trace;
    }

    @Override
    public boolean isDone() {
      return state == OperationState.DONE;
    }

    @Override
    public int getOperationNumber() {
      return operationNumber;
    }

    @Override
    public boolean hasConflicted() {
      return hasConflicted;
    }

    @Override
    public boolean needsDirectSignature() {
      return needsDirectSignature;
    }

    @Override
    public void avoidCollectors() {
      avoidsCollectors = true;
    }

    @Override
    public boolean isRejectionContended() {
      return isRejectionContended;
    }

    @Override
    public boolean needsArbiters() {
      return needsArbiters;
    }

    @Override
    public OrganizationSet getOmittedArbiterIds() {
      return omittedArbiterIds;
    }

    @Override
    public List<Integer> getRefusingOrganizationIds() {
      return refusingOrganizationIds;
    }
  }
}
