package org.wuhollow.client.submission;

import com.google.protobuf.ByteString;
import java.time.Duration;
import java.util.ArrayList;
import java.util.LinkedHashSet;
import java.util.List;
import java.util.Set;
import java.util.function.Consumer;
import java.util.function.Function;
import java.util.random.RandomGenerator;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.Operation;
import org.wuhollow.client.OperationTrace.Event;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.routing.ConfigurationFollower;
import org.wuhollow.client.routing.Topology;
import org.wuhollow.client.runtime.EventLoop;
import org.wuhollow.core.transaction.FlagDescriber;
import org.wuhollow.protocol.Limits;
import org.wuhollow.protocol.TransactionStatus;
import org.wuhollow.protocol.ValidityFlag;
import org.wuhollow.transport.BatchingWindow;

/** Takes operations from admission to their outcomes. All methods run on the event loop. */
public final class OperationCoordinator {
  static final long CANCELLATION_WAIT_MS = 3_000;
  // Endorsers accept a proposal's timestamp, and so its cancellation, for five minutes.
  private static final long UNRESOLVED_TRACKING_MS = 240_000;
  private static final int MAX_PENDING_TRANSACTION_COUNT = 131_072;
  private static final int MAX_WINDOW_SIZE = 1_000;

  private final EventLoop loop;
  private final Topology topology;
  private final ConfigurationFollower follower;
  private final AdmissionController admission;
  private final RetryScheduler retryScheduler;
  private final StatusTracker tracker;
  private final BundleSubmitter submitter;
  private final BatchingWindow<OpenOperation> executionWindow;
  private final BatchingWindow<OpenOperation> retryWindow;
  private final BatchingWindow<Attempt> cancellationWindow;
  private final BundlingPolicy bundling = new BundlingPolicy();
  private final EndorsementListener roundListener = new RoundListener();
  private final Set<OpenOperation> openOperations = new LinkedHashSet<>();

  public OperationCoordinator(
      Topology topology, ConfigurationFollower follower, RandomGenerator random) {
    this.loop = topology.getLoop();
    this.topology = topology;
    this.follower = follower;
    this.executionWindow = loop.createWindow(MAX_WINDOW_SIZE, this::startRounds);
    this.retryWindow = loop.createWindow(MAX_WINDOW_SIZE, this::startRounds);
    this.cancellationWindow = loop.createWindow(MAX_WINDOW_SIZE, this::startCancellations);
    InFlightLimit limit =
        new InFlightLimit(
            () ->
                topology.getConfiguration().getLimits().getBlockTimeoutMs()
                    + bundling.getExtensionMs());
    this.admission =
        new AdmissionController(loop, limit, this::addToWindow, this::refuseForOverload);
    this.retryScheduler = new RetryScheduler(topology, admission, random, this::addToWindow);
    this.tracker = new StatusTracker(topology, this::handleFinalStatus);
    this.submitter = new BundleSubmitter(topology, tracker, admission, random);
    retryWindow.setInterval(Duration.ofMillis(BundlingPolicy.MAX_UNADVISED_WINDOW_MS));
    cancellationWindow.setInterval(Duration.ofMillis(BundlingPolicy.MAX_UNADVISED_WINDOW_MS));
    topology.addOwnPeerListener(admission);
    topology.addOwnPeerListener(tracker);
    topology.addOwnPeerListener(bundling);
  }

  /** Calls {@code outcomeConsumer} exactly once. The timeout counts from {@code startTimeMs}. */
  public void startOperation(
      Operation request, ContractCall call, long startTimeMs, Consumer<Outcome> outcomeConsumer) {
    OpenOperation operation = new OpenOperation(request, call, startTimeMs, outcomeConsumer);
    openOperations.add(operation);
    if (tracker.getPendingCount() >= MAX_PENDING_TRANSACTION_COUNT) {
      String message = MAX_PENDING_TRANSACTION_COUNT + " transactions have no final status yet";
      finishOperation(operation, new Outcome.Refused(ErrorCode.OVERLOADED, message, 0));
      return;
    }
    long remainingMs = startTimeMs + request.timeout().toMillis() - loop.getTimeMs();
    operation.timeoutTimer = loop.schedule(remainingMs, () -> handleTimeout(operation));
    admission.requestAdmission(operation);
  }

