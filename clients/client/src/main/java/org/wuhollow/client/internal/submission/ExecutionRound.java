package org.wuhollow.client.internal.submission;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import java.util.stream.IntStream;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.internal.routing.Failures;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerCall;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.RecentDebit;
import org.wuhollow.protocol.SessionResponse;

/**
 * Signs a group of operations and has one peer of the client's organization execute them. No second
 * peer sees these proposals, so a transaction ID has only one result.
 *
 * <p>The results can arrive before the peer's root signature. Other organizations are then asked at
 * once, since they need only the proposals and leaf hashes. No salt is disclosed before the
 * signature is verified.
 */
final class ExecutionRound implements PeerCall.Listener {
  private final RoundContext context;
  private final Topology topology;
  private final RoundListener listener;
  private final List<OpenOperation> operations;
  private final int peerIndex;
  private final NetworkConfiguration configuration;
  private final PeerGroup group;
  private final long expiryHeight;
  private final long checkedHeight;
  private final long surveyTimeMs;
  // False if the height predates the configuration, whose rules may not accept it as checked.
  private final boolean isHeightCurrent;

  private List<SaltedProposal> proposals = List.of();
  private @Nullable RoundSession session;
  // Null until the results are decoded.
  private @Nullable EndorsedSet endorsedSet;
  // From then on, each operation has left the round or is in the collector.
  private boolean hasHandledResults;
  private @Nullable EndorsementCollector collector;

  ExecutionRound(RoundContext context, List<OpenOperation> operations, int peerIndex) {
    this.context = context;
    this.topology = context.topology();
    this.listener = context.listener();
    this.operations = operations;
    this.peerIndex = peerIndex;
    this.configuration = topology.getConfiguration();
    this.group = topology.getOwnGroup();
    this.isHeightCurrent =
        topology.hasHeightOf(configuration)
            || operations.stream().allMatch(operation -> operation.getCall().reference().isEmpty());
    this.surveyTimeMs = topology.getHeightSurvey().getCompletedStartTimeMs();
    this.checkedHeight = topology.getHeight();
    this.expiryHeight = topology.computeExpiryHeight();
  }

  void start() {
    enterStage(Stage.SIGNING, "");
    new RoundSigner(topology, context.delegations())
        .signRound(operations, checkedHeight, expiryHeight, this::sendProposals);
  }

  private void sendProposals(RoundSigner.SignedRound round) {
    proposals = round.proposals();
    session = round.session();
    EndorseRequest.Builder request = EndorseRequest.newBuilder().setAcceptsEarlyResults(true);
    for (int index = 0; index < proposals.size(); index++) {
      request.addProposals(
          proposals
              .get(index)
              .createExecutionMessage()
              .setOperationNumber(operations.get(index).getOperationNumber())
              .setApprovalId(operations.get(index).getCall().approvalId())
              .setRecordsRejection(true)
              .setHasConflicted(operations.get(index).hasConflicted())
              .setIsRejectionContended(operations.get(index).isRejectionContended()));
    }
    if (session != null) {
      request.setSession(session.signature().encode());
    }
    boolean needsClaims =
        group.prefersFirstPeer()
            && (group.hasExactReaders()
                || operations.stream().anyMatch(OpenOperation::hasConflicted));
    PeerCall call =
        PeerCall.start(
            topology.getLoop(),
            group
                .createEndorsementRoute(needsClaims, false)
                .withStartIndex(
                    needsClaims && peerIndex == 0 ? group.getDebitRouter().getIndex() : peerIndex)
                .withInstalledContract(operations.getFirst().getCall().isInstalled(configuration)),
            topology.createRequest().setEndorse(request).build(),
            this);
    enterStage(Stage.EXECUTION, call.getFirstPeerName());
  }

  private void enterStage(Stage stage, String peerName) {
    long nowMs = topology.getLoop().getTimeMs();
    for (OpenOperation operation : operations) {
      operation.getTrace().enterStage(stage, nowMs);
      operation.getTrace().setPeer(peerName);
    }
  }

  @Override
  public void onPartialResponse(Peer peer, SessionResponse response) {
    if (endorsedSet == null) {
      endorsedSet = decodeResults(response.getEndorse());
      if (endorsedSet != null) {
        handleResults(peer, response, endorsedSet);
      }
    }
  }

  @Override
  public boolean isValid(Peer peer, SessionResponse response) {
    if (endorsedSet == null) {
      endorsedSet = decodeResults(response.getEndorse());
    }
    return endorsedSet != null
        && (endorsedSet.getSize() == 0
            || endorsedSet.addEndorsement(
                peer, response.getEndorse().getRootSignature(), endorsedSet.getAllIndexes()));
  }

  /** Returns null if the outcomes are malformed. */
  private @Nullable EndorsedSet decodeResults(EndorseResponse endorse) {
    if (endorse.getOutcomesCount() != proposals.size()) {
      return null;
    }
    List<Attempt> attempts = new ArrayList<>(proposals.size());
    try {
      for (int index = 0; index < proposals.size(); index++) {
        ProposalOutcome outcome = endorse.getOutcomes(index);
        if (!outcome.hasFailure()) {
          attempts.add(new Attempt(operations.get(index), proposals.get(index), outcome));
        }
      }
    } catch (MalformedDataException e) {
      return null;
    }
    return new EndorsedSet(configuration, attempts, session);
  }

  @Override
  public void onSuccess(Peer peer, SessionResponse response) {
    if (!hasHandledResults) {
      handleResults(peer, response, Objects.requireNonNull(endorsedSet));
    }
    if (collector != null) {
      collector.recordOwnEndorsement();
    }
  }

