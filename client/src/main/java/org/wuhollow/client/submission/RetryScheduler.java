package org.wuhollow.client.submission;

import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.OperationTrace.Event;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.routing.Topology;
import org.wuhollow.client.runtime.Backoff;
import org.wuhollow.client.runtime.EventLoop;

/** Decides whether and when an operation gets another transaction. */
final class RetryScheduler {
  static final int MAX_ORDERED_ATTEMPT_COUNT = 10;
  static final int MAX_CONFLICT_RETRY_COUNT = 100;
  private static final int MAX_PROMPT_REROUTE_COUNT = 8;
  // Leaves time for one more answer within the second in which overload must be reported.
  private static final long MAX_OVERLOAD_RETRY_AGE_MS = 500;
  // Shorter than the turn that an endorser keeps open for a refused transaction.
  private static final Backoff KEY_BUSY_BACKOFF = new Backoff(40, 100);
  private static final Backoff CONFLICT_BACKOFF = new Backoff(20, 250);
  private static final Backoff OVERLOAD_BACKOFF = new Backoff(100, 200);
  private static final Backoff OUTAGE_BACKOFF = new Backoff(100, 2_000);
  private static final Backoff OUTAGE_POLL = new Backoff(500, 500);

  private final EventLoop loop;
  private final Topology topology;
  private final AdmissionController admission;
  private final RandomGenerator random;
  private final Consumer<OpenOperation> executor;

  RetryScheduler(
      Topology topology,
      AdmissionController admission,
      RandomGenerator random,
      Consumer<OpenOperation> executor) {
    this.loop = topology.getLoop();
    this.topology = topology;
    this.admission = admission;
    this.random = random;
    this.executor = executor;
  }

  /** Schedules a retry and returns null, or returns the outcome with which the operation ends. */
  @Nullable Outcome scheduleRetry(OpenOperation operation, RetryCause cause) {
    operation.lastCause = cause;
    boolean isConflict =
        cause.kind() == RetryCause.Kind.KEY_BUSY || cause.kind() == RetryCause.Kind.CONFLICT;
    operation.hasConflicted |= isConflict;
    operation.trace.enterStage(Stage.BACKOFF, loop.getTimeMs());
    operation.trace.countEvents(isConflict ? Event.CONFLICT : Event.RETRY, 1);
    // Waiting for a key takes no budget: only the timeout bounds it.
    int retryCount =
        cause.kind() == RetryCause.Kind.KEY_BUSY
            ? operation.keyBusyCount++
            : operation.retryCount++;
    int attemptCount = operation.orderedAttemptCount;
    if (attemptCount >= MAX_ORDERED_ATTEMPT_COUNT) {
      return cause.toOutcome("not applied in " + attemptCount + " ordered attempts", attemptCount);
    }
    switch (cause.kind()) {
      case REROUTE -> {
        if (retryCount < MAX_PROMPT_REROUTE_COUNT) {
          executor.accept(operation);
        } else {
          executeAfter(operation, CONFLICT_BACKOFF, retryCount);
        }
      }
      case KEY_BUSY -> executeAfter(operation, KEY_BUSY_BACKOFF, retryCount);
      case CONFLICT -> {
        if (retryCount >= MAX_CONFLICT_RETRY_COUNT) {
          return cause.toOutcome("not applied after " + retryCount + " retries", attemptCount);
        }
        executeAfter(operation, CONFLICT_BACKOFF, retryCount);
      }
      case OVERLOADED -> {
        // Another organization's word must not throttle the operations that do not need it.
        if (cause.organizationId() == topology.getOrganizationId()) {
          admission.recordOverload();
        }
        if (retryCount > 0
            || loop.getTimeMs() - operation.startTimeMs > MAX_OVERLOAD_RETRY_AGE_MS) {
          admission.recordRefusal();
          return cause.toOutcome("not applied", attemptCount);
        }
        executeAfter(operation, OVERLOAD_BACKOFF, retryCount);
      }
      case UNAVAILABLE -> {
        admission.release(operation);
        loop.schedule(
            OUTAGE_BACKOFF.drawDelayMs(retryCount, random),
            () -> resumeWhenAvailable(operation, cause.organizationId()));
      }
    }
    return null;
  }

  private void executeAfter(OpenOperation operation, Backoff backoff, int retryCount) {
    loop.schedule(backoff.drawDelayMs(retryCount, random), () -> executor.accept(operation));
  }

  /** Waiting for an organization costs no signature and takes no capacity from other operations. */
  private void resumeWhenAvailable(OpenOperation operation, int organizationId) {
    if (operation.isDone) {
      return;
    }
    if (topology.getGroup(organizationId).checkAvailability()) {
      admission.requestReadmission(operation);
    } else {
      loop.schedule(
          OUTAGE_POLL.drawDelayMs(0, random), () -> resumeWhenAvailable(operation, organizationId));
    }
  }
}
