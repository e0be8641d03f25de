package org.wuhollow.client.internal.submission;

import java.util.List;
import java.util.function.Consumer;
import java.util.random.RandomGenerator;
import org.wuhollow.client.internal.routing.HeightWaiter;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.client.internal.runtime.Backoff;
import org.wuhollow.client.internal.runtime.EventLoop;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.protocol.Organization;

/** Decides whether and when an operation gets another transaction. */
final class RetryScheduler {
  private static final int MAX_ORDERED_ATTEMPT_COUNT = 10;
  private static final int MAX_CONFLICT_RETRY_COUNT = 100;
  private static final int MAX_IMMEDIATE_RETRY_COUNT = 8;
  // Leaves time for one more answer within the second in which overload must be reported.
  private static final long MAX_OVERLOAD_RETRY_AGE_MS = 300;
  // After a longer outage, the operations that waited would be a burst.
  private static final long MAX_BRIEF_OUTAGE_MS = 1_000;

  private final EventLoop loop;
  private final Topology topology;
  private final KeyTurns keyTurns;
  private final RandomGenerator random;

  RetryScheduler(Topology topology, HeightWaiter heightWaiter, RandomGenerator random) {
    this.loop = topology.getLoop();
    this.topology = topology;
    this.keyTurns = new KeyTurns(loop, heightWaiter);
    this.random = random;
    topology.addPeerListener(keyTurns);
  }

  /** {@code retryCount} includes the retry in question. */
  boolean hasBudget(RetryCause cause, int retryCount, int orderedCount, long startTimeMs) {
    long ageMs = loop.getTimeMs() - startTimeMs;
    // Between slow peers, debits change their table more often.
    return (orderedCount < MAX_ORDERED_ATTEMPT_COUNT || isDeferred(cause, ageMs))
        && switch (cause.kind()) {
          case CONFLICT -> retryCount <= MAX_CONFLICT_RETRY_COUNT;
          case OVERLOADED ->
              (retryCount == 1 && ageMs <= MAX_OVERLOAD_RETRY_AGE_MS) || isDeferred(cause, ageMs);
          case LIMIT_REACHED -> isDeferred(cause, ageMs);
          default -> true;
        };
  }

  /** A collector's client learns of a new configuration only from its own peers. */
  private boolean isDeferred(RetryCause cause, long ageMs) {
    return topology.getOwnGroup().defersRefusal(ageMs)
        || topology.getGroup(cause.organizationId()).defersRefusal(ageMs);
  }

  /** How a retry passes admission. */
  enum Priority {
    /** It takes the place of its last attempt, or has a key's turn, which is kept only briefly. */
    IMMEDIATE,
    /** As a new operation. */
    NORMAL,
    /** It gets the capacity that new operations leave. */
    BACKLOG
  }

  /** Calls {@code retry} when it is due. */
  void scheduleRetry(
      OpenOperation operation, RetryCause cause, int retryCount, Consumer<Priority> retry) {
    boolean isImmediate =
        cause.kind() == RetryCause.Kind.REROUTE
            || cause.kind() == RetryCause.Kind.DELEGATION_REFUSED;
    if (cause.queuedId() != null) {
      keyTurns.awaitTurn(
          cause.getArbiterId(topology.getOrganizationId()),
          cause.queuedId(),
          () -> retry.accept(Priority.IMMEDIATE));
    } else if (isImmediate && retryCount <= MAX_IMMEDIATE_RETRY_COUNT) {
      retry.accept(Priority.IMMEDIATE);
    } else if (cause.kind() == RetryCause.Kind.UNAVAILABLE) {
      long briefEndMs = loop.getTimeMs() + MAX_BRIEF_OUTAGE_MS;
      awaitAvailability(
          operation,
          cause,
          retryCount,
          () -> retry.accept(loop.getTimeMs() < briefEndMs ? Priority.NORMAL : Priority.BACKLOG));
    } else {
      // Each further attempt at an overloaded organization would be executed by the own peers
      // again.
      Priority priority =
          cause.isOverload() && isDeferred(cause, 0) ? Priority.BACKLOG : Priority.NORMAL;
      loop.schedule(
          Backoff.RETRY.drawDelayMs(retryCount - 1, random), () -> retry.accept(priority));
    }
  }

  /** Waiting for an organization costs no signature and takes no capacity from other operations. */
  private void awaitAvailability(
      OpenOperation operation, RetryCause cause, int pollCount, Runnable callback) {
    loop.schedule(
        Backoff.RETRY.drawDelayMs(pollCount, random),
        () -> {
          if (operation.isDone()) {
            return;
          }
          if (topology.getGroup(cause.organizationId()).checkAvailability()
              || hasOtherWitnesses(operation, cause)) {
            callback.run();
          } else {
            awaitAvailability(operation, cause, pollCount + 1, callback);
          }
        });
  }

  /**
   * Returns whether the available organizations suffice without the one that {@code cause} names.
   */
  private boolean hasOtherWitnesses(OpenOperation operation, RetryCause cause) {
    OrganizationSet required = cause.requiredOrganizations();
    if (required == null || required.contains(cause.organizationId())) {
      return false;
    }
    NetworkConfiguration configuration = topology.getConfiguration();

    List<Integer> availableIds =
        configuration.getOrganizations().stream()
            .map(Organization::getId)
            .filter(id -> topology.getGroup(id).checkAvailability())
            .toList();
    // If a required organization has failed too, the next attempt waits for that one.
    OrganizationSet endorsers = required.union(OrganizationSet.copyOf(availableIds));
    return operation.getCall().listCalls().stream()
        .map(call -> configuration.findContract(call.contractId()))
        .allMatch(
            contract ->
                contract == null || configuration.isSatisfied(contract.getPolicy(), endorsers));
  }
}
