package org.wuhollow.client.submission;

import java.util.BitSet;
import java.util.LinkedHashMap;
import java.util.List;
import java.util.Map;
import org.jspecify.annotations.Nullable;
import org.wuhollow.client.OperationTrace.Event;
import org.wuhollow.client.OperationTrace.Stage;
import org.wuhollow.client.routing.Failures;
import org.wuhollow.client.routing.Peer;
import org.wuhollow.client.routing.PeerCall;
import org.wuhollow.client.routing.PeerGroup;
import org.wuhollow.client.routing.Topology;
import org.wuhollow.client.runtime.EventLoop;
import org.wuhollow.core.config.NetworkConfiguration;
import org.wuhollow.core.config.OrganizationSet;
import org.wuhollow.core.transaction.Endorsement;
import org.wuhollow.protocol.EndorseRequest;
import org.wuhollow.protocol.EndorseResponse;
import org.wuhollow.protocol.Failure;
import org.wuhollow.protocol.ProposalOutcome;
import org.wuhollow.protocol.SessionRequest;
import org.wuhollow.protocol.SessionResponse;

/**
 * Collects other organizations' endorsements with one request each, and submits the attempts as
 * they become complete. Complete attempts wait only briefly for the rest, so a slow organization
 * delays only the operations that need it.
 */
final class EndorsementCollector {
  // Covers the difference between the nearest and the farthest site.
  private static final long MIN_STRAGGLER_WAIT_MS = 100;
  private static final long MAX_STRAGGLER_WAIT_MS = 500;
  // Bare hashes stay in the ledger, at 33 bytes each. Past this, executing again is cheaper.
  private static final int FREE_BARE_HASH_COUNT = 16;
  private static final int MAX_BARE_HASHES_PER_TRANSACTION = 4;
  private static final int MAX_ENDORSER_LAG_BLOCKS = 64;

  private final EventLoop loop;
  private final Topology topology;
  private final NetworkConfiguration configuration;
  private final EndorsementListener listener;
  private final EndorsedSet endorsedSet;
  private final OrganizationSet requiredInBundle;
  private final long startTimeMs;
  // An attempt moves from incomplete to complete, or leaves both for good.
  private final BitSet incomplete = new BitSet();
  private final BitSet complete = new BitSet();
  private final int[] missingEndorsementCounts;
  private final Map<Integer, OrganizationRequest> openRequests = new LinkedHashMap<>();
  private EventLoop.@Nullable Timer stragglerTimer;

  EndorsementCollector(
      Topology topology,
      NetworkConfiguration configuration,
      EndorsementListener listener,
      EndorsedSet endorsedSet) {
    this.loop = topology.getLoop();
    this.topology = topology;
    this.configuration = configuration;
    this.listener = listener;
    this.endorsedSet = endorsedSet;
    this.startTimeMs = loop.getTimeMs();
    this.missingEndorsementCounts = new int[endorsedSet.getSize()];
    OrganizationSet required = OrganizationSet.EMPTY;
    for (int index = 0; index < endorsedSet.getSize(); index++) {
      required = required.union(endorsedSet.getAttempt(index).result.requiredOrganizations());
    }
    this.requiredInBundle = required;
  }

  /** Returns by how many blocks an endorser may be behind the client. */
  static int getMaxEndorserLag(NetworkConfiguration configuration) {
    return Math.min(MAX_ENDORSER_LAG_BLOCKS, configuration.getLimits().getExpiryWindowBlocks() / 4);
  }

  /** Asks for the results that the client's own peer computed at {@code executionHeight}. */
  void start(long executionHeight) {
    WitnessSelector selector = new WitnessSelector(topology, configuration, requiredInBundle);
    for (int index = 0; index < endorsedSet.getSize(); index++) {
      Attempt attempt = endorsedSet.getAttempt(index);
      int avoidedId = attempt.operation.lastCause.organizationId();
      for (int id : selector.selectEndorsers(attempt, avoidedId).toArray()) {
        if (id != topology.getOrganizationId()) {
          openRequests
              .computeIfAbsent(id, key -> new OrganizationRequest(key, executionHeight))
              .indexes
              .set(index);
          missingEndorsementCounts[index]++;
        }
      }
      boolean isComplete = missingEndorsementCounts[index] == 0;
      (isComplete ? complete : incomplete).set(index);
      getTrace(index).enterStage(isComplete ? Stage.STRAGGLERS : Stage.ENDORSEMENT, startTimeMs);
    }
    openRequests.values().forEach(OrganizationRequest::send);
    advance();
  }

