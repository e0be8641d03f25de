package org.wuhollow.client.submission;

import com.google.protobuf.ByteString;
import java.util.ArrayList;
import java.util.List;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.Outcome;
import org.wuhollow.client.routing.ConfigurationFollower;
import org.wuhollow.client.routing.Failures;
import org.wuhollow.client.routing.Peer;
import org.wuhollow.client.routing.PeerCall;
import org.wuhollow.client.routing.PeerGroup;
import org.wuhollow.client.routing.Topology;
import org.wuhollow.client.runtime.ParallelMapper;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SessionResponse;
import org.wuhollow.protocol.TransactionStatus;

/**
 * Signs a group of operations and has one peer of the client's organization execute them. No second
 * peer sees these proposals, so a transaction ID has only one result.
 */
final class ExecutionRound implements PeerCall.Listener {
  private final Topology topology;
  private final ConfigurationFollower follower;
  private final EndorsementListener listener;
  private final List<OpenOperation> operations;
  private final NetworkConfiguration configuration;
  private final PeerGroup group;
  private final long expiryHeight;
  private List<SaltedProposal> proposals = List.of();
  private List<Attempt> attempts = List.of();
  private @Nullable Endorsement endorsement;
  private @Nullable PeerCall call;

  ExecutionRound(
      Topology topology,
      ConfigurationFollower follower,
      EndorsementListener listener,
      List<OpenOperation> operations) {
    this.topology = topology;
    this.follower = follower;
    this.listener = listener;
    this.operations = operations;
    this.configuration = topology.getConfiguration();
    this.group = topology.getOwnGroup();
    this.expiryHeight =
        topology.getHeight()
            + configuration.getLimits().getExpiryWindowBlocks()
            - EndorsementCollector.getMaxEndorserLag(configuration);
  }

  void start() {
    Hash networkId = configuration.getNetworkId();
    int organizationId = topology.getOrganizationId();
    long timestampMs = topology.getLoop().getWallClockMs();
    long checkedHeight = topology.getHeight();
    enterStage(Stage.SIGNING, "");
    ParallelMapper.map(
        topology.getLoop(),
        operations,
        operation ->
            SaltedProposal.sign(
                operation.call,
                networkId,
                organizationId,
                timestampMs,
                expiryHeight,
                checkedHeight),
        this::sendProposals);
  }

  private void sendProposals(List<SaltedProposal> signedProposals) {
    proposals = signedProposals;
    EndorseRequest.Builder request = EndorseRequest.newBuilder();
    proposals.forEach(proposal -> request.addProposals(proposal.message()));
    // Under overload every peer is soon busy, so leaving the first would only lose its claims.
    boolean needsClaims =
        group.prefersFirstPeer()
            && (group.hasExactReaders()
                || topology.isOverloaded()
                || operations.stream().anyMatch(operation -> operation.hasConflicted));
    call =
        PeerCall.start(
            topology.getLoop(),
            group
                .createEndorsementRoute(needsClaims, false)
                .withInstalledContract(operations.getFirst().call.isInstalled(configuration)),
            topology.createRequest().setEndorse(request).build(),
            this);
    enterStage(Stage.EXECUTION, call.getFirstPeerName());
  }

  private void enterStage(Stage stage, String peerName) {
    long nowMs = topology.getLoop().getTimeMs();
    for (OpenOperation operation : operations) {
      operation.trace.enterStage(stage, nowMs);
      operation.trace.setPeer(peerName);
    }
  }

  @Override
  public boolean isValid(Peer peer, SessionResponse response) {
    EndorseResponse endorse = response.getEndorse();
    if (endorse.getOutcomesCount() != proposals.size()) {
      return false;
    }
    attempts = new ArrayList<>(proposals.size());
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
    List<Hash> leafHashes = attempts.stream().map(attempt -> attempt.leafHash).toList();
    endorsement =
        EndorsementChecker.verifyFullEndorsement(
            configuration, peer, endorse.getRootSignature(), leafHashes);
    return endorsement != null;
  }

