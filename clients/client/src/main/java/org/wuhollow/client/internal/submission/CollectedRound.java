package org.wuhollow.client.internal.submission;

import java.util.ArrayList;
import java.util.List;
import java.util.Map;
import java.util.Optional;
import java.util.TreeMap;
import org.wuhollow.client.internal.routing.Failures;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.protocol.CollectRequest;
import org.wuhollow.protocol.CollectorEvent;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SessionResponse;

/** A signed round that a collector carries out. Turns its events into those of a direct round. */
final class CollectedRound {
  private final RoundContext context;
  private final SignedRound round;
  private final RoundContent content;
  private final long sendTimeMs;
  private boolean isAnswered;

  CollectedRound(RoundContext context, SignedRound round, RoundContent content) {
    this.context = context;
    this.round = round;
    this.content = content;
    this.sendTimeMs = context.topology().getLoop().getTimeMs();
  }

  long getSendTimeMs() {
    return sendTimeMs;
  }

  int getSize() {
    return content.proposals().size();
  }

  SaltedProposal getProposal(int index) {
    return content.proposals().get(index);
  }

  OpenOperation getOperation(int index) {
    return round.getOperation(index);
  }

  boolean callsInstalledContract() {
    return getProposal(0).isInstalled(content.configuration());
  }

  CollectRequest createRequest() {
    CollectRequest.Builder request =
        CollectRequest.newBuilder()
            .setEndorse(content.request())
            .setConfigurationNumber(content.configuration().getNumber())
            .setPeerIndex(content.peerIndex());
    for (int index = 0; index < getSize(); index++) {
      OpenOperation operation = getOperation(index);
      request.addRetryStates(
          CollectRequest.RetryState.newBuilder()
              .setAgeMs(
                  Math.clamp(
                      sendTimeMs - operation.getRequest().startTimeMs(), 0, Integer.MAX_VALUE))
              .setHasConflicted(operation.hasConflicted())
              .setNeedsArbiters(operation.needsArbiters())
              .addAllRefusingOrganizationIds(operation.getRefusingOrganizationIds()));
    }
    return request.build();
  }

  /**
   * Handles the events that one message has for this round, by the index of their operation.
   * Returns the attempts whose salts the client must now disclose.
   */
  List<Attempt> handleEvents(SessionResponse response, Map<Integer, CollectorEvent> events) {
    List<OpenOperation> operations = events.keySet().stream().map(this::getOperation).toList();
    if (!isAnswered) {
      isAnswered = true;
      context
          .topology()
          .getOwnGroup()
          .recordCollectedRound(events.values().stream().allMatch(this::isOwnOverload));
    }
    if (round.tryRestart(operations, response)) {
      return List.of();
    }
    List<Attempt> attempts = new ArrayList<>(events.size());
    Map<Integer, List<OpenOperation>> regroupedByPeerIndex = new TreeMap<>();
    RoundListener listener = context.listener();
    events.forEach(
        (index, event) -> {
          OpenOperation operation = getOperation(index);
          switch (event.getKindCase()) {
            case ENDORSED -> acceptResult(index, event.getEndorsed()).ifPresent(attempts::add);
            case EXECUTION_FAILURE -> {
              CollectorEvent.ExecutionFailure refused = event.getExecutionFailure();
              round.handleRefusal(
                  index, refused.getFailure(), refused.getHeight(), refused.getNextPeerIndex());
            }
            case REFUSAL -> {
              round.finishWithError(
                  operation,
                  Failures.toErrorCode(event.getRefusal()),
                  event.getRefusal().getMessage());
            }
            case REGROUP_PEER_INDEX ->
                regroupedByPeerIndex
                    .computeIfAbsent(event.getRegroupPeerIndex(), unused -> new ArrayList<>())
                    .add(operation);
            default -> retryOperation(index, event.getRetry());
          }
        });
    regroupedByPeerIndex.forEach((peerIndex, group) -> listener.regroup(group, peerIndex));
    return attempts;
  }

  private boolean isOwnOverload(CollectorEvent event) {
    CollectorEvent.Cause cause = event.getRetry();
    return cause.getOrganizationId() == context.topology().getOrganizationId()
        && (cause.getKind() == CollectorEvent.Cause.Kind.OVERLOADED
            || cause.getKind() == CollectorEvent.Cause.Kind.LIMIT_REACHED);
  }

  private Optional<Attempt> acceptResult(int index, ProposalOutcome outcome) {
    try {
      var attempt = new Attempt(getOperation(index), getProposal(index), outcome);
      return round.tryDisclose(attempt) ? Optional.of(attempt) : Optional.empty();
    } catch (MalformedDataException e) {
      String message = "the collector sent a malformed result: " + e.getMessage();
      retryOperation(index, CollectorEvent.Cause.newBuilder().setMessage(message).build());
      return Optional.empty();
    }
  }

  private void retryOperation(int index, CollectorEvent.Cause message) {
    OpenOperation operation = getOperation(index);
    RetryCause cause = RetryCause.fromMessage(message, getProposal(index).transactionId());
    if (cause.kind() == RetryCause.Kind.DELEGATION_REFUSED) {
      context.listener().onDelegationRefused(operation, getProposal(index).authorization());
    } else if (cause.kind() == RetryCause.Kind.UNAVAILABLE) {
      // Only the client's own connections can tell an outage from a collector that is cut off.
      operation.avoidCollectors();
    }
    if (cause.kind() == RetryCause.Kind.UNAVAILABLE && cause.organizationId() == 0) {
      cause = cause.toReroute();
    }
    context.listener().retry(operation, cause);
  }
}