  private TraceRecorder getTrace(int index) {
    return endorsedSet.getAttempt(index).operation.trace;
  }

  private void advance() {
    openRequests.values().removeIf(OrganizationRequest::cancelIfUnneeded);
    // An operation that is refused now must name a peer that has not answered.
    openRequests.values().forEach(OrganizationRequest::traceCall);
    if (complete.isEmpty()) {
      return;
    }
    if (openRequests.values().stream().noneMatch(OrganizationRequest::isWorthWaitingFor)) {
      submitComplete();
    } else if (stragglerTimer == null) {
      long elapsedMs = loop.getTimeMs() - startTimeMs;
      stragglerTimer =
          loop.schedule(
              Math.clamp(elapsedMs, MIN_STRAGGLER_WAIT_MS, MAX_STRAGGLER_WAIT_MS),
              this::submitComplete);
    }
  }

  private void submitComplete() {
    if (stragglerTimer != null) {
      stragglerTimer.cancel();
      stragglerTimer = null;
    }
    // An operation that has timed out was reported as not applied, so its salt must stay secret.
    for (int index : complete.stream().toArray()) {
      complete.set(index, !endorsedSet.getAttempt(index).operation.isDone);
    }
    while (!complete.isEmpty()) {
      BitSet indexes =
          endorsedSet.selectFittingPrefix(complete, configuration.getLimits().getMaxBundleBytes());
      complete.andNot(indexes);
      List<Attempt> attempts = endorsedSet.getAttempts(indexes);
      int bareHashCount = endorsedSet.getSize() - attempts.size();
      if (bareHashCount
          > FREE_BARE_HASH_COUNT + MAX_BARE_HASHES_PER_TRANSACTION * attempts.size()) {
        listener.regroup(attempts.stream().map(attempt -> attempt.operation).toList());
      } else {
        listener.submitBundle(
            endorsedSet.encodeBundle(indexes), attempts, configuration.getNumber());
      }
    }
  }

  private void dropAttempt(int index, RetryCause cause) {
    if (incomplete.get(index)) {
      incomplete.clear(index);
      listener.retry(endorsedSet.getAttempt(index).operation, cause);
    }
  }

  /** The request to one organization. */
  private final class OrganizationRequest implements PeerCall.Listener {
    private final int organizationId;
    private final long executionHeight;
    private final PeerGroup group;
    private final BitSet indexes = new BitSet();
    private @Nullable PeerCall call;
    private @Nullable Endorsement endorsement;

    OrganizationRequest(int organizationId, long executionHeight) {
      this.organizationId = organizationId;
      this.executionHeight = executionHeight;
      this.group = topology.getGroup(organizationId);
    }

    void send() {
      EndorseRequest.Builder request = EndorseRequest.newBuilder();
      // Waiting for executionHeight would add the lag of the slowest endorser to every bundle.
      long minHeight = Math.max(0, executionHeight - getMaxEndorserLag(configuration));
      boolean needsClaims = false;
      boolean isSilent = group.isSilent();
      for (Attempt attempt : endorsedSet.getAttempts(indexes)) {
        boolean hasConflicted = attempt.operation.hasConflicted;
        minHeight =
            Math.max(
                minHeight,
                hasConflicted ? executionHeight : attempt.getReadHeight(executionHeight));
        needsClaims =
            needsClaims
                || attempt.hasArbitratedKey(
                    configuration,
                    organizationId,
                    entry -> hasConflicted || (!entry.isRead() && group.hasExactReaders()));
        request.addProposals(
            attempt.proposal.message().toBuilder()
                .setExpectedLeafHash(attempt.leafHash.toByteString()));
        if (isSilent) {
          listener.releaseCapacity(attempt.operation);
        }
      }
      call =
          PeerCall.start(
              loop,
              group
                  .createEndorsementRoute(needsClaims, true)
                  .withInstalledContract(
                      endorsedSet.getAttempt(0).operation.call.isInstalled(configuration)),
              SessionRequest.newBuilder().setMinHeight(minHeight).setEndorse(request).build(),
              this);
      traceCall();
    }