  @Override
  public void onSuccess(Peer peer, SessionResponse response) {
    if (response.getConfigurationNumber() > configuration.getNumber()) {
      follower.refresh(
          () -> operations.stream().anyMatch(operation -> !operation.isDone),
          () -> listener.regroup(operations));
      return;
    }
    // A new or idle client signs with an old height, and learns the current one here.
    if (expiryHeight - response.getHeight()
        <= configuration.getLimits().getExpiryWindowBlocks() / 4) {
      retryAll(RetryCause.createUnavailable("the expiry height was too low", 0).toReroute());
      return;
    }
    for (int index = 0; index < operations.size(); index++) {
      ProposalOutcome outcome = response.getEndorse().getOutcomes(index);
      if (outcome.hasFailure()) {
        handleFailure(operations.get(index), outcome.getFailure(), response.getHeight(), peer);
      }
    }
    // Keys are unknown before execution, so the keys of recent results predict them.
    if (attempts.stream()
        .anyMatch(
            attempt ->
                attempt.hasArbitratedKey(
                    configuration, topology.getOrganizationId(), entry -> true))) {
      group.preferFirstPeer();
    }
    if (endorsement != null) {
      EndorsedSet endorsedSet = new EndorsedSet(attempts, endorsement);
      new EndorsementCollector(topology, configuration, listener, endorsedSet)
          .start(response.getHeight());
    }
  }

  @Override
  public void onFailure(Failure failure) {
    follower.refreshInBackground();
    // The failure of a whole request, such as a lowered limit, is no verdict on its proposals.
    retryAll(interpretPeerFailure(failure));
  }

  @Override
  public void onSlow() {
    RetryCause cause = RetryCause.fromSilence(topology.getOrganizationId(), group);
    if (call != null && group.checkAvailability()) {
      call.cancel();
      retryAll(cause.toReroute());
    } else {
      operations.forEach(operation -> operation.lastCause = cause);
    }
  }

  private void retryAll(RetryCause cause) {
    operations.forEach(operation -> listener.retry(operation, cause));
  }

  private void handleFailure(OpenOperation operation, Failure failure, long height, Peer peer) {
    int attemptCount = operation.orderedAttemptCount;
    String message = failure.getMessage();
    switch (failure.getCode()) {
      case REJECTED ->
          listener.finish(operation, new Outcome.Rejected(message, height, false, attemptCount));
      case INVALID_REQUEST, CLOCK_SKEW, UNAUTHORIZED, CONTRACT_FAILED ->
          listener.finish(
              operation, new Outcome.Failed(Failures.toErrorCode(failure), message, attemptCount));
      case REFERENCE_COMMITTED -> {
        TransactionStatus holder = failure.getReferenceHolder();
        Hash holderId = Hash.fromBytes(holder.getTransactionId());
        listener.finish(
            operation,
            new Outcome.AlreadyCommitted(
                holderId, holder.getHeight(), holder.getIndex(), ByteString.EMPTY, attemptCount));
      }
      case KEY_BUSY, RESULT_MISMATCH ->
          listener.retry(operation, RetryCause.createConflict(failure.getCode(), message, 0));
      case OVERLOADED, BEHIND, UNAVAILABLE, CODE_UNSPECIFIED, UNRECOGNIZED -> {
        peer.suspend();
        listener.retry(operation, interpretPeerFailure(failure));
      }
    }
  }

  private RetryCause interpretPeerFailure(Failure failure) {
    RetryCause cause = RetryCause.fromPeerFailure(failure, topology.getOrganizationId(), group);
    boolean hasAlternative =
        cause.kind() == RetryCause.Kind.OVERLOADED
            ? group.hasPromptPeer()
            : group.checkAvailability();
    return hasAlternative ? cause.toReroute() : cause;
  }
}