  public void close() {
    String message = "the client was closed";
    for (OpenOperation operation : List.copyOf(openOperations)) {
      finishOperation(
          operation,
          operation.pendingAttempt == null
              ? new Outcome.Refused(ErrorCode.CLOSED, message, operation.orderedAttemptCount)
              : createUnresolved(operation.pendingAttempt, message));
    }
  }

  private void addToWindow(OpenOperation operation) {
    long windowMs =
        bundling.updateWindowMs(
            admission.getInFlightCount(),
            topology.getOwnGroup().getEndorsementLatency().getSmoothedMs());
    executionWindow.setInterval(Duration.ofMillis(windowMs));
    operation.attemptStartTimeMs = loop.getTimeMs();
    operation.trace.enterStage(Stage.BUNDLING, operation.attemptStartTimeMs);
    // A first retry is rare, and would otherwise wait for a second advised window.
    boolean isFirstRetry = operation.retryCount + operation.keyBusyCount == 1;
    (isFirstRetry && bundling.getExtensionMs() > 0 ? retryWindow : executionWindow).add(operation);
  }

  private void startRounds(List<OpenOperation> operations) {
    List<OpenOperation> open = operations.stream().filter(operation -> !operation.isDone).toList();
    for (List<OpenOperation> runtimeGroup :
        ContractCall.groupByRuntime(
            open, operation -> operation.call, topology.getConfiguration())) {
      for (List<OpenOperation> group : partition(runtimeGroup, operation -> operation.call)) {
        new ExecutionRound(topology, follower, roundListener, group).start();
      }
    }
  }

  private void startCancellations(List<Attempt> attempts) {
    partition(attempts, attempt -> attempt.operation.call).forEach(submitter::cancelTransactions);
  }

  /** Splits {@code items} into groups that are likely to fit in a bundle with their results. */
  private <T> List<List<T>> partition(List<T> items, Function<T, ContractCall> callGetter) {
    Limits limits = topology.getConfiguration().getLimits();
    List<List<T>> groups = new ArrayList<>();
    long byteCount = 0;
    for (T item : items) {
      long proposalBytes = callGetter.apply(item).estimateProposalBytes();
      byteCount += proposalBytes;
      if (groups.isEmpty()
          || groups.getLast().size() >= limits.getMaxBundleTransactions()
          || byteCount > limits.getMaxBundleBytes() / 4) {
        groups.add(new ArrayList<>());
        byteCount = proposalBytes;
      }
      groups.getLast().add(item);
    }
    return groups;
  }

  private void refuseForOverload(OpenOperation operation) {
    String message =
        "not applied: the network is not keeping up, and the client's limit of operations in"
            + " flight is reached; submit it again later";
    finishOperation(
        operation,
        new Outcome.Refused(ErrorCode.OVERLOADED, message, operation.orderedAttemptCount));
  }

  private void handleFinalStatus(Attempt attempt, TransactionStatus status) {
    OpenOperation operation = attempt.operation;
    operation.pendingAttempt = null;
    if (operation.isDone) {
      operation.timeoutTimer.cancel();
      return;
    }
    admission.recordVerdict(operation);
    int attemptCount = operation.orderedAttemptCount;
    ValidityFlag flag = status.getFlag();
    if (status.getState() == TransactionStatus.State.EXPIRED || flag == ValidityFlag.CANCELLED) {
      String message = "the orderers did not order the transaction in time";
      retryOperation(operation, RetryCause.createUnavailable(message, 0).toReroute());
    } else if (flag == ValidityFlag.VALID) {
      finishOperation(
          operation,
          new Outcome.Committed(
              attempt.proposal.transactionId(),
              status.getHeight(),
              status.getIndex(),
              attempt.result.returnValue(),
              attemptCount));
    } else {
      String message =
          FlagDescriber.describe(
              flag, status.getFlagSubject(), attempt.result, topology.getConfiguration());
      if (flag == ValidityFlag.DELTA_OUT_OF_BOUNDS || flag == ValidityFlag.DELTA_NOT_INTEGER) {
        finishOperation(
            operation, new Outcome.Rejected(message, status.getHeight(), false, attemptCount));
      } else {
        // Executing again also yields the holder of a used reference, or reports a revocation.
        retryOperation(operation, new RetryCause(RetryCause.Kind.CONFLICT, message, 0));
      }
    }
  }

