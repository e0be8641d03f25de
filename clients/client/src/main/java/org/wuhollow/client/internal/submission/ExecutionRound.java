package org.wuhollow.client.internal.submission;

import java.util.ArrayList;
import java.util.List;
import java.util.Objects;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.internal.routing.Failures;
import org.wuhollow.client.internal.routing.Peer;
import org.wuhollow.client.internal.routing.PeerCall;
import org.wuhollow.client.internal.routing.PeerGroup;
import org.wuhollow.client.internal.routing.Topology;
import org.wuhollow.core.codec.MalformedDataException;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.crypto.Hash;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.RecentDebit;
import org.wuhollow.protocol.SessionResponse;

/**
 * Has one peer of the client's organization execute signed proposals. No second peer sees these
 * proposals, so a transaction ID has only one result.
 *
 * <p>The results can arrive before the peer's root signature. Other organizations are then asked at
 * once, since they need only the proposals and leaf hashes. No salt is disclosed before the
 * signature is verified.
 */
final class ExecutionRound implements PeerCall.Listener {
  /** Whoever can have the proposals signed again. */
  interface Owner {
    /**
     * Returns true, and passes all operations on, if {@code response} shows them to be outdated.
     */
    boolean tryRestart(SessionResponse response);

    /**
     * The peer has refused the proposal at {@code index} for a reason that is not its own fault.
     */
    void handleRefusal(int index, Failure failure, long height, int nextPeerIndex);
  }

  private final RoundContext context;
  private final Topology topology;
  private final RoundListener listener;
  private final RoundContent content;
  private final Owner owner;
  private final List<? extends RoundOperation> operations;
  private final List<SaltedProposal> proposals;
  private final NetworkConfiguration configuration;
  private final PeerGroup group;
  // Null until the results are decoded.
  private @Nullable EndorsedSet endorsedSet;
  // From then on, each operation has left the round or is in the collector.
  private boolean hasHandledResults;
  private @Nullable EndorsementCollector collector;

  ExecutionRound(RoundContext context, RoundContent content, Owner owner) {
    this.context = context;
    this.topology = context.topology();
    this.listener = context.listener();
    this.content = content;
    this.owner = owner;
    this.operations = content.operations();
    this.proposals = content.proposals();
    this.configuration = content.configuration();
    this.group = topology.getOwnGroup();
  }

  void start() {
    int peerIndex = content.peerIndex();
    boolean needsClaims =
        group.prefersFirstPeer()
            && (group.hasExactReaders()
                || operations.stream().anyMatch(RoundOperation::hasConflicted));
    PeerCall call =
        PeerCall.start(
            topology.getLoop(),
            group
                .createEndorsementRoute(needsClaims, false)
                .withStartIndex(
                    needsClaims && peerIndex == 0 ? group.getDebitRouter().getIndex() : peerIndex)
                .withInstalledContract(proposals.getFirst().isInstalled(configuration)),
            topology.createRequest().setEndorse(content.request()).build(),
            this);

    long nowMs = topology.getLoop().getTimeMs();
    for (RoundOperation operation : operations) {
      operation.getTrace().enterStage(Stage.EXECUTION, nowMs);
      operation.getTrace().setPeer(call.getFirstPeerName());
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
    return new EndorsedSet(configuration, attempts, content.session());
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
    if (owner.tryRestart(response)) {
      return;
    }
    for (int index = 0; index < operations.size(); index++) {
      ProposalOutcome outcome = response.getEndorse().getOutcomes(index);
      outcome.getRecentDebitsList().forEach(this::recordRecentDebit);
      if (outcome.hasFailure()) {
        Failures.recordClockSkew(peer, outcome.getFailure());
        handleFailure(
            index,
            Failures.interpretStaleConfiguration(outcome.getFailure(), response, configuration),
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

  private void recordResults(EndorsedSet results) {
    boolean hasOwnKey = false;
    for (int index = 0; index < results.getSize(); index++) {
      Attempt attempt = results.getAttempt(index);
      listener.onExecuted(attempt);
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
    List<? extends RoundOperation> remaining = abandonRound();
    remaining.forEach(operation -> listener.onDelay(operation, cause));
    listener.regroup(remaining, nextPeerIndex);
  }

  @Override
  public void onSlow() {
    RetryCause cause = RetryCause.fromSilence(topology.getOrganizationId(), group);
    listRemainingOperations().forEach(operation -> listener.onDelay(operation, cause));
  }

  private List<? extends RoundOperation> listRemainingOperations() {
    if (collector != null) {
      return collector.listRemainingOperations();
    }
    return hasHandledResults ? List.of() : operations;
  }

  /** Returns the operations that have not left the round yet. The caller passes them on. */
  private List<? extends RoundOperation> abandonRound() {
    List<? extends RoundOperation> remaining = listRemainingOperations();
    if (collector != null) {
      collector.cancel();
    }
    return remaining;
  }

  private void handleFailure(int index, Failure failure, long height, Peer peer) {
    RoundOperation operation = operations.get(index);
    Failure.Code code = failure.getCode();
    if (code == Failure.Code.KEY_BUSY || code == Failure.Code.RESULT_MISMATCH) {
      Hash id = proposals.get(index).transactionId();
      listener.retry(operation, RetryCause.createConflict(code, failure.getMessage(), 0, id));
    } else if (Failures.isPeerFault(failure)) {
      handlePeerFault(operation, failure, peer);
    } else {
      owner.handleRefusal(index, failure, height, group.getIndex(peer) + 1);
    }
  }

  private void handlePeerFault(RoundOperation operation, Failure failure, Peer peer) {
    peer.recordFailure();
    RetryCause cause = RetryCause.fromPeerFailure(failure, topology.getOrganizationId(), group);
    listener.retry(operation, group.checkAvailability() ? cause.toReroute() : cause);
  }
}