  private void handleResults(Peer peer, SessionResponse response, EndorsedSet results) {
    hasHandledResults = true;
    if (response.getConfigurationNumber() > configuration.getNumber()) {
      context
          .follower()
          .refresh(
              () -> operations.stream().anyMatch(operation -> !operation.isDone()),
              () -> listener.regroup(operations, peerIndex));
      return;
    }
    if (exposesSecret()) {
      listener.regroup(operations, peerIndex);
      return;
    }
    // A new or idle client signs with an old height, and learns the current one here.
    if ((!isHeightCurrent && topology.hasHeightOf(configuration))
        || expiryHeight - response.getHeight()
            <= configuration.getLimits().getExpiryWindowBlocks() / 4) {
      var cause = new RetryCause(RetryCause.Kind.REROUTE, "the client's height was too low", 0);
      operations.forEach(operation -> listener.retry(operation, cause));
      return;
    }
    for (int index = 0; index < operations.size(); index++) {
      ProposalOutcome outcome = response.getEndorse().getOutcomes(index);
      outcome.getRecentDebitsList().forEach(this::recordRecentDebit);
      if (outcome.hasFailure()) {
        handleFailure(
            index,
            group.interpretClockSkew(
                peer,
                Failures.interpretStaleConfiguration(
                    outcome.getFailure(), response, configuration)),
            response.getHeight(),
            peer);
      }
    }
    if (results.getSize() > 0) {
      recordResults(results);
      collector = new EndorsementCollector(context, configuration, results);
      collector.start(response.getHeight());
    }
  }

  private void recordRecentDebit(RecentDebit debit) {
    if (configuration.findOrganization(debit.getArbiterId()) != null) {
      topology
          .getGroup(debit.getArbiterId())
          .getDebitRouter()
          .recordWinningTable(debit.getTableId());
    }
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

  private void recordResults(EndorsedSet results) {
    boolean hasOwnKey = false;
    for (int index = 0; index < results.getSize(); index++) {
      Attempt attempt = results.getAttempt(index);
      listener.onExecuted(attempt.operation);
      if (!attempt.proposal.authorization().isDelegated()) {
        ClientIdentity identity = attempt.operation.getCall().identity();
        context.delegations().recordIdentityVersion(identity, attempt.result.identityVersion());
      }
      hasOwnKey =
          hasOwnKey
              || attempt.hasArbitratedKey(
                  configuration, topology.getOrganizationId(), entry -> true);
    }
    // Keys are unknown before execution, so the keys of recent results predict them.
    if (hasOwnKey) {
      group.preferFirstPeer();
    }
  }

  @Override
  public void onFailure(Failure failure) {
    context.follower().refreshInBackground();
    // The failure of a whole request, such as a lowered limit, is no verdict on its proposals.
    RetryCause cause = RetryCause.fromPeerFailure(failure, topology.getOrganizationId(), group);
    abandonRound().forEach(operation -> listener.retry(operation, cause));
  }

  @Override
  public void onReroute(Failure failure, int nextPeerIndex) {
    RetryCause cause = RetryCause.fromPeerFailure(failure, topology.getOrganizationId(), group);
    List<OpenOperation> remaining = abandonRound();
    remaining.forEach(operation -> listener.onDelay(operation, cause));
    listener.regroup(remaining, nextPeerIndex);
  }

  @Override
  public void onSlow() {
    RetryCause cause = RetryCause.fromSilence(topology.getOrganizationId(), group);
    listRemainingOperations().forEach(operation -> listener.onDelay(operation, cause));
  }

  private List<OpenOperation> listRemainingOperations() {
    if (collector != null) {
      return collector.listRemainingOperations();
    }
    return hasHandledResults ? List.of() : operations;
  }

  /** Returns the operations that have not left the round yet. The caller passes them on. */
  private List<OpenOperation> abandonRound() {
    List<OpenOperation> remaining = listRemainingOperations();
    if (collector != null) {
      collector.cancel();
    }
    return remaining;
  }

  private void handleFailure(int index, Failure failure, long height, Peer peer) {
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
          context
              .delegations()
              .recordRefusal(operation.getCall().identity(), proposal.authorization());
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
      case INVALID_REQUEST, CONTRACT_FAILED, FUNDS_UNAVAILABLE, APPROVAL_REQUIRED ->
          finishWithError(operation, Failures.toErrorCode(failure), message);
      case REFERENCE_COMMITTED -> {
        if (!Failures.lacksHolderResult(failure)
            || !listener.tryFindHolderBlock(operation, group.getIndex(peer) + 1)) {
          reportHolder(operation, proposal, failure);
        }
      }
      case KEY_BUSY, RESULT_MISMATCH ->
          listener.retry(
              operation,
              RetryCause.createConflict(failure.getCode(), message, 0, proposal.transactionId()));
      default -> handlePeerFault(operation, failure, peer);
    }
  }

  private void reportHolder(OpenOperation operation, SaltedProposal proposal, Failure failure) {
    if (failure.getIsOtherRequest() && !proposal.content().isReferenceCall()) {
      String message =
          "a request with another function or other arguments took reference \""
              + proposal.content().reference().toStringUtf8()
              + "\" at height "
              + failure.getReferenceHolder().getHeight();
      finishWithError(operation, ErrorCode.REFERENCE_REUSED, message);
    } else {
      listener.finish(operation, count -> Outcomes.fromHolder(failure, configuration, count));
    }
  }

  private void handlePeerFault(OpenOperation operation, Failure failure, Peer peer) {
    peer.recordFailure();
    RetryCause cause = RetryCause.fromPeerFailure(failure, topology.getOrganizationId(), group);
    listener.retry(operation, group.checkAvailability() ? cause.toReroute() : cause);
  }

  private void finishWithError(OpenOperation operation, ErrorCode code, String message) {
    listener.finish(operation, count -> Outcomes.fromError(code, message, count));
  }
}