  private void retryOperation(OpenOperation operation, RetryCause cause) {
    if (operation.isDone) {
      return;
    }
    Outcome outcome =
        operation.isTimedOut
            ? createTimeoutOutcome(operation, cause)
            : retryScheduler.scheduleRetry(operation, cause);
    if (outcome != null) {
      finishOperation(operation, outcome);
    }
  }

  private void handleTimeout(OpenOperation operation) {
    operation.isTimedOut = true;
    Attempt attempt = operation.pendingAttempt;
    if (attempt == null) {
      finishOperation(operation, createTimeoutOutcome(operation, operation.lastCause));
      return;
    }
    cancellationWindow.add(attempt);
    operation.timeoutTimer = loop.schedule(CANCELLATION_WAIT_MS, () -> reportUnresolved(attempt));
  }

  private void reportUnresolved(Attempt attempt) {
    OpenOperation operation = attempt.operation;
    String progress = attempt.bundle == null ? "" : ": " + attempt.bundle.describeProgress();
    String message =
        "no final status within " + operation.request.timeout().toMillis() + " ms" + progress;
    finishOperation(operation, createUnresolved(attempt, message));
    // An idle network never reaches the expiry height, so the cancellation goes on.
    operation.timeoutTimer = loop.schedule(UNRESOLVED_TRACKING_MS, () -> tracker.forget(attempt));
  }

  private static Outcome createTimeoutOutcome(OpenOperation operation, RetryCause cause) {
    return cause.toOutcome(
        "not applied within " + operation.request.timeout().toMillis() + " ms",
        operation.orderedAttemptCount);
  }

  private static Outcome createUnresolved(Attempt attempt, String message) {
    return new Outcome.Unresolved(
        attempt.proposal.transactionId(),
        attempt.proposal.expiryHeight(),
        message,
        attempt.operation.orderedAttemptCount);
  }

  private void finishOperation(OpenOperation operation, Outcome outcome) {
    if (!operation.isDone) {
      operation.isDone = true;
      operation.timeoutTimer.cancel();
      openOperations.remove(operation);
      admission.release(operation);
      if (outcome instanceof Outcome.Refused refused && refused.code() == ErrorCode.OVERLOADED) {
        topology.recordOverload();
      }
      operation.trace.finish(loop.getTimeMs());
      operation.notifyListener(listener -> listener.onFinish(operation.trace));
      operation.outcomeConsumer.accept(outcome);
    }
  }

  private final class RoundListener implements EndorsementListener {
    @Override
    public void submitBundle(ByteString bundle, List<Attempt> attempts, long configurationNumber) {
      for (Attempt attempt : attempts) {
        OpenOperation operation = attempt.operation;
        if (operation.isDone || operation.pendingAttempt != null) {
          throw new IllegalStateException(
              "transaction "
                  + attempt.proposal.transactionId()
                  + " could apply its operation twice");
        }
        operation.pendingAttempt = attempt;
        operation.orderedAttemptCount++;
      }
      submitter.submitTransactions(bundle, attempts, configurationNumber);
    }

    @Override
    public void regroup(List<OpenOperation> operations) {
      operations.forEach(operation -> operation.trace.countEvents(Event.RETRY, 1));
      startRounds(operations);
    }

    @Override
    public void retry(OpenOperation operation, RetryCause cause) {
      retryOperation(operation, cause);
    }

    @Override
    public void releaseCapacity(OpenOperation operation) {
      admission.release(operation);
    }

    @Override
    public void finish(OpenOperation operation, Outcome outcome) {
      finishOperation(operation, outcome);
    }
  }
}
