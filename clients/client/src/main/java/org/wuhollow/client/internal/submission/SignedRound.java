package org.wuhollow.client.internal.submission;

import java.util.ArrayList;
import java.util.List;
import java.util.function.IntFunction;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.AttemptListener;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.internal.routing.Failures;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.SignerException;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.SessionResponse;

/**
 * Signs a group of the client's operations, and starts them directly or at a collector. On both
 * paths it handles what only their signer can: refusals by the own peer, and outdated proposals.
 */
final class SignedRound implements ExecutionRound.Owner {
  /** What only the client's own operations can report. */
  interface Listener extends RoundListener {
    /** Returns true if the salt may leave the client. Otherwise the operation leaves the round. */
    boolean tryDisclose(Attempt attempt, long configurationNumber);

    void finish(OpenOperation operation, IntFunction<Outcome> outcomeForAttemptCount);

    /**
     * Asks the peer at {@code peerIndex} for what the last one lacked, unless all peers have been
     * asked. Returns whether it does.
     */
    boolean tryOtherPeer(OpenOperation operation, int peerIndex);
  }

  private final RoundContext context;
  private final Topology topology;
  private final Listener listener;
  private final Delegations delegations;
  private final List<OpenOperation> operations;
  private final int peerIndex;
  private final NetworkConfiguration configuration;
  private final long expiryHeight;
  private final long checkedHeight;
  private final long surveyTimeMs;
  // False if the height predates the configuration, whose rules may not accept it as checked.
  private final boolean isHeightCurrent;
  private List<SaltedProposal> proposals = List.of();

  SignedRound(
      RoundContext context,
      Listener listener,
      Delegations delegations,
      List<OpenOperation> operations,
      int peerIndex) {
    this.context = context;
    this.topology = context.topology();
    this.listener = listener;
    this.delegations = delegations;
    this.operations = operations;
    this.peerIndex = peerIndex;
    this.configuration = topology.getConfiguration();
    this.isHeightCurrent =
        topology.hasHeightOf(configuration)
            || operations.stream().allMatch(operation -> operation.getCall().reference().isEmpty());
    this.surveyTimeMs = topology.getHeightSurvey().getCompletedStartTimeMs();
    this.checkedHeight = topology.getHeight();
    this.expiryHeight = topology.computeExpiryHeight();
  }

  /** {@code collector} is null for the direct path. */
  void start(@Nullable CollectorConnection collector) {
    long nowMs = topology.getLoop().getTimeMs();
    operations.forEach(operation -> operation.getTrace().enterStage(Stage.SIGNING, nowMs));
    new RoundSigner(topology, delegations)
        .signRound(
            operations,
            checkedHeight,
            expiryHeight,
            signed -> {
              proposals = signed.proposals();
              RoundContent content = createContent(signed.session());
              if (collector == null) {
                new ExecutionRound(context, content, this).start();
              } else {
                collector.sendRound(new CollectedRound(context, this, content));
              }
            },
            failures -> restartWithoutFailures(failures, collector));
  }

  /** One identity's device must not fail the operations of others. Nothing has been sent yet. */
  private void restartWithoutFailures(
      List<@Nullable SignerException> failures, @Nullable CollectorConnection collector) {
    List<OpenOperation> remaining = new ArrayList<>();
    for (int index = 0; index < operations.size(); index++) {
      SignerException failure = failures.get(index);
      if (failure == null) {
        remaining.add(operations.get(index));
      } else {
        finishWithError(
            operations.get(index), ErrorCode.UNAVAILABLE, "not settled: " + failure.getMessage());
      }
    }
    if (!remaining.isEmpty()) {
      new SignedRound(context, listener, delegations, remaining, peerIndex).start(collector);
    }
  }

  OpenOperation getOperation(int index) {
    return operations.get(index);
  }

  /** Takes a result that a collector has had endorsed. */
  boolean tryDisclose(Attempt attempt) {
    listener.onExecuted(attempt);
    return !attempt.operation.isDone() && listener.tryDisclose(attempt, configuration.getNumber());
  }

  private RoundContent createContent(@Nullable RoundSession session) {
    EndorseRequest.Builder request = EndorseRequest.newBuilder().setAcceptsEarlyResults(true);
    for (int index = 0; index < proposals.size(); index++) {
      AttemptListener caller = operations.get(index).getRequest().listener();
      request.addProposals(
          proposals
              .get(index)
              .createExecutionMessage()
              .setOperationNumber(operations.get(index).getOperationNumber())
              .setApprovalId(operations.get(index).getCall().approvalId())
              .setTokenId(caller.getTokenId())
              .setPreviewDigest(caller.getPreviewDigest())
              .setRecordsRejection(true)
              .setHasConflicted(operations.get(index).hasConflicted())
              .setIsRejectionContended(operations.get(index).isRejectionContended()));
    }
    if (session != null) {
      request.setSession(session.signature().encode());
    }
    return new RoundContent(
        configuration, operations, proposals, session, request.build(), peerIndex);
  }

