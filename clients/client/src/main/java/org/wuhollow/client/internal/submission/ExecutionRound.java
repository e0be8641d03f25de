package org.wuhollow.client.internal.submission;

import java.util.ArrayList;
import java.util.BitSet;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.ClientIdentity;
import org.wuhollow.client.ErrorCode;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.Outcome;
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
import org.wuhollow.protocol.SessionResponse;

/**
 * Signs a group of operations and has one peer of the client's organization execute them. No second
 * peer sees these proposals, so a transaction ID has only one result.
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
  // False if the height predates the configuration, whose rules may not accept it as checked.
  private final boolean isHeightCurrent;
  private final BitSet recordsRejection = new BitSet();
  private List<SaltedProposal> proposals = List.of();
  private @Nullable RoundSession session;
  private @Nullable EndorsedSet endorsedSet;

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
    this.expiryHeight = topology.computeExpiryHeight();
  }

  void start() {
    enterStage(Stage.SIGNING, "");
    new RoundSigner(topology, context.delegations())
        .signRound(operations, topology.getHeight(), expiryHeight, this::sendProposals);
  }

  private void sendProposals(RoundSigner.SignedRound round) {
    proposals = round.proposals();
    session = round.session();
    EndorseRequest.Builder request = EndorseRequest.newBuilder();
    for (int index = 0; index < proposals.size(); index++) {
      recordsRejection.set(index, operations.get(index).needsRejectionRecord());
      request.addProposals(
          proposals.get(index).createMessage().setRecordsRejection(recordsRejection.get(index)));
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
                .withStartIndex(peerIndex)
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
  public boolean isValid(Peer peer, SessionResponse response) {
    EndorseResponse endorse = response.getEndorse();
    if (endorse.getOutcomesCount() != proposals.size()) {
      return false;
    }
    List<Attempt> attempts = new ArrayList<>(proposals.size());
    try {
      for (int index = 0; index < proposals.size(); index++) {
        ProposalOutcome outcome = endorse.getOutcomes(index);
        if (!outcome.hasFailure()) {
          attempts.add(
              new Attempt(operations.get(index), proposals.get(index), outcome.getResult()));
        }
      }
    } catch (MalformedDataException e) {
      return false;
    }
    if (attempts.isEmpty()) {
      return true;
    }
    endorsedSet = new EndorsedSet(configuration, attempts, session);
    return endorsedSet.addEndorsement(
        peer, endorse.getRootSignature(), endorsedSet.getAllIndexes());
  }

  @Override
  public void onSuccess(Peer peer, SessionResponse response) {
    if (response.getConfigurationNumber() > configuration.getNumber()) {
      context
          .follower()
          .refresh(
              () -> operations.stream().anyMatch(operation -> !operation.isDone()),
              () -> listener.regroup(operations, peerIndex));
      return;
    }
    // A new or idle client signs with an old height, and learns the current one here.
    if ((!isHeightCurrent && topology.hasHeightOf(configuration))
        || expiryHeight - response.getHeight()
            <= configuration.getLimits().getExpiryWindowBlocks() / 4) {
      retryAll(new RetryCause(RetryCause.Kind.REROUTE, "the client's height was too low", 0));
      return;
    }
    for (int index = 0; index < operations.size(); index++) {
      ProposalOutcome outcome = response.getEndorse().getOutcomes(index);
      if (outcome.hasFailure()) {
        handleFailure(
            index,
            group.interpretClockSkew(peer, outcome.getFailure()),
            response.getHeight(),
            peer);
      }
    }
    if (endorsedSet != null) {
      recordResults(endorsedSet);
      new EndorsementCollector(context, configuration, endorsedSet).start(response.getHeight());
    }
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
    retryAll(RetryCause.fromPeerFailure(failure, topology.getOrganizationId(), group));
  }

  @Override
  public void onReroute(Failure failure, int nextPeerIndex) {
    RetryCause cause = RetryCause.fromPeerFailure(failure, topology.getOrganizationId(), group);
    operations.forEach(operation -> listener.onDelay(operation, cause));
    listener.regroup(operations, nextPeerIndex);
  }

  @Override
  public void onSlow() {
    RetryCause cause = RetryCause.fromSilence(topology.getOrganizationId(), group);
    operations.forEach(operation -> listener.onDelay(operation, cause));
  }

  private void retryAll(RetryCause cause) {
    operations.forEach(operation -> listener.retry(operation, cause));
  }

  private void handleFailure(int index, Failure failure, long height, Peer peer) {
    OpenOperation operation = operations.get(index);
    SaltedProposal proposal = proposals.get(index);
    String message = failure.getMessage();
    switch (failure.getCode()) {
      case REJECTED -> {
        if (!operation.needsRejectionRecord()) {
          listener.finish(operation, count -> new Outcome.Rejected(message, height, false, count));
        } else if (recordsRejection.get(index)) {
          finishWithError(
              operation,
              ErrorCode.UNAVAILABLE,
              "not settled: the peer did not record the rejection: " + message);
        } else {
          // The generated reference was submitted again meanwhile, so the rejection needs a record.
          listener.retry(operation, new RetryCause(RetryCause.Kind.REROUTE, message, 0));
        }
      }
      case UNAUTHORIZED -> {
        if (proposal.authorization().isDelegated()) {
          context
              .delegations()
              .recordRefusal(operation.getCall().identity(), proposal.authorization());
          listener.retry(operation, new RetryCause(RetryCause.Kind.DELEGATION_REFUSED, message, 0));
        } else {
          finishWithError(operation, ErrorCode.UNAUTHORIZED, message);
        }
      }
      case INVALID_REQUEST, CONTRACT_FAILED ->
          finishWithError(operation, Failures.toErrorCode(failure), message);
      case REFERENCE_COMMITTED -> reportHolder(operation, proposal, failure);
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