    private void traceCall() {
      for (int index = indexes.nextSetBit(0); index >= 0; index = indexes.nextSetBit(index + 1)) {
        if (call != null && incomplete.get(index)) {
          getTrace(index).setPeer(call.getFirstPeerName());
        }
      }
    }

    private void closeRequest() {
      openRequests.remove(organizationId);
      traceCall();
      int hedgeCount = call == null ? 0 : call.getHedgeCount();
      if (hedgeCount > 0) {
        indexes.stream().forEach(index -> getTrace(index).countEvents(Event.HEDGE, hedgeCount));
      }
    }

    boolean cancelIfUnneeded() {
      boolean isUnneeded = !indexes.intersects(incomplete);
      if (isUnneeded && call != null) {
        call.cancel();
      }
      return isUnneeded;
    }

    boolean isWorthWaitingFor() {
      return group.checkAvailability() && !group.isMuchSlowerThan(topology.getOwnGroup());
    }

    @Override
    public boolean isValid(Peer peer, SessionResponse response) {
      EndorseResponse endorse = response.getEndorse();
      if (endorse.getOutcomesCount() != indexes.cardinality()) {
        return false;
      }
      BitSet subset = new BitSet();
      int position = 0;
      for (int index : indexes.stream().toArray()) {
        subset.set(index, !endorse.getOutcomes(position++).hasFailure());
      }
      endorsement =
          subset.isEmpty()
              ? null
              : EndorsementChecker.verifyEndorsement(
                  configuration,
                  peer,
                  endorse.getRootSignature(),
                  subset,
                  endorsedSet.getLeafHashes());
      return subset.isEmpty() || endorsement != null;
    }

    @Override
    public void onSuccess(Peer peer, SessionResponse response) {
      closeRequest();
      long nowMs = loop.getTimeMs();
      if (endorsement != null) {
        endorsedSet.addEndorsement(endorsement);
      }
      int position = 0;
      for (int index : indexes.stream().toArray()) {
        ProposalOutcome outcome = response.getEndorse().getOutcomes(position++);
        if (outcome.hasFailure()) {
          dropAttempt(index, interpretRefusal(peer, outcome.getFailure(), response.getHeight()));
        } else if (--missingEndorsementCounts[index] == 0 && incomplete.get(index)) {
          incomplete.clear(index);
          complete.set(index);
          getTrace(index).enterStage(Stage.STRAGGLERS, nowMs);
        }
      }
      advance();
    }

    @Override
    public void onFailure(Failure failure) {
      closeRequest();
      RetryCause cause = RetryCause.fromPeerFailure(failure, organizationId, group);
      replaceAsWitness(cause);
      indexes.stream().forEach(index -> dropAttempt(index, cause));
      advance();
    }

    @Override
    public void onSlow() {
      RetryCause cause = RetryCause.fromSilence(organizationId, group);
      replaceAsWitness(cause);
      boolean isSilent = group.isSilent();
      for (int index : indexes.stream().filter(incomplete::get).toArray()) {
        OpenOperation operation = endorsedSet.getAttempt(index).operation;
        operation.lastCause = cause;
        if (isSilent) {
          listener.releaseCapacity(operation);
        }
      }
      advance();
    }

    /** A bundle holds one endorsement per peer, so another witness needs another round. */
    private void replaceAsWitness(RetryCause cause) {
      WitnessSelector selector = new WitnessSelector(topology, configuration, requiredInBundle);
      for (int index : indexes.stream().filter(incomplete::get).toArray()) {
        OrganizationSet endorsers =
            selector.selectEndorsers(endorsedSet.getAttempt(index), organizationId);
        if (!endorsers.contains(organizationId)
            && endorsers.toList().stream()
                .allMatch(id -> topology.getGroup(id).checkAvailability())) {
          dropAttempt(index, cause.toReroute());
        }
      }
    }

    /** Another organization's refusal is never final: it may be ahead, or it may lie. */
    private RetryCause interpretRefusal(Peer peer, Failure failure, long height) {
      if (Failures.isPeerFault(failure)) {
        peer.suspend();
        return RetryCause.fromPeerFailure(failure, organizationId, group);
      }
      if (failure.getCode() == Failure.Code.RESULT_MISMATCH && height == executionHeight) {
        // Equal states gave different results, so ask another of its peers next time.
        peer.suspend();
      }
      return RetryCause.createConflict(
          failure.getCode(),
          "organization " + group.getName() + " did not endorse: " + failure.getMessage(),
          organizationId);
    }
  }
}