  @Override
  public boolean tryRestart(SessionResponse response) {
    return tryRestart(operations, response);
  }

  /** Does the same for those operations that {@code response} is about. */
  boolean tryRestart(List<OpenOperation> answered, SessionResponse response) {
    if (response.getConfigurationNumber() > configuration.getNumber()) {
      context
          .follower()
          .refresh(
              () -> answered.stream().anyMatch(operation -> !operation.isDone()),
              () -> listener.regroup(answered, peerIndex));
      return true;
    }
    if (exposesSecret()) {
      listener.regroup(answered, peerIndex);
      return true;
    }
    // A new or idle client signs with an old height, and learns the current one here.
    if ((!isHeightCurrent && topology.hasHeightOf(configuration))
        || expiryHeight - response.getHeight()
            <= configuration.getLimits().getExpiryWindowBlocks() / 4) {
      var cause = new RetryCause(RetryCause.Kind.REROUTE, "the client's height was too low", 0);
      answered.forEach(operation -> listener.retry(operation, cause));
      return true;
    }
    return false;
  }

  /** The client can have learned of a contract's upgrade while a peer without it executed. */
  private boolean exposesSecret() {
    NetworkConfiguration latest = topology.getConfiguration();
    return latest.getNumber() != configuration.getNumber()
        && IntStream.range(0, operations.size())
            .anyMatch(
                index ->
                    proposals.get(index).exposesSecret(operations.get(index).getCall(), latest));
  }

  @Override
  public void handleRefusal(int index, Failure failure, long height, int nextPeerIndex) {
    OpenOperation operation = operations.get(index);
    SaltedProposal proposal = proposals.get(index);
    String message = failure.getMessage();
    switch (failure.getCode()) {
      // Only validators can tell whether the peer was current.
      case REJECTED ->
          finishWithError(
              operation,
              ErrorCode.UNAVAILABLE,
              "not settled: the peer did not record the rejection: " + message);
      case UNAUTHORIZED, NOT_PERMITTED -> {
        ErrorCode code = Failures.toErrorCode(failure);
        if (code == ErrorCode.UNAUTHORIZED && proposal.authorization().isDelegated()) {
          delegations.recordRefusal(operation.getCall().identity(), proposal.authorization());
          listener.retry(operation, new RetryCause(RetryCause.Kind.DELEGATION_REFUSED, message, 0));
        } else if (surveyTimeMs < operation.getRequest().startTimeMs()) {
          // A peer that is behind may not know of the identity's enrollment or new limits.
          var cause = new RetryCause(RetryCause.Kind.REROUTE, message, 0);
          topology
              .getHeightSurvey()
              .surveyPeers(
                  () -> {
                    if (topology.getHeight() > height) {
                      listener.retry(operation, cause);
                    } else {
                      finishWithError(operation, code, message);
                    }
                  });
        } else {
          finishWithError(operation, code, message);
        }
      }
      case REFERENCE_COMMITTED -> {
        if (!Failures.lacksHolderResult(failure)
            || !listener.tryOtherPeer(operation, nextPeerIndex)) {
          reportHolder(operation, proposal, failure);
        }
      }
      case APPROVAL_REQUIRED -> {
        if (failure.getBindsPreview()
            || operation.getRequest().listener().getPreviewDigest().isEmpty()) {
          finishWithError(operation, ErrorCode.APPROVAL_REQUIRED, message);
        } else if (!listener.tryOtherPeer(operation, nextPeerIndex)) {
          finishWithError(
              operation,
              ErrorCode.UNAVAILABLE,
              "not settled: the operation needs an approval, which a peer of release 0.4.0 cannot bind to the preview; upgrade the organization's peers");
        }
      }
      default -> finishWithError(operation, Failures.toErrorCode(failure), message);
    }
  }

  private void reportHolder(OpenOperation operation, SaltedProposal proposal, Failure failure) {
    if (failure.getIsOtherRequest()) {
      String message = Outcomes.describeReuse(proposal.content().reference(), failure);
      finishWithError(operation, ErrorCode.REFERENCE_REUSED, message);
    } else {
      listener.finish(operation, count -> Outcomes.fromHolder(failure, configuration, count));
    }
  }

  void finishWithError(OpenOperation operation, ErrorCode code, String message) {
    listener.finish(operation, count -> Outcomes.fromError(code, message, count));
  }
}
